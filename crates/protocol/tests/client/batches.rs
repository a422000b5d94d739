//! Atomic batches, and ordered writers that gather them.

use crate::world::{TIMEOUT, World};
use keelway_format::wire::{Reply, Request};
use keelway_format::*;
use keelway_protocol::*;
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use std::{cell::RefCell, rc::Rc, sync::Arc, time::Duration};

const MS: Duration = Duration::from_millis(1);

impl World {
    fn set(&mut self, setting: Setting) {
        self.others_do(Action::change(Change::set([setting])));
    }

    fn data(&self) -> Vec<&Entry> {
        self.log().iter().filter(|entry| entry.write.payload().is_some()).collect()
    }
}

/// An ordered writer, and all that it has been given.
struct Lines {
    writer: Id,
    sent: Vec<(Id, String)>,
}

impl Lines {
    /// It has had a backlog, and so has asked about batches.
    fn warm(world: &mut World) -> Self {
        let writer = world.command(Command::OpenWriter { ns: world.ns, key: Arc::new(world.owner.clone()) });
        let mut lines = Self { writer, sent: Vec::new() };
        lines.write(world, 40, 0);
        world.run_for(100 * MS);
        lines
    }

    fn write(&mut self, world: &mut World, count: usize, width: usize) {
        for _ in 0..count {
            let line = format!("{:width$}", self.sent.len());
            let action = Action::data(line.clone());
            self.sent.push((
                world.command(Command::Append { writer: self.writer, action, timeout: TIMEOUT }),
                line,
            ));
        }
    }

    /// Checks that the log has exactly the lines that are said to be saved, which are the first so many. Counts them.
    fn saved(&self, world: &World) -> usize {
        let told = self.sent.iter().map(|(id, line)| (world.written(*id).saved().ok(), line.as_bytes()));
        let told = Vec::from_iter(told);
        let data = Vec::from_iter(
            world.data().into_iter().map(|one| (Some(one.seq), &one.write.payload().unwrap()[..])),
        );
        assert!(told.starts_with(&data), "the log is no prefix of what was written");
        assert!(told[data.len()..].iter().all(|(seq, _)| seq.is_none()));
        data.len()
    }
}

fn with_batches(urls: &[&str]) -> World {
    let mut world = World::new(urls);
    world.set(Setting::Batches(true));
    world
}

fn writes_sent(world: &World) -> Vec<u32> {
    let entries = |request: &Request| match request {
        Request::Write { write, .. } => Some(write.body.action.entries()),
        _ => None,
    };
    world.requests.iter().filter_map(entries).collect()
}

#[test]
fn a_batch_is_one_point_and_is_read_from_and_to_any_of_its_entries() {
    let mut world = with_batches(&["a"]);
    for first in [3, 23] {
        let draft = Draft::batch(world.ns, &world.owner, (first..first + 20).map(|n: Seq| n.to_string()));
        let id = world.command(Command::Write { draft, timeout: TIMEOUT });
        world.run_for(100 * MS);
        let point = world.written(id).point().unwrap();
        assert_eq!(
            (world.written(id).seqs(), point.floor(), point.expected()),
            (Ok(first..=first + 19), first, first + 20)
        );
    }
    for (from, to) in [(3, 42), (4, 4), (22, 23), (10, 30), (42, 42)] {
        let id = world.command(Command::Read(Read::new(world.ns).key(&world.owner).from(from).to(to)));
        world.run_for(100 * MS);
        assert_eq!(world.entries(id), world.log()[from as usize - 1..to as usize]);
        for event in &world.events {
            if let Event::Entries(_, Batch { entries, page, .. }) = event {
                assert_eq!(page.first(), entries[0].seq, "an export would get entries twice");
            }
        }
    }
    assert_eq!(world.faults(), []);
}

#[test]
fn a_writer_gathers_only_where_it_may_and_a_lone_write_does_not_wait() {
    for (is_allowed, sizes) in [(true, vec![1024, 976]), (false, vec![1; 2000])] {
        let mut world = World::new(&["a"]);
        world.set(Setting::Batches(is_allowed));
        let mut lines = Lines::warm(&mut world);
        world.requests.clear();
        lines.write(&mut world, 2000, 0);
        world.run_for(100 * MS);
        assert_eq!(writes_sent(&world), sizes);
        let last = world.written(lines.sent[2039].0);
        assert_eq!(last.seqs(), Ok(2042..=2042));
        world.requests.clear();
        lines.write(&mut world, 1, 0);
        // One step signs it, and the next sends it.
        world.run_for(2 * MS);
        assert_eq!(writes_sent(&world), [1]);
        world.run_for(100 * MS);
        assert_eq!(lines.saved(&world), 2041);
    }
}

#[test]
fn the_lines_before_one_that_is_too_large_are_saved() {
    let (mut world, why) = (with_batches(&["bad"]), NotYet::OverSize { max_payload: 10 });
    world.intercept = Box::new(move |request| match request {
        Request::Write { tag, write } if write.body.action.payloads().any(|one| one.len() > 10) => {
            Some(vec![Reply::Declined { tag: *tag, why: Decline::NotYet(why) }])
        }
        _ => None,
    });
    let mut lines = Lines::warm(&mut world);
    lines.write(&mut world, 1500, 0);
    lines.write(&mut world, 1, 11);
    lines.write(&mut world, 1500, 0);
    world.run();
    assert_eq!(lines.saved(&world), 1540);
    assert_eq!(world.written(lines.sent[1540].0).outcome, Outcome::NotYet(why));
}

/// A request that is on its way as the leader changes is declined twice.
#[test]
fn a_batchs_second_decline_is_not_taken_for_its_first_lines() {
    let (mut world, why) = (with_batches(&["bad"]), Decline::NotYet(NotYet::OverSize { max_payload: 10 }));
    let mut declined = None;
    world.intercept = Box::new(move |request| {
        let Request::Write { tag, write } = request else { return None };
        if write.body.action.payloads().any(|one| one.len() > 10) {
            declined = Some(*tag).filter(|_| write.body.is_gathered());
            return Some(vec![Reply::Declined { tag: *tag, why }]);
        }
        let again = Reply::Declined { tag: declined.take()?, why };
        Some(vec![again, Reply::Declined { tag: *tag, why: Decline::Unavailable }])
    });
    let mut lines = Lines::warm(&mut world);
    lines.write(&mut world, 3, 0);
    lines.write(&mut world, 1, 11);
    world.run();
    assert!(writes_sent(&world).contains(&4));
    assert_eq!(lines.saved(&world), 43);
}

#[test]
fn a_batch_without_its_first_entry_is_refused_at_once() {
    let mut world = with_batches(&["a"]);
    let id = WriteId::from_text("order", Time(u64::MAX));
    let write = Body::new(world.ns, id, Action::batch(["a", "b", "c"])).sign(&world.owner).skip(1);
    let id = world.command(Command::Submit { write, timeout: TIMEOUT });
    world.run_for(MS);
    assert_eq!(world.written(id).outcome, Outcome::Refused(Refusal::Malformed));
}

#[test]
fn what_is_gathered_has_an_outcome_when_the_client_stops() {
    let mut world = with_batches(&["a"]);
    let mut lines = Lines::warm(&mut world);
    lines.write(&mut world, 5, 0);
    world.stop();
    assert!(
        lines.sent[40..].iter().all(|(id, _)| world.written(*id).outcome == Outcome::Unknown(Doubt::Stopped))
    );
}

/// The owners switch batches on and off, connections break, and a node turns batches away and lets old copies land later.
#[test]
fn no_line_is_lost_doubled_or_moved_whatever_becomes_of_its_batch() {
    let mut landed_late = 0;
    for seed in 0..60 {
        let (mut rng, mut world) = (ChaCha8Rng::seed_from_u64(seed), with_batches(&["bad"]));
        let (mut lines, copies) = (Lines::warm(&mut world), Rc::new(RefCell::new(Vec::new())));
        let (kept, mut lies) = (copies.clone(), seed % 3);
        world.intercept = Box::new(move |request| {
            let Request::Write { tag, write } = request else { return None };
            kept.borrow_mut().push(write.clone());
            lies = lies.checked_sub(1).filter(|_| write.body.action.atomic().is_some())?;
            Some(vec![Reply::Declined { tag: *tag, why: Decline::NotYet(NotYet::NoBatches) }])
        });
        for _ in 0..30 {
            match rng.random_range(0..10) {
                0 => world.set(Setting::Batches(rng.random())),
                1 => world.cut_connection(),
                2 | 3 => {
                    world.set(Setting::Batches(true));
                    let batches = copies
                        .borrow()
                        .iter()
                        .filter(|one| one.body.action.atomic().is_some())
                        .map(|one| (0, one.clone()))
                        .collect();
                    landed_late += world.committee.judge(batches).1.len();
                }
                _ => lines.write(&mut world, rng.random_range(1..6), 0),
            }
            world.run_for(rng.random_range(1..4) * MS);
        }
        world.run();
        world.set(Setting::Batches(true));
        world.committee.judge(copies.take().into_iter().map(|write| (0, write)).collect());
        assert_eq!(lines.saved(&world), lines.sent.len(), "seed {seed}");
    }
    assert!(landed_late > 0);
}
