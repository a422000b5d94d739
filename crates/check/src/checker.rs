//! Holds a record while its namespaces' logs are checked, in any order and on any threads.

use crate::digest::Digest;
use crate::log::LogCheck;
use crate::record::{Reading, Record, Row, View};
use crate::violation::{Breach, Promise, Violation};
use keelway_format::{Entry, NsId};
use std::collections::{BTreeMap, BTreeSet};
use std::{fmt, sync::Mutex};

/// A report counts every violation and keeps this many.
const VIOLATIONS_KEPT: usize = 100;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// The first few.
    pub violations: Vec<Violation>,
    /// How many violations each broken promise has.
    pub broken: BTreeMap<Promise, u64>,
    pub namespaces: u64,
    pub entries: u64,
    pub saved_answers: u64,
    pub refused_answers: u64,
    pub readers: u64,
    pub entries_read: u64,
}

impl Report {
    pub fn is_clean(&self) -> bool {
        self.broken.is_empty()
    }

    pub fn violation_count(&self) -> u64 {
        self.broken.values().sum()
    }

    pub(crate) fn flag(&mut self, ns: NsId, breach: Breach) {
        *self.broken.entry(breach.promise()).or_default() += 1;
        if self.violations.len() < VIOLATIONS_KEPT {
            self.violations.push(Violation { ns, breach });
        }
    }

    fn add(&mut self, other: Self) {
        let room = VIOLATIONS_KEPT - self.violations.len();
        self.violations.extend(other.violations.into_iter().take(room));
        for (promise, count) in other.broken {
            *self.broken.entry(promise).or_default() += count;
        }
        self.namespaces += other.namespaces;
        self.entries += other.entries;
        self.saved_answers += other.saved_answers;
        self.refused_answers += other.refused_answers;
        self.readers += other.readers;
        self.entries_read += other.entries_read;
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{} violations in {} receipts, {} refusals and {} entries read, against {} entries of {} namespaces",
            self.violation_count(),
            self.saved_answers,
            self.refused_answers,
            self.entries_read,
            self.entries,
            self.namespaces
        )?;
        self.violations.iter().try_for_each(|violation| write!(f, "\n  {violation}"))
    }
}

/// One namespace's part of a record.
#[derive(Clone, Copy)]
pub(crate) struct Claims<'a> {
    /// Sorted by the digest of their bytes.
    pub rows: &'a [Row],
    pub readings: &'a [Reading],
    pub views: &'a [View],
    pub strangers: bool,
}

impl Claims<'_> {
    pub fn has(&self, bytes: Digest) -> bool {
        !with_key(self.rows, |row| row.write.bytes, bytes).is_empty()
    }
}

pub struct Checker {
    network: NsId,
    pub(crate) record: Record,
    done: Mutex<(Report, BTreeSet<NsId>)>,
}

impl Checker {
    pub fn new(network: NsId, mut record: Record) -> Self {
        record.rows.sort_unstable_by_key(|row| (row.write.ns, row.write.bytes));
        record.readings.sort_by_key(|reading| reading.ns);
        record.views.sort_by_key(|view| view.ns);
        Self { network, record, done: Mutex::default() }
    }

    pub fn record(&self) -> &Record {
        &self.record
    }

    /// Starts on one final log, which must have been read after everything in the record.
    pub fn log(&self, ns: NsId) -> LogCheck<'_> {
        let claims = Claims {
            rows: with_key(&self.record.rows, |row| row.write.ns, Digest::of_ns(ns)),
            readings: with_key(&self.record.readings, |reading| reading.ns, ns),
            views: with_key(&self.record.views, |view| view.ns, ns),
            strangers: self.record.strangers,
        };
        LogCheck::new(self, self.network, ns, claims)
    }

    /// Checks one final log in one call. A namespace that does not exist has no entries.
    pub fn whole_log(&self, ns: NsId, entries: impl IntoIterator<Item = Entry>) {
        let mut log = self.log(ns);
        entries.into_iter().for_each(|entry| log.push(&entry.into()));
        log.finish();
    }

    /// A namespace in the record whose log was never finished is a violation.
    pub fn finish(self) -> Report {
        let (mut report, seen) = self.done.into_inner().expect("no check panicked");
        for ns in self.record.namespaces.difference(&seen) {
            report.flag(*ns, Breach::Unread);
        }
        for (ns, sightings) in self.record.sightings {
            crate::order::judge(sightings, &mut |breach| report.flag(ns, breach));
        }
        report
    }

    pub(crate) fn add(&self, ns: NsId, report: Report) {
        let mut done = self.done.lock().expect("no check panicked");
        done.0.add(report);
        done.1.insert(ns);
    }
}

/// The items of a sorted slice that have one key.
pub(crate) fn with_key<T, K: Ord>(sorted: &[T], key: impl Fn(&T) -> K, wanted: K) -> &[T] {
    let rest = &sorted[sorted.partition_point(|item| key(item) < wanted)..];
    &rest[..rest.partition_point(|item| key(item) == wanted)]
}
