//! Rebuilds the replicas from the last checkpoint and the journal after it.
//!
//! Nothing is applied here. Each replica comes back with an unchecked tail, and takes it through the
//! same pipeline as entries from a leader.

use super::bodies::Bodies;
use crate::admission::Standing;
use crate::messages::record::{Checkpoint, Origin, Record, Row, Step};
use crate::replica::Saved;
use crate::storage::Placed;
use crate::upkeep::Retentions;
use crate::versions;
use borsh::BorshDeserialize;
use bytes::Bytes;
use keelway_format::{Author, DecodeError, Directory, Genesis, NsId, Prefix, PublicKey, decode};
use keelway_raft::{Entry, Index, Vote};
use keelway_roster::version::Version;
use keelway_store::{Disk, Pos, StoreError};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Recovered {
    pub replicas: BTreeMap<Prefix, Saved>,
    pub tombstones: BTreeMap<Prefix, u32>,
    pub retention: Retentions,
    pub withheld: crate::upkeep::Withholdings,
    pub catch_up: super::CatchUp,
    pub wishes: crate::steering::Wishes,
    pub scrubber: keelway_store::Scrubber,
    pub apps: Vec<(PublicKey, Standing)>,
    pub accounts: Vec<((NsId, Author), crate::messages::notes::Spent)>,
    pub bodies: Bodies,
    pub heads: keelway_recover::UnfiledHeads,
    /// Zero if the data folder has never been raised.
    pub data_version: Version,
    /// The highest version that this node speaks.
    spoken: Version,
    /// The pieces so far of a long record.
    pieces: Vec<u8>,
}

fn damaged(why: impl std::fmt::Display) -> StoreError {
    StoreError::Damaged(format!("the node's records do not fit together ({why})"))
}

/// `pass_on` takes the rows of the roster and of recoveries, which are no business of a member.
pub fn recover(
    disk: &Disk,
    (epoch, spoken): (u64, Version),
    rows: &[(Vec<u8>, Vec<u8>)],
    records: Vec<(Pos, Bytes)>,
    directory: &mut Directory,
    mut pass_on: impl FnMut(Row, &[u8], &Genesis) -> Result<(), DecodeError>,
) -> Result<Recovered, StoreError> {
    let mut recovered = Recovered { spoken, ..Recovered::default() };
    rows.iter().try_for_each(|(key, value)| versions::check_row(key, value, spoken))?;
    restore_decrees(rows, directory)?;
    // Keys sort by kind, so each replica's row comes before its other rows.
    for (key, value) in rows {
        match decode(key).map_err(damaged)? {
            Row::Replica(committee) => {
                let Checkpoint { seat, vote, base, ledger, tail } = decode(value).map_err(damaged)?;
                let origin = Origin { base, ledger, carved: Vec::new() };
                recovered.replicas.insert(committee, Saved::new(seat, vote, origin));
                for at in tail {
                    recovered.replay(at, keelway_store::read_record(disk, at)?, epoch, true)?;
                }
            }
            Row::Carved(committee) => {
                recovered.replica(&committee)?.origin.carved = decode(value).map_err(damaged)?
            }
            Row::Copied(_) => {}
            Row::DataVersion => recovered.data_version = decode(value).map_err(damaged)?,
            Row::Tombstone(committee) => {
                recovered.tombstones.insert(committee, decode(value).map_err(damaged)?);
            }
            row @ (Row::Retained(_)
            | Row::Unexplained(_)
            | Row::Floor(_)
            | Row::Inherited(_)
            | Row::FloorsSought
            | Row::Unwitnessed(_)) => recovered.retention.restore(row, value).map_err(damaged)?,
            row @ (Row::Roster
            | Row::RosterRoot
            | Row::RosterHead
            | Row::Turnover(_)
            | Row::LostListing(_)
            | Row::Listing(_)
            | Row::Posted(_)
            | Row::Admission(_)
            | Row::Fallen
            | Row::Withdrawal(..)
            | Row::Range(..)
            | Row::Unsettled(..)
            | Row::Unapplied(..)) => pass_on(row, value, directory.genesis()).map_err(damaged)?,
            Row::Spent(ns, author) => {
                recovered.accounts.push(((ns, author), decode(value).map_err(damaged)?))
            }
            Row::App(app) => recovered.apps.push((app, decode(value).map_err(damaged)?)),
            Row::Traffic(app) => {
                if let Ok(at) = recovered.apps.binary_search_by_key(&app, |(key, _)| *key) {
                    recovered.apps[at].1.traffic = decode(value).map_err(damaged)?;
                }
            }
            Row::Withheld(_) => recovered.withheld.restore(decode(value).map_err(damaged)?),
            Row::Decree(_) => {}
            Row::Scrubbed => recovered.scrubber = decode(value).map_err(damaged)?,
            Row::Approvals(committee) => {
                _ = recovered.catch_up.approvals.insert(committee, decode(value).map_err(damaged)?)
            }
            Row::Wish(ns) => _ = recovered.wishes.open.insert(ns),
            Row::Handover(..) => directory.restore(decode(value).map_err(damaged)?),
        }
    }
    for (at, bytes) in records {
        recovered.replay(at, bytes, epoch, false)?;
    }
    Ok(recovered)
}

/// An era's handovers rest on its decree, so the decrees are read before any other row.
fn restore_decrees(rows: &[(Vec<u8>, Vec<u8>)], directory: &mut Directory) -> Result<(), StoreError> {
    for (_, value) in rows.iter().filter(|(key, _)| matches!(decode(key), Ok(Row::Decree(_)))) {
        directory.learn_decree(&decode(value).map_err(damaged)?).map_err(damaged)?;
    }
    Ok(())
}

impl Recovered {
    fn replica(&mut self, committee: &Prefix) -> Result<&mut Saved, StoreError> {
        self.replicas.get_mut(committee).ok_or_else(|| damaged("a record has no replica"))
    }

    /// `is_listed` says that a checkpoint names the record.
    fn replay(&mut self, at: Pos, bytes: Bytes, epoch: u64, is_listed: bool) -> Result<(), StoreError> {
        let mut rest = &bytes[..];
        let record = Record::deserialize(&mut rest).map_err(damaged)?;
        let head = bytes.len() - rest.len();
        let placed = Placed { record: at, body: Pos(at.0 + head as u64) };
        if !matches!(record, Record::Piece { .. }) {
            self.bodies.add(placed.body, bytes.slice(head..));
        }
        let (committee, step) = match record {
            Record::Replica(committee, step) => (committee, step),
            Record::Copy(committee, step) if is_listed => (committee, step),
            Record::Needs { epoch: needed } if needed > epoch => {
                return Err(damaged("the index has lost updates"));
            }
            Record::Needs { .. } | Record::Import | Record::Copy(..) => return Ok(()),
            Record::DataVersion(found) => {
                self.data_version = self.data_version.max(versions::check(found, self.spoken)?);
                return Ok(());
            }
            Record::Heads(filed, _) if filed == epoch => return Ok(()),
            record @ (Record::Heads(..) | Record::UncheckedHeads(_)) => {
                record.heads().for_each(|head| self.heads.add(head));
                return Ok(());
            }
            Record::Piece { offset, is_last } => {
                // A crash can leave a record's first pieces behind.
                self.pieces.truncate(offset as usize);
                if self.pieces.len() as u64 != offset {
                    return Err(damaged("a piece of a record is missing"));
                }
                self.pieces.extend_from_slice(rest);
                let Some(whole) = is_last.then(|| std::mem::take(&mut self.pieces)) else { return Ok(()) };
                return self.replay(at, whole.into(), epoch, is_listed);
            }
        };
        match step {
            Step::Create(seat, origin) => {
                self.replicas.insert(committee, Saved::new(seat, Vote::default(), *origin));
            }
            Step::Retire => {
                let number = self.replica(&committee)?.seat.member.number;
                self.tombstones.insert(committee, number);
                self.replicas.remove(&committee);
            }
            Step::Discard => {
                let saved = self.replica(&committee)?;
                (saved.origin, saved.tail, saved.vote.lifted) = Default::default();
                let number = saved.seat.member.number;
                self.tombstones.insert(committee, number);
            }
            Step::Abandon => {
                let number = self.replicas.remove(&committee).map(|saved| saved.seat.member.number);
                if self.tombstones.get(&committee) == number.as_ref() {
                    self.tombstones.remove(&committee);
                }
            }
            Step::Commit { index, term } => {
                // 0.5.0 noted earlier commits again as it replayed them.
                let saved = self.replica(&committee)?;
                saved.commit = saved.commit.max(Some((index, term)));
            }
            Step::Vote(vote) => self.replica(&committee)?.vote = vote,
            Step::Cut { from } => drop(cut(self.replica(&committee)?, from)?),
            Step::Entry { index, term, config } => {
                let saved = self.replica(&committee)?;
                if !cut(saved, index)? {
                    return Err(damaged("entries are missing"));
                }
                saved.tail.push((Entry { term, config, data: bytes.slice(head..) }, placed));
            }
            Step::Restore(origin) => {
                let saved = self.replica(&committee)?;
                let passed = origin.base.index.saturating_sub(saved.origin.base.index) as usize;
                saved.tail.drain(..passed.min(saved.tail.len()));
                saved.origin = *origin;
            }
        }
        Ok(())
    }
}

/// Drops the entries from `from` on. Returns whether `from` is then the next index.
fn cut(saved: &mut Saved, from: Index) -> Result<bool, StoreError> {
    let keep =
        from.checked_sub(saved.origin.base.index + 1).ok_or_else(|| damaged("an applied entry was cut"))?;
    saved.tail.truncate(keep as usize);
    Ok(saved.tail.len() as Index == keep)
}
