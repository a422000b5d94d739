//! A member's slow work, as values that the driver runs wherever it likes.

use crate::messages::copies::{End, Leave};
use crate::reads::{Reading, Served};
use crate::replica::{self, Finding};
use crate::spaces::{Loaded, Lookup};
use crate::upkeep::{Chore, Finished, grounds};
use crate::{checks, heads};
use keelway_format::{Certified, Charter, Hash, Head, NsId, Prefix, Seq, Time};
use keelway_store::{Disk, Flush, Pos, StoreError, Update};

/// The kind of thread that a job wants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    Journal,
    Index,
    Read,
    Cpu,
}

pub enum Work {
    Flush(Flush),
    /// Has the next start gated, and fails with this reason.
    Renounce(&'static str),
    /// With the heads that it is to store, once they are proved.
    Update(Update, Vec<heads::Signed>),
    /// One step of the index's checkpoints and merges.
    Tend,
    CheckBatches(Vec<checks::Unchecked>),
    Load {
        network: NsId,
        lookups: Vec<Lookup>,
    },
    Read(Box<Reading>),
    Chore(Chore),
    /// One step of a search for entries that no certified head covers.
    Uncovered {
        committee: Prefix,
        token: u64,
        from: NsId,
        until: Time,
    },
    /// Holds the heads that another member has stored against their charters and this disk.
    CheckHeads {
        committee: Prefix,
        network: NsId,
        heads: Vec<(Certified<Head>, Charter)>,
    },
    CheckEnds {
        committee: Prefix,
        token: u64,
        network: NsId,
        ends: Vec<(End, Charter)>,
    },
    CheckLeave {
        committee: Prefix,
        token: u64,
        leave: Vec<Leave>,
        time: Time,
    },
    /// Finds which of these sizes the index falls short of, and whether it has the same roots at the others.
    Compare {
        committee: Prefix,
        token: u64,
        sizes: Vec<(NsId, Seq, Hash)>,
    },
}

pub enum Outcome {
    Flushed(Pos),
    /// Each with whether the index needs tending.
    Updated(crate::storage::Updated),
    Tended(bool),
    CheckedBatches(Vec<checks::Checked>),
    Loaded(Vec<Loaded>),
    Served(Box<Served>),
    Finished(Finished),
    Uncovered {
        committee: Prefix,
        token: u64,
        found: Vec<NsId>,
        next: Option<NsId>,
    },
    CheckedHeads(Prefix, Vec<Certified<Head>>),
    /// What a catch-up has had checked.
    Found {
        committee: Prefix,
        token: u64,
        finding: Finding,
    },
}

/// About how much some checking costs, counted in signatures.
pub fn cost(signatures: usize, hashed_bytes: usize) -> usize {
    /// Hashing this much takes as long as checking one signature.
    const BYTES_PER_SIGNATURE: usize = 32 << 10;
    signatures + hashed_bytes / BYTES_PER_SIGNATURE
}

impl Work {
    pub fn lane(&self) -> Lane {
        match self {
            Self::Flush(_) | Self::Renounce(_) => Lane::Journal,
            Self::Update(..) | Self::Tend => Lane::Index,
            Self::Chore(chore) if chore.writes() => Lane::Index,
            Self::CheckBatches(_) | Self::CheckEnds { .. } => Lane::Cpu,
            Self::Load { .. }
            | Self::Read(_)
            | Self::Chore(_)
            | Self::CheckHeads { .. }
            | Self::Compare { .. }
            | Self::CheckLeave { .. }
            | Self::Uncovered { .. } => Lane::Read,
        }
    }

    /// The [`cost`] of work on [`Lane::Cpu`].
    pub fn signatures(&self) -> usize {
        match self {
            Self::CheckBatches(parts) => {
                let (signatures, bytes) = checks::size(parts);
                cost(signatures, bytes)
            }
            Self::CheckEnds { ends, .. } => ends.iter().map(|(_, charter)| charter.members.len()).sum(),
            _ => 0,
        }
    }

    /// Does a load of a few rows, which changes nothing. None if this is other work, or if a read fails.
    pub fn run_if_small(&self, disk: &Disk) -> Option<Outcome> {
        const FEW_LOOKUPS: usize = 4;
        let Self::Load { network, lookups } = self else { return None };
        let few = Some(lookups).filter(|lookups| lookups.len() <= FEW_LOOKUPS)?;
        few.iter().map(|one| one.run_if_small(disk, *network)).collect::<Option<_>>().map(Outcome::Loaded)
    }

    pub fn run(self, disk: &Disk) -> Result<Outcome, StoreError> {
        Ok(match self {
            Self::Flush(flush) => Outcome::Flushed(flush.run(disk)?),
            Self::Renounce(why) => {
                keelway_store::renounce_start(disk)?;
                return Err(StoreError::Renounced(why));
            }
            Self::Update(mut update, signed) => {
                let (journalled, others) = heads::prove(signed);
                update.heads.extend(others);
                let heads = crate::messages::record::BatchHeads::pack(&update.heads);
                update.heads.extend(journalled);
                update.run(disk)?;
                Outcome::Updated(crate::storage::Updated { needs_tending: disk.index.needs_tending(), heads })
            }
            Self::Tend => disk.index.tend().map(|()| Outcome::Tended(disk.index.needs_tending()))?,
            Self::CheckBatches(parts) => Outcome::CheckedBatches(checks::run(parts)),
            Self::Load { network, lookups } => Outcome::Loaded(Lookup::run_all(lookups, disk, network)?),
            Self::Chore(chore) => Outcome::Finished(chore.run(disk)?),
            Self::Read(reading) => Outcome::Served(Box::new(reading.run(disk)?)),
            Self::Uncovered { committee, token, from, until } => {
                let ids = from..=*committee.ids().end();
                let (found, next) = keelway_store::uncovered(disk, ids, until, heads::ASKED_AT_ONCE)?;
                Outcome::Uncovered { committee, token, found, next }
            }
            Self::CheckHeads { committee, network, heads } => {
                Outcome::CheckedHeads(committee, heads::check(disk, network, heads)?)
            }
            Self::Compare { committee, token, sizes } => {
                Outcome::Found { committee, token, finding: replica::compare(disk, sizes)? }
            }
            Self::CheckEnds { committee, token, network, ends } => {
                let finding = Finding::Certified(replica::are_certified(network, &ends));
                Outcome::Found { committee, token, finding }
            }
            Self::CheckLeave { committee, token, leave, time } => Outcome::Found {
                committee,
                token,
                finding: Finding::Grounds(grounds::check(disk, leave, time)?),
            },
        })
    }
}
