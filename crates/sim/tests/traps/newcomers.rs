//! A member that was away while a node joined must go on with that node, though it cannot read the roster without it.

use crate::stage::*;
use keelway_core::{Command, Lane};
use keelway_sim::{Failure, Party, Plan, World, ms};

/// D is not among the founders, and joins while `away` is down.
fn joined_without(away: usize, plan: Plan) -> Result<Stage, Failure> {
    let mut stage = Stage::with(Plan { latecomers: vec![D], ..plan })?;
    stage.create(A, &stage.roster.clone())?;
    stage.run_for(ms(2_000))?;
    stage.kill(away);
    stage.join(D, A)?;
    Ok(stage)
}

#[test]
fn a_member_that_missed_a_join_goes_on_with_the_newcomer_alone() {
    needs("core.newcomers_introduce_themselves", STUCK, || {
        let mut stage = joined_without(B, Plan::calm(4, &[&[A, B, C]]))?;
        stage.move_to(root(), &[A, B, D])?;
        stage.bid(A, "before")?;
        stage.tell("only B and D run, and B has never heard of D");
        [A, C].into_iter().for_each(|node| stage.kill(node));
        stage.start(B);
        stage.bid(B, "after")?;
        stage.end()
    });
}

#[test]
fn a_member_that_missed_a_join_follows_the_newcomer_that_leads_the_roster() {
    holds(|| {
        let mut stage = joined_without(B, Plan::calm(4, &[&[A, B, C]]))?;
        stage.move_to(root(), &[A, B, D])?;
        stage.make_leader(root(), D)?;
        stage.start(B);
        let seq = stage.bid(B, "through the member that was away")?;
        expect(seq == 3 && stage.leader(root()) == Some(D), "it costs no election")?;
        stage.end()
    });
}

#[test]
fn a_gateway_that_missed_a_join_finds_the_newcomer_that_leads_the_roster() {
    needs("core.newcomers_are_asked_after", STUCK, || {
        let mut plan = Plan::calm(5, &[&[A, B, C]]);
        // D then has no reason to dial E.
        plan.tuning.repair.review_every = ms(160_000);
        let mut stage = joined_without(E, plan)?;
        stage.move_to(root(), &[A, B, D])?;
        stage.make_leader(root(), D)?;
        stage.tell("E can reach neither of the members that it knows");
        stage.cut(&[E], &[A, B]);
        stage.start(E);
        stage.bid(E, "through the gateway that was away")?;
        stage.end()
    });
}

#[test]
fn a_newcomer_whose_seat_is_not_certified_yet_is_heard_on_a_members_word() {
    needs("core.newcomers_introduce_themselves", STUCK, || {
        let mut stage = joined_without(B, Plan::calm(4, &[&[A, B, C]]))?;
        stage.tell("the joint charter reaches C and D, and A dies before it is certified");
        let nodes = [A, B, D].map(|node| stage.key_of(node)).to_vec();
        stage.command(A, Command::Move { committee: root(), nodes });
        let is_joint = |world: &World| world.replica(C, root()).is_some_and(|one| !one.outgoing.is_empty());
        expect(stage.run_until(ms(30_000), is_joint)?, "the move begins")?;
        stage.cut_one_way(Party::Node(A), Party::Node(C));
        stage.run_for(ms(100))?;
        let length = |node| stage.replica(node, root()).map(|replica| replica.last_index);
        expect(length(D) > length(C), "D has the longest log, so only D can lead")?;
        stage.kill(A);
        stage.lose_waiting();
        stage.mend();
        stage.start(B);
        stage.bid(B, "after")?;
        stage.end()
    });
}

#[test]
fn a_node_that_no_operator_has_listed_is_no_peer() {
    holds(|| {
        let mut stage = Stage::with(Plan { latecomers: vec![D], ..Plan::calm(4, &[&[A, B, C]]) })?;
        stage.create(A, &stage.roster.clone())?;
        stage.tell("D is told of an entry that lists it, which the roster never took");
        let (operator, roster, deadline) = (stage.operator_keys[D].clone(), stage.roster.ns, stage.time());
        let listing = keelway_roster::Record::Node(Box::new(stage.cards[D].clone())).action();
        let creation = stage.roster.creation();
        let entries = (1..).zip([creation, listing]).map(|(seq, action)| keelway_format::Entry {
            seq,
            time: deadline,
            write: stage.sign(roster, &operator, action, deadline),
        });
        let entries = entries.collect();
        stage.command(D, Command::Join { entries, root: None, handovers: Vec::new() });
        expect(stage.status(D).is_some_and(|status| status.listed), "D takes itself for listed")?;
        let outcome = stage.try_bid(D, "through a stranger")?;
        expect(matches!(outcome, keelway_protocol::Outcome::Unknown(_)), "no node hears it")
    });
}

#[test]
fn a_member_that_missed_more_handovers_than_an_introduction_holds_gets_them_in_parts() {
    needs("core.introductions_come_in_parts", STUCK, || {
        let mut plan = Plan::calm(5, &[&[A, B, C]]);
        plan.tuning.chain_bytes = 2 << 10;
        let mut stage = joined_without(B, plan)?;
        for third in [E, C, E, C, E, D] {
            stage.move_to(root(), &[A, B, third])?;
        }
        stage.tell("only B and D run, and B has never heard of D");
        [A, C, E].into_iter().for_each(|node| stage.kill(node));
        stage.start(B);
        stage.bid(B, "after")?;
        stage.end()
    });
}

#[test]
fn a_node_that_was_retired_while_cut_off_gives_up_its_seat() {
    needs("core.retired_nodes_are_told", "C has let go", || {
        let mut stage = Stage::with(Plan::calm(4, &[&[A, B, C]]))?;
        stage.create(A, &stage.roster.clone())?;
        stage.isolate(&[C]);
        let (user, key, roster) = (stage.via(A), stage.operator_keys[C].clone(), stage.roster.ns);
        let retirement = keelway_roster::Record::Standing(stage.key_of(C), keelway_roster::Standing::Retired);
        stage.save(user, roster, &key, retirement.action())?;
        stage.await_members(root(), |members| members == [A, B, D])?;
        stage.tell("the others shut C out before the cut heals");
        let review = stage.plan.tuning.repair.review_every;
        stage.run_for(5 * review)?;
        stage.lose_waiting();
        stage.mend();
        stage.run_for(ms(60_000))?;
        expect(stage.status(C).is_some_and(|status| status.replicas.is_empty()), "C has let go")
    });
}

#[test]
fn retired_nodes_that_run_again_send_their_clients_on() {
    for was_off in [false, true] {
        needs("core.retired_gateway_dismisses", "the bid is saved", || {
            let mut stage = Stage::with(Plan::calm(7, &[&[A, B, C]]))?;
            stage.create(A, &stage.roster.clone())?;
            let (user, roster, retired) = (stage.via(A), stage.roster.ns, [D, E, F]);
            for node in retired {
                if was_off {
                    stage.kill(node);
                }
                let record =
                    keelway_roster::Record::Standing(stage.key_of(node), keelway_roster::Standing::Retired);
                let key = stage.operator_keys[node].clone();
                stage.save(user, roster, &key, record.action())?;
            }
            let review = stage.plan.tuning.repair.review_every;
            stage.run_for(5 * review)?;
            stage.tell("the retired nodes start again, and are first among a client's");
            retired.into_iter().filter(|_| !was_off).for_each(|node| stage.kill(node));
            retired.into_iter().for_each(|node| stage.start(node));
            stage.run_for(ms(60_000))?;
            let user = stage.user(&[D, E, F, G], false);
            let draft = keelway_protocol::Draft::data(stage.app.ns, &stage.bidder, "past all three");
            let bid = stage.send(user, draft, ms(1_500));
            expect(stage.await_outcome(bid)? == keelway_protocol::Outcome::Saved(3), "the bid is saved")
        });
    }
}

#[test]
fn forgetting_a_stray_namespace_spares_one_that_moves_back_meanwhile() {
    for lane in [Lane::Read, Lane::Index] {
        for held_after_ms in [0, 5, 20, 100, 500, 1_000, 5_000, 10_000] {
            holds(|| {
                let mut plan = plan();
                plan.tuning.log_window_bytes = 0;
                let mut stage = Stage::with(plan)?;
                let child = stage.child();
                stage.create(A, &stage.roster.clone())?;
                stage.checkpoint(C);
                stage.kill(C);
                stage.carve(root(), child)?;
                stage.move_to(child, &[D, E, F])?;
                stage.bid(D, "away from C")?;
                stage.start(C);
                stage.run_for(ms(held_after_ms))?;
                stage.hold(C, lane);
                stage.run_for(ms(2_000))?;
                let nodes = [C, D, E].map(|node| stage.key_of(node)).to_vec();
                stage.command_leader(child, Command::Move { committee: child, nodes });
                stage.run_for(ms(1_000))?;
                stage.release(C);
                stage.move_to(child, &[C, D, E])?;
                stage.run_for(ms(30_000))?;
                let size = keelway_store::size(&stage.hosts[C].memory.disk(), stage.app.ns);
                expect(size == Ok(3), "C holds the whole namespace")?;
                stage.end()
            });
        }
    }
}

/// D is retired while it is off, and its peers have dropped it.
fn retired_while_off() -> Result<Stage, keelway_sim::Failure> {
    let mut stage = Stage::new()?;
    stage.create(A, &stage.roster.clone())?;
    stage.kill(D);
    let record = keelway_roster::Record::Standing(stage.key_of(D), keelway_roster::Standing::Retired);
    let (user, roster, key) = (stage.via(A), stage.roster.ns, stage.operator_keys[D].clone());
    stage.save(user, roster, &key, record.action())?;
    stage.run_for(ms(50_000))?;
    Ok(stage)
}

#[test]
fn a_node_that_learns_that_it_is_retired_sends_on_the_clients_that_wait_and_stays_unready() {
    needs("core.waiting_clients_are_dismissed", "the bid is saved", || {
        let mut stage = retired_while_off()?;
        stage.isolate(&[D]);
        stage.start(D);
        let user = stage.user(&[D, G], false);
        let draft = keelway_protocol::Draft::data(stage.app.ns, &stage.bidder, "past D");
        let bid = stage.send(user, draft, ms(1_000));
        stage.run_for(ms(100))?;
        stage.mend();
        expect(stage.await_outcome(bid)? == keelway_protocol::Outcome::Saved(3), "the bid is saved")?;
        for _ in 0..120 {
            stage.run_for(ms(1_000))?;
            expect(stage.status(D).is_some_and(|status| !status.ready), "D is not ready")?;
        }
        Ok(())
    });
}

/// The node that these ask least, and that asks them least, over two reviews.
pub fn least_in_touch_with(stage: &mut Stage, nodes: &[usize]) -> Result<usize, keelway_sim::Failure> {
    stage.take_letters();
    stage.run_for(ms(25_000))?;
    let mut letters = stage.take_letters();
    letters.retain(|one| one.kind == "HowAreYou" && (nodes.contains(&one.from) || nodes.contains(&one.to)));
    let count = |node: &usize| letters.iter().filter(|one| [one.from, one.to].contains(node)).count();
    Ok(stage.nodes().filter(|node| !nodes.contains(node)).min_by_key(count).expect("there are others"))
}

#[test]
fn every_node_that_reaches_the_rosters_committee_hears_of_a_new_entry_within_a_review() {
    needs("core.peers_are_asked_in_turn", "has the entry", || {
        let mut stage = Stage::with(Plan::calm(20, &[&[A, B, C]]))?;
        stage.create(A, &stage.roster.clone())?;
        stage.run_for(ms(400_000))?;
        let node = least_in_touch_with(&mut stage, &[A, B, C])?;
        stage.cut(&[A, B, C], &Vec::from_iter((D..20).filter(|other| *other != node)));
        let record = keelway_roster::Record::Standing(stage.key_of(node), keelway_roster::Standing::Drained);
        let (user, roster, key) = (stage.via(A), stage.roster.ns, stage.operator_keys[node].clone());
        let seq = stage.save(user, roster, &key, record.action())?;
        stage.run_for(ms(11_000))?;
        expect(stage.status(node).is_some_and(|status| status.roster_size >= seq), "it has the entry")
    });
}

#[test]
fn a_retired_node_keeps_a_client_that_only_looks_up_the_roster() {
    holds(|| {
        use keelway_format::wire::{Query, Request};
        let mut stage = retired_while_off()?;
        stage.start(D);
        stage.run_for(ms(5_000))?;
        let requests = |stage: &Stage| stage.status(D).map_or(0, |status| status.counters.requests);
        for (ns, taken) in [(stage.roster.ns, 1), (stage.app.ns, 0)] {
            let before = requests(&stage);
            stage.request(D, Request::Query { tag: 1, ns, token: None, query: Query::Locate });
            expect(requests(&stage) - before == taken, "only the look-up of the roster is taken")?;
        }
        Ok(())
    });
}
