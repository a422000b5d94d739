//! A run of plain writes to one namespace, which members pass on and queue as one item.
//!
//! The run's first write is an ordinary request, by which it is routed. The rest stay encoded until a worker of the
//! leader checks them, so they cost a member's one thread little more than a copy.

use crate::{Forwarded, OVERHEAD_BYTES, Session, request_bytes};
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::wire::{Request, Tag};
use keelway_format::{Plain, Write};
use std::io;

/// A run is one turn in a queue and a part of one job, so it must be short.
const MOST_WRITES: usize = 63;
const MOST_BYTES: usize = 32 << 10;
/// What a plain write has beside its payload.
const FIXED_BYTES: usize = 156;

#[derive(Clone, Debug, Default, BorshSerialize)]
pub struct Tail {
    calls: Vec<(Session, Tag)>,
    /// One plain write for each call.
    writes: Vec<u8>,
}

impl BorshDeserialize for Tail {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (calls, writes): (Vec<_>, Vec<u8>) = BorshDeserialize::deserialize_reader(reader)?;
        let mut rest = &writes[..];
        let fits = calls.len() <= MOST_WRITES
            && writes.len() <= MOST_BYTES
            && calls.iter().all(|_| Plain::take(&mut rest).is_some())
            && rest.is_empty();
        let unfit = || io::Error::new(io::ErrorKind::InvalidData, "a run's writes do not fit its calls");
        fits.then_some(Self { calls, writes }).ok_or_else(unfit)
    }
}

impl Tail {
    pub fn calls(&self) -> &[(Session, Tag)] {
        &self.calls
    }

    /// The sum of [`request_bytes`] over its writes.
    pub fn bytes(&self) -> usize {
        self.writes.len() + self.calls.len() * (OVERHEAD_BYTES - FIXED_BYTES)
    }

    /// The payloads are slices of one buffer.
    pub fn into_requests(self) -> impl Iterator<Item = (Session, Request)> {
        let (whole, mut at) = (bytes::Bytes::from(self.writes), 0);
        self.calls.into_iter().map(move |(session, tag)| {
            let mut rest = &whole[at..];
            let write = Write::take(&mut rest, &whole).expect("a tail has a write for each call");
            at = whole.len() - rest.len();
            (session, Request::Write { tag, write })
        })
    }
}

impl Forwarded {
    pub fn new(session: Session, request: Request) -> Self {
        Self { session, request, tail: Tail::default() }
    }

    /// What it counts for in a bounded queue.
    pub fn bytes(&self) -> usize {
        request_bytes(&self.request) + self.tail.bytes()
    }

    /// Adds a write to the tail if it fits there, and returns whether it did.
    pub fn absorb(&mut self, call: (Session, Tag), write: &Write) -> bool {
        let (Request::Write { write: first, .. }, tail) = (&self.request, &mut self.tail) else {
            return false;
        };
        let Some((first, next)) = Plain::of(first).zip(Plain::of(write)) else { return false };
        let fits = first.ns == next.ns
            && tail.calls.len() < MOST_WRITES
            && first.encoded_len() + tail.writes.len() + next.encoded_len() <= MOST_BYTES;
        if fits {
            keelway_marks::mark("core.write_joins_a_run");
            tail.calls.push(call);
            next.encode(&mut tail.writes);
        }
        fits
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use keelway_format::{Action, Body, NsId, SecretKey, Time, WriteId, decode, encode};

    fn write(ns: u8, nonce: u64) -> Write {
        let (id, payload) = (WriteId::Auto { deadline: Time(1), nonce }, vec![ns; nonce as usize]);
        Body::new(NsId([ns; 32]), id, Action::data(payload)).sign(&SecretKey::from_seed([1; 32]))
    }

    #[test]
    fn a_run_gives_back_its_requests_and_counts_as_they_do() {
        let mut run = Forwarded::new(Session(0), Request::Write { tag: 0, write: write(1, 0) });
        for unfit in [write(2, 1), write(1, 1).stripped(), write(1, MOST_BYTES as u64)] {
            assert!(!run.absorb((Session(0), 1), &unfit));
        }
        let taken = (1..99).filter(|tag| run.absorb((Session(tag % 3), *tag), &write(1, *tag)));
        let sent =
            Vec::from_iter(taken.map(|tag| (Session(tag % 3), Request::Write { tag, write: write(1, tag) })));
        let tail: Tail = decode(&encode(&run.tail)).unwrap();
        assert_eq!(
            (sent.len(), tail.bytes()),
            (MOST_WRITES, sent.iter().map(|(_, one)| request_bytes(one)).sum())
        );
        assert!(tail.into_requests().eq(sent));
    }

    #[test]
    fn a_tail_decodes_only_with_one_plain_write_for_each_call() {
        let (plain, stripped) = (encode(&write(1, 5)), encode(&write(1, 5).stripped()));
        for (calls, writes) in
            [(2, plain.clone()), (1, plain.repeat(2)), (1, stripped), (64, plain.repeat(64))]
        {
            assert!(decode::<Tail>(&encode(&Tail { calls: vec![(Session(0), 0); calls], writes })).is_err());
        }
    }
}
