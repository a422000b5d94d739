//! What became of one machine's writes, and which promises the answers broke.

use crate::schedule::Schedule;
use bytes::Bytes;
use rand::Rng;
use serde::Serialize;
use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hasher};
use std::sync::{Arc, Mutex};
use std::time::Instant;

/// A payload starts with its machine's number and its position in that machine's schedule.
pub const TAG_BYTES: usize = 8;
/// Readers are compared by one digest for each block of this many entries.
const BLOCK_ENTRIES: u64 = 256;
const BUCKET_RATIO: f64 = 1.02;
/// The bucket of the waits that never ended.
const NEVER: i64 = -1;
const VIOLATIONS_KEPT: usize = 10;

/// For each second, how many waits fell in each bucket. A bucket's key is its upper end in microseconds.
type Waits = BTreeMap<u64, BTreeMap<i64, u64>>;

#[derive(Serialize)]
pub struct Report {
    ack: Waits,
    read: Waits,
    /// The waits for the quiet namespaces' receipts.
    everyday: Waits,
    /// How late the generator itself sent.
    lag: Waits,
    /// Writes that were not saved and readers that gave up, by cause.
    failures: BTreeMap<String, u64>,
    violations: Vec<String>,
    /// For each reader, the digest of each whole block that it saw, by the block's last number.
    blocks: Vec<BTreeMap<u64, u64>>,
}

impl Report {
    pub fn add_everyday(&mut self, quiet: Self) {
        self.everyday = quiet.ack;
        self.failures
            .extend(quiet.failures.into_iter().map(|(why, count)| (format!("everyday: {why}"), count)));
    }
}

/// When a write was acknowledged or seen, and under which number.
#[derive(Clone, Copy)]
struct Mark {
    at: Instant,
    seq: u64,
}

#[derive(Default)]
struct Writes {
    sent: Vec<Option<Instant>>,
    acks: Vec<Option<Mark>>,
    saved: usize,
    failed: usize,
}

#[derive(Default)]
struct View {
    sights: Vec<Option<Mark>>,
    seen: usize,
    last: Option<u64>,
    /// `None` until the first block starts.
    block: Option<DefaultHasher>,
    blocks: BTreeMap<u64, u64>,
}

pub struct Tally {
    part: u32,
    writes: Mutex<Writes>,
    views: Vec<Mutex<View>>,
    failures: Mutex<BTreeMap<String, u64>>,
    violations: Mutex<Vec<String>>,
}

impl Tally {
    pub fn new(part: u32, writes: usize, readers: usize) -> Self {
        let view = |_| Mutex::new(View { sights: vec![None; writes], ..View::default() });
        Self {
            part,
            writes: Mutex::new(Writes {
                sent: vec![None; writes],
                acks: vec![None; writes],
                ..Writes::default()
            }),
            views: (0..readers).map(view).collect(),
            failures: Mutex::default(),
            violations: Mutex::default(),
        }
    }

    pub fn screen(self: &Arc<Self>, reader: usize) -> Screen {
        Screen { tally: self.clone(), reader }
    }

    /// Notes that a write leaves now, and returns its payload.
    pub fn send(&self, index: usize, bytes: usize) -> Bytes {
        let mut payload = [self.part.to_le_bytes(), (index as u32).to_le_bytes()].concat();
        payload.resize(bytes, 0);
        rand::rng().fill_bytes(&mut payload[TAG_BYTES..]);
        self.writes.lock().unwrap().sent[index] = Some(Instant::now());
        payload.into()
    }

    /// Takes a write's number, or the reason why it has none.
    pub fn answer(&self, index: usize, outcome: Result<u64, String>) {
        let mut writes = self.writes.lock().unwrap();
        match outcome {
            Ok(seq) => {
                writes.acks[index] = Some(Mark { at: Instant::now(), seq });
                writes.saved += 1;
            }
            Err(why) => {
                writes.failed += 1;
                self.fail(why);
            }
        }
    }

    /// Whether every write has its answer, and every reader has seen as many as were saved.
    pub fn is_settled(&self) -> bool {
        let writes = self.writes.lock().unwrap();
        writes.saved + writes.failed == writes.acks.len()
            && self.views.iter().all(|view| view.lock().unwrap().seen >= writes.saved)
    }

    pub fn report(&self, start: Instant, schedule: &Schedule) -> Report {
        let count = |waits: &mut Waits, ends: &mut dyn Iterator<Item = Option<Instant>>| {
            for (due, end) in schedule.due.iter().zip(ends).filter(|(due, _)| **due >= schedule.warm_up) {
                let bucket = end.map_or(NEVER, |end| {
                    let micros = end.saturating_duration_since(start + *due).as_micros().max(1) as f64;
                    BUCKET_RATIO.powf(micros.log(BUCKET_RATIO).ceil()) as i64
                });
                *waits.entry((*due - schedule.warm_up).as_secs()).or_default().entry(bucket).or_default() +=
                    1;
            }
        };
        let time = |mark: &Option<Mark>| mark.map(|mark| mark.at);
        let (mut ack, mut read, mut lag, mut blocks) = <(Waits, Waits, Waits, Vec<_>)>::default();
        let writes = self.writes.lock().unwrap();
        count(&mut lag, &mut writes.sent.iter().copied());
        count(&mut ack, &mut writes.acks.iter().map(time));
        for view in &self.views {
            let view = view.lock().unwrap();
            count(&mut read, &mut view.sights.iter().map(time));
            self.compare(&writes, &view);
            blocks.push(view.blocks.clone());
        }
        let failures = self.failures.lock().unwrap().clone();
        let violations = self.violations.lock().unwrap().clone();
        Report { ack, read, everyday: Waits::new(), lag, failures, violations, blocks }
    }

    /// A reader that has passed an acknowledged number must have seen that write there.
    fn compare(&self, writes: &Writes, view: &View) {
        for (ack, sight) in writes.acks.iter().zip(&view.sights) {
            match (ack, sight) {
                (Some(ack), Some(sight)) if ack.seq != sight.seq => {
                    self.violate(format!(
                        "a write was acknowledged at {} and read at {}",
                        ack.seq, sight.seq
                    ));
                }
                (Some(ack), None) if view.last >= Some(ack.seq) => {
                    self.violate(format!("the write that was acknowledged at {} is not there", ack.seq));
                }
                _ => {}
            }
        }
    }

    fn fail(&self, why: String) {
        *self.failures.lock().unwrap().entry(why).or_default() += 1;
    }

    fn violate(&self, what: String) {
        let mut violations = self.violations.lock().unwrap();
        if violations.len() < VIOLATIONS_KEPT {
            violations.push(what);
        }
    }
}

/// One reader's way into the tally.
pub struct Screen {
    tally: Arc<Tally>,
    reader: usize,
}

impl Screen {
    pub fn see(&self, seq: u64, payload: &[u8]) {
        let view = &mut *self.tally.views[self.reader].lock().unwrap();
        if let Some(last) = view.last.replace(seq).filter(|last| last + 1 != seq) {
            self.tally.violate(format!("a reader got {seq} after {last}"));
        }
        if let Some(block) = &mut view.block {
            block.write(payload);
        }
        if seq.is_multiple_of(BLOCK_ENTRIES) {
            view.blocks.extend(view.block.replace(DefaultHasher::new()).map(|block| (seq, block.finish())));
        }
        let ours = payload.strip_prefix(&self.tally.part.to_le_bytes()).and_then(<[u8]>::first_chunk);
        let Some(index) = ours else { return };
        match view.sights.get_mut(u32::from_le_bytes(*index) as usize) {
            Some(Some(first)) => self.tally.violate(format!("one write is at {} and at {seq}", first.seq)),
            Some(sight) => {
                *sight = Some(Mark { at: Instant::now(), seq });
                view.seen += 1;
            }
            None => self.tally.violate(format!("the write at {seq} was never sent")),
        }
    }

    /// The reader stops. What it has not seen counts as waiting for ever.
    pub fn give_up(self, why: impl std::fmt::Display) {
        self.tally.fail(format!("a reader gave up: {why}"));
    }

    /// The reader stops because the system broke a promise.
    pub fn accuse(self, why: impl std::fmt::Display) {
        self.tally.violate(why.to_string());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    /// Acknowledges writes 0 and 1 at those numbers plus one, and shows a reader pairs of a number and a write.
    fn report(log: &[(u64, usize)]) -> Report {
        let tally = Arc::new(Tally::new(7, 2, 1));
        let mut payloads = vec![tally.send(0, 16), tally.send(1, 16)];
        payloads.extend([Tally::new(7, 3, 0).send(2, 16), Tally::new(8, 1, 0).send(0, 16)]);
        tally.answer(0, Ok(1));
        tally.answer(1, Ok(2));
        for (seq, write) in log {
            tally.screen(0).see(*seq, &payloads[*write]);
        }
        tally.report(Instant::now(), &Schedule { due: vec![Duration::ZERO; 2], warm_up: Duration::ZERO })
    }

    #[test]
    fn each_planted_fault_is_a_violation() {
        assert_eq!(report(&[(1, 0), (2, 1), (3, 3)]).violations, [""; 0]);
        assert_eq!(report(&[(1, 0), (2, 1), (4, 3)]).violations, ["a reader got 4 after 2"]);
        assert_eq!(report(&[(1, 0), (2, 1), (3, 1)]).violations, ["one write is at 2 and at 3"]);
        assert_eq!(report(&[(1, 0), (2, 1), (3, 2)]).violations, ["the write at 3 was never sent"]);
        assert_eq!(
            report(&[(1, 0), (2, 3)]).violations,
            ["the write that was acknowledged at 2 is not there"]
        );
        assert_eq!(
            report(&[(1, 0), (2, 3), (3, 1)]).violations,
            ["a write was acknowledged at 2 and read at 3"]
        );
    }

    #[test]
    fn a_reader_that_is_behind_waits_for_ever() {
        let report = report(&[(1, 0)]);
        assert_eq!((report.read[&0][&NEVER], report.violations.len()), (1, 0));
    }
}
