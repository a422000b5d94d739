//! What a member must end up with after it has caught up, and what it must not accept.

use crate::full::{RESERVE, leave_free};
use crate::overload::counters;
use crate::stage::*;
use keelway_core::{Command, Lane, ReplicaStatus};
use keelway_format::{Action, Change, Grants, NsId, Prefix, PublicKey, Retention, Role, Seq, decode, encode};
use keelway_marks::without_rule;
use keelway_raft::Message;
use keelway_sim::{Failure, Plan, ms, us};
use keelway_store::StoreError;

/// Puts a row in a node's index behind its back.
pub fn plant(stage: &mut Stage, node: usize, key: Vec<u8>, row: Vec<u8>) {
    stage.checkpoint(node);
    stage.kill(node);
    stage.hosts[node].memory.disk().index.write([(key, Some(row))].into(), true).expect("the disk works");
    stage.start(node);
}

/// The key of the row that lists the first committee's children.
fn children_key() -> Vec<u8> {
    encode(&(b'm', 1u8, root()))
}

fn children(stage: &Stage, node: usize) -> Vec<Prefix> {
    let disk = stage.hosts[node].memory.disk();
    let row = disk.index.view().and_then(|view| view.get(&children_key())).expect("the disk works");
    decode(&row.expect("a member has the row")).expect("it is a list")
}

/// The lowest of the auction's entries on the node's disk.
pub fn floor(stage: &Stage, node: usize) -> Seq {
    match keelway_store::read_runs(&stage.hosts[node].memory.disk(), stage.app.ns, 1, 1, 1) {
        Err(StoreError::Trimmed { floor }) => floor,
        _ => 1,
    }
}

fn bids(stage: &mut Stage, count: usize) -> Result<Seq, Failure> {
    (0..count).try_fold(0, |_, _| stage.bid(A, "a bid"))
}

fn keep_bytes(max_bytes: Option<u64>) -> Change {
    Change::SetRetention(Retention { max_age_ms: None, max_bytes })
}

/// A member joins a committee with so many children, and restarts before its next checkpoint.
fn joins_a_parent_of(count: u32) -> Verdict {
    let mut plan = plan();
    plan.tuning.index_every = ms(2_000);
    let mut stage = Stage::with(plan)?;
    stage.run_for(ms(2_000))?;
    // Bearing them one by one would take hours.
    let id = |n: u32| NsId(std::array::from_fn(|at| n.to_be_bytes()[at % 4]));
    let planted = Vec::from_iter((0..count).map(|n| Prefix::whole(id(n))));
    [A, B, C].into_iter().for_each(|node| plant(&mut stage, node, children_key(), encode(&planted)));
    let nodes = [A, B, D].map(|node| stage.key_of(node)).to_vec();
    let command = Command::Move { committee: root(), nodes };
    stage.insist("a move", |world| world.command_leader(root(), command.clone()))?;
    stage.insist("D catches up", |world| {
        world.replica(D, root()).is_some_and(|replica| replica.applied > 0)
    })?;
    stage.run_for(ms(10))?;
    stage.restart(D);
    expect(stage.replica(D, root()).is_some_and(|replica| replica.applied > 0), "D keeps what it had")?;
    stage.run_for(ms(3_000))?;
    expect(children(&stage, D) == planted, "D knows every child")?;
    stage.end()
}

#[test]
fn a_member_joins_a_committee_whose_children_fill_more_than_a_message() {
    needs("core.long_offers_go_bare", "over the limit", || joins_a_parent_of(250_000));
}

#[test]
fn a_member_joins_a_committee_whose_children_fill_more_than_a_record() {
    holds(|| joins_a_parent_of(1_000_000));
}

#[test]
fn a_child_that_is_carved_out_while_a_member_fetches_the_list_is_not_on_it() {
    needs("core.children_as_of_offer", "D rejects no batch", || {
        let mut plan = Plan { link_delay: ms(5), ..plan() };
        (plan.tuning.offer_bytes, plan.tuning.catch_up_bytes) = (0, 1);
        let mut stage = Stage::with(plan)?;
        for n in 0..16 {
            stage.carve(root(), Prefix::nth(n, 16))?;
        }
        let nodes = [A, B, D].map(|node| stage.key_of(node)).to_vec();
        stage.command(A, Command::Move { committee: root(), nodes });
        stage.insist("D is admitted", |world| world.replica(D, root()).is_some())?;
        stage.run_for(ms(60))?;
        stage.carve(root(), Prefix::nth(255, 8))?;
        stage.run_for(ms(2_000))?;
        expect(counters(&stage, D).batches_rejected == 0, "D rejects no batch")?;
        expect(children(&stage, D) == children(&stage, A), "D knows every child")?;
        stage.end()
    });
}

#[test]
fn a_member_that_returns_before_it_has_forgotten_a_namespace_still_enforces_its_retention() {
    needs("core.retention_outlasts_a_seat", "C drops what the others drop", || {
        let mut plan = plan();
        plan.tuning.retain_every = ms(100);
        let mut stage = Stage::with(plan)?;
        stage.change(keep_bytes(Some(4_000)))?;
        stage.tell("C leaves, and its slow index keeps it from forgetting until it is back");
        stage.hold(C, Lane::Index);
        stage.move_to(root(), &[A, B, D])?;
        stage.run_for(ms(500))?;
        expect(stage.replica(C, root()).is_none(), "C has left")?;
        stage.release(C);
        stage.move_to(root(), &[A, B, C])?;
        bids(&mut stage, 100)?;
        stage.run_for(ms(2_000))?;
        expect(
            floor(&stage, A) > 50 && floor(&stage, C) == floor(&stage, A),
            "C drops what the others drop",
        )?;
        stage.tell("no majority lets more go without C");
        stage.kill(B);
        bids(&mut stage, 100)?;
        stage.run_for(ms(2_000))?;
        expect(floor(&stage, C) > 150, "C drops what the others drop")?;
        stage.end()
    });
}

#[test]
fn a_newcomer_goes_by_the_latest_retention_among_trimmed_entries() {
    holds(|| {
        let mut stage = Stage::new()?;
        stage.tell("a retention is set, and after a long grant it is lifted");
        stage.change(keep_bytes(Some(4_000)))?;
        stage.change(Change::Grant {
            role: Role::Reader,
            keys: (9..49).map(|n| PublicKey([n; 32])).collect(),
        })?;
        stage.run_for(ms(500))?;
        let lifted = stage.change(keep_bytes(None))?;
        stage.change(Change::Trim { floor: lifted + 1 })?;
        stage.run_for(ms(1_000))?;
        stage.move_to(root(), &[A, B, D])?;
        stage.make_leader(root(), D)?;
        bids(&mut stage, 100)?;
        for wait in [ms(10_000), ms(20_000)] {
            stage.run_for(wait)?;
            expect(floor(&stage, D) == lifted + 1, "D keeps what the others keep")?;
        }
        stage.end()
    });
}

#[test]
fn a_leader_that_has_dropped_entries_without_leave_brings_in_no_member() {
    needs("core.gaps_have_a_witness", "the move waits", || {
        let mut stage = Stage::new()?;
        bids(&mut stage, 30)?;
        stage.change(Change::Trim { floor: 10 })?;
        stage.run_for(ms(1_000))?;
        stage.tell("the owner has trimmed below 10, and A drops all below 20");
        let trim_key = encode(&(b'd', stage.app.ns));
        plant(&mut stage, A, trim_key, encode(&20u64));
        stage.make_leader(root(), A)?;
        stage.run_for(ms(1_000))?;
        expect(floor(&stage, A) == 20, "A has dropped them")?;
        let nodes = [A, B, D].map(|node| stage.key_of(node)).to_vec();
        stage.command(A, Command::Move { committee: root(), nodes });
        for _ in 0..2 {
            stage.run_for(ms(5_000))?;
            expect(stage.replica(C, root()).is_some() && floor(&stage, C) == 10, "the move waits")?;
            stage.restart(D);
        }
        stage.tell("the owner gives those entries up");
        stage.change(Change::Trim { floor: 20 })?;
        stage.insist("the move ends", |world| world.replica(C, root()).is_none())?;
        stage.end()
    });
}

#[test]
fn a_member_that_has_seen_a_trims_effect_helps_a_new_leader_to_commit_the_trim() {
    let script = |has_checkpoint: bool| {
        let mut plan = plan();
        plan.tuning.log_window_bytes = 0;
        let mut stage = Stage::with(plan)?;
        stage.kill(C);
        bids(&mut stage, 5)?;
        stage.run_for(ms(500))?;
        stage.tell("a trim commits, and B does not hear so");
        let held = stage.replica(B, root()).map(|b| b.last_index);
        stage.cut_before(move |heard| {
            heard.to == B && matches!(heard.message, Message::Append { commit, .. } if Some(commit) > held)
        });
        let trim = stage.change(Change::Trim { floor: 100 })?;
        stage.freeze(B);
        stage.run_for(ms(500))?;
        stage.tell("C files what is left of the trimmed entries, but not the trim, and A dies");
        stage.start(C);
        let (disk, ns) = (stage.hosts[C].memory.disk(), stage.app.ns);
        stage.demand("C files the remains", |_| keelway_store::size(&disk, ns) == Ok(trim - 1))?;
        stage.kill(A);
        if has_checkpoint {
            stage.checkpoint(C);
        }
        stage.restart(C);
        stage.isolate_instead(&[]);
        stage.thaw(B);
        stage.bid(B, "on B and C")?;
        stage.end()
    };
    needs("core.load_after_index", "rejects an honest batch", || script(false).and_then(|()| script(true)));
}

#[test]
fn a_leader_that_is_deposed_as_it_makes_an_offer_does_not_claim_the_new_term() {
    const MISLED: &str = "C takes only B for the new leader";
    needs("core.only_leaders_offer", MISLED, || {
        let mut plan = plan();
        plan.tuning.log_window_bytes = 0;
        let mut stage = Stage::with(plan)?;
        stage.kill(C);
        bids(&mut stage, 2)?;
        stage.cut_before(|heard| matches!(heard.message, Message::Miss { .. }));
        stage.start(C);
        stage.demand("C says that it lags", |world| world.is_cut(C, A))?;
        stage.tell("A hears that, and then B's call for votes, in one turn");
        let (a, to, term) = (Some(stage.key_of(A)), Some(stage.key_of(B)), stage.term(A));
        stage.command(A, Command::Transfer { committee: root(), to });
        stage.run_for(us(10))?;
        stage.freeze(A);
        stage.mend();
        stage.cut(&[B], &[C]);
        stage.run_for(ms(10))?;
        stage.thaw(A);
        let is_misled = |c: ReplicaStatus| c.term > term && c.leader == a;
        expect(!stage.run_until(ms(20), |world| world.replica(C, root()).is_some_and(is_misled))?, MISLED)?;
        stage.end()
    });
}

#[test]
fn all_of_a_nodes_catch_ups_share_one_rate() {
    needs("core.catch_ups_share_a_rate", "D keeps to the rate", || {
        let mut plan = Plan::calm(4, &[&[A, B, C][..]; 4]);
        (plan.tuning.catch_up_bytes, plan.tuning.catch_up_bytes_per_s) = (2_000, 100_000);
        let mut stage = Stage::with(plan)?;
        let committees = [0, 1, 2, 3].map(|n| Prefix::nth(n, 2));
        let (mut apps, user) =
            (committees.map(|committee| stage.app_under(committee)).to_vec(), stage.via(A));
        for app in &apps {
            stage.create(A, app)?;
            for _ in 0..50 {
                stage.save(user, app.ns, &app.owner, Action::data(vec![7; 2_000]))?;
            }
        }
        stage.open_roster(A)?;
        let nodes = [A, B, D].map(|node| stage.key_of(node)).to_vec();
        for committee in committees {
            stage.command_leader(committee, Command::Move { committee, nodes: nodes.clone() });
        }
        stage.run_for(ms(1_000))?;
        expect((80_000..130_000).contains(&counters(&stage, D).catch_up_bytes), "D keeps to the rate")?;
        stage.insist("the moves", |world| committees.iter().all(|one| world.replica(C, *one).is_none()))?;
        apps.push(stage.app.clone());
        stage.judge(&apps).map(drop)
    });
}

#[test]
fn a_deposed_leader_that_restarts_in_mid_catch_up_finds_no_fault_with_its_old_tail() {
    needs("core.overtaken_tails_wait", "fails its check", || {
        let mut plan = plan();
        plan.tuning.log_window_bytes = 0;
        let mut stage = Stage::with(plan)?;
        stage.tell("A numbers two bids alone, and its successor gives the second the first's number");
        stage.isolate(&[A]);
        let offered = ["first", "second"].map(|text| stage.signed_bid(text, 30_000));
        offered.iter().for_each(|bid| stage.plant(A, bid));
        stage.offer(B, &offered[1])?;
        // Until A's gateway has given both up, or it would have the first saved too.
        stage.run_for(ms(4_000))?;
        stage.tell("A copies that entry, and restarts before it has given up its tail");
        stage.isolate_instead(&[]);
        let (disk, ns) = (stage.hosts[A].memory.disk(), stage.app.ns);
        stage.demand("A files the entry", |_| keelway_store::size(&disk, ns) == Ok(3))?;
        stage.isolate(&[A]);
        stage.restart(A);
        stage.run_for(ms(500))?;
        stage.end()
    });
}

#[test]
fn a_bad_batch_in_an_overtaken_tail_does_not_block_an_election_that_needs_everyone() {
    needs_after_forgetting("raft.quorums_end_disputes", STUCK, || {
        let mut plan = plan();
        (plan.tuning.index_every, plan.tuning.log_window_bytes, plan.link_delay) = (ms(20_000), 2_000, ms(5));
        let mut stage = Stage::with(plan)?;
        stage.tell("A copies a bid that its tail then holds too, and no checkpoint follows");
        stage.make_leader(root(), C)?;
        stage.isolate(&[A]);
        for _ in 0..20 {
            stage.bid(C, "missed")?;
        }
        stage.isolate_instead(&[]);
        stage.demand("a catch-up", |world| world.replica(A, root()).is_some_and(|one| one.catching_up))?;
        let bid = stage.signed_bid("after the offer", 30_000);
        stage.plant(C, &bid);
        stage.slow_down(A, C, ms(30));
        stage.run_for(ms(1_000))?;
        stage.isolate_instead(&[]);

        stage.tell("A leads as a faulty build, and the others cut its batch");
        stage.make_leader(root(), A)?;
        stage.hosts[A].lacks = Some("core.policy_at_tip");
        let revoke =
            Action::change(Change::Revoke { keys: vec![stage.bidder.public()], grants: Grants::Stand });
        let (ns, deadline, term) = (stage.app.ns, stage.time().plus_ms(30_000), stage.term(A));
        let writes =
            [stage.world.sign(ns, &stage.app.owner, revoke, deadline), stage.signed_bid("late", 30_000)];
        writes.iter().for_each(|write| stage.plant(A, write));
        stage.demand("a later term", |world| world.replica(A, root()).is_some_and(|one| one.term > term))?;
        stage.tell("all lose power before the next leader has written anything, so A's log is the longest");
        [B, C].into_iter().for_each(|node| stage.cut_power(node));
        stage.run_for(ms(20))?;
        stage.cut_power(A);
        stage.end()
    });
}

fn with_steps_of(step_bytes: usize) -> Result<Stage, Failure> {
    let mut plan = plan();
    (plan.tuning.log_window_bytes, plan.tuning.catch_up_bytes) = (0, step_bytes);
    Stage::with(plan)
}

/// How long D, a round trip of `round_trip_ms` away, takes to fetch an auction of entries of these sizes, and how long
/// to catch up. That includes a second member's word, and the entries that D's index still lacks when it comes.
fn time_to_copy(mut stage: Stage, round_trip_ms: u64, sizes: &[usize]) -> Result<[u64; 2], Failure> {
    let (user, app) = (stage.via(A), stage.app.clone());
    for size in sizes {
        stage.save(user, app.ns, &app.owner, Action::data(vec![7; *size]))?;
    }
    stage.run_for(ms(1_000))?;
    for (from, to) in [(A, D), (D, A)] {
        stage.slow_down(from, to, ms(round_trip_ms / 2));
    }
    let nodes = [A, B, D].map(|node| stage.key_of(node)).to_vec();
    stage.command(A, Command::Move { committee: root(), nodes });
    stage.demand("D is admitted", |world| world.replica(D, root()).is_some())?;
    let (began, bytes) = (stage.time(), sizes.iter().sum::<usize>() as u64);
    stage.demand("D fetches it all", |world| {
        world.status(D).is_some_and(|d| d.counters.catch_up_bytes >= bytes)
    })?;
    let fetched_ms = stage.time().0 - began.0;
    stage.demand("D catches up", |world| world.replica(D, root()).is_some_and(|d| !d.catching_up))?;
    let took_ms = stage.time().0 - began.0;
    stage.tell(&format!("D, {round_trip_ms} ms away, took {took_ms} ms"));
    stage.end().map(|()| [fetched_ms, took_ms])
}

#[test]
fn a_distant_member_does_not_wait_a_round_trip_for_each_step() {
    needs("core.steps_overlap", "far fewer round trips", || {
        let [_, took_ms] = time_to_copy(with_steps_of(8 << 10)?, 40, &[1_000; 1_000])?;
        expect(took_ms < 30 * 40, "140 steps take far fewer round trips")
    });
}

#[test]
fn a_member_that_is_most_of_a_second_away_overlaps_its_steps_too() {
    needs("core.distance_is_not_lateness", "far fewer round trips", || {
        let [fetched_ms, _] = time_to_copy(with_steps_of(8 << 10)?, 700, &[1_000; 400])?;
        expect(fetched_ms < 25 * 700, "56 steps take far fewer round trips")
    });
}

#[test]
fn a_distant_member_does_not_wait_a_round_trip_for_each_part_of_the_trimmed_ids() {
    needs("core.parts_come_together", "far fewer round trips", || {
        let mut stage = Stage::with(Plan { segment_bytes: 2 << 10, ..plan() })?;
        let early = stage.signed_bid("which is trimmed", 60_000);
        stage.offer(A, &early)?;
        bids(&mut stage, 3_000)?;
        stage.change(Change::Trim { floor: u64::MAX })?;
        stage.run_for(ms(2_000))?;
        [(A, D), (D, A)].into_iter().for_each(|(from, to)| stage.slow_down(from, to, ms(50)));
        let nodes = [A, B, D].map(|node| stage.key_of(node)).to_vec();
        stage.take_letters();
        stage.command(A, Command::Move { committee: root(), nodes });
        let began = stage.time();
        stage.demand("D catches up", |world| world.replica(D, root()).is_some_and(|d| !d.catching_up))?;
        let (took_ms, letters) = (stage.time().0 - began.0, stage.take_letters());
        let answers =
            letters.iter().filter(|one| (one.from, one.to) == (A, D) && one.kind == "Fetched").count();
        println!("{answers} answers took {took_ms} ms.");
        expect(took_ms < answers as u64 * 100 / 2, "the parts take far fewer round trips")?;
        stage.run_for(ms(2_000))?;
        stage.make_leader(root(), D)?;
        expect(stage.offer(D, &early)? == keelway_protocol::Outcome::Saved(3), "D knows the trimmed ID")?;
        stage.end()
    });
}

#[test]
fn steps_that_were_cut_for_entries_of_another_size_lose_none() {
    let sizes = Vec::from_iter((0..600).map(|n| [10, 3_000, 10, 600, 700, 20_000][n / 50 % 6]));
    holds(|| time_to_copy(with_steps_of(8 << 10)?, 40, &sizes).map(drop));
}

#[test]
fn copying_speed() {
    for round_trip_ms in [2, 30, 100] {
        let copy = || {
            let mut stage = with_steps_of(512 << 10).expect("it starts");
            stage.remove_jitter();
            time_to_copy(stage, round_trip_ms, &[64 << 10; 768]).expect("it holds")
        };
        let (overlapping, singly) = (copy(), keelway_marks::without_rule("core.steps_overlap", copy));
        eprintln!("48 MiB over {round_trip_ms} ms: {overlapping:?} ms, and {singly:?} ms one step at a time");
        if round_trip_ms < 30 {
            // The throttle sets both times: 48 MiB take 320 ms. Steps ahead are paid for in advance, so they end a little later.
            assert!(overlapping[0] <= 330 && overlapping[1] < singly[1] + 20);
        } else {
            assert!(2 * overlapping[1] < singly[1]);
        }
    }
}

#[test]
fn a_member_that_misses_a_carve_out_and_a_move_forgets_the_namespace() {
    needs("core.strays_are_forgotten", "C has forgotten it", || {
        let mut plan = plan();
        plan.tuning.log_window_bytes = 0;
        let mut stage = Stage::with(plan)?;
        let (child, ns) = (stage.child(), stage.app.ns);
        stage.create(A, &stage.roster.clone())?;
        stage.checkpoint(C);
        stage.kill(C);
        stage.carve(root(), child)?;
        stage.move_to(child, &[D, E, F])?;
        stage.start(C);
        let disk = stage.hosts[C].memory.disk();
        expect(keelway_store::size(&disk, ns) == Ok(2), "C returns with the namespace")?;
        stage.run_for(ms(30_000))?;
        expect(keelway_store::size(&disk, ns) == Ok(0), "C has forgotten it")?;
        stage.end()
    });
}

#[test]
fn a_member_of_the_parent_is_not_told_the_namespaces_of_a_child_that_it_has_left() {
    needs("core.lists_stay_in_their_committee", "the auction is not named", || {
        let mut plan = plan();
        plan.tuning.log_window_bytes = 0;
        let mut stage = Stage::with(plan)?;
        let (ns, half) = (stage.app.ns, Prefix::nth(u64::from(stage.app.ns.0[0] >> 7) as _, 1));
        stage.carve(root(), half)?;
        stage.move_to(half, &[A, B, D])?;
        stage.run_for(ms(1_000))?;
        stage.kill(C);
        stage.bid(A, "in the child")?;
        let other = stage.app_under(Prefix::nth(u64::from(1 - (ns.0[0] >> 7)) as _, 1));
        stage.create(A, &other)?;
        stage.take_letters();
        stage.start(C);
        stage.run_for(ms(2_000))?;
        let answers =
            Vec::from_iter(stage.take_letters().into_iter().filter(|letter| letter.kind == "Fetched"));
        let names =
            |ns: &[u8; 32]| answers.iter().any(|letter| letter.body.windows(32).any(|bytes| bytes == ns));
        expect(names(&other.ns.0), "C catches up")?;
        expect(!names(&ns.0), "the auction is not named")?;
        let apps = [stage.app.clone(), other];
        stage.judge(&apps).map(drop)
    });
}

#[test]
fn a_full_member_that_the_others_cannot_do_without_catches_up_from_its_reserve() {
    for log_window_bytes in [0, plan().tuning.log_window_bytes] {
        needs("core.missed_members_use_their_reserve", STUCK, || {
            let mut plan = plan();
            (plan.tuning.reserve_bytes, plan.tuning.log_window_bytes) = (8 * RESERVE, log_window_bytes);
            let mut stage = Stage::with(plan)?;
            let (user, app) = (stage.via(A), stage.app.clone());
            leave_free(&mut stage, C, 3 * RESERVE);
            stage.floor(user, &app)?;
            stage.run_for(ms(6_000))?;
            let last = bids(&mut stage, 3)?;
            stage.run_for(ms(6_000))?;
            expect(stage.replica(C, root()).is_some_and(|one| one.too_full), "C is left behind")?;
            stage.kill(B);
            stage.change(Change::Trim { floor: last })?;
            expect(stage.floor(user, &app)? == last, "A and C take a trim and a read")?;
            stage.end()
        });
    }
}

#[test]
fn a_full_member_that_has_missed_no_data_catches_up() {
    needs("core.full_members_copy_changes", STUCK, || {
        let mut plan = plan();
        (plan.tuning.reserve_bytes, plan.tuning.log_window_bytes) = (8 * RESERVE, 0);
        let mut stage = Stage::with(plan)?;
        let (last, user, app) = (bids(&mut stage, 3)?, stage.via(A), stage.app.clone());
        [A, B, C].into_iter().for_each(|node| leave_free(&mut stage, node, 3 * RESERVE));
        stage.floor(user, &app)?;
        stage.run_for(ms(6_000))?;
        stage.tell("every disk is full. C misses a read and a revocation, which the log no longer holds");
        stage.kill(C);
        stage.floor(user, &app)?;
        stage.change(Change::Revoke { keys: vec![stage.bidder.public()], grants: Grants::Stand })?;
        stage.run_for(ms(6_000))?;
        stage.start(C);
        stage.run_for(ms(2_000))?;
        stage.kill(B);
        stage.change(Change::Trim { floor: last })?;
        expect(stage.floor(user, &app)? == last, "A and C take a trim and a read")?;
        stage.end()
    });
}

#[test]
fn so_does_one_that_has_missed_a_deletion_or_a_trim_past_a_change() {
    for last in [Change::Delete, Change::Trim { floor: u64::MAX }] {
        const LEVEL: &str = "C is not left behind";
        needs("core.full_members_pass_changes", LEVEL, || {
            let mut plan = plan();
            (plan.tuning.reserve_bytes, plan.tuning.log_window_bytes) = (8 * RESERVE, 0);
            let mut stage = Stage::with(plan)?;
            let (user, app, other) = (stage.via(A), stage.app.clone(), stage.app_under(root()));
            stage.create(A, &other)?;
            bids(&mut stage, 3)?;
            [A, B, C].into_iter().for_each(|node| leave_free(&mut stage, node, 3 * RESERVE));
            stage.floor(user, &app)?;
            stage.run_for(ms(6_000))?;
            stage.tell("every disk is full. C misses a revocation, and an entry that drops it");
            stage.kill(C);
            stage.change(Change::Revoke { keys: vec![stage.bidder.public()], grants: Grants::Stand })?;
            stage.change(last.clone())?;
            stage.run_for(ms(6_000))?;
            stage.start(C);
            stage.run_for(ms(2_000))?;
            expect(stage.replica(C, root()).is_some_and(|one| !one.too_full), LEVEL)?;
            stage.kill(B);
            expect(stage.floor(user, &other)? == 1, "A and C take a read")?;
            stage.judge(&[app, other]).map(drop)
        });
    }
}

#[test]
fn a_long_log_that_comes_through_a_small_window_is_no_loop() {
    holds(|| {
        let mut plan = plan();
        plan.tuning.raft.in_flight_bytes = 512;
        let mut stage = Stage::with(plan)?;
        stage.isolate(&[C]);
        bids(&mut stage, 4_000)?;
        stage.mend();
        stage.run_for(ms(20_000))?;
        stage.end()
    });
}

/// C returns to so many committees, which A leads over a link of this speed.
fn copies_of_trimmed_entries(copies: usize, link_rate: u64) -> Verdict {
    let mut plan = plan();
    plan.tuning.log_window_bytes = 0;
    let mut stage = Stage::with(plan)?;
    let (user, mut apps) = (stage.via(A), vec![stage.app.clone()]);
    for _ in 0..copies {
        let app = stage.app_under(root());
        stage.create(A, &app)?;
        stage.carve(root(), Prefix::whole(app.ns))?;
        stage.make_leader(Prefix::whole(app.ns), A)?;
        apps.push(app);
    }
    stage.kill(C);
    for app in &apps[1..] {
        let draft = keelway_protocol::Draft::data(app.ns, &app.owner, "");
        let writes = Vec::from_iter((0..2_500).map(|_| stage.send(user, draft.clone(), ms(60_000))));
        crate::overload::outcomes(&mut stage, writes)?;
        stage.save(user, app.ns, &app.owner, Action::change(Change::Trim { floor: u64::MAX }))?;
    }
    stage.run_for(ms(6_000))?;
    stage.tell("each copy has three parts, and one part of each takes the link over 5 s");
    stage.join_locally(A, B);
    stage.hosts[A].link_rate = Some(link_rate);
    stage.start(C);
    stage.insist("C is level", |world| {
        apps.iter().skip(1).all(|app| {
            let [a, c] = [A, C].map(|node| world.replica(node, Prefix::whole(app.ns)).map(|one| one.applied));
            a == c
        })
    })?;
    stage.world.judge(&apps).map(drop)
}

#[test]
fn copies_that_queue_behind_each_other_on_a_thin_link_do_not_begin_again() {
    let script = || copies_of_trimmed_entries(8, 70_000);
    holds(script);
    // Late answers would earn the copies enough patience too, after a false start.
    needs("core.copies_wait_behind_each_other", STUCK, || {
        without_rule("core.late_steps_earn_patience", script)
    });
}

#[test]
fn nor_does_a_copy_of_which_each_part_comes_late() {
    needs("core.late_steps_earn_patience", STUCK, || copies_of_trimmed_entries(1, 7_000));
}
