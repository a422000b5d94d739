//! Reading a namespace, or some of its IDs, from the index. This runs as a job.

use super::Tip;
use keelway_format::{Bucket, IdKey, NsId, Seen, Seq};
use keelway_store::{Disk, StoreError, Stored};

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
    Namespace(Bucket),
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
    /// With the bucket before which the index may have forgotten some.
    Ids(Vec<(IdKey, Option<Seen>)>, Bucket),
}

impl Lookup {
    /// As [`Lookup::run`], if it takes no more than a few rows and the disk gives them.
    pub fn run_if_small(&self, disk: &Disk, network: NsId) -> Option<Loaded> {
        match self.what {
            Sought::Namespace(horizon) => {
                let stored = keelway_store::load_if_short(disk, self.ns, horizon).ok()??;
                Some(Loaded { ns: self.ns, token: self.token, what: self.wake(stored, horizon, network) })
            }
            Sought::Ids(ref keys) => (keys.len() <= FEW_IDS).then(|| self.run(disk, network).ok())?,
        }
    }

    fn wake(&self, stored: Stored, horizon: Bucket, network: NsId) -> Found {
        let is_lively = stored.horizon > horizon || stored.recent.len() >= LIVELY_IDS;
        let old_use = stored.policy.iter().rfind(|entry| entry.write.is_old_use()).map(|one| one.seq);
        Found::Namespace(Box::new(Tip::restore(network, self.ns, stored)), is_lively, old_use)
    }

    pub fn run(&self, disk: &Disk, network: NsId) -> Result<Loaded, StoreError> {
        let Self { ns, token, .. } = *self;
        let what = match &self.what {
            &Sought::Namespace(horizon) => {
                self.wake(keelway_store::load(disk, ns, horizon)?, horizon, network)
            }
            Sought::Ids(keys) => {
                let seen = keelway_store::find_ids(disk, ns, keys)?;
                Found::Ids(
                    keys.iter().copied().zip(seen).collect(),
                    keelway_store::forgotten(disk, ns)?.before,
                )
            }
        };
        Ok(Loaded { ns, token, what })
    }
}
