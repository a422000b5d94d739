//! Traps that random runs found. A seed's story changes with the code, and a script's does not.

use crate::stage::*;
use keelway_core::Lane;
use keelway_format::wire::{Query, Request};
use keelway_format::{Action, Body, Change, Grants, Prefix, PublicKey, Role, WriteId};
use keelway_protocol::{Command, Draft, Id, Outcome, Read};
use keelway_sim::{Party, ms, us};

fn follow(stage: &mut Stage, user: usize, read: Read) -> Id {
    stage.call(user, Command::Read(read.follow()))
}

#[test]
fn open_follows_leave_room_for_reads_and_writes() {
    holds(|| {
        let mut plan = plan();
        (plan.tuning.session_bytes, plan.tuning.gateway_bytes) = (2 << 10, 2 << 10);
        let mut stage = Stage::with(plan)?;
        let (user, read) = (stage.via(D), Read::new(stage.app.ns).key(&stage.app.owner));
        let follows: Vec<Id> = (0..20).map(|_| follow(&mut stage, user, read.clone())).collect();
        stage.run_for(ms(1_000))?;
        stage.bid(D, "past the followers")?;
        stage.demand("all follow", |world| follows.iter().all(|id| world.reading(*id).at == 3))?;
        stage.end()
    });
}

#[test]
fn a_follow_outlives_the_end_of_the_one_before_it() {
    needs("core.own_gateway_is_heard_in_order", STUCK, || {
        let mut stage = Stage::new()?;
        let (user, read) = (stage.via(A), Read::new(stage.app.ns).key(&stage.app.owner));
        let first = follow(&mut stage, user, read.clone());
        stage.run_for(ms(100))?;
        stage.tell("the leader gets the end of one follow and the start of the next together");
        stage.freeze(A);
        stage.cancel(first);
        let second = follow(&mut stage, user, read);
        stage.run_for(ms(5))?;
        stage.thaw(A);
        stage.run_for(ms(100))?;
        let last = stage.bid(A, "for the second follow")?;
        stage.demand("the bid is delivered", |world| world.reading(second).at == last)?;
        stage.end()
    });
}

#[test]
fn a_revoked_reader_gets_nothing_from_a_connection_that_it_shares() {
    holds_at_each_member(|member| {
        let mut stage = Stage::served_by(member)?;
        let (user, reader) = (stage.via(D), stage.new_key());
        stage.change(Change::Grant { role: Role::Reader, keys: vec![reader.public()] })?;
        let reads = [&reader, &stage.app.owner].map(|key| Read::new(stage.app.ns).key(key));
        let [revoked, _] = reads.map(|read| follow(&mut stage, user, read));
        stage.run_for(ms(100))?;
        stage.tell("one of two readers is revoked, and its gateway cannot ask why it was cut off");
        stage.cut_one_way(Party::Node(D), Party::Node(member));
        stage.change(Change::Revoke { keys: vec![reader.public()], grants: Grants::Stand })?;
        stage.bid(A, "for the owner only")?;
        stage.run_for(ms(50))?;
        expect(stage.reading(revoked).at <= 4, "the revoked reader stops at its revocation")?;
        stage.end()
    });
}

#[test]
fn a_large_namespace_stays_awake_while_its_followers_load_it() {
    holds(|| {
        let mut plan = plan();
        plan.tuning.sleep_after = ms(2);
        let mut stage = Stage::with(plan)?;
        let keys = (0..9_000u32).map(|n| PublicKey(std::array::from_fn(|at| 9 ^ n.to_le_bytes()[at % 4])));
        stage.change(Change::Grant { role: Role::Reader, keys: keys.collect() })?;
        stage.run_for(ms(2_000))?;
        stage.bid(A, "wakes it")?;
        stage.end()
    });
}

#[test]
fn an_idle_leader_that_talks_but_hears_nothing_is_replaced() {
    holds(|| {
        let mut plan = plan();
        plan.tuning.repair.review_every = ms(100);
        let mut stage = Stage::with(plan)?;
        stage.tell("A hears no other node, and goes on asking its members how they are");
        stage.nodes().for_each(|node| stage.cut_one_way(Party::Node(node), Party::Node(A)));
        expect(stage.try_bid(D, "past a deaf leader")? == Outcome::Saved(3), "the bid is saved")?;
        stage.end()
    });
}

/// The leavers have gone, every member is gated, and C takes D and E for strangers.
#[test]
fn a_power_cut_just_after_a_move_does_not_strand_a_member_that_missed_it() {
    let script = || {
        let mut stage = Stage::new()?;
        stage.cut_power(C);
        stage.plan.tuning.index_every = ms(60_000);
        for node in [A, B, D, E, F, G] {
            stage.restart(node);
        }
        stage.make_leader(root(), A)?;
        stage.move_to(root(), &[C, D, E])?;
        for node in [A, B, D, E, F, G] {
            stage.cut_power(node);
        }
        stage.tell("F and G answer the roll call, and tell nobody of the move");
        for node in [F, G] {
            stage.hosts[node].withholds = vec!["Chain", "ChainPart"];
        }
        [C, D, E, F, G].into_iter().for_each(|node| stage.start(node));
        stage.bid(D, "afterwards")?;
        stage.end()
    };
    holds(script);
    unannounced(|| needs_after_forgetting("core.handovers_are_learned_from_the_tail", STUCK, script));
}

#[test]
fn a_late_answer_to_a_querys_first_sending_is_not_called_a_lie() {
    needs("floor-of-first-sending", "lying", || {
        let mut plan = plan().near(A, [D]);
        plan.tuning.give_up = ms(300);
        let mut stage = Stage::with(plan)?;
        stage.tell("A is slow to read a page of two entries, and its reader saves a third");
        stage.hold(A, Lane::Read);
        let (user, read) = (stage.via(D), Read::new(stage.app.ns).key(&stage.app.owner));
        let read = stage.call(user, Command::Read(read));
        stage.run_for(ms(20))?;
        stage.world.save(user, stage.app.ns, &stage.bidder, Action::data("the third"))?;
        stage.tell("D gives up, and the reader asks again");
        stage.run_for(ms(250))?;
        stage.cut_one_way(Party::Node(B), Party::Node(A));
        stage.cut_one_way(Party::Node(C), Party::Node(A));
        stage.run_for(ms(350))?;
        stage.release(A);
        stage.run_for(ms(20))?;
        stage.mend();
        stage.demand("the read ends", |world| world.reading(read).end.is_some())?;
        stage.end()
    });
}

#[test]
fn catch_up_carries_an_unsettled_child_that_lies_under_a_settled_one() {
    needs_beside("core.children_are_certified", "core.nearest_child_decides", STUCK, || {
        let mut plan = plan();
        (plan.tuning.log_window_bytes, plan.tuning.raft.election) = (0, ms(1_000));
        let mut stage = Stage::with(plan)?;
        let (inner, outer) = (stage.child(), Prefix::of(stage.app.ns, 1));
        stage.tell(
            "C misses a bid and two carve-outs. The outer child is recorded before the inner has a leader",
        );
        stage.kill(C);
        stage.bid(A, "which C lacks")?;
        for prefix in [inner, outer] {
            stage.command(A, keelway_core::Command::Carve { prefix });
        }
        stage.run_for(ms(200))?;
        expect(stage.leader(outer).is_some() && stage.leader(inner).is_none(), "only the outer is settled")?;
        stage.start(C);
        stage.run_for(ms(5_000))?;
        stage.kill(A);
        stage.bid(B, "on B and C")?;
        stage.end()
    });
}

#[test]
fn a_birth_is_kept_though_it_is_replayed_before_its_parents() {
    needs_after_forgetting("core.records_carry_their_chain", STUCK, || {
        // Each start draws another order of elections.
        for restarts in 1..=16 {
            let mut stage = Stage::new()?;
            let (parent, child) = (Prefix::of(stage.app.ns, 1), stage.child());
            stage.tell("a child is carved out of a newborn parent, and no index learns of either birth");
            stage.command(A, keelway_core::Command::Carve { prefix: parent });
            stage.demand("the parent has a leader", |world| world.leader(parent) == Some(A))?;
            stage.run_for(us(10))?;
            stage.command(A, keelway_core::Command::Carve { prefix: child });
            let (ns, query) = (stage.app_under(parent).ns, Query::Read { from: 1, limit: 0 });
            for tag in 0..100 {
                // Questions keep the parent's commits ahead of the first committee's.
                if [B, C].iter().any(|node| stage.replica(*node, child).is_none()) {
                    stage.request(A, Request::Query { tag, ns, token: None, query });
                    stage.run_for(us(200))?;
                }
            }
            [B, C].into_iter().for_each(|node| stage.hold(node, Lane::Index));
            stage.run_for(ms(200))?;
            stage.nodes().for_each(|node| stage.kill(node));
            for node in [B, C] {
                (0..restarts).for_each(|_| stage.restart(node));
                stage.release(node);
            }
            stage.bid(B, "without A")?;
            stage.end()?;
        }
        Ok(())
    });
}

#[test]
fn a_follow_outlasts_a_break_that_its_member_sees_late() {
    needs_at_each_member("core.broken_links_are_told", STUCK, |member| {
        let mut stage = Stage::served_by(member)?;
        let (user, read) = (stage.via(D), Read::new(stage.app.ns).key(&stage.app.owner));
        let reader = follow(&mut stage, user, read);
        stage.run_for(ms(100))?;
        stage.tell("the member hears of a break that D has long got over");
        stage.report_break(member, D);
        let seq = stage.bid(A, "for the follower")?;
        stage.demand("the follower gets it", |world| world.reading(reader).at == seq)?;
        stage.end()
    });
}

#[test]
fn a_write_that_needs_two_ids_from_a_slow_disk_gets_both() {
    let attempt = |pace, gap| {
        let mut plan = plan();
        (plan.tuning.sleep_after, plan.tuning.pace, plan.read) = (ms(2), pace, ms(20));
        let mut stage = Stage::with(plan)?;
        let named = |stage: &Stage, name| {
            let id = WriteId::from_text(name, stage.time().plus_ms(100_000));
            Body::new(stage.app.ns, id, Action::data(name))
        };
        let first = named(&stage, "first").sign(&stage.bidder);
        expect(stage.offer(A, &first)? == Outcome::Saved(3), "the first is saved")?;
        stage.run_for(ms(1_000))?;
        stage
            .tell("a retry of the first has its ID looked up, and then its successor needs that and its own");
        let mut second = named(&stage, "second");
        second.order = keelway_format::Order::After(first.body.id);
        let second = second.sign(&stage.bidder);
        stage.hold(A, Lane::Read);
        stage.plant(A, &first);
        stage.run_for(ms(50))?;
        stage.release(A);
        stage.run_for(gap)?;
        let user = stage.via(A);
        let write = stage.submit(user, &second, ms(1_000));
        expect(stage.await_outcome(write)? == Outcome::Saved(4), "both IDs are found")?;
        stage.end()
    };
    let attempts = |pace| (1..30).try_for_each(|gap| attempt(pace, ms(gap)));
    holds(|| attempts(plan().tuning.pace));
    needs("core.lookups_meet", "both IDs are found", || attempts(ms(2)));
}

#[test]
fn a_leader_whose_checks_or_reads_hang_hands_over() {
    for lane in [Lane::Cpu, Lane::Read] {
        needs("core.hung_lanes_hand_over", STUCK, || {
            let mut stage = Stage::new()?;
            stage.run_for(ms(5_000))?;
            stage.hold(A, lane);
            stage.bid(D, "past a leader that only answers pings")?;
            stage.end()
        });
    }
}

#[test]
fn a_gateway_whose_checks_hang_sends_its_clients_away() {
    needs("core.hung_gateway_dismisses", "the bid is saved", || {
        let mut stage = Stage::with(keelway_sim::Plan::calm(8, &[&[A, B, C]]))?;
        stage.tell(
            "a client gives each slow node twice as long as the last, and five in a row only answer pings",
        );
        let hung = [D, E, F, G, 7];
        hung.into_iter().for_each(|node| stage.hold(node, Lane::Cpu));
        let user = stage.user(&[&hung[..], &[A]].concat(), false);
        let draft = Draft::data(stage.app.ns, &stage.bidder, "past all five");
        let bid = stage.send(user, draft, ms(30_000));
        expect(stage.await_outcome(bid)? == Outcome::Saved(3), "the bid is saved")?;
        stage.end()
    });
}

#[test]
fn a_hung_leader_does_not_keep_choosing_a_deaf_successor() {
    for deaf in [B, C] {
        holds(|| {
            let mut stage = Stage::with(keelway_sim::Plan::calm(6, &[&[A, B, C, D, E]]))?;
            stage.nodes().for_each(|node| stage.cut_one_way(Party::Node(node), Party::Node(deaf)));
            stage.hold(A, Lane::Cpu);
            let (user, draft) = (stage.via(F), Draft::data(stage.app.ns, &stage.bidder, "past both"));
            let bid = stage.send(user, draft, ms(60_000));
            expect(stage.await_outcome(bid)? == Outcome::Saved(3), "the bid is saved")?;
            stage.end()
        });
    }
}

#[test]
fn a_member_whose_new_build_rejects_what_it_acknowledged_makes_no_majority() {
    needs("core.recanting_is_gated", LOST, || {
        let mut stage = Stage::new()?;
        stage.tell("A and B settle a revocation and a refusal in one batch, which C lacks");
        stage.isolate(&[C]);
        let revoke =
            Action::change(Change::Revoke { keys: vec![stage.bidder.public()], grants: Grants::Stand });
        let (ns, deadline) = (stage.app.ns, stage.time().plus_ms(30_000));
        let writes =
            [stage.world.sign(ns, &stage.app.owner, revoke, deadline), stage.signed_bid("late", 30_000)];
        writes.iter().for_each(|write| stage.plant(A, write));
        stage.run_for(ms(20))?;
        stage.tell("B restarts as a build that judges the batch otherwise, and is left alone with C");
        stage.isolate_instead(&[A]);
        stage.hosts[B].lacks = Some("core.policy_at_tip");
        stage.restart(B);
        stage.try_bid(C, "on B and C")?;
        stage.end()
    });
}

#[test]
fn audits_of_an_old_follow_do_not_hide_a_request_that_a_node_keeps_waiting() {
    holds(|| {
        let mut plan = keelway_sim::Plan::calm(8, &[&[A, B, C], &[D, E, F]]);
        (plan.client.audit_every, plan.link_delay) = (ms(50), ms(10));
        let mut stage = Stage::with(plan)?;
        let apps = [stage.app.clone(), stage.app_under(Prefix::nth(1, 1))];
        stage.create(D, &apps[1])?;
        stage.tell("G serves the follow, and cannot reach the other namespace's committee");
        stage.cut(&[G], &[D, E, F]);
        let (user, read) = (stage.user(&[G, A], false), Read::new(apps[0].ns).key(&apps[0].owner));
        follow(&mut stage, user, read);
        stage.run_for(ms(500))?;
        let read = stage.call(user, Command::Read(Read::new(apps[1].ns).key(&apps[1].owner).follow()));
        stage.demand("the client turns to another node", |world| world.reading(read).at == 1)?;
        stage.judge(&apps).map(drop)
    });
}

#[test]
fn a_grant_that_waits_for_its_charter_does_not_outlast_its_lapse() {
    needs("declines-void-parked-answers", "without the right", || {
        let mut stage = Stage::served_by(A)?;
        stage.change(Change::SetPublic(true))?;
        stage.move_to(root(), &[A, B, E])?;
        let (user, read) = (stage.via(D), Read::new(stage.app.ns));
        stage.bid(D, "public")?;
        stage.tell(
            "the owner and a stranger follow on one connection, and the client's call for charters is slow",
        );
        let from_now = Read { from: keelway_protocol::Start::Next, ..read };
        for read in [from_now.clone().key(&stage.app.owner), from_now] {
            follow(&mut stage, user, read);
        }
        stage.run_for(ms(2))?;
        stage.cut_one_way(Party::Node(D), Party::Node(A));
        stage.run_for(ms(20))?;
        stage.cut_one_way(Party::User(user), Party::Node(D));
        stage.change(Change::SetPublic(false))?;
        stage.run_for(ms(20))?;
        stage.bid(A, "for the owner only")?;
        stage.run_for(ms(20))?;
        stage.tell("the charters come before the stranger's second asking is answered");
        stage.mend();
        stage.cut_one_way(Party::User(user), Party::Node(D));
        stage.run_for(ms(20))?;
        stage.end()
    });
}

#[test]
fn a_member_that_cannot_flush_makes_no_majority_for_an_election() {
    needs("core.hung_journals_abstain", CHURN, || {
        let mut stage = Stage::with(keelway_sim::Plan::calm(7, &[&[A, B, C, D, E]]))?;
        stage.tell("only A and B can acknowledge. C's pre-vote and D's vote would each complete a majority");
        stage.kill(E);
        stage.hold(C, Lane::Journal);
        stage.hold(D, Lane::Cpu);
        for _ in 0..20 {
            stage.try_bid(A, "in vain")?;
        }
        stage.end()
    });
}
