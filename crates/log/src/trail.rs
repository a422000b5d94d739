//! A namespace's policy at every number, proved from its policy entries alone.
//!
//! The node that serves them is not trusted. Each entry's signatures and rights are checked, and
//! their running hash must be the one in a certified head, so none is forged, altered or left out.

use crate::around::{Around, MayWrite};
use crate::policy::Policy;
use crate::replay::{BadEntry, Replay, prepare};
use keelway_format::{
    Directory, Entry, Era, Head, NsId, PolicyPage, ProofError, PublicKey, Seq, wire::Query,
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

    /// The trail of a whole policy that lacks some spent trims, and whose running hash its fetch has therefore checked.
    /// It cannot be taken further.
    pub fn of_brief(page: &PolicyPage, directory: &Directory) -> Result<Self, TrailError> {
        directory.verify_item(&page.head)?;
        let mut trail = Self::new(directory.network(), page.head.item.ns);
        trail.step(page)?;
        trail.proved = Some((page.head.item, trail.entries.len()));
        Ok(Self { era: page.head.certificate.statement.era(), ..trail })
    }

    fn step(&mut self, page: &PolicyPage) -> Result<(), BadEntry> {
        for entry in prepare(page.entries.iter().cloned()) {
            self.replay.step_policy(&entry, page.head.item.size)?;
            self.entries.push(Entry { seq: entry.seq, time: entry.time, write: entry.write.write });
        }
        Ok(())
    }

    fn fold(&mut self, page: &PolicyPage) -> Result<(), TrailError> {
        let head = &page.head.item;
        if head.size < self.replay.last {
            return Err(TrailError::Stale);
        }
        self.step(page)?;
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
        let mut around = Around::new(Some(seq));
        self.entries().iter().for_each(|entry| around.see(entry));
        around.may_write(key, self.head()?, self.era)
    }
}

/// A trail up to one head that keeps no entries, so that its memory is only the policy's.
pub struct PolicyStream(PolicyTrail);

impl PolicyStream {
    pub fn new(network: NsId, ns: NsId) -> Self {
        Self(PolicyTrail::new(network, ns))
    }

    /// The number to ask from.
    pub fn next(&self) -> Seq {
        self.0.replay.last + 1
    }

    /// As [`PolicyTrail::add`]. The entries are proved once it returns true, and it takes no more after that.
    pub fn add(&mut self, page: &PolicyPage, directory: &Directory) -> Result<bool, TrailError> {
        let is_whole = self.0.add(page, directory);
        (self.0.entries, self.0.proved) = (Vec::new(), None);
        is_whole
    }

    /// The policy after the entries so far.
    pub fn policy(&self) -> Option<&Policy> {
        self.0.replay.policy.as_deref()
    }
}
