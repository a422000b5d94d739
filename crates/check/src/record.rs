//! What clients sent, were told and read.

use crate::digest::{Digest, WriteDigest};
use crate::order::{Sighting, Sightings};
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{Action, Entry, Hashed, NsId, PublicKey, Refusal, Seq, Verdict, Write};
use std::collections::{BTreeMap, BTreeSet};

/// A reader's entries are summed in spans of at most this many, which is how closely a difference
/// can be located.
const SPAN_ENTRIES: u64 = 4096;

/// One client, whose view of a namespace must never go backward.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClientId(pub u64);

/// One read or follow, in the record that opened it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReaderId(usize, ClientId);

/// A question about a namespace's size, with what its client knew when it asked.
#[derive(Clone, Copy, Debug)]
pub struct Ask {
    client: ClientId,
    ns: NsId,
    knew: Seq,
}

/// What an application was told. `not_yet` and `unknown` promise nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Saved(Seq),
    Refused(Refusal),
    NotYet,
    Unknown,
}

impl From<Verdict> for Outcome {
    fn from(verdict: Verdict) -> Self {
        match verdict {
            Verdict::Saved(seq) => Self::Saved(seq),
            Verdict::Refused(why) => Self::Refused(why),
        }
    }
}

/// What is claimed of a write, cut down to what the log can confirm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Claim {
    Sent,
    Forged,
    Saved(Seq),
    Refused(Refusal),
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Row {
    pub write: WriteDigest,
    pub claim: Claim,
}

/// Consecutive entries that a reader saw, with the wrapping sum of their digests.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Span {
    pub first: Seq,
    pub last: Seq,
    pub sum: u64,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Reading {
    pub ns: NsId,
    pub key: Option<PublicKey>,
    pub from: Option<Seq>,
    pub spans: Vec<Span>,
    /// The highest entry whose payload it was given, or 0.
    pub last_data: Seq,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct View {
    pub ns: NsId,
    pub knew: Seq,
    pub told: Seq,
}

/// One run's history. Threads keep one each, and [`Record::merge`] joins them.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Record {
    pub(crate) rows: Vec<Row>,
    pub(crate) readings: Vec<Reading>,
    pub(crate) views: Vec<View>,
    pub(crate) namespaces: BTreeSet<NsId>,
    pub(crate) strangers: bool,
    /// An archive holds these in a frame of their own.
    #[borsh(skip)]
    pub(crate) sightings: Sightings,
    #[borsh(skip)]
    highest: BTreeMap<(ClientId, NsId), Seq>,
}

impl Record {
    /// Notes a soundly signed write before it leaves its client.
    pub fn sent(&mut self, write: &Write) {
        self.claim(write, Claim::Sent);
    }

    /// Notes a write whose form or signature is bad, which must never land.
    pub fn forged(&mut self, write: &Write) {
        self.claim(write, Claim::Forged);
    }

    /// Notes an answer. A write may have any number, and each must be true.
    pub fn answered(&mut self, client: ClientId, write: &Write, outcome: Outcome) {
        self.claim(write, claim_of(outcome));
        if let Outcome::Saved(seq) = outcome {
            self.learned(client, write.body.ns, seq);
        }
    }

    /// [`Record::sent`] and its answer in one row, for runs of millions of writes.
    pub fn exchanged(&mut self, ns: NsId, write: WriteDigest, outcome: Outcome) {
        self.namespaces.insert(ns);
        self.rows.push(Row { write, claim: claim_of(outcome) });
    }

    /// Notes that the write at `seq` was first sent at `sent_us` or later, and that its receipt had come by
    /// `known_us`. All times in records that are merged must be from one clock.
    pub fn timed_write(&mut self, ns: NsId, seq: Seq, sent_us: u64, known_us: u64) {
        self.sightings.entry(ns).or_default().push(Sighting { seq, sent_us, known_us });
    }

    /// Notes that a reader had got entry `seq` by `known_us`, on the same clock.
    pub fn timed_read(&mut self, ns: NsId, seq: Seq, known_us: u64) {
        self.timed_write(ns, seq, 0, known_us);
    }

    /// Opens a read or follow by `key`. It must see `from` first, if that is given, and then every
    /// number in turn.
    pub fn reader(
        &mut self,
        client: ClientId,
        ns: NsId,
        key: Option<PublicKey>,
        from: Option<Seq>,
    ) -> ReaderId {
        self.namespaces.insert(ns);
        self.readings.push(Reading { ns, key, from, spans: Vec::new(), last_data: 0 });
        ReaderId(self.readings.len() - 1, client)
    }

    /// Notes entries as the application got them.
    pub fn read<'a>(&mut self, reader: ReaderId, entries: impl IntoIterator<Item = &'a Entry>) {
        let ReaderId(at, client) = reader;
        let reading = &mut self.readings[at];
        for entry in entries {
            let (seq, Digest(digest)) = (entry.seq, Digest::of_entry(entry));
            match reading.spans.last_mut() {
                Some(span) if span.last.checked_add(1) == Some(seq) && span.last % SPAN_ENTRIES != 0 => {
                    (span.last, span.sum) = (seq, span.sum.wrapping_add(digest));
                }
                _ => reading.spans.push(Span { first: seq, last: seq, sum: digest }),
            }
            if matches!(entry.write.body.action, Action::Data { .. }) {
                reading.last_data = reading.last_data.max(seq);
            }
        }
        if let Some(span) = reading.spans.last() {
            let (ns, last) = (reading.ns, span.last);
            self.learned(client, ns, last);
        }
    }

    /// Call it when a client asks for a namespace's size, and [`Record::told`] when it hears.
    pub fn ask(&self, client: ClientId, ns: NsId) -> Ask {
        Ask { client, ns, knew: self.highest.get(&(client, ns)).copied().unwrap_or(0) }
    }

    /// `size` is 0 for "no such namespace".
    pub fn told(&mut self, Ask { client, ns, knew }: Ask, size: Seq) {
        self.namespaces.insert(ns);
        self.views.push(View { ns, knew, told: size });
        self.learned(client, ns, size);
    }

    /// Says that writers outside this record use its namespaces. An entry that is not in the record
    /// then needs only sound signatures.
    pub fn allow_strangers(&mut self) {
        self.strangers = true;
    }

    pub fn merge(&mut self, mut other: Self) {
        if other.rows.len() > self.rows.len() {
            std::mem::swap(&mut self.rows, &mut other.rows);
        }
        self.rows.append(&mut other.rows);
        self.readings.append(&mut other.readings);
        self.views.append(&mut other.views);
        self.namespaces.extend(other.namespaces);
        for (ns, mut sightings) in other.sightings {
            self.sightings.entry(ns).or_default().append(&mut sightings);
        }
        self.strangers |= other.strangers;
    }

    /// How many sends and answers it holds.
    pub fn writes(&self) -> usize {
        self.rows.len()
    }

    /// The namespaces whose logs a checker must be shown.
    pub fn namespaces(&self) -> impl ExactSizeIterator<Item = NsId> + '_ {
        self.namespaces.iter().copied()
    }

    fn claim(&mut self, write: &Write, claim: Claim) {
        self.namespaces.insert(write.body.ns);
        self.rows.push(Row { write: WriteDigest::of(&Hashed::new(write.clone())), claim });
    }

    fn learned(&mut self, client: ClientId, ns: NsId, seq: Seq) {
        let highest = self.highest.entry((client, ns)).or_default();
        *highest = seq.max(*highest);
    }
}

fn claim_of(outcome: Outcome) -> Claim {
    match outcome {
        Outcome::Saved(seq) => Claim::Saved(seq),
        Outcome::Refused(why) => Claim::Refused(why),
        Outcome::NotYet | Outcome::Unknown => Claim::Sent,
    }
}
