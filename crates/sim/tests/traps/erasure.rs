//! What is dropped leaves every running member's disk within a minute.

use crate::stage::*;
use keelway_format::{Action, Change, FirstPolicy, Retention};
use keelway_sim::{App, Failure, ms};

const SECRET: &str = "a secret that must go";
const GONE: &str = "no disk has the secret";

/// Segments are so long that none is ever worth cleaning, and a neighbour keeps the first in use.
fn stage() -> Result<(Stage, [App; 2]), Failure> {
    let mut plan = plan();
    plan.segment_bytes = 4 << 20;
    let mut stage = Stage::with(plan)?;
    let first = FirstPolicy { name: "neighbour".into(), ..stage.app.first.clone() };
    let neighbour = App::new(stage.app.owner.clone(), first);
    stage.create(A, &neighbour)?;
    let apps = [stage.app.clone(), neighbour];
    Ok((stage, apps))
}

fn holders(stage: &Stage, text: &str) -> Vec<usize> {
    Vec::from_iter(stage.nodes().filter(|node| stage.hosts[*node].memory.holds(text.as_bytes())))
}

fn expect_it_gone(stage: &mut Stage) -> Verdict {
    stage.run_for(ms(60_000))?;
    expect(holders(stage, SECRET).is_empty(), GONE)
}

#[test]
fn a_payload_leaves_the_disks_after_a_trim_a_deletion_or_a_retention() {
    let retention = Retention { max_age_ms: Some(1_000), max_bytes: None };
    for change in [Change::Trim { floor: 4 }, Change::Delete, Change::SetRetention(retention)] {
        needs("core.dropped_bytes_are_erased", GONE, || {
            let (mut stage, apps) = stage()?;
            stage.bid(A, SECRET)?;
            stage.run_for(ms(2_000))?;
            expect(holders(&stage, SECRET) == [A, B, C], "every member has it at first")?;
            stage.change(change.clone())?;
            expect_it_gone(&mut stage)?;
            [A, B, C].into_iter().for_each(|node| stage.restart(node));
            stage.judge(&apps).map(drop)
        });
    }
}

#[test]
fn a_copy_in_a_batch_that_was_never_committed_goes_too() {
    for restarts in [false, true] {
        needs("core.strays_are_erased", GONE, || {
            let (mut stage, apps) = stage()?;
            let (write, user) = (stage.signed_bid(SECRET, 120_000), stage.via(A));
            stage.isolate_instead(&[A]);
            stage.call(user, keelway_protocol::Command::Submit { write: write.clone(), timeout: ms(500) });
            stage.run_for(ms(5_000))?;
            expect(holders(&stage, SECRET) == [A], "only the old leader has it")?;
            stage.bid(B, "another")?;
            stage.offer(B, &write)?;
            stage.isolate_instead(&[]);
            if restarts {
                stage.restart(A);
            }
            stage.run_for(ms(5_000))?;
            stage.change(Change::Delete)?;
            expect_it_gone(&mut stage)?;
            stage.judge(&apps).map(drop)
        });
    }
}

#[test]
fn a_batch_that_waits_for_a_majority_holds_up_no_erasure() {
    needs("core.stalled_tails_move", GONE, || {
        let (mut stage, apps) = stage()?;
        let floor = stage.bid(A, SECRET)? + 1;
        stage.change(Change::Trim { floor })?;
        stage.run_for(ms(1_000))?;
        let (write, user) = (stage.signed_bid("it waits", 120_000), stage.via(A));
        stage.isolate_instead(&[A]);
        stage.call(user, keelway_protocol::Command::Submit { write, timeout: ms(500) });
        expect_it_gone(&mut stage)?;
        expect(holders(&stage, "it waits") == [A], "the batch is kept")?;
        stage.restart(A);
        stage.isolate_instead(&[]);
        let (user, app) = (stage.via(B), stage.app.clone());
        stage.save(user, app.ns, &app.owner, Action::data("later"))?;
        stage.judge(&apps).map(drop)
    });
}

#[test]
fn a_restart_forgets_nothing_that_waits_to_be_erased() {
    holds(|| {
        let (mut stage, apps) = stage()?;
        stage.bid(A, SECRET)?;
        stage.change(Change::Delete)?;
        for (node, wait_ms) in [(A, 1_000), (B, 15_000), (C, 14_800)] {
            stage.run_for(ms(wait_ms))?;
            stage.restart(node);
        }
        expect_it_gone(&mut stage)?;
        stage.judge(&apps).map(drop)
    });
}
