//! Followers make certificates themselves: which signatures leave, and which of them count.

use crate::audience::*;
use crate::overload::counters;
use crate::restarts::run_b_elsewhere;
use crate::stage::*;
use keelway_core::Lane;
use keelway_format::{Action, Change, Grants};
use keelway_marks::without_rule;
use keelway_protocol::Question;
use keelway_sim::{Failure, Plan, ms};

const SIGNERS_GATE: &str = "core.signers_apply_the_gate";
const ASSEMBLERS_GATE: &str = "core.assemblers_apply_the_gate";
const LONE_WRITES: &str = "core.lone_writes_take_the_leaders_certificate";
/// While B waits for its silent peers, A finds out that it is deposed.
const FIRST_ROUND: &str = "core.starts_ask_for_decrees";

/// A is deposed unawares, and an old copy of B's disk follows it and serves D.
fn old_copy_serves_a_deposed_leader() -> Result<Stage, Failure> {
    let mut stage = Stage::served_by(B)?;
    let first = run_b_elsewhere(&mut stage)?;
    stage.tell("B and C save a bid, while A believes that it leads");
    stage.isolate(&[A]);
    stage.bid(C, "on B and C")?;
    stage.tell("B is started on the first machine, where its note still matches");
    stage.swap_machine(B, first);
    stage.isolate_instead(&[A, B, D]);
    stage.cut(&[A], &[D]);
    stage.start(B);
    stage.run_for(ms(700))?;
    let [a, b] = [A, B].map(|node| stage.replica(node, root()).expect("it has a seat"));
    expect(a.leads && a.last_index == b.last_index, "B holds all of A's log")?;
    stage.take_letters();
    stage.try_bid(D, "on A and the old copy")?;
    Ok(stage)
}

#[test]
fn trap_25_signer_and_assembler_each_keep_an_old_copy_out_of_a_certificate() {
    holds(|| old_copy_serves_a_deposed_leader()?.end());
    // A follower makes no certificate for a lone write.
    let script = || without_rule(LONE_WRITES, || old_copy_serves_a_deposed_leader()?.end());
    without_rule(SIGNERS_GATE, || needs_beside(FIRST_ROUND, ASSEMBLERS_GATE, LOST, script));
    without_rule(ASSEMBLERS_GATE, || needs_beside(FIRST_ROUND, SIGNERS_GATE, LOST, script));
}

/// A client cannot tell a gated member's signature from another, so none may exist.
#[test]
fn trap_25_an_old_copy_lets_no_signature_out() {
    needs_beside(FIRST_ROUND, SIGNERS_GATE, "B signs nothing", || {
        let mut stage = old_copy_serves_a_deposed_leader()?;
        expect(count_sent(&mut stage, B, "Signed") == 0, "B signs nothing")?;
        stage.end()
    });
}

#[test]
fn no_signature_leaves_before_its_batch_is_flushed() {
    needs("core.signatures_wait_for_the_flush", "acknowledged a write under", || {
        let (mut stage, _) = audience(three_sites(), [E])?;
        stage.tell("the followers' flushes hang under a bid that B will answer");
        [B, C].into_iter().for_each(|node| stage.hold(node, Lane::Journal));
        stage.take_letters();
        let is_saved = saves_within(&mut stage, E, ms(200))?;
        expect(!is_saved && count_sent(&mut stage, B, "Signed") == 0, "B neither signs nor answers")?;
        stage.end()
    });
}

/// A majority's signatures from different terms would not show that a batch is committed.
#[test]
fn no_signature_leaves_once_its_term_is_over() {
    needs("core.signatures_end_with_their_term", "B signs nothing", || {
        let mut stage = Stage::new()?;
        stage.tell("B has signed a batch, and its flush comes back only in the next term");
        stage.hold(B, Lane::Journal);
        stage.bid(A, "on A and C")?;
        stage.make_leader(root(), C)?;
        expect(stage.term(B) == stage.term(C), "B knows of the new term")?;
        stage.take_letters();
        stage.release(B);
        stage.run_for(ms(100))?;
        expect(count_sent(&mut stage, B, "Signed") == 0, "B signs nothing of the old term")?;
        stage.end()
    });
}

#[test]
fn a_member_answers_for_no_batch_that_it_has_yet_to_check() {
    holds(|| {
        let (mut stage, readers) = audience(three_sites(), [E])?;
        stage.tell("B gets the bid, the others' signatures and the leader's certificate, and checks nothing");
        stage.hold(B, Lane::Cpu);
        let (user, before) = (stage.via(E), counters(&stage, A).entries_applied);
        stage.take_letters();
        let bid = send_bid(&mut stage, user, "a price");
        stage.run_for(ms(50))?;
        expect(count_sent(&mut stage, A, "Certified") == 1, "B has a certificate")?;
        expect(counters(&stage, A).entries_applied > before, "the bid is committed")?;
        let at = stage.reading(readers[0]).at;
        expect(stage.outcome(bid).is_none(), "B gives no receipt")?;
        stage.release(B);
        stage.run_for(ms(5))?;
        expect(stage.outcome(bid).is_some() && stage.reading(readers[0]).at == at + 1, "B then answers")?;
        stage.end()
    });
}

#[test]
fn a_member_serves_no_batch_that_fails_its_own_check_whoever_has_signed_it() {
    needs("core.followers_repeat_checks", "B passes nothing on", || {
        let (mut stage, _) = audience(three_sites(), [E])?;
        stage.tell("A judges by a stale policy, and C signs whatever it is sent");
        stage.hosts[A].lacks = Some("core.policy_at_tip");
        stage.hosts[C].lacks = Some("core.followers_repeat_checks");
        let revoke =
            Action::change(Change::Revoke { keys: vec![stage.bidder.public()], grants: Grants::Stand });
        let (ns, deadline) = (stage.app.ns, stage.time().plus_ms(30_000));
        let writes =
            [stage.world.sign(ns, &stage.app.owner, revoke, deadline), stage.signed_bid("late", 30_000)];
        stage.take_letters();
        writes.iter().for_each(|write| stage.plant(A, write));
        stage.run_for(ms(50))?;
        // A majority is faulty, so the log keeps no promise and is not judged.
        expect(count_sent(&mut stage, B, "Page") == 0, "B passes nothing on")
    });
}

#[test]
fn a_follower_answers_without_waiting_for_the_leaders_word() {
    holds(|| {
        let (mut stage, readers) = audience(busy(Plan::calm(6, &[&[A, B, C, D, E]]).near(B, [F])), [F])?;
        stage.hosts[A].withholds = vec!["Certified"];
        stage.tell("the followers' signatures are slow to reach the leader");
        [C, D, E].into_iter().for_each(|node| stage.slow_down(node, A, ms(60)));
        expect(saves_within(&mut stage, F, ms(20))?, "the receipt comes before the leader's commit")?;
        stage.run_for(ms(1))?;
        let last = stage.reading(readers[0]).entries.len() as u64;
        expect(counters(&stage, A).entries_applied < last, "and so does the page")?;
        stage.end()
    });
}

#[test]
fn followers_that_cannot_hear_each_other_answer_from_the_leaders_certificate() {
    needs("core.leaders_send_certificates", "B serves as before", || {
        let (mut stage, readers) = audience(busy(Plan::calm(6, &[&[A, B, C, D, E]]).near(B, [F])), [F])?;
        [B, C, D].into_iter().for_each(|node| stage.cut(&[node], &Vec::from_iter(node + 1..F)));
        for _ in 0..10 {
            let is_served = saves_within(&mut stage, F, ms(20))? && is_live(&mut stage, &readers)?;
            expect(is_served, "B serves as before")?;
        }
        expect(total(&stage, |all| all.requests_resent + all.members_left) == 0, "nobody moves")?;
        stage.end()
    });
}

#[test]
fn trap_13_a_follower_of_a_deposed_leader_gives_no_head() {
    let script = || {
        let mut stage = Stage::with(Plan::calm(6, &[&[A, B, C, D, E]]).near(B, [F]))?;
        stage.isolate(&[A, B, F]);
        stage.bid(C, "unknown to A and B")?;
        expect(stage.replica(A, root()).is_some_and(|a| a.leads), "A believes that it leads")?;
        let (user, app) = (stage.via(F), stage.app.clone());
        expect(stage.ask(user, &app, Question::Head, ms(10_000))?.is_err(), "B gives no answer")?;
        stage.end()
    };
    // The client is a second guard: it sees that the answer has no majority behind it.
    needs("core.reads_need_majority", "lacks a majority", script);
    needs("core.rewind_on_cut", "rejects an honest batch", script);
}

#[test]
fn a_later_members_signature_is_in_no_earlier_batchs_certificate() {
    needs("core.only_the_charter_signs", "lacks a majority", || {
        let mut plan = plan();
        plan.tuning.listen = ms(900);
        let mut stage = Stage::with(plan)?;
        stage.tell("the members and D restart, and sign nothing while they ask silent peers for decrees");
        stage.cut(&[A, B, C, D], &[E, F, G]);
        stage.restart(D);
        stage.run_for(ms(100))?;
        [A, B, C].into_iter().for_each(|node| stage.restart(node));
        stage.make_leader(root(), A)?;
        stage.tell("a read waits for its certificate, while D learns of its batch and becomes a voter");
        let (user, ns) = (stage.via(A), stage.app.ns);
        let nodes = [A, B, D].map(|node| stage.key_of(node)).into();
        stage.command(A, keelway_core::Command::Move { committee: root(), nodes });
        for _ in 0..50 {
            let (access, question) = (Default::default(), Question::AnyHead);
            stage.call(user, keelway_protocol::Command::Ask { ns, access, question, timeout: ms(9_000) });
            stage.run_for(ms(1))?;
        }
        stage.tell("D is the first to give up on them");
        stage.run_for(ms(5_000))?;
        stage.end()
    });
}
