//! Trap 32, and the rest of what committees do for themselves.

use crate::stage::*;
use keelway_core::{Command, Lane, Repair, ReplicaStatus};
use keelway_format::{Action, Change, Placement, Prefix};
use keelway_protocol::Draft;
use keelway_roster::{Record, Standing};
use keelway_sim::{Detail, Failure, Plan, World, ms};
use std::time::Duration;

pub const DEAD_AFTER: Duration = ms(5_000);
const MOVED: &str = "the members stay";

/// A network with a roster, that reviews its committees every second.
pub fn stage(mut plan: Plan) -> Result<Stage, Failure> {
    let repair = &mut plan.tuning.repair;
    (repair.review_every, repair.dead_after, repair.lasting) = (ms(1_000), DEAD_AFTER, ms(3_000));
    let mut stage = Stage::with(plan)?;
    stage.create(A, &stage.roster.clone())?;
    stage.run_for(ms(3_000))?;
    Ok(stage)
}

impl Stage {
    fn led(&self, committee: Prefix) -> Option<ReplicaStatus> {
        self.replica(self.leader(committee)?, committee)
    }

    pub fn members(&self, committee: Prefix) -> Vec<usize> {
        let settled = self.led(committee).filter(|replica| replica.outgoing.is_empty());
        let keys = settled.into_iter().flat_map(|replica| replica.members);
        let mut nodes: Vec<_> = keys.filter_map(|key| self.node_with(key)).collect();
        nodes.sort_unstable();
        nodes
    }

    pub fn await_members(&mut self, committee: Prefix, fit: impl Fn(&[usize]) -> bool) -> Verdict {
        let end = self.time().plus_ms(60_000);
        while !fit(&self.members(committee)) {
            expect(self.time() < end, "the committee reaches the members that it should have")?;
            self.run_for(ms(50))?;
        }
        self.run_for(ms(500))
    }

    fn has_never_moved(&self) -> bool {
        let replicas = self.nodes().filter_map(|node| self.status(node)).flat_map(|status| status.replicas);
        replicas.into_iter().all(|replica| replica.generation == 0 && replica.learners.is_empty())
    }

    pub fn set(&mut self, node: usize, standing: Standing) -> Verdict {
        let (user, key) = (self.via(A), self.operator_keys[node].clone());
        let (roster, record) = (self.roster.ns, Record::Standing(self.key_of(node), standing));
        self.save(user, roster, &key, record.action()).map(drop)
    }
}

#[test]
fn a_member_that_stays_dead_is_replaced_and_the_committee_can_lose_another() {
    holds(|| {
        let mut stage = stage(plan())?;
        stage.kill(C);
        stage.await_members(root(), |members| members.len() == 3 && !members.contains(&C))?;
        stage.kill(A);
        stage.bid(B, "with two of the three founders dead")?;
        stage.end()
    });
}

#[test]
fn a_committee_with_nobody_to_turn_to_keeps_its_dead_member() {
    holds(|| {
        let mut stage = stage(Plan::calm(3, &[&[A, B, C]]))?;
        stage.kill(C);
        stage.run_for(10 * DEAD_AFTER)?;
        expect(stage.has_never_moved(), MOVED)?;
        stage.end()
    });
}

#[test]
fn a_node_with_a_new_disk_gets_its_seat_back_by_itself() {
    holds(|| {
        let mut stage = Stage::with(Plan::calm(3, &[&[A, B, C]]))?;
        stage.create(A, &stage.roster.clone())?;
        stage.run_for(ms(2_000))?;
        stage.wipe(C);
        stage.start(C);
        stage.tell("it does not wait for the leader's next review");
        stage.run_for(Repair::default().review_every / 3)?;
        stage.kill(A);
        stage.bid(C, "B and the new C are a majority")?;
        stage.end()
    });
}

#[test]
fn trap_32_a_member_is_not_shed_for_a_restart_or_for_its_leaders_own_absence() {
    needs("core.only_counted_silence_is_death", MOVED, || {
        let mut stage = stage(plan())?;
        stage.tell("C is away for less than it takes to count as dead");
        stage.kill(C);
        stage.run_for(DEAD_AFTER / 2)?;
        stage.start(C);
        stage.run_for(ms(2_000))?;
        stage.tell("no member hears anybody for a long time, and C is the last to be heard again");
        [A, B, C].into_iter().for_each(|node| stage.isolate(&[node]));
        stage.run_for(3 * DEAD_AFTER)?;
        stage.isolate_instead(&[C]);
        stage.run_for(DEAD_AFTER / 2)?;
        stage.mend();
        stage.run_for(ms(2_000))?;
        stage.tell("everything is frozen for a long time");
        stage.nodes().for_each(|node| stage.freeze(node));
        stage.run_for(3 * DEAD_AFTER)?;
        stage.nodes().for_each(|node| stage.thaw(node));
        stage.run_for(DEAD_AFTER)?;
        expect(stage.has_never_moved(), MOVED)?;
        stage.end()
    });
}

#[test]
fn trap_32_committees_sit_out_a_partition_and_move_only_if_it_lasts() {
    needs("core.wide_silence_waits", MOVED, || {
        let mut stage = stage(Plan::calm(12, &[&[A, B, 8], &[C, D, 9], &[E, F, 10], &[G, 7, 11]]))?;
        stage.tell("a third of the nodes are cut off, and with them a member of every committee");
        stage.isolate(&[8, 9, 10, 11]);
        stage.run_for(4 * DEAD_AFTER)?;
        expect(stage.has_never_moved(), MOVED)?;
        stage.bid(A, "during the partition")?;
        for committee in (0..4).map(|at| Prefix::nth(at, 2)) {
            stage.await_members(committee, |members| members.len() == 3 && members[2] < 8)?;
        }
        stage.end()
    });
}

#[test]
fn a_retired_node_gives_up_its_seat_and_its_lead_and_is_then_shut_out() {
    holds(|| {
        let mut stage = stage(plan())?;
        stage.set(A, Standing::Retired)?;
        stage.await_members(root(), |members| members.len() == 3 && !members.contains(&A))?;
        stage.run_for(ms(5_000))?;
        expect(stage.status(A).is_some_and(|status| status.replicas.is_empty()), "A has let go")?;
        stage.restart(B);
        stage.bid(B, "without A")?;
        expect(stage.try_bid(A, "through A")?.to_string().contains("unknown"), "no node talks to A")
    });
}

#[test]
fn retired_nodes_stay_peers_while_a_committee_needs_them() {
    needs("core.seated_nodes_stay_peers", STUCK, || {
        let mut stage = stage(Plan::calm(3, &[&[A, B, C]]))?;
        stage.set(B, Standing::Retired)?;
        stage.set(C, Standing::Retired)?;
        stage.run_for(4 * DEAD_AFTER)?;
        stage.bid(A, "a majority is retired, and nobody can take their seats")?;
        stage.restart(A);
        stage.end()
    });
}

#[test]
fn with_the_rosters_committee_down_the_others_create_fail_over_and_begin_a_repair() {
    holds(|| {
        let mut stage = stage(Plan::calm(11, &[&[A, B, C], &[D, E, F]]))?;
        let halves = [(Prefix::nth(0, 1), [A, B, C]), (Prefix::nth(1, 1), [D, E, F])];
        let down = usize::from(halves[1].0.covers(stage.roster.ns));
        let (committee, [first, second, _]) = halves[1 - down];
        halves[down].1[..2].iter().for_each(|node| stage.kill(*node));
        let app = stage.app_under(committee);
        stage.create(G, &app)?;
        stage.make_leader(committee, first)?;
        stage.kill(first);
        let user = stage.via(G);
        stage.save(user, app.ns, &app.owner, Action::data("under the next leader"))?;
        stage.insist("a joint charter", |world| {
            world.replica(second, committee).is_some_and(|one| !one.outgoing.is_empty())
        })?;
        stage.tell("the joint charter must elect a leader too");
        stage.demand("a leader", |world| world.leader(committee).is_some())?;
        let leader = stage.leader(committee).expect("it has one");
        stage.restart(leader);
        stage.save(
            user,
            app.ns,
            &app.owner,
            Action::data("during a repair that the roster has not heard of"),
        )?;
        halves[down].1[..2].iter().for_each(|node| stage.start(*node));
        stage.await_members(committee, |members| members.len() == 3 && !members.contains(&first))?;
        stage.kill(second);
        stage.save(user, app.ns, &app.owner, Action::data("after it"))?;
        let apps = [app, stage.app.clone()];
        stage.judge(&apps).map(drop)
    });
}

#[test]
fn a_namespace_gets_the_size_and_the_sites_that_it_asks_for() {
    holds(|| {
        let mut stage = stage(plan())?;
        let child = stage.child();
        stage.change(Change::SetPlacement(Placement { members: Some(5), ..Placement::default() }))?;
        stage.await_members(child, |members| members.len() == 5)?;
        let sites = [E, F, G].map(|node| format!("n{node}")).into();
        [E, F, G].into_iter().try_for_each(|node| stage.set(node, Standing::Serving))?;
        stage.change(Change::SetPlacement(Placement { own_committee: true, members: Some(3), sites }))?;
        stage.await_members(child, |members| members == [E, F, G])?;
        stage.end()
    });
}

#[test]
fn leadership_leaves_a_slow_disk_and_follows_the_writers() {
    holds(|| {
        let mut plan = Plan::calm(3, &[&[A, B, C]]);
        plan.tuning.repair.balance = true;
        let mut stage = stage(plan)?;
        let bid_through = |stage: &mut Stage, node| {
            let (user, ns, bidder, end) =
                (stage.via(node), stage.app.ns, stage.bidder.clone(), stage.time().plus_ms(8_000));
            while stage.time() < end {
                stage.save(user, ns, &bidder, Action::data("bid"))?;
                stage.run_for(ms(20))?;
            }
            Ok(stage.leader(root()))
        };
        expect(bid_through(&mut stage, C)? == Some(C), "the leader is where the writers are")?;
        stage.hosts[C].flush = ms(30);
        expect(bid_through(&mut stage, C)? != Some(C), "the leader leaves a slow disk")?;
        let term = stage.led(root()).map(|replica| replica.term);
        bid_through(&mut stage, C)?;
        expect(stage.led(root()).map(|replica| replica.term) == term, "and does not go back")?;
        stage.end()
    });
}

#[test]
fn a_busy_namespace_that_harms_nobody_is_left_alone_and_many_quiet_ones_are_not() {
    holds(|| {
        let mut plan = plan();
        (plan.tuning.repair.balance, plan.tuning.repair.busy_writes_per_s) = (true, 50);
        let mut stage = stage(plan)?;
        let (user, mut apps) = (stage.via(A), vec![stage.app.clone()]);
        for _ in 0..15 {
            apps.push(stage.app_under(root()));
            stage.create(A, &apps[apps.len() - 1])?;
        }
        // For ten seconds, with the auction taking `share` of every ten writes.
        let write = |stage: &mut Stage, share: usize| {
            (0..1500).try_for_each(|at| {
                let app = &apps[if at % 10 < share { 0 } else { at % apps.len() }];
                stage.send(user, Draft::data(app.ns, &app.owner, "bid"), ms(10_000));
                stage.run_for(ms(7))
            })
        };
        write(&mut stage, 9)?;
        [D, E, F, G].into_iter().try_for_each(|node| stage.set(node, Standing::Serving))?;
        write(&mut stage, 9)?;
        let seats = |stage: &Stage, node| stage.status(node).map_or(0, |status| status.replicas.len());
        expect(seats(&stage, A) == 1 && stage.has_never_moved() && stage.leader(root()) == Some(A), MOVED)?;
        write(&mut stage, 0)?;
        expect([D, E, F, G].iter().all(|node| seats(&stage, *node) > 0), "the new nodes take their share")?;
        stage.judge(&apps).map(drop)
    });
}

#[test]
fn a_busy_namespace_is_carved_out_only_once_its_neighbours_are_late() {
    holds(|| {
        let mut plan = plan();
        (plan.tuning.repair.balance, plan.tuning.repair.busy_writes_per_s) = (true, 20);
        let mut stage = stage(plan)?;
        let (neighbour, user) = (stage.app_under(root()), stage.via(A));
        stage.create(A, &neighbour)?;
        let busy = Draft::data(stage.app.ns, &stage.bidder, "a bid");
        let quiet = Draft::data(neighbour.ns, &neighbour.owner, "a note");
        for (delay_ms, is_carved) in [(30, false), (70, true)] {
            for _ in 0..100 {
                [B, C].into_iter().for_each(|node| stage.hold(node, Lane::Journal));
                for draft in [&busy; 4].into_iter().chain([&quiet]) {
                    stage.send(user, draft.clone(), ms(10_000));
                }
                stage.run_for(ms(delay_ms))?;
                [B, C].into_iter().for_each(|node| stage.release(node));
                stage.run_for(ms(100 - delay_ms))?;
            }
            expect(stage.leader(stage.child()).is_some() == is_carved, "only 50 ms or more is crowding")?;
        }
        let apps = [stage.app.clone(), neighbour];
        stage.judge(&apps).map(drop)
    });
}

#[test]
fn trap_32_leaders_that_see_the_same_empty_node_do_not_all_move_to_it() {
    let moves = |seed| {
        // Each site keeps one seat on every committee, so seats can pass only between A and D.
        let mut plan = Plan { sites: 3, ..Plan::calm(4, &[&[A, B, C][..]; 8]) };
        plan.tuning.repair.balance = true;
        let mut stage = with_seed(seed, || stage(plan))?;
        stage.run_for(ms(10_000))?;
        stage.set(D, Standing::Serving)?;
        stage.run_for(ms(60_000))?;
        let committees = || (0..8).map(|at| Prefix::nth(at, 3));
        let on_d = committees().filter(|committee| stage.members(*committee).contains(&D)).count();
        let moves: u64 = committees().filter_map(|one| stage.led(one)).map(|led| led.generation / 2).sum();
        expect((3..=5).contains(&on_d), "A and D share their site's seats")?;
        expect(moves <= 16, "few moves are wasted in any run")?;
        stage.end().map(|()| moves)
    };
    // Four moves would do. Leaders draw lots, so one run in ten takes more than eight.
    needs("core.evening_out_is_by_lot", "few moves are wasted", || {
        let all = (seed()..seed() + 16).map(moves).sum::<Result<u64, Failure>>()?;
        expect(all <= 7 * 16, "few moves are wasted")
    });
}

#[test]
fn a_leader_with_an_old_roster_gives_no_seat_to_a_drained_node() {
    needs("core.drained_nodes_decline", MOVED, || {
        let mut stage = stage(Plan::calm(7, &[&[A, B, C], &[D, E, F]]))?;
        let halves = [(Prefix::nth(0, 1), [A, B, C]), (Prefix::nth(1, 1), [D, E, F])];
        let with_roster = usize::from(halves[1].0.covers(stage.roster.ns));
        let ((_, keepers), (committee, members)) = (halves[with_roster], halves[1 - with_roster]);
        stage.tell("one committee cannot read the roster, loses a member, and can reach only G");
        stage.cut(&keepers, &members);
        let (user, key) = (stage.via(G), stage.operator_keys[G].clone());
        let (roster, record) = (stage.roster.ns, Record::Standing(stage.key_of(G), Standing::Drained));
        stage.save(user, roster, &key, record.action())?;
        stage.run_for(ms(3_000))?;
        stage.kill(members[2]);
        stage.run_for(10 * DEAD_AFTER)?;
        expect(stage.members(committee) == members, MOVED)?;
        stage.mend();
        stage.end()
    });
}

/// E comes back to 32 committees that `leaders` have shared out, and evening out may take so many handovers.
fn even_out_leads(leaders: &[usize], handovers: u64) -> Verdict {
    let mut plan = Plan { link_delay: ms(10), flush: ms(10), ..Plan::calm(5, &[&[A, B, C, D, E][..]; 32]) };
    (plan.tuning.repair.balance, plan.tuning.repair.review_every) = (true, ms(300));
    let mut world = World::new(plan, 0, Detail::Story);
    let committees = || (0..32).map(|at| Prefix::nth(at, 5));
    let terms = |world: &World| -> u64 {
        committees().filter_map(|one| world.replica(A, one)).map(|replica| replica.term).sum()
    };
    world.kill(E);
    world.run_for(ms(5_000))?;
    committees().zip(leaders.iter().cycle()).try_for_each(|(one, node)| world.make_leader(one, *node))?;
    let before = terms(&world);
    world.start(E);
    world.run_for(ms(10_000))?;
    let leads = |node| committees().filter(|one| world.leader(*one) == Some(node)).count();
    expect(terms(&world) - before <= handovers, "it takes few handovers")?;
    expect(world.nodes().all(|node| leads(node) <= 7), "no node leads more than its share")
}

#[test]
fn leaders_that_see_the_same_idle_member_do_not_swamp_it() {
    needs("core.leaders_give_only_their_surplus", "few handovers", || even_out_leads(&[A, B, C, D], 4));
}

#[test]
fn a_leader_does_not_give_its_surplus_away_twice() {
    needs("core.leads_are_evened_once_a_period", "few handovers", || even_out_leads(&[A], 25));
}

#[test]
fn a_drained_leader_does_not_hand_over_by_an_old_report() {
    needs("core.heirs_are_asked_first", "A keeps the lead", || {
        let mut stage = Stage::with(Plan::calm(3, &[&[A, B, C]]))?;
        stage.create(A, &stage.roster.clone())?;
        stage.run_for(ms(15_000))?;
        stage.tell("B and C are told to stop, after A last asked how they are");
        for node in [B, C] {
            stage.hosts[node].withholds.push("Report");
            stage.command(node, Command::Drain);
        }
        stage.run_for(ms(2_000))?;
        [B, C].into_iter().for_each(|node| stage.hosts[node].withholds.clear());
        let term = stage.term(A);
        stage.set(A, Standing::Drained)?;
        stage.run_for(ms(5_000))?;
        expect(stage.term(A) == term, "A keeps the lead")
    });
}
