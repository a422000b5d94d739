//! A long history of policy holds up no other work.

use crate::stage::*;
use keelway_format::{Action, Change, FirstPolicy, Retention};
use keelway_log::Folded;
use keelway_protocol::{Command, Outcome};
use keelway_roster::version::V0_7;
use keelway_sim::{App, Failure, Plan, ms};
use keelway_store::Folding;

const TRIMS: usize = 200;

/// The auction has been trimmed after each bid, and a step reads about a dozen of those trims.
fn stage(mut plan: Plan) -> Result<(Stage, [App; 2]), Failure> {
    (plan.segment_bytes, plan.tuning.unfolded_bytes) = (16 << 10, 1 << 10);
    let mut stage = Stage::with(plan)?;
    let first = FirstPolicy { name: "neighbour".into(), ..stage.app.first.clone() };
    let neighbour = App::new(stage.app.owner.clone(), first);
    stage.create(A, &neighbour)?;
    for _ in 0..TRIMS {
        let floor = stage.bid(A, "a job")? + 1;
        stage.change(Change::Trim { floor })?;
    }
    stage.run_for(ms(15_000))?;
    let apps = [stage.app.clone(), neighbour];
    Ok((stage, apps))
}

/// No sum is stored at this version.
fn before_the_raise(read_ms: u64) -> Plan {
    let mut plan = plan();
    (plan.tuning.version, plan.read) = (V0_7 - 1, ms(read_ms));
    plan
}

/// The share of the auction's policy that each member must read entry by entry.
fn unstored(stage: &Stage) -> [f64; 3] {
    [A, B, C].map(|node| {
        let read = Folding::<Folded>::of_all(&stage.hosts[node].memory.disk(), stage.app.ns).unwrap();
        read.unstored_bytes() as f64 / read.reach.bytes as f64
    })
}

#[test]
fn a_load_reads_few_of_a_long_policys_entries_also_after_a_power_cut() {
    needs("core.sums_are_stored", "few entries", || {
        let (mut stage, apps) = stage(plan())?;
        stage.cut_power(B);
        stage.start(B);
        stage.restart(A);
        expect(unstored(&stage).iter().all(|share| *share < 0.05), "a load reads few entries")?;
        stage.bid(A, "one more")?;
        stage.judge(&apps).map(drop)
    });
}

#[test]
fn no_sum_is_stored_while_a_node_may_go_back_and_a_load_then_holds_up_no_neighbour() {
    holds(|| {
        let (mut stage, apps) = stage(before_the_raise(400))?;
        expect(unstored(&stage) == [1.0; 3], "no sum is stored")?;
        let (user, term) = (stage.via(A), stage.term(A));
        let write = stage.signed_bid("it wakes the queue", 120_000);
        stage.call(user, Command::Submit { write: write.clone(), timeout: ms(60_000) });
        for _ in 0..30 {
            let began = stage.time();
            stage.save(user, apps[1].ns, &apps[1].owner, Action::data("meanwhile"))?;
            expect(stage.time().0 < began.0 + 1_000, "a neighbour waits for no more than its own load")?;
            stage.run_for(ms(500))?;
        }
        expect(matches!(stage.offer(A, &write)?, Outcome::Saved(_)), "the write is saved")?;
        expect(stage.term(A) == term, "no job passes for a hung one")?;
        stage.judge(&apps).map(drop)
    });
}

#[test]
fn floors_that_come_faster_than_they_are_checked_hold_up_no_erasure() {
    const SECRET: &str = "a secret that must go";
    needs("core.chores_take_turns", "no disk has the secret", || {
        let mut plan = before_the_raise(50);
        plan.tuning.retain_every = ms(100);
        let (mut stage, apps) = stage(plan)?;
        let (user, [_, neighbour]) = (stage.via(A), &apps);
        stage.save(user, neighbour.ns, &neighbour.owner, Action::data(SECRET))?;
        stage.change(Change::SetRetention(Retention { max_age_ms: Some(1_000), max_bytes: None }))?;
        for turn in 0..650 {
            stage.bid(A, "it soon ages out")?;
            stage.run_for(ms(100))?;
            if turn == 50 {
                stage.save(user, neighbour.ns, &neighbour.owner, Action::change(Change::Delete))?;
            }
        }
        let is_gone = stage.nodes().all(|node| !stage.hosts[node].memory.holds(SECRET.as_bytes()));
        expect(is_gone, "no disk has the secret")?;
        stage.judge(&apps).map(drop)
    });
}
