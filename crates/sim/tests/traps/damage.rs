//! What one member's index has lost must not reach another member.

use crate::stage::*;
use keelway_core::Command;
use keelway_format::{Action, Change, NsId, WriteId, encode};
use keelway_marks::without_rule;
use keelway_sim::{World, ms};
use std::ops::ControlFlow::Continue;

/// Deletes rows from a node's index behind its back, which no checksum can show, and makes it the leader.
pub fn lose_rows(stage: &mut World, node: usize, is_lost: impl Fn(&[u8]) -> bool) -> Verdict {
    stage.run_for(ms(15_000))?;
    stage.kill(node);
    let (index, mut lost) = (stage.hosts[node].memory.disk().index, keelway_store::Changes::new());
    let mut note = |key: &[u8], _: &[u8]| {
        lost.extend(is_lost(key).then(|| (key.to_vec(), None)));
        Ok(Continue(()))
    };
    index.view().and_then(|view| view.scan(&[][..]..=&[u8::MAX][..], &mut note)).expect("the disk works");
    expect(lost.len() == 1, "one row is lost")?;
    index.write(lost, true).expect("the disk works");
    stage.start(node);
    stage.make_leader(root(), node)
}

/// Runs a test in which a node cannot see its own loss and so does not stop, as if the rows that show it were lost too.
pub fn unaware(test: impl FnOnce()) {
    without_rule("store.heads_show_lost_namespaces", || without_rule("store.named_ids_are_counted", test));
}

fn size(stage: &Stage, node: usize, ns: NsId) -> u64 {
    keelway_store::size(&stage.hosts[node].memory.disk(), ns).expect("the disk works")
}

#[test]
fn a_newcomer_gets_a_namespace_that_its_leader_has_lost() {
    unaware(|| {
        needs("core.copies_have_a_witness", "D holds the auction", || {
            let mut stage = Stage::new()?;
            let (ns, last) = (stage.app.ns, stage.bid(A, "the only bid")?);
            lose_rows(&mut stage, A, |key| key == encode(&(b'n', ns)))?;
            stage.move_to(root(), &[A, B, D])?;
            expect(size(&stage, D, ns) == last, "D holds the auction")
        });
    });
}

#[test]
fn a_newcomer_takes_no_trimmed_entries_without_their_ids() {
    unaware(|| {
        needs("core.copies_bring_every_id", "D does not take the copy", || {
            let mut stage = Stage::new()?;
            let (ns, user) = (stage.app.ns, stage.via(A));
            let mut order = stage.signed_bid("a named bid", 30_000);
            order.body.id = WriteId::from_text("order 1", order.body.id.deadline());
            let order = keelway_format::Hashed::new(order.body.sign(&stage.bidder));
            let sent = stage.submit(user, &order, ms(10_000));
            stage.await_outcome(sent)?;
            let floor = (0..5)
                .try_fold(0, |_, _| stage.world.save(user, ns, &stage.bidder, Action::data("a bid")))?;
            stage.change(Change::Trim { floor })?;
            lose_rows(&mut stage, A, |key| key.ends_with(&order.fingerprint.0))?;
            let nodes = [A, B, D].map(|node| stage.key_of(node)).to_vec();
            stage.command(A, Command::Move { committee: root(), nodes });
            stage.run_for(ms(3_000))?;
            expect(size(&stage, D, ns) == 0, "D does not take the copy")?;
            stage.make_leader(root(), B)?;
            stage.insist("D catches up from B", |world| {
                world.replica(D, root()).is_some_and(|one| one.applied > 0)
            })
        });
    });
}

#[test]
fn a_newcomer_gets_a_named_id_that_its_leader_has_lost_among_the_forgotten_ones() {
    const FIRST: &str = "a retry learns its first number";
    unaware(|| {
        needs("core.named_ids_come_from_two_voters", FIRST, || {
            let mut plan = plan();
            // The IDs take several answers.
            plan.tuning.catch_up_bytes = 256;
            let mut stage = Stage::with(plan)?;
            let order = |stage: &mut Stage, number: usize| {
                let mut order = stage.signed_bid("a named bid", 30_000).body.clone();
                order.id = WriteId::from_text(&format!("order {number}"), order.id.deadline());
                keelway_format::Hashed::new(order.sign(&stage.bidder))
            };
            let mut saved = Vec::new();
            for number in 0..40 {
                let order = order(&mut stage, number);
                saved.push((order.fingerprint, number, stage.offer(A, &order)?));
            }
            let ((lost, number, first), floor) =
                (saved.into_iter().max_by_key(|one| one.0).unwrap(), stage.bid(A, "a later bid")?);
            crate::forgetting::trim_and_age(&mut stage, floor)?;
            lose_rows(&mut stage, A, |key| key.ends_with(&lost.0))?;
            stage.move_to(root(), &[A, B, D])?;
            stage.make_leader(root(), D)?;
            let retry = order(&mut stage, number);
            expect(
                matches!(first, keelway_protocol::Outcome::Saved(_)) && stage.offer(D, &retry)? == first,
                FIRST,
            )
        });
    });
}

#[test]
fn a_node_that_has_met_damage_does_not_start_on_it_again() {
    needs("store.damage_is_remembered", "C's disk does not open", || {
        let mut plan = plan();
        (plan.segment_bytes, plan.tuning.first_scrub) = (2 << 10, ms(20_000));
        let mut stage = Stage::with(plan)?;
        stage.bid(A, "the needle")?;
        (0..50).try_for_each(|_| stage.bid(A, "a later bid").map(drop))?;
        stage.run_for(ms(10_000))?;
        let (memory, disk) = (stage.hosts[C].memory.clone(), stage.hosts[C].memory.disk());
        let find = |(segment, len)| {
            let bytes = disk.files.read(segment, 0, len).ok()??;
            Some((segment, bytes.windows(10).position(|bytes| bytes == b"the needle")? as u32))
        };
        let places = Vec::from_iter(disk.files.list().expect("the disk works").into_iter().filter_map(find));
        let put = |byte| {
            places.iter().for_each(|(segment, at)| disk.files.write(*segment, *at, byte).expect("it works"))
        };
        put(b"T");
        let stopped = stage.run_for(ms(60_000));
        expect(stopped.is_err_and(|why| why.to_string().contains("damaged")), "the scrubber stops C")?;
        memory.crash();
        expect(keelway_store::open(&disk, [1; 16]).is_err(), "C's disk does not open")?;
        put(b"t");
        expect(keelway_store::open(&disk, [2; 16]).is_ok(), "it opens once it is mended")
    });
}

#[test]
fn a_node_that_never_runs_for_a_whole_round_still_scrubs_everything() {
    // A round is long only if each bid has rows of its own.
    needs_beside("core.light_updates_wait", "core.scrubs_outlast_a_restart", "the scrubber stops C", || {
        let mut plan = plan();
        (plan.segment_bytes, plan.tuning.first_scrub) = (2 << 10, ms(1_000));
        let mut stage = Stage::with(plan)?;
        for bid in 0..150 {
            stage.bid(A, if bid == 140 { "the needle" } else { "a bid" })?;
            stage.run_for(ms(300))?;
        }
        stage.kill(C);
        stage.start(C);
        stage.run_for(ms(10_000))?;
        let disk = stage.hosts[C].memory.disk();
        for (segment, len) in disk.files.list().expect("the disk works") {
            let bytes = disk.files.read(segment, 0, len).expect("the disk works").unwrap_or_default();
            if let Some(at) = bytes.windows(10).position(|bytes| bytes == b"the needle") {
                disk.files.write(segment, at as u32, b"T").expect("the disk works");
            }
        }
        let stopped = (0..10).try_for_each(|_| {
            stage.restart(C);
            stage.run_for(ms(70_000))
        });
        expect(stopped.is_err_and(|why| why.to_string().contains("damaged")), "the scrubber stops C")
    });
}

#[test]
fn a_kill_undoes_only_the_last_seconds_of_a_long_cleaning() {
    let script = || {
        let mut plan = plan();
        (plan.segment_bytes, plan.tuning.chore_gap) = (64 << 10, ms(2_000));
        let mut stage = Stage::with(plan)?;
        let (user, kept) = (stage.via(A), stage.app_under(root()));
        stage.create(A, &kept)?;
        // Every later segment stays mostly in use. Each checkpoint gives the cleaner rows of its own.
        for _ in 0..100 {
            stage.bid(A, "to be deleted")?;
            stage.save(user, kept.ns, &kept.owner, Action::data(vec![7; 1_000]))?;
            stage.run_for(ms(300))?;
            (0..3).for_each(|node| _ = stage.command(node, keelway_core::Command::Checkpoint));
        }
        stage.change(Change::Delete)?;
        let disk = stage.hosts[C].memory.disk();
        let live_bytes = || {
            let segments = keelway_store::usage(&disk).expect("the disk works").segments;
            segments.iter().map(|segment| segment.live_bytes).sum::<u64>()
        };
        // Past the removal of the first segment, which is empty and has a checkpoint of its own.
        stage.run_for(ms(26_000))?;
        let earlier = live_bytes();
        stage.run_for(ms(10_000))?;
        expect(live_bytes() < earlier, "the cleaner is at work")?;
        stage.kill(C);
        stage.hosts[C].memory.crash();
        expect(live_bytes() <= earlier, "the work stands")
    };
    // A pass of erasure makes a checkpoint of its own, and takes every other step.
    needs("core.cleaning_is_checkpointed", "the work stands", || {
        keelway_marks::without_rule("core.dropped_bytes_are_erased", script)
    });
}
