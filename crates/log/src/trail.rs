//! A namespace's policy at every number, proved from its policy entries alone.
//!
//! The node that serves them is not trusted. Each entry's signatures and rights are checked, and
//! their running hash must be the one in a certified head, so none is forged, altered or left out.

use crate::closing::ClosingBounds;
use crate::policy::Policy;
use crate::replay::{BadEntry, Replay, prepare};
use keelway_format::{
    Author, Directory, Entry, Era, Head, NsId, PolicyPage, ProofError, PublicKey, Seq, Time, wire::Query,
};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TrailError {
    #[error(transparent)]
    Proof(#[from] ProofError),
    #[error(transparent)]
    Entry(#[from] BadEntry),
    #[error("the head is older than policy entries that are already known: ask another node")]
    Stale,
}

/// Whether a key may write data at some number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MayWrite {
    Yes,
    /// If the entry is stamped before this closing time, which policy entries cannot tell.
    Before(Time),
    /// If the soft close has not come, which depends on the time of a data entry.
    WhileOpen,
    NotWriter,
    /// The namespace was recovered in `era`, and takes nothing but its owners' `Resume`.
    Frozen {
        era: Era,
    },
    /// Its owners have resumed it in `era` for themselves alone. Grants stand, and count again once it is opened.
    Shut {
        era: Era,
    },
    Revoked {
        at: Seq,
    },
    Closed,
    Deleted {
        at: Seq,
    },
}

#[derive(Clone, Debug)]
pub struct PolicyTrail {
    network: NsId,
    replay: Replay,
    entries: Vec<Entry>,
    /// The latest head whose policy entries are all here, and how many they are.
    proved: Option<(Head, usize)>,
    /// The era of the committee that certified that head.
    era: Era,
}

impl PolicyTrail {
    pub fn new(network: NsId, ns: NsId) -> Self {
        Self { network, replay: Replay::new(network, ns), entries: Vec::new(), proved: None, era: 0 }
    }

    /// What to ask a node for next, to finish the trail or to bring it up to date.
    pub fn query(&self) -> Query {
        Query::Policy { from: self.replay.last + 1 }
    }

    /// Checks the answer to [`PolicyTrail::query`], certificate included, and returns whether the
    /// trail now reaches its head. A bad certificate changes nothing. Bad entries take the trail
    /// back to its last proved head, since an earlier page may be to blame.
    pub fn add(&mut self, page: &PolicyPage, directory: &Directory) -> Result<bool, TrailError> {
        directory.verify_item(&page.head)?;
        if page.head.item.ns != self.replay.ns || directory.network() != self.network {
            return Err(ProofError::BadEntries.into());
        }
        if let Err(error) = self.fold(page) {
            self.drop_unproved();
            return Err(error);
        }
        if !page.more && self.head().is_none_or(|head| head.size <= page.head.item.size) {
            self.proved = Some((page.head.item, self.entries.len()));
            self.era = self.era.max(page.head.certificate.statement.era());
        }
        Ok(!page.more)
    }

    fn fold(&mut self, page: &PolicyPage) -> Result<(), TrailError> {
        let head = &page.head.item;
        if head.size < self.replay.last {
            return Err(TrailError::Stale);
        }
        for entry in prepare(page.entries.iter().cloned()) {
            self.replay.step_policy(&entry, head.size)?;
            self.entries.push(Entry { seq: entry.seq, time: entry.time, write: entry.write.write });
        }
        let fits =
            if page.more { !page.entries.is_empty() } else { self.replay.policy_hash == head.policy_hash };
        if fits { Ok(()) } else { Err(ProofError::BadEntries.into()) }
    }

    fn drop_unproved(&mut self) {
        self.entries.truncate(self.proved.map_or(0, |(_, count)| count));
        self.replay = Replay::new(self.network, self.replay.ns);
        for entry in prepare(self.entries.iter().cloned()) {
            self.replay.step_kept(&entry).expect("these entries passed before");
        }
    }

    /// The latest head that the trail reaches.
    pub fn head(&self) -> Option<Head> {
        self.proved.map(|(head, _)| head)
    }

    /// The era of that head.
    pub fn era(&self) -> Era {
        self.era
    }

    /// That head's policy entries.
    pub fn entries(&self) -> &[Entry] {
        &self.entries[..self.proved.map_or(0, |(_, count)| count)]
    }

    /// The policy after that head. None if the namespace does not exist, or pages are still due.
    pub fn policy(&self) -> Option<&Policy> {
        self.replay.policy.as_deref().filter(|_| self.entries().len() == self.entries.len())
    }

    /// The policy that governs entry `seq`, for `seq` from 2 to one past the head.
    pub fn policy_at(&self, seq: Seq) -> Option<Policy> {
        self.head().filter(|head| seq.saturating_sub(1) <= head.size)?;
        let mut policy = None;
        for entry in self.entries().iter().take_while(|entry| entry.seq < seq) {
            Policy::fold(&mut policy, &entry.write, entry.seq);
        }
        policy.map(|policy| *policy)
    }

    /// Whether `key` may write data as entry `seq`. None if no known policy governs that number.
    pub fn may_write_at(&self, key: &PublicKey, seq: Seq) -> Option<MayWrite> {
        let (policy, head) = (self.policy_at(seq)?, self.head()?);
        let (before, after) =
            self.entries().split_at(self.entries().partition_point(|entry| entry.seq < seq));
        let this = after.first().filter(|entry| entry.seq == seq);
        let invited = this.is_some_and(|entry| {
            entry.write.body.action.invitation().is_some() && entry.write.author() == Author::Key(*key)
        });
        let (earliest, latest) = if seq > head.size {
            (head.time, Time(u64::MAX))
        } else {
            (this.or(before.last())?.time, after.first().map_or(head.time, |entry| entry.time))
        };
        let changes =
            after.iter().filter(|entry| entry.write.body.action.invitation().is_none()).count() as Seq;
        let is_soft = policy.closing.extend_ms.is_some();
        let is_closed = if seq + changes <= head.size {
            // No data follows a close.
            Some(false)
        } else {
            ClosingBounds::new(before, &Head { size: seq - 1, time: earliest, ..head }, 0).state().closed
        };
        // A freeze is no entry. It shows in the head's certificate, or in the `Resume` that ended it.
        let era = match this.and_then(|entry| entry.write.resumed_era()) {
            Some(era) => era,
            _ if seq > head.size => self.era,
            _ => policy.era(),
        };
        Some(if let Some(at) = policy.deleted_at() {
            MayWrite::Deleted { at }
        } else if policy.is_frozen(era) {
            MayWrite::Frozen { era }
        } else if let Some(at) = policy.revoked_at(key) {
            MayWrite::Revoked { at }
        } else if is_closed == Some(true) {
            MayWrite::Closed
        } else if !invited && !policy.may_write(key, Time(0)) {
            if policy.is_shut() { MayWrite::Shut { era } } else { MayWrite::NotWriter }
        } else if is_soft {
            is_closed.map_or(MayWrite::WhileOpen, |_| MayWrite::Yes)
        } else {
            policy.closing_time().filter(|closing| *closing <= latest).map_or(MayWrite::Yes, MayWrite::Before)
        })
    }
}
