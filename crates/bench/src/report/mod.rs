//! A run's result. As JSON it is this struct, whose first fields are those of the first stream and
//! the first group of readers. It can also be told as text, or drawn as a page.

mod page;
mod text;

pub use page::PAGE_START;

use crate::Ending;
use crate::faults::Event;
use crate::leaders::Changes;
use crate::setup::Step;
use crate::stages::Roles;
use crate::tally::{Outcomes, Tally, Verdict};
use crate::time::{Moment, Window};
use crate::traffic::Traffic;
use crate::usage::Usage;
use crate::waits::{OneSecond, Summary, Waits};
use crate::workload::{Expect, Workload};
use serde::Serialize;
use std::path::PathBuf;

/// What the first load process saw beside the tallies.
#[derive(Default)]
pub struct Observed {
    pub seed: u64,
    pub nodes: usize,
    pub start_s: f64,
    pub setup: Vec<Step>,
    pub events: Vec<Event>,
    pub leader_changes: Option<Changes>,
    pub setup_leader_changes: Option<Changes>,
    pub usage: Vec<Usage>,
    pub traffic: Vec<Traffic>,
    pub traffic_s: f64,
    pub replica_entries: Option<u64>,
    /// Of the benchmark's own network.
    pub failures: Vec<String>,
    pub idle: Option<Idle>,
    pub kept_in: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Idle {
    #[serde(flatten)]
    pub usage: Usage,
    /// All that the nodes' memory grew since they were empty, for each namespace and member.
    pub bytes_per_replica: f64,
}

#[derive(Debug, Serialize)]
pub struct Report {
    pub sent: u64,
    pub saved: u64,
    pub saved_per_s: f64,
    pub entries_per_s: f64,
    pub violations: u64,
    pub ack_ms: Summary,
    pub read_ms: Summary,
    /// Of any write that had to be saved.
    pub longest_wait_ms: f64,
    /// How late the generator handed writes to their clients. The waits include it.
    pub lag_ms: Summary,
    /// What the workload expected and did not get.
    pub missed: Vec<String>,
    pub about: String,
    pub seed: u64,
    pub seconds: f64,
    pub warm_up_s: f64,
    pub nodes: usize,
    pub start_s: f64,
    pub setup: Vec<Step>,
    pub events: Vec<Event>,
    pub elections: Option<u64>,
    pub leader_changes: Option<Changes>,
    pub setup_leader_changes: Option<Changes>,
    pub usage: Usage,
    pub idle: Option<Idle>,
    pub checked: Verdict,
    /// How many entries on the members' disks were compared with the final logs.
    pub replica_entries: Option<u64>,
    pub kept_in: Option<PathBuf>,
    pub streams: Vec<StreamReport>,
    pub readers: Vec<ReadersReport>,
    pub usage_by_second: Vec<Usage>,
    /// From the start of the warm-up to the last answer, which took `traffic_s`.
    pub traffic: Vec<Traffic>,
    pub traffic_s: f64,
    /// Over the same time.
    pub roles: Roles,
}

#[derive(Debug, Serialize)]
pub struct StreamReport {
    pub name: String,
    #[serde(flatten)]
    pub outcomes: Outcomes,
    /// Over the measured time, or until the last receipt if that came later.
    pub saved_per_s: f64,
    /// More than that if the writes are batches.
    pub entries_per_s: f64,
    pub last_saved_at: f64,
    pub ack_ms: Summary,
    pub by_second: Vec<OneSecond>,
}

#[derive(Debug, Serialize)]
pub struct ReadersReport {
    pub name: String,
    pub count: usize,
    pub entries: u64,
    /// Of one late reader, on average.
    pub catch_up_per_s: Option<f64>,
    pub read_ms: Summary,
    pub by_second: Vec<OneSecond>,
}

impl Report {
    pub fn new(workload: &Workload, tally: Tally, observed: Observed) -> Self {
        let (window, mut missed) = (Window::of(workload), observed.failures);
        let (mut streams, mut readers) = (Vec::new(), Vec::new());
        let (mut lag, mut must_be_saved) = (Waits::default(), Waits::default());
        let writes = workload.writes.iter().map(|writes| (&writes.name, workload.expects(writes)));
        let changes = workload.changes.iter().map(|changes| (&changes.name, Expect::AllSaved));
        for ((name, expect), stream) in writes.chain(changes).zip(tally.streams) {
            lag.add(&stream.lag);
            if expect == Expect::AllSaved {
                must_be_saved.add(&stream.ack);
            }
            if let Some(example) = stream.example {
                let what = if expect == Expect::AllSaved { "were not saved" } else { "were saved" };
                missed.push(format!("{} writes of \"{name}\" {what}, such as: {example}", stream.unexpected));
            }
            let last_saved_at = window.seconds(Moment(stream.last_saved_us)).max(0.0);
            let saved_per_s = stream.outcomes.saved as f64 / workload.seconds.max(last_saved_at);
            let batch = workload.writes.get(streams.len()).map_or(1, |writes| writes.batch);
            streams.push(StreamReport {
                name: name.clone(),
                outcomes: stream.outcomes,
                saved_per_s,
                entries_per_s: saved_per_s * batch as f64,
                last_saved_at,
                ack_ms: stream.ack.summary(),
                by_second: stream.ack.seconds(),
            });
        }
        for (spec, group) in workload.readers.iter().zip(tally.readers) {
            missed.extend(group.misses(&spec.name));
            readers.push(ReadersReport {
                name: spec.name.clone(),
                count: spec.count,
                entries: group.entries,
                catch_up_per_s: (group.caught_up_s > 0.0)
                    .then(|| group.caught_up_entries as f64 / group.caught_up_s),
                read_ms: group.read.summary(),
                by_second: group.read.seconds(),
            });
        }
        let failure =
            |event: &Event| event.failed.as_ref().map(|why| format!("could not {}: {why}", event.what));
        missed.extend(observed.events.iter().filter_map(failure));
        let (first, none) = (streams.first(), Waits::default().summary());
        Self {
            sent: first.map_or(0, |stream| stream.outcomes.sent),
            saved: first.map_or(0, |stream| stream.outcomes.saved),
            saved_per_s: first.map_or(0.0, |stream| stream.saved_per_s),
            entries_per_s: first.map_or(0.0, |stream| stream.entries_per_s),
            violations: tally.verdict.violations,
            ack_ms: first.map_or(none, |stream| stream.ack_ms),
            read_ms: readers.first().map_or(none, |group| group.read_ms),
            longest_wait_ms: must_be_saved.summary().max,
            lag_ms: lag.summary(),
            missed,
            about: workload.about.trim().into(),
            seed: observed.seed,
            seconds: workload.seconds,
            warm_up_s: workload.warm_up,
            nodes: observed.nodes,
            start_s: observed.start_s,
            setup: observed.setup,
            events: observed.events,
            elections: observed.leader_changes.as_ref().map(|changes| changes.elections.values().sum()),
            leader_changes: observed.leader_changes,
            setup_leader_changes: observed.setup_leader_changes,
            usage: Usage::over(&observed.usage),
            idle: observed.idle,
            checked: tally.verdict,
            replica_entries: observed.replica_entries,
            roles: Roles::of(
                &Vec::from_iter(observed.traffic.iter().map(|node| &node.traced)),
                observed.traffic_s,
            ),
            traffic: observed.traffic,
            traffic_s: observed.traffic_s,
            kept_in: observed.kept_in,
            streams,
            readers,
            usage_by_second: observed.usage,
        }
    }

    pub fn ending(&self) -> Ending {
        match (self.violations, self.missed.len()) {
            (0, 0) => Ending::Kept,
            (0, _) => Ending::Missed,
            _ => Ending::Broken,
        }
    }
}
