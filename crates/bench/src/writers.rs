//! Sends a stream's writes at their intended times, whatever has become of the earlier ones.
//!
//! Pacing is done by plain threads, since an async timer is up to a millisecond late and that would
//! count against the network. A pacer only hands a write to its client, and an answer only fills a slot.

use crate::faults::Outage;
use crate::hecklers::HalfSender;
use crate::net::PATIENCE;
use crate::plan::{Planned, Stream};
use crate::tally::{StreamTally, Verdict};
use crate::time::{Clock, Moment, Window};
use crate::waits::Waits;
use crate::workload::Expect;
use keelway_check::{Promise, Record};
use keelway_client::{Client, Doubt, Options, Outcome, Written};
use keelway_format::Write;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::runtime::Handle;

/// A stream gets one more pacer, and one more thread for its clients, for each this many writes in its busiest second.
const WRITES_PER_THREAD: usize = 10_000;
/// So many entries of a batch cost a client about what one write does.
const ENTRIES_PER_WRITE: usize = 32;
const MOST_PACERS: usize = 8;
/// A pacer wakes no more often than this, and the delay counts against the network. A wake-up for each of the auction's
/// bids would take a core or more from the nodes.
const LEAST_NAP_US: u64 = 400;
/// How soon an application tries again after `not_yet`, or after it has given up a call.
const RETRY_AFTER: Duration = Duration::from_millis(10);

pub enum Outlet {
    Clients(Vec<Client>),
    /// Each client starts on this runtime when its first write is due.
    Newcomers(Vec<(Options, OnceLock<Client>)>, Handle),
    Half(HalfSender),
}

/// A stream while it runs.
pub struct Sending {
    pub stream: Stream,
    outlet: Outlet,
    pacers: usize,
    clock: OnceLock<Clock>,
    answers: Vec<OnceLock<(Moment, Outcome)>>,
    answered: AtomicUsize,
}

impl Stream {
    pub fn threads(&self) -> usize {
        let seconds = self.planned.chunk_by(|a, b| a.at.0 / 1_000_000 == b.at.0 / 1_000_000);
        (seconds.map(<[_]>::len).max().unwrap_or(0) * self.batch.div_ceil(ENTRIES_PER_WRITE))
            .div_ceil(WRITES_PER_THREAD)
    }
}

impl Sending {
    pub fn new((stream, outlet): (Stream, Outlet)) -> Arc<Self> {
        let pacers = stream.threads().min(MOST_PACERS);
        // Filling the slots now keeps page faults out of the run.
        let answers = stream.planned.iter().map(|_| OnceLock::new()).collect();
        Arc::new(Self {
            stream,
            outlet,
            pacers,
            clock: OnceLock::new(),
            answers,
            answered: AtomicUsize::new(0),
        })
    }

    pub fn answered(&self) -> usize {
        self.answered.load(Ordering::Relaxed)
    }

    /// Sends everything, waits for the answers, and returns how late the pacers were.
    pub fn run(self: &Arc<Self>, window: Window, clock: Clock) -> Waits {
        self.clock.get_or_init(|| clock);
        let mut lag = Waits::default();
        std::thread::scope(|scope| {
            let threads: Vec<_> =
                (0..self.pacers).map(|nth| scope.spawn(move || self.pace(nth, window))).collect();
            threads.into_iter().for_each(|thread| lag.add(&thread.join().expect("a pacer does not panic")));
        });
        let give_up = self.clock().now().plus_s(PATIENCE.as_secs_f64() + 1.0);
        while self.answered() < self.answers.len() && self.clock().now() < give_up {
            std::thread::sleep(Duration::from_millis(10));
        }
        lag
    }

    fn pace(self: &Arc<Self>, nth: usize, window: Window) -> Waits {
        let (mut lag, mut woke_at) = (Waits::default(), Moment(0));
        // Each connection is fed by one pacer, which keeps a creation ahead of its first write.
        let mine = |(_, planned): &(usize, &Planned)| planned.route as usize % self.pacers == nth;
        for (slot, planned) in self.stream.planned.iter().enumerate().filter(mine) {
            let write = self.stream.write(planned);
            if self.clock().now() < planned.at {
                self.clock().sleep_until(planned.at.max(Moment(woke_at.0 + LEAST_NAP_US)));
                woke_at = self.clock().now();
            }
            self.send(slot, write);
            if let Some(second) = window.second(planned.at) {
                lag.record(second, self.clock().now().micros_after(planned.at));
            }
        }
        lag
    }

    fn send(self: &Arc<Self>, slot: usize, write: Write) {
        let route = self.stream.planned[slot].route as usize;
        let client = match &self.outlet {
            Outlet::Clients(clients) => &clients[route % clients.len()],
            Outlet::Newcomers(clients, runtime) => {
                let ((options, client), _inside) = (&clients[route % clients.len()], runtime.enter());
                client.get_or_init(|| Client::start(options.clone()).expect("these URLs have been used"))
            }
            Outlet::Half(sender) => {
                sender.send(route, write);
                self.answered.fetch_add(1, Ordering::Relaxed);
                return;
            }
        };
        let this = self.clone();
        client.submit_with(write, move |written| this.hear(slot, written));
    }

    fn hear(self: Arc<Self>, slot: usize, written: Written) {
        let now = self.clock().now();
        let patient = || now < self.stream.planned[slot].at.plus_s(PATIENCE.as_secs_f64());
        match (written.outcome, written.write) {
            (
                Outcome::NotYet(_)
                | Outcome::Unknown(Doubt::Unreachable | Doubt::NoAnswer | Doubt::Busy | Doubt::Unavailable),
                Some(write),
            ) if self.stream.expect == Expect::AllSaved && patient() => {
                tokio::spawn(async move {
                    tokio::time::sleep(RETRY_AFTER).await;
                    self.send(slot, write);
                });
            }
            (outcome, _) => {
                self.answers[slot].get_or_init(|| (now, outcome));
                self.answered.fetch_add(1, Ordering::Relaxed);
            }
        }
    }

    fn clock(&self) -> &Clock {
        self.clock.get().expect("nothing is sent before the start")
    }

    /// Raises an alarm if a write was both sent and numbered while its committee had no majority.
    pub fn numbered_in(&self, outage: &Outage) -> Option<Verdict> {
        let ids = &self.stream.namespaces().ids;
        self.stream.planned.iter().zip(&self.answers).find_map(|(planned, answer)| match *answer.get()? {
            (at, Outcome::Saved(seq))
                if outage.from < planned.at && at < outage.to && ids[planned.ns as usize] == outage.ns =>
            {
                let what = format!("namespace {}: {seq} was given out with no majority running", outage.ns);
                Some(Verdict::alarm(Promise::FinalNumbers, what))
            }
            _ => None,
        })
    }

    /// Counts the answers, and notes each in `record`.
    pub fn tally(&self, window: Window, lag: Waits, record: &mut Record) -> StreamTally {
        let mut tally = StreamTally { lag, ..StreamTally::default() };
        let (stream, ids) = (&self.stream, &self.stream.namespaces().ids);
        for (planned, answer) in stream.planned.iter().zip(&self.answers) {
            let outcome = match answer.get().map(|answer| answer.1) {
                Some(Outcome::Saved(seq)) => keelway_check::Outcome::Saved(seq),
                Some(Outcome::Refused(why)) => keelway_check::Outcome::Refused(why),
                Some(Outcome::NotYet(_)) => keelway_check::Outcome::NotYet,
                Some(Outcome::Unknown(_)) | None => keelway_check::Outcome::Unknown,
            };
            // A write that can't land is left out, so that its entry would be one that nobody sent.
            if stream.may_land(planned) {
                record.exchanged(ids[planned.ns as usize], planned.digest, outcome);
            }
            if let Some((at, Outcome::Saved(seq))) = answer.get() {
                record.timed_write(ids[planned.ns as usize], *seq, planned.first_at().0, at.0);
            }
            if planned.is_measured() {
                tally.count(stream.expect, window.second(planned.at), planned.at, answer.get());
            }
        }
        tally
    }
}
