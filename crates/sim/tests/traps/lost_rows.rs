//! A leader's index loses a row under sound checksums, and a voter copies from it while no other answers.
//!
//! That voter cannot know. So the leader must, and stops before the two of them give a wrong answer.

use crate::damage::lose_rows;
use crate::stage::*;
use keelway_format::{Action, Hashed, WriteId, encode};
use keelway_protocol::{Answer, Outcome, Question};
use keelway_sim::{App, Failure, ms};

/// B is down, and will have to copy what it misses.
fn stage() -> Result<Stage, Failure> {
    let mut plan = plan();
    (plan.tuning.log_window_bytes, plan.tuning.repair.dead_after) = (0, ms(86_400_000));
    let mut stage = Stage::with(plan)?;
    stage.kill(B);
    stage.hosts[A].may_stop = true;
    Ok(stage)
}

/// Returns a namespace with two entries that only C, which is down, still has.
fn lose_a_namespace(stage: &mut Stage) -> Result<App, Failure> {
    let (lost, user) = (stage.app_under(root()), stage.via(A));
    stage.create(A, &lost)?;
    stage.save(user, lost.ns, &lost.owner, Action::data("the only bid"))?;
    lose_rows(stage, A, |key| key == encode(&(b'n', lost.ns)))?;
    stage.run_for(ms(1_000))?;
    stage.kill(C);
    stage.start(B);
    stage.bid(A, "with B's help")?;
    Ok(lost)
}

/// A is out for good, and C returns. Only a follower asks a late witness, so C leads.
fn go_on_without_a(stage: &mut Stage) -> Verdict {
    expect(!stage.is_running(A), "A has stopped")?;
    stage.start(A);
    expect(!stage.is_running(A), "A does not start on its damage")?;
    stage.start(C);
    stage.make_leader(root(), C)?;
    stage.run_for(ms(30_000))
}

#[test]
fn a_bare_majority_with_a_damaged_member_calls_no_namespace_absent() {
    const NOT_ABSENT: &str = "the namespace is not called absent";
    needs("store.heads_show_lost_namespaces", NOT_ABSENT, || {
        let mut stage = stage()?;
        let lost = lose_a_namespace(&mut stage)?;
        let size = |stage: &mut Stage, node| {
            let user = stage.via(node);
            let answer = stage.ask(user, &lost, Question::Head, ms(10_000))?;
            Ok(if let Ok(Answer::Head(head)) = answer { Some(head.item.size) } else { None })
        };
        expect(size(&mut stage, A)? != Some(0), NOT_ABSENT)?;
        go_on_without_a(&mut stage)?;
        expect(size(&mut stage, B)? == Some(2), "the namespace is served whole")
    });
}

#[test]
fn a_bare_majority_with_a_damaged_member_lets_no_retry_land_twice() {
    const FIRST: &str = "a retry gets no second number";
    needs("store.named_ids_are_counted", FIRST, || {
        let mut stage = stage()?;
        let order = |stage: &mut Stage| {
            let mut order = stage.signed_bid("a named bid", 30_000).body.clone();
            order.id = WriteId::from_text("order 1", order.id.deadline());
            Hashed::new(order.sign(&stage.bidder))
        };
        let sent = order(&mut stage);
        let (first, floor) = (stage.offer(A, &sent)?, stage.bid(A, "a later bid")?);
        crate::forgetting::trim_and_age(&mut stage, floor)?;
        lose_rows(&mut stage, A, |key| key.ends_with(&sent.fingerprint.0))?;
        stage.run_for(ms(1_000))?;
        stage.kill(C);
        stage.start(B);
        stage.run_for(ms(10_000))?;
        let retry = order(&mut stage);
        expect(!matches!(stage.offer(B, &retry)?, again @ Outcome::Saved(_) if again != first), FIRST)?;
        go_on_without_a(&mut stage)?;
        let retry = order(&mut stage);
        expect(matches!(first, Outcome::Saved(_)) && stage.offer(B, &retry)? == first, "it learns its first")
    });
}
