//! What a namespace remembers of each saved write, so that none lands twice.

use crate::ids::{Domain, Hash, Seq, Time};
use crate::write::{Action, Author, Body, Fingerprint, Hashed, Payload, Write, WriteId};
use borsh::{BorshDeserialize, BorshSerialize};
use std::ops::RangeInclusive;

/// The automatic IDs whose deadlines fall in one span of 256 ms. They leave memory together.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Bucket(pub u64);

impl Bucket {
    pub fn of(deadline: Time) -> Self {
        Self(deadline.0 >> 8)
    }
}

/// Where a write's identity is filed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct IdKey {
    /// None for a named ID.
    pub bucket: Option<Bucket>,
    pub fingerprint: Fingerprint,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seen {
    pub seq: Seq,
    /// The start of the content's hash, which tells a retry from a conflict.
    pub content: [u8; 24],
}

impl Seen {
    /// False for what is filed beside an ID: one signing of it, or its batch's span. Those have no content.
    pub fn is_id(&self) -> bool {
        self.covers().contains(&self.seq)
    }

    /// What is filed beside an atomic batch's ID, for its `later` entries. Their number stands in place of a content.
    fn span(seq: Seq, later: u32) -> Self {
        let mut content = [0; 24];
        content[20..].copy_from_slice(&later.to_le_bytes());
        Self { seq, content }
    }

    /// The entries that this stands for. Each entry has exactly one such row: its ID, or the span of its batch.
    pub fn covers(&self) -> RangeInclusive<Seq> {
        match self.content.split_last_chunk() {
            Some((start, later)) if *start == [0; 20] => {
                self.seq.saturating_add(1)..=self.seq.saturating_add(u32::from_le_bytes(*later).into())
            }
            _ => self.seq..=self.seq,
        }
    }

    /// The last entry that it bears on.
    pub fn last(&self) -> Seq {
        *self.covers().end()
    }

    /// The same row, for no entry past `last`.
    pub fn up_to(self, last: Seq) -> Self {
        if self.is_id() {
            return self;
        }
        Self::span(self.seq, self.last().min(last).saturating_sub(self.seq) as u32)
    }

    /// Whether a copy of these entries needs it.
    pub fn bears_on(&self, seqs: &RangeInclusive<Seq>) -> bool {
        self.seq.max(*seqs.start()) <= self.last().min(*seqs.end())
    }
}

impl WriteId {
    pub fn key(&self, author: Author) -> IdKey {
        IdKey { bucket: self.bucket(), fingerprint: self.fingerprint(author) }
    }

    fn bucket(&self) -> Option<Bucket> {
        matches!(self, Self::Auto { .. }).then(|| Bucket::of(self.deadline()))
    }
}

impl IdKey {
    /// Where the span of the batch with this ID is filed.
    fn of_span(self) -> Self {
        Self { fingerprint: Fingerprint(Hash::of(Domain::Span, &self.fingerprint).short()), ..self }
    }
}

impl Action {
    /// What a write holds that [asks for a span](Body::asks_for_span). No payload has this hash.
    pub const SPAN_QUESTION: Self = Self::Data { payload: Payload::Hash(Hash([0; 32])), invitation: None };
}

impl Body {
    /// Whether it only asks if a batch has its ID. If so, it is a conflict at the batch's last entry.
    ///
    /// It expects entry 0, so it cannot land. Nodes of 0.6.0 call it malformed, and never put it in a block.
    #[inline]
    pub fn asks_for_span(&self) -> bool {
        self.expect_seq == Some(0) && self.action == Action::SPAN_QUESTION
    }
}

impl Write {
    /// Whether a node takes it from a client.
    pub fn is_sendable(&self) -> bool {
        self.is_whole() || self.body.asks_for_span()
    }
}

impl Hashed {
    /// The row that decides whether it is a repeat or a conflict.
    pub fn id_key(&self) -> IdKey {
        let key = IdKey { bucket: self.body.id.bucket(), fingerprint: self.fingerprint };
        if self.body.asks_for_span() { key.of_span() } else { key }
    }

    /// What is filed of this write once it is entry `seq`: its ID, its signing if a later write can name that, and
    /// its span if it is an atomic batch. Those of a batch go with its first entry.
    pub fn rows_at(&self, seq: Seq) -> impl Iterator<Item = (IdKey, Seen)> + use<> {
        let (key, action) = (self.id_key(), &self.body.action);
        let signing =
            self.body.order.nonce().map(|nonce| (key.of_signing(nonce), Seen { seq, content: [0; 24] }));
        let span =
            action.atomic().map(|batch| (key.of_span(), Seen::span(seq, batch.count().saturating_sub(1))));
        let rows =
            if action.index() == 0 { [Some((key, self.seen_at(seq))), signing, span] } else { [None; 3] };
        rows.into_iter().flatten()
    }

    pub fn seen_at(&self, seq: Seq) -> Seen {
        Seen { seq, content: self.content.short() }
    }
}
