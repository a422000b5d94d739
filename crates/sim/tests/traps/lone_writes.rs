//! What quiet committees cost their members, when a write is alone, a disk is slow or a member is dead.

use crate::audience::{follow, send_bid};
use crate::stage::*;
use keelway_sim::{Failure, Letter, Plan, World, ms};

const MEMBERS: [usize; 5] = [A, B, C, D, E];

/// Five members whose last write, and their checkpoints of it, are long past.
fn at_rest() -> Result<Stage, Failure> {
    let mut stage = Stage::with(Plan::calm(7, &[&MEMBERS]))?;
    stage.bid(A, "earlier")?;
    stage.run_for(ms(12_000))?;
    stage.take_letters();
    Ok(stage)
}

fn flushes(stage: &Stage) -> u64 {
    MEMBERS.iter().filter_map(|member| stage.status(*member)).map(|status| status.counters.flushes).sum()
}

fn sent(stage: &mut Stage, kinds: &[&str]) -> usize {
    let count =
        stage.take_letters().iter().filter(|one| kinds.iter().any(|kind| one.kind.ends_with(kind))).count();
    println!("There are {count} of {kinds:?}.");
    count
}

/// What the members send each other for one write, until long after it. Their reviews are left out.
fn letters_of_a_lone_write(mut stage: Stage) -> Result<Vec<&'static str>, Failure> {
    stage.bid(A, "alone")?;
    stage.run_for(ms(5_000))?;
    let is_review = |kind| ["HowAreYou", "Report", "RosterSize", "Clock", "Generations"].contains(&kind);
    let mut kinds =
        Vec::from_iter(stage.take_letters().iter().map(|one| one.kind).filter(|kind| !is_review(*kind)));
    kinds.sort_unstable();
    println!("There are {kinds:?}.");
    stage.end().map(|()| kinds)
}

#[test]
fn a_lone_write_costs_each_follower_a_batch_a_signature_and_a_notice() {
    needs("core.signatures_ride_on_acknowledgements", "three messages", || {
        let floor = [["Acked"; 4], ["Committed"; 4], ["Raft"; 4]].concat();
        expect(letters_of_a_lone_write(at_rest()?)? == floor, "each follower costs three messages")
    });
}

#[test]
fn below_version_13_a_lone_write_costs_each_member_two_flushes() {
    needs("core.heads_share_the_commits_flush", "two flushes", || {
        let mut stage = Stage::with(Plan { old_nodes: vec![G], ..Plan::calm(7, &[&MEMBERS]) })?;
        stage.run_for(ms(12_000))?;
        let before = flushes(&stage);
        stage.bid(A, "alone")?;
        stage.run_for(ms(2_000))?;
        println!("There are {} flushes.", flushes(&stage) - before);
        expect(flushes(&stage) - before == 2 * 5, "each member makes two flushes")?;
        stage.end()
    });
}

/// The flushes and the jobs on the index of all five members, for 200 writes that come 100 ms apart.
fn cost_of_a_trickle() -> Result<(u64, u64), Failure> {
    let mut stage = at_rest()?;
    let index_jobs =
        |stage: &Stage| MEMBERS.iter().map(|member| stage.hosts[*member].index_jobs).sum::<u64>();
    let before = (flushes(&stage), index_jobs(&stage));
    (0..200).try_for_each(|_| stage.bid(A, "alone").and_then(|_| stage.run_for(ms(100))))?;
    let cost = (flushes(&stage) - before.0, index_jobs(&stage) - before.1);
    println!("There are {cost:?} flushes and jobs on the index.");
    stage.end().map(|()| cost)
}

#[test]
fn a_trickle_of_writes_costs_each_member_two_flushes_for_each() {
    holds(|| expect(cost_of_a_trickle()?.0 <= 5 * 420, "each costs about two flushes"));
}

#[test]
fn a_trickle_of_writes_shares_its_updates() {
    for rule in ["core.light_updates_wait", "core.few_heads_need_no_update"] {
        needs(rule, "few jobs", || expect(cost_of_a_trickle()?.1 <= 5 * 40, "there are few jobs"));
    }
}

#[test]
fn no_write_waits_for_a_shared_update_however_small_the_indexs_backlog_may_be() {
    const PROMPT: &str = "the writes are saved at their own pace";
    needs("core.backlogs_end_the_wait_of_light_updates", PROMPT, || {
        let mut plan = plan();
        plan.tuning.index_backlog_entries = 4;
        let mut stage = Stage::with(plan)?;
        let began = stage.time();
        (0..60).try_for_each(|_| stage.try_bid(A, "alone").and_then(|_| stage.run_for(ms(110))))?;
        expect(stage.time() < began.plus_ms(8_000), PROMPT)?;
        stage.end()
    });
}

#[test]
fn a_batch_with_no_new_entry_costs_each_member_one_flush() {
    needs("core.empty_commits_wait", "one flush", || {
        let mut stage = at_rest()?;
        let bid = stage.signed_bid("twice", 30_000);
        stage.offer(A, &bid)?;
        stage.run_for(ms(1_000))?;
        let before = flushes(&stage);
        stage.offer(A, &bid)?;
        stage.run_for(ms(2_000))?;
        expect(flushes(&stage) - before == 5, "each member makes one flush")?;
        stage.end()
    });
}

fn write_slowly(flush_ms: u64, count: usize) -> Result<Stage, Failure> {
    let mut stage = at_rest()?;
    MEMBERS.iter().for_each(|member| stage.hosts[*member].flush = ms(flush_ms));
    (0..count).try_for_each(|_| stage.bid(A, "slow").map(drop))?;
    Ok(stage)
}

#[test]
fn a_follower_stops_pinging_once_what_it_forwarded_is_committed() {
    needs("core.commits_end_a_forwarders_watch", "one ping", || {
        let mut stage = at_rest()?;
        stage.bid(B, "through a gateway that knows no leader")?;
        stage.run_for(ms(2_000))?;
        expect(sent(&mut stage, &["Ping"]) <= 1, "there is one ping at most")
    });
}

/// The pings of a gateway that follows the namespace, while it is written to once a second through `via`.
fn pings_beside_a_follow(via: usize) -> Result<usize, Failure> {
    let mut stage = Stage::with(Plan::calm(7, &[&MEMBERS]).near(A, [F]))?;
    let owner = stage.app.owner.clone();
    follow(&mut stage, F, &owner);
    stage.run_for(ms(3_000))?;
    stage.take_letters();
    (0..5).try_for_each(|_| stage.bid(via, "alone").and_then(|_| stage.run_for(ms(1_000))))?;
    let pings = stage.take_letters().iter().filter(|one| one.from == F && one.kind == "Ping").count();
    println!("There are {pings} pings.");
    Ok(pings)
}

#[test]
fn a_gateway_does_not_ping_after_a_rare_page() {
    needs("core.rare_pages_earn_no_pings", "no ping", || expect(pings_beside_a_follow(A)? == 0, "no ping"));
}

#[test]
fn a_gateway_pings_neither_with_a_write_nor_after_its_receipt() {
    for rule in ["core.silence_counts_from_the_request", "core.answers_end_a_gateways_watch"] {
        needs(rule, "no ping", || expect(pings_beside_a_follow(F)? == 0, "no ping"));
    }
}

#[test]
fn members_whose_own_flushes_are_slow_do_not_ping_for_a_batch() {
    needs("core.slow_flushes_put_pings_off", "nobody pings", || {
        let mut stage = write_slowly(200, 2)?;
        stage.take_letters();
        stage.bid(A, "slow")?;
        expect(sent(&mut stage, &["Ping"]) == 0, "nobody pings")
    });
}

#[test]
fn the_notice_of_a_lone_write_waits_for_no_timer() {
    needs("raft.lone_commits_go_at_once", "with the receipt", || {
        let mut stage = at_rest()?;
        stage.bid(A, "alone")?;
        expect(sent(&mut stage, &["Committed"]) == 4, "the notices leave with the receipt")
    });
}

#[test]
fn a_follower_whose_notice_is_lost_asks_for_it() {
    needs("raft.followers_ask_for_overdue_commits", "every member", || {
        let mut stage = at_rest()?;
        stage.unnoticed(|stage| stage.bid(A, "alone"))?;
        stage.run_for(ms(500))?;
        let knows = |node| stage.replica(node, root()).is_some_and(|one| one.commit == one.last_index);
        expect(MEMBERS.into_iter().all(knows), "every member learns of the commit")?;
        stage.end()
    });
}

#[test]
fn a_first_write_under_a_leader_is_followed_by_no_ping() {
    holds(|| {
        let mut stage = at_rest()?;
        stage.make_leader(root(), B)?;
        stage.bid(B, "the first")?;
        stage.run_for(ms(2_000))?;
        expect(sent(&mut stage, &["Ping"]) == 0, "nobody pings")
    });
}

#[test]
fn distance_alone_soon_earns_few_pings() {
    needs("core.usual_silences_earn_no_pings", "few writes", || {
        let mut stage = Stage::steady(Plan { link_delay: ms(45), ..Plan::calm(7, &[&MEMBERS]) })?;
        let mut write = |count| {
            stage.take_letters();
            (0..count).try_for_each(|_| stage.bid(F, "far").and_then(|_| stage.run_for(ms(500))))?;
            Ok::<_, Failure>(sent(&mut stage, &["Ping"]))
        };
        write(10)?;
        expect(write(60)? <= 20, "few writes are followed by a ping")
    });
}

#[test]
fn a_first_stall_does_not_pass_for_distance() {
    needs("core.late_first_answers_are_checked", "is replaced", || {
        let mut stage = at_rest()?;
        let user = stage.via(F);
        for stall_ms in [Some(300), None] {
            stage.run_for(ms(20_000))?;
            stage.unnoticed(|stage| stage.bid(A, "before"))?;
            stage.freeze(A);
            let Some(stall_ms) = stall_ms else { break };
            stage.run_for(ms(stall_ms))?;
            stage.thaw(A);
        }
        send_bid(&mut stage, user, "waiting");
        let has_heir = |world: &World| world.leader(root()).is_some_and(|leader| leader != A);
        expect(stage.run_until(ms(400), has_heir)?, "a frozen leader is replaced")?;
        stage.end()
    });
}

#[test]
fn the_time_is_told_beside_questions_and_answers() {
    needs("core.questions_carry_the_time", "no more than", || {
        let mut stage = at_rest()?;
        stage.run_for(ms(30_000))?;
        stage.take_letters();
        (0..120).try_for_each(|_| stage.bid(A, "alone").and_then(|_| stage.run_for(ms(500))))?;
        let letters = stage.take_letters();
        let is_beside = |at: usize| {
            let is_routine = |one: &Letter| ["HowAreYou", "Report"].contains(&one.kind);
            let near = &letters[at.saturating_sub(1)..letters.len().min(at + 2)];
            near.iter().any(|one| is_routine(one) && (one.from, one.to) == (letters[at].from, letters[at].to))
        };
        let alone = (0..letters.len()).filter(|at| letters[*at].kind == "Clock" && !is_beside(*at)).count();
        println!("The time goes alone {alone} times.");
        expect(alone == 0, "no more than a question and its answer wake a node")
    });
}

#[test]
fn an_idle_committee_needs_no_pings() {
    holds(|| {
        let mut stage = at_rest()?;
        stage.run_for(ms(20_000))?;
        stage.take_letters();
        stage.run_for(ms(60_000))?;
        expect(sent(&mut stage, &["Ping"]) == 0, "the leader's reviews show that it lives")
    });
}

#[test]
fn a_leader_with_few_late_batches_surveys_nobody() {
    needs("core.few_late_batches_ask_nobody", "no survey", || {
        expect(sent(&mut write_slowly(600, 2)?, &["Survey"]) == 0, "there is no survey")
    });
}

#[test]
fn a_leader_asks_after_a_dead_member_every_two_seconds_and_takes_it_back_at_once() {
    needs("raft.failed_dials_keep_the_backoff", "seldom", || {
        let mut stage = at_rest()?;
        stage.kill(E);
        stage.run_for(ms(5_000))?;
        stage.take_letters();
        stage.run_for(ms(10_000))?;
        let asked = stage.take_letters().iter().filter(|one| one.to == E && one.kind == "Raft").count();
        println!("There are {asked} questions.");
        expect((1..=6).contains(&asked), "it is seldom asked")?;
        stage.start(E);
        stage.run_for(ms(300))?;
        expect(stage.replica(E, root()).is_some_and(|one| one.leader.is_some()), "it follows again")?;
        stage.end()
    });
}

#[test]
fn a_leader_asks_no_witnesses_until_its_silent_member_may_be_replaced() {
    needs("core.witnesses_are_asked_late", "few nodes", || {
        let mut stage = Stage::with(Plan::calm(40, &[&MEMBERS]))?;
        stage.run_for(ms(30_000))?;
        stage.kill(E);
        stage.take_letters();
        stage.run_for(ms(40_000))?;
        let asked =
            stage.take_letters().iter().filter(|one| one.from == A && one.kind == "HowAreYou").count();
        println!("There are {asked} questions.");
        expect(asked <= 4 * 10, "few nodes are asked")
    });
}
