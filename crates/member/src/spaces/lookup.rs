//! Reading a namespace, or some of its IDs, from the index. This runs as a job.

use super::Tip;
use keelway_format::{Bucket, IdKey, NsId, Seen, Seq};
use keelway_log::Folded;
use keelway_store::{Disk, Folding, StoreError, Stored};

/// A namespace that wakes with this many recent IDs, or with any on its shelf, is lively: it will likely
/// be written again soon, so it stays longer.
const LIVELY_IDS: usize = 2;
const FEW_IDS: usize = 4;

/// A question for the index.
pub struct Lookup {
    pub(super) ns: NsId,
    pub(super) token: u64,
    pub(super) what: Sought,
}

pub(super) enum Sought {
    /// With what earlier steps have read of its policy.
    Namespace(Bucket, Option<Box<Folding<Folded>>>),
    Ids(Vec<IdKey>),
}

pub struct Loaded {
    pub(super) ns: NsId,
    pub(super) token: u64,
    pub(super) what: Found,
}

pub(super) enum Found {
    /// With whether it is lively, and its last old use of an invitation.
    Namespace(Box<Tip>, bool, Option<Seq>),
    /// What is left to do of a long load, and whether this was its first step.
    Part(Sought, bool),
    /// With the bucket before which the index may have forgotten some.
    Ids(Vec<(IdKey, Option<Seen>)>, Bucket),
}

impl Lookup {
    /// As [`Lookup::run_all`], if it takes no more than a few rows and the disk gives them.
    pub fn run_if_small(&self, disk: &Disk, network: NsId) -> Option<Loaded> {
        let what = match self.what {
            Sought::Namespace(horizon, None) => {
                let mut read = Folding::new(self.ns);
                let stored = read.load_if_short(disk, horizon).ok()??;
                self.wake(stored, read, horizon, network)
            }
            Sought::Ids(ref keys) if keys.len() <= FEW_IDS => self.find(disk, keys).ok()?,
            _ => return None,
        };
        Some(Loaded { ns: self.ns, token: self.token, what })
    }

    fn wake(&self, stored: Stored<()>, read: Folding<Folded>, horizon: Bucket, network: NsId) -> Found {
        let is_lively = stored.horizon > horizon || stored.recent.len() >= LIVELY_IDS;
        let (unfolded_bytes, old_use) = (read.unstored_bytes(), read.reach.last_old_use);
        let mut tip = Box::new(Tip::restore(network, self.ns, stored.with(read.sum)));
        tip.unfolded_bytes = unfolded_bytes;
        Found::Namespace(tip, is_lively, old_use)
    }

    fn find(&self, disk: &Disk, keys: &[IdKey]) -> Result<Found, StoreError> {
        let seen = keelway_store::find_ids(disk, self.ns, keys)?;
        let found = keys.iter().copied().zip(seen).collect();
        Ok(Found::Ids(found, keelway_store::forgotten(disk, self.ns)?.before))
    }

    /// Runs one job's lookups. The long policies among them share one step's reading, and go on in a later job.
    pub fn run_all(all: Vec<Self>, disk: &Disk, network: NsId) -> Result<Vec<Loaded>, StoreError> {
        let mut budget = keelway_store::step_bytes(disk);
        all.into_iter().map(|one| one.run(disk, network, &mut budget)).collect()
    }

    fn run(mut self, disk: &Disk, network: NsId, budget: &mut usize) -> Result<Loaded, StoreError> {
        let Self { ns, token, .. } = self;
        let what = match self.what {
            Sought::Namespace(horizon, ref mut begun) => {
                let is_first = begun.is_none();
                let mut read = begun.take().map_or_else(|| Folding::new(ns), |read| *read);
                match read.load(disk, horizon, budget)? {
                    Some(stored) => self.wake(stored, read, horizon, network),
                    None => Found::Part(Sought::Namespace(horizon, Some(Box::new(read))), is_first),
                }
            }
            Sought::Ids(ref keys) => self.find(disk, keys)?,
        };
        Ok(Loaded { ns, token, what })
    }
}
