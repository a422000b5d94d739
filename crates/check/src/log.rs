//! Walks one final log, judging each entry by the ones before it.
//!
//! Trimmed data may be left out, if the log's own policy entries account for it. Whatever depends
//! on a missing entry is then taken on trust.

use crate::checker::{Checker, Claims, Report, with_key};
use crate::digest::{Digest, Logged, WriteDigest};
use crate::policy::Policy;
use crate::readers::Readers;
use crate::violation::Breach;
use keelway_format::{NsId, Predecessor, Seq, Time, WriteId, check_writes};

/// What is kept of each entry until its log ends.
#[derive(Clone, Copy)]
pub(crate) struct Kept {
    pub seq: Seq,
    pub time: Time,
    pub bytes: Digest,
    pub identity: Digest,
    pub content: Digest,
    /// The number of its write's first entry.
    pub first: Seq,
}

/// A log that has been walked to its end.
pub(crate) struct Walked<'a> {
    /// Ascending by number.
    pub entries: &'a [Kept],
    pub size: Seq,
    pub policy: &'a Policy,
}

impl Walked<'_> {
    pub fn at(&self, seq: Seq) -> Option<&Kept> {
        let untrimmed = self.entries.get((seq as usize).wrapping_sub(1)).filter(|kept| kept.seq == seq);
        untrimmed.or_else(|| with_key(self.entries, |kept| kept.seq, seq).first())
    }
}

pub struct LogCheck<'a> {
    checker: &'a Checker,
    ns: NsId,
    claims: Claims<'a>,
    policy: Policy,
    readers: Readers<'a>,
    entries: Vec<Kept>,
    /// Each entry that names a predecessor, with the predecessor's identity and signing.
    afters: Vec<(Seq, Digest, Option<u64>)>,
    /// The nonce of each entry that has one.
    signings: std::collections::BTreeMap<Seq, u64>,
    /// Each place where numbers were skipped: the one expected, and the one that came.
    holes: Vec<(Seq, Seq)>,
    size: Seq,
    /// The same with redemptions.
    last_seen: Seq,
    /// How many entries of the last one's batch are still to come.
    owed: u32,
    time: Time,
    report: Report,
}

impl<'a> LogCheck<'a> {
    pub(crate) fn new(checker: &'a Checker, network: NsId, ns: NsId, claims: Claims<'a>) -> Self {
        Self {
            checker,
            ns,
            claims,
            policy: Policy::new(network, ns),
            readers: Readers::new(claims.readings),
            entries: Vec::new(),
            afters: Vec::new(),
            signings: Default::default(),
            holes: Vec::new(),
            size: 0,
            last_seen: 0,
            owed: 0,
            time: Time(0),
            report: Report::default(),
        }
    }

    pub fn push(&mut self, entry: &Logged) {
        let (seq, time, body) = (entry.seq, entry.time, &entry.write.body);
        let mut flag = |breach| self.report.flag(self.ns, breach);
        if seq <= self.size {
            return flag(Breach::LogGap { expected: self.size + 1, got: seq });
        }
        let WriteDigest { bytes, identity, content, .. } = WriteDigest::of(&entry.write);
        let first = seq.saturating_sub(body.action.index().into());
        let is_in_place = match self.entries.last().filter(|_| self.owed > 0) {
            Some(last) => (last.seq + 1, last.first, last.time, last.bytes) == (seq, first, time, bytes),
            None => first > self.last_seen,
        };
        if !is_in_place {
            flag(Breach::Split { seq });
        }
        let is_new = self.owed == 0 || !is_in_place;
        self.owed = body.action.entries().saturating_sub(1);
        if seq > self.last_seen + 1 {
            self.policy.apply_data(time);
        }
        self.last_seen = seq;
        // It stands for an entry that was trimmed, and tells only of the rights that this gave.
        if entry.write.is_redemption() {
            match self.policy.allows(seq, time, &entry.write) {
                Ok(()) => self.policy.apply(seq, time, &entry.write),
                Err(why) => flag(Breach::Unauthorized { seq, why }),
            }
            return self.readers.push(entry, &self.policy);
        }
        if seq > self.size + 1 {
            self.holes.push((self.size + 1, seq));
        }
        if time < self.time {
            flag(Breach::TimeBackward { seq });
        }
        if time > body.id.deadline() {
            flag(Breach::PastDeadline { seq });
        }
        if let Some(expected) = body.expect_seq.filter(|expected| *expected != first) {
            flag(Breach::UnexpectedSeq { seq, expected });
        }
        let identity_of = |id: WriteId| Digest::of_identity(id.fingerprint(entry.write.author()));
        if let Some(Predecessor { id, signing }) = body.order.predecessor().filter(|_| is_new) {
            self.afters.push((first, identity_of(id), signing));
        }
        self.signings.extend(body.order.nonce().map(|nonce| (first, nonce)));
        let stranger = is_new && self.claims.strangers && !self.claims.has(bytes);
        if stranger && check_writes([&entry.write].into_iter())[0].is_err() {
            flag(Breach::Forged { seq });
        }
        match self.policy.allows(seq, time, &entry.write).and(self.policy.admits(&entry.write)) {
            Ok(()) => self.policy.apply(seq, time, &entry.write),
            Err(why) => flag(Breach::Unauthorized { seq, why }),
        }
        self.readers.push(entry, &self.policy);
        self.entries.push(Kept { seq, time, bytes, identity, content, first });
        (self.size, self.time) = (seq, time);
    }

    /// Whether the record has this entry's write. Records that share a log can tell by it whether each entry was in one of them.
    pub fn was_sent(&self, entry: &Logged) -> bool {
        self.claims.has(WriteDigest::of(&entry.write).bytes)
    }

    /// Ends the log, and judges everything that clients were told about it.
    pub fn finish(self) {
        self.finish_at(0);
    }

    /// As [`LogCheck::finish`], for a log of `size` entries whose last ones may have been trimmed.
    pub fn finish_at(mut self, size: Seq) {
        if self.owed > 0 {
            self.report.flag(self.ns, Breach::Split { seq: self.size + 1 });
        }
        if size > self.size {
            self.holes.push((self.size + 1, size + 1));
            self.size = size;
        }
        let Self { ns, claims, mut report, .. } = self;
        let log = Walked { entries: &self.entries, size: self.size, policy: &self.policy };
        let mut flag = |breach| report.flag(ns, breach);

        let floor = if self.policy.expires_data() { Seq::MAX } else { self.policy.floor() };
        for (expected, got) in self.holes.iter().copied().filter(|(_, got)| *got > floor) {
            flag(Breach::LogGap { expected, got });
        }
        let mut identities: Vec<_> = log.entries.iter().map(|kept| (kept.identity, kept.first)).collect();
        identities.dedup();
        identities.sort_unstable();
        for pair in identities.windows(2).filter(|pair| pair[0].0 == pair[1].0) {
            flag(Breach::Doubled { first: pair[0].1, second: pair[1].1 });
        }
        for (seq, after, signing) in self.afters {
            let in_order = match with_key(&identities, |id| id.0, after).first() {
                Some((_, predecessor)) => {
                    *predecessor < seq
                        && signing.is_none_or(|nonce| self.signings.get(predecessor) == Some(&nonce))
                }
                None => self.holes.first().is_some_and(|(trimmed, _)| *trimmed < seq),
            };
            if !in_order {
                flag(Breach::OutOfOrder { seq });
            }
        }
        let (saved, refused) = crate::answers::judge(claims, &log, &identities, &mut flag);
        let entries_read = self.readers.judge(claims.views, log.size, &mut flag);

        report.namespaces = 1;
        report.entries = log.entries.len() as u64;
        (report.saved_answers, report.refused_answers) = (saved, refused);
        (report.readers, report.entries_read) = (claims.readings.len() as u64, entries_read);
        self.checker.add(ns, report);
    }
}
