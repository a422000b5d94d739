//! A record with its final logs in one file, to check again later with no network. Payloads are
//! left out: an entry's digest stands for them.

use crate::checker::{Checker, Report};
use crate::digest::{Digest, Logged};
use crate::order::Sightings;
use crate::record::Record;
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{Hashed, NsId, Seq, Time, Write};
use std::collections::BTreeMap;
use std::io;

/// What every archive starts with.
pub const MAGIC: [u8; 16] = *b"keelway record 1";

#[derive(BorshSerialize, BorshDeserialize)]
enum Frame {
    Entries(NsId, Vec<(Seq, Time, Write, Option<Digest>)>),
    EndOfLog(NsId, Seq),
    End,
    Sightings(Sightings),
}

/// Logs may be interleaved, each in its own order.
pub struct ArchiveWriter<W>(W);

impl<W: io::Write> ArchiveWriter<W> {
    pub fn new(mut out: W, network: NsId, record: &Record) -> io::Result<Self> {
        (MAGIC, network, record).serialize(&mut out)?;
        Frame::Sightings(record.sightings.clone()).serialize(&mut out)?;
        Ok(Self(out))
    }

    pub fn entries(&mut self, ns: NsId, entries: &[Logged]) -> io::Result<()> {
        let stripped = |entry: &Logged| (entry.seq, entry.time, entry.write.stripped(), entry.digest);
        Frame::Entries(ns, entries.iter().map(stripped).collect()).serialize(&mut self.0)
    }

    pub fn end_of_log(&mut self, ns: NsId, size: Seq) -> io::Result<()> {
        Frame::EndOfLog(ns, size).serialize(&mut self.0)
    }

    pub fn finish(mut self) -> io::Result<()> {
        Frame::End.serialize(&mut self.0)?;
        self.0.flush()
    }
}

pub fn check_archive(mut input: impl io::Read) -> io::Result<Report> {
    if <[u8; 16]>::deserialize_reader(&mut input).ok() != Some(MAGIC) {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "this is not a saved record"));
    }
    let (network, record) = BorshDeserialize::deserialize_reader(&mut input)?;
    let mut checker = Checker::new(network, record);
    let (mut open, mut sightings) = (BTreeMap::new(), Sightings::new());
    loop {
        match Frame::deserialize_reader(&mut input)? {
            Frame::Entries(ns, entries) => {
                let log = open.entry(ns).or_insert_with(|| checker.log(ns));
                for (seq, time, write, digest) in entries {
                    log.push(&Logged { seq, time, write: Hashed::new(write), digest });
                }
            }
            Frame::EndOfLog(ns, size) => open.remove(&ns).unwrap_or_else(|| checker.log(ns)).finish_at(size),
            Frame::Sightings(saved) => sightings = saved,
            Frame::End => break,
        }
    }
    drop(open);
    checker.record.sightings = sightings;
    Ok(checker.finish())
}
