//! Atomic batches: when they may be used, and what a member that catches up makes of them.

use crate::catching_up::floor;
use crate::stage::*;
use crate::upgrades::knows_raise;
use keelway_core::Lane;
use keelway_format::{Action, Change, NotYet, Rate, Setting, Write};
use keelway_protocol::Outcome;
use keelway_roster::version::BATCHES;
use keelway_sim::{Plan, ms};

fn allow() -> Change {
    Change::set([Setting::Batches(true)])
}

impl Stage {
    fn signed_batch(&mut self, count: usize, len: usize) -> Write {
        let deadline = self.time().plus_ms(200_000);
        self.world.sign(self.app.ns, &self.bidder, Action::batch(vec![vec![7; len]; count]), deadline)
    }
}

#[test]
fn batches_and_their_setting_wait_for_the_version() {
    const WAITS: &str = "neither is sent on while an older release may run";
    needs("core.batches_wait_for_the_version", WAITS, || {
        let mut plan = Plan { old_nodes: vec![G], ..plan() };
        plan.tuning.version = BATCHES;
        let mut stage = crate::repair::stage(plan)?;
        stage.install(C, BATCHES - 1);
        let (batch, deadline) = (stage.signed_batch(3, 5), stage.time().plus_ms(200_000));
        let setting = stage.world.sign(stage.app.ns, &stage.app.owner, Action::change(allow()), deadline);
        for write in [&batch, &setting] {
            expect(stage.offer(D, write)? == Outcome::NotYet(NotYet::NetworkOutdated), WAITS)?;
        }
        stage.raise(A)?;
        stage.demand("all hear of it", |world| [A, D].iter().all(|node| knows_raise(world, *node)))?;
        let outcomes = [stage.offer(D, &setting)?, stage.offer(D, &batch)?];
        expect(outcomes == [3, 4].map(Outcome::Saved), "both are saved after the raise")?;
        stage.end()
    });
}

#[test]
fn a_member_that_catches_up_from_inside_a_batch_knows_it_and_serves_the_rest() {
    holds(|| {
        let mut plan = plan();
        plan.tuning.log_window_bytes = 1;
        let mut stage = Stage::with(plan)?;
        stage.change(allow())?;
        stage.kill(C);
        let batches = [100, 100].map(|count| stage.signed_batch(count, 20));
        for (batch, first) in batches.iter().zip([4, 104]) {
            expect(stage.offer(A, batch)? == Outcome::Saved(first), "each takes a hundred numbers")?;
        }
        stage.change(Change::Trim { floor: 150 })?;
        stage.run_for(ms(20_000))?;
        expect([A, B].map(|node| floor(&stage, node)) == [150; 2], "the others trim exactly")?;
        stage.start(C);
        stage.run_for(ms(10_000))?;
        expect(floor(&stage, C) == 150, "C starts inside the batch")?;
        stage.make_leader(root(), C)?;
        for (batch, first) in batches.iter().zip([4, 104]) {
            expect(stage.offer(C, batch)? == Outcome::Saved(first), "a retry learns its first number")?;
        }
        stage.end()
    });
}

#[test]
fn a_member_whose_copy_broke_off_inside_a_batch_takes_the_rest_from_its_log() {
    holds(|| {
        let mut plan = plan();
        (plan.tuning.log_window_bytes, plan.tuning.index_every) = (1, ms(1));
        let mut stage = Stage::with(plan)?;
        stage.change(allow())?;
        stage.run_for(ms(1_000))?;
        stage.tell("C stores the batch, and is cut off before it has checked it");
        stage.hold(C, Lane::Cpu);
        let (batch, user) = (stage.signed_batch(100, 20), stage.via(A));
        stage.submit(user, &batch, ms(10_000));
        stage.run_for(ms(20))?;
        stage.kill(C);
        stage.change(Change::Trim { floor: 50 })?;
        stage.run_for(ms(20_000))?;
        stage.start(C);
        stage.demand("C is offered a copy", |world| {
            world.replica(C, root()).is_some_and(|one| one.catching_up)
        })?;
        stage.release(C);
        let (ns, disk) = (stage.app.ns, stage.hosts[C].memory.disk());
        stage.demand("C has the trimmed entries", |_| {
            keelway_store::size(&disk, ns).is_ok_and(|size| size >= 49)
        })?;
        stage.checkpoint(C);
        stage.restart(C);
        stage.run_for(ms(5_000))?;
        let marks = keelway_marks::take_marks();
        let is_cut =
            ["core.batch_partly_held", "store.growth_inside_a_batch"].map(|mark| marks.contains(mark));
        expect(is_cut == [true; 2] && floor(&stage, C) == 50, "C takes the batch's end from its own log")?;
        stage.make_leader(root(), C)?;
        stage.end()
    });
}

#[test]
fn limits_count_each_entry_of_a_batch() {
    holds(|| {
        let (mut stage, per_ms) = (Stage::new()?, 86_400_000);
        let [writes, bytes] = [10, 100].map(|amount| Some(Rate { amount, per_ms }));
        let limits =
            [Setting::MaxPayload(Some(20)), Setting::WritesPerKey(writes), Setting::BytesPerKey(bytes)];
        stage.change(Change::set(limits.into_iter().chain([Setting::Batches(true)])))?;
        let too_much = Outcome::NotYet(NotYet::OverBurst { entries: 10, bytes: 100 });
        let too_long = Outcome::NotYet(NotYet::OverSize { max_payload: 20 });
        for (count, len, outcome) in
            [(11, 1, too_much), (6, 20, too_much), (2, 21, too_long), (8, 10, Outcome::Saved(4))]
        {
            let batch = stage.signed_batch(count, len);
            expect(stage.offer(A, &batch)? == outcome, "each limit applies")?;
        }
        let [over, within] = [3, 2].map(|count| stage.signed_batch(count, 1));
        let is_over = matches!(stage.offer(A, &over)?, Outcome::NotYet(NotYet::OverRate { .. }));
        expect(is_over && stage.offer(A, &within)? == Outcome::Saved(12), "the key has two entries left")?;
        stage.end()
    });
}
