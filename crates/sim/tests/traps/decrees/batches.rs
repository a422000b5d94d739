//! A recovery from a copy that ends inside an atomic batch.

use super::*;
use keelway_format::{Action, Change, Setting, Write};
use keelway_protocol::Outcome;

/// The second batch had entries 15 to 114, and the recovered log ends at 49.
fn frozen_with_a_cut_batch() -> Result<(Stage, SignedPlan, [Write; 2]), Failure> {
    let mut plan = two_committees(7);
    (plan.tuning.log_window_bytes, plan.tuning.index_every) = (1, ms(1));
    let mut stage = staged(plan, right())?;
    // Without a retention, a plan passes over a copy that has not reached its trim.
    stage.change(Change::set([Setting::Batches(true), Setting::MaxAge(Some(86_400_000))]))?;
    stage.settle()?;
    stage.kill(C);
    let deadline = stage.time().plus_ms(200_000);
    let batches = [10, 100].map(|count| Action::batch(vec![vec![7; 20]; count]));
    let [whole, cut] = batches.map(|batch| stage.world.sign(stage.app.ns, &stage.bidder, batch, deadline));
    let outcomes = [stage.offer(A, &whole)?, stage.offer(A, &cut)?];
    expect(outcomes == [5, 15].map(Outcome::Saved), "both are saved")?;
    stage.change(Change::Trim { floor: 50 })?;
    stage.run_for(ms(20_000))?;
    stage.start(C);
    let (ns, disk) = (stage.app.ns, stage.hosts[C].memory.disk());
    let size = || keelway_store::size(&disk, ns).unwrap_or(0);
    stage.demand("C has the trimmed entries", |_| size() >= 49)?;
    let backups = stage.backups(&[C])?;
    expect(size() == 49, "C's copy ends inside the batch")?;
    stage.lose(&[A, B, C])?;
    stage.renew(&[A, B, C])?;
    let plan = stage.recover_with(PlanInputs { backups, ..PlanInputs::default() })?;
    stage.judge_afresh();
    Ok((stage, plan, [whole, cut]))
}

fn with_a_cut_batch() -> Result<(Stage, SignedPlan, [Write; 2]), Failure> {
    let (mut stage, plan, batches) = frozen_with_a_cut_batch()?;
    stage.reopen(G, 1).map(|()| (stage, plan, batches))
}

#[test]
fn a_reader_keeps_nothing_of_a_batch_that_a_recovery_cuts_short() {
    const UNDOES: &str = "it undoes the whole batch, and goes on from the floor";
    needs("core.cut_batches_are_not_read", UNDOES, || {
        let (mut stage, ..) = frozen_with_a_cut_batch()?;
        let (user, read) = (stage.via(G), Read::new(stage.app.ns).key(&stage.app.owner));
        let cursor = keelway_protocol::Cursor::bare(stage.app.ns, 114, 0);
        let id = stage.call(user, Command::Read(read.clone().start(Start::After(cursor)).follow().wait()));
        stage.run_for(ms(3_000))?;
        stage.reopen(G, 1)?;
        stage.demand("the reader is stopped", |world| world.reading(id).end.is_some())?;
        let Some(Err(ReadError::Diverged { recovery: Some(recovery), .. })) = stage.reading(id).end.clone()
        else {
            return expect(false, UNDOES);
        };
        expect((recovery.kept, recovery.cursor.seq) == (14, 49), UNDOES)?;
        expect(stage.read(G, read.start(Start::After(recovery.cursor)))?.is_ok(), UNDOES)
    });
}

#[test]
fn a_batch_that_a_recovery_cuts_short_is_saved_anew() {
    const ANEW: &str = "a retry saves the whole batch again";
    needs("recover.cut_batches_are_lost", ANEW, || {
        let (mut stage, plan, [whole, cut]) = with_a_cut_batch()?;
        let ns = stage.app.ns;
        let late = stage.heirs(&plan, left())[0];
        expect(stage.offer(G, &whole)? == Outcome::Saved(5), "the earlier batch is still known")?;
        expect(stage.offer(G, &cut)? == Outcome::Saved(51), ANEW)?;
        stage.tell("a member that has lost its disk copies those remains, and the batch");
        stage.settle()?;
        stage.lose(&[late])?;
        stage.renew(&[late])?;
        stage.run_for(ms(60_000))?;
        let holds_all = |node: &usize| {
            keelway_store::size(&stage.hosts[*node].memory.disk(), ns).is_ok_and(|size| size == 150)
        };
        expect(stage.nodes().filter(holds_all).count() >= 3, "three members hold it again")?;
        expect(stage.offer(G, &cut)? == Outcome::Saved(51), "it is saved only once more")?;
        stage.end()
    });
}

#[test]
fn a_cut_batch_is_saved_once_more_through_a_second_recovery() {
    for is_retried_between in [false, true] {
        holds(|| {
            let (mut stage, plan, [whole, cut]) = with_a_cut_batch()?;
            if is_retried_between {
                expect(stage.offer(G, &cut)? == Outcome::Saved(51), "a retry saves it")?;
            }
            stage.settle()?;
            let lost = Vec::from_iter(stage.heirs(&plan, left()).into_iter().skip(1));
            stage.lose(&lost)?;
            stage.renew(&lost)?;
            stage.recover()?;
            stage.judge_afresh();
            stage.reopen(G, 2)?;
            expect(stage.offer(G, &whole)? == Outcome::Saved(5), "the earlier batch is still known")?;
            let seq = if is_retried_between { 51 } else { 52 };
            for _ in 0..2 {
                expect(stage.offer(G, &cut)? == Outcome::Saved(seq), "it has one place")?;
                stage.settle()?;
                stage.nodes().for_each(|node| stage.restart(node));
            }
            stage.end()
        });
    }
}
