//! One namespace in memory, which judges writes and takes entries.

use crate::admission::Pending;
use crate::ids::Ids;
use keelway_format::{
    Bucket, Era, Hash, Hashed, IdKey, Leaves, NsId, Prefix, Receipt, Refusal, Seq, Time, Verdict, item_leaves,
};
use keelway_log::{Decision, Folded, Known, Log, Savepoint};
use keelway_marks::rule;
use keelway_store::{Extent, Growth, Pos, Stored, TILE_LEVEL};
use std::collections::VecDeque;

/// Enough for the waits for memory to overlap, and few enough to stay in the cache.
pub(crate) const WARM_WRITES: usize = 64;

/// A namespace after every batch that has been checked.
pub struct Tip {
    pub log: Log,
    pub(super) ids: Ids,
    /// An automatic ID in an earlier bucket may be saved though it is not found.
    pub(super) forgotten_before: Bucket,
    /// The size that committed batches have reached.
    pub applied: Seq,
    /// No later entry is stamped before this.
    pub(crate) applied_time: Time,
    /// The committee whose batches account for the entries past `applied`.
    pub(super) writer: Prefix,
    /// What those entries use of their keys' rates.
    pub(crate) charges: Pending,
    /// The log as it was before each of their batches.
    savepoints: VecDeque<Savepoint>,
    /// The bytes of its applied policy entries whose sums nobody has been asked to store.
    pub(super) unfolded_bytes: u64,
}

impl Tip {
    pub(super) fn restore(network: NsId, ns: NsId, stored: Stored<Folded>) -> Self {
        let log = Log::of(network, ns, stored.tree, stored.policy).with_data_time(stored.data_time);
        Self {
            applied: log.size(),
            applied_time: stored.time.unwrap_or_default(),
            log,
            ids: Ids::new(stored.horizon, stored.recent),
            forgotten_before: stored.forgotten.before,
            writer: Prefix::default(),
            charges: Pending::default(),
            savepoints: VecDeque::new(),
            unfolded_bytes: 0,
        }
    }

    pub(super) fn keys(write: &Hashed) -> impl Iterator<Item = IdKey> + use<> {
        std::iter::once(write.id_key()).chain(write.after)
    }

    /// Whether [`Tip::judge`] has all that it needs in memory.
    pub(crate) fn can_judge(&self, write: &Hashed) -> bool {
        !rule("core.old_ids_are_looked_up") || Self::keys(write).all(|key| self.ids.knows(&key))
    }

    /// Brings all that [`Tip::judge`] reads for the first [`WARM_WRITES`] of these into the cache.
    pub(crate) fn warm<'a>(&self, writes: impl Iterator<Item = &'a Hashed> + Clone) {
        let writes = writes.take(WARM_WRITES);
        writes.clone().for_each(Hashed::warm);
        self.log.warm(writes.clone());
        writes.for_each(|write| _ = std::hint::black_box(self.ids.get(&write.id_key())));
    }

    pub fn known(&self, write: &Hashed) -> Known {
        let mut seen = Self::keys(write).map(|key| self.ids.get(&key));
        Known { own: seen.next().flatten(), predecessor: seen.all(|seen| seen.is_some()) }
    }

    /// Judges a write as a committee of `era` does.
    pub(crate) fn judge(&self, write: &Hashed, time: Time, era: Era) -> Decision {
        self.log.in_era(era, write, self.at_tip(self.log.judge(write, time, self.known(write))))
    }

    /// Whether a write that a leader has given the next number may have it. A copied or withheld entry has no era.
    pub(crate) fn allows(&self, write: &Hashed, time: Time, era: Option<Era>) -> bool {
        let mut known = self.known(write);
        known.predecessor = known.predecessor || self.cannot_deny_predecessor(write);
        let decision = self.at_tip(self.log.judge_numbered(write, time, known));
        match era {
            Some(era) => self.log.in_era(era, write, decision) == Decision::Accept,
            None => decision == Decision::Accept || decision.lets_lost_change_land(write),
        }
    }

    fn at_tip(&self, decision: Decision) -> Decision {
        match decision {
            // A revocation counts from its number on, not from when it commits.
            Decision::Final(Verdict::Refused(Refusal::Revoked { at }))
                if at > self.applied && !rule("core.policy_at_tip") =>
            {
                Decision::Accept
            }
            decision => decision,
        }
    }

    /// One replica at a time may take a namespace past its committed size.
    pub(crate) fn is_free_for(&self, committee: Prefix) -> bool {
        self.writer == committee || self.log.size() == self.applied
    }

    /// A batch that it has taken is committed.
    pub(super) fn apply(&mut self, growth: &Growth) {
        (self.applied, self.applied_time) = (growth.tree.size(), growth.extent.time);
        self.unfolded_bytes +=
            growth.policy.iter().map(|entry| entry.write.encoded_len() as u64).sum::<u64>();
        while self.savepoints.pop_front_if(|savepoint| savepoint.size() < self.applied).is_some() {}
        if self.savepoints.is_empty() {
            self.savepoints.shrink_to_fit();
        }
    }

    /// Whether to have its policy's sums stored again. It then counts afresh.
    pub(crate) fn take_refold(&mut self, tuning: &crate::Tuning) -> bool {
        let is_due = self.unfolded_bytes >= tuning.unfolded_bytes;
        self.unfolded_bytes *= u64::from(!is_due);
        is_due
    }

    /// Takes back the entries past `applied`. False if it cannot, since they have changed the policy.
    pub(super) fn roll_back(&mut self) -> bool {
        let first = std::mem::take(&mut self.savepoints).pop_front().filter(|one| one.size() == self.applied);
        let is_done = first.is_some_and(|savepoint| self.log.roll_back(savepoint));
        if is_done {
            self.ids.truncate(self.applied);
            self.charges = Pending::default();
        }
        is_done
    }

    /// Starts on about `count` writes. The extent's place and checksum are filled in when it is applied.
    pub(crate) fn grow(&mut self, committee: Prefix, ns: NsId, time: Time, count: usize) -> Growing<'_> {
        self.writer = committee;
        let extent = Extent { first: self.log.size() + 1, count: 0, time, at: Pos(0), len: 0, crc: 0 };
        let ((tree, subtrees, policy), ids) = (Default::default(), Vec::with_capacity(count));
        let growth = Growth { ns, tree, extent, subtrees, ids, policy };
        Growing { tip: self, growth, leaves: Leaves::with_capacity(count) }
    }

    pub(super) fn weight(&self) -> usize {
        self.log.policy().map_or(0, |policy| policy.key_count().max(policy.weight() as usize))
            + self.ids.len()
    }
}

/// A tip that is taking entries, and what the index must learn of them.
pub(crate) struct Growing<'a> {
    pub tip: &'a mut Tip,
    growth: Growth,
    /// Of the appended writes, which enter the tree together.
    leaves: Leaves,
}

impl Growing<'_> {
    /// Appends a write that [`Tip::judge`] has accepted.
    pub fn append(&mut self, write: &Hashed) -> Seq {
        let (time, growth) = (self.growth.extent.time, &mut self.growth);
        if growth.extent.count == 0 {
            self.tip.savepoints.push_back(self.tip.log.savepoint());
        }
        growth.policy.extend(self.tip.log.policy_entry(write, time));
        let seq = self.tip.log.number(write, time);
        self.leaves.push(write, write.hash);
        for (key, seen) in write.rows_at(seq) {
            self.tip.ids.insert(key, seen);
            growth.ids.push((key, seen));
        }
        growth.extent.count += write.body.action.entries();
        seq
    }

    pub fn entries(&self) -> u32 {
        self.growth.extent.count
    }

    /// How many writes it has appended.
    pub fn writes(&self) -> u32 {
        self.leaves.writes() as u32
    }

    /// `at` and `len` place the appended writes in their batch. None if there were none.
    /// The leaves of their receipts are added to `items`.
    pub fn finish(mut self, at: usize, len: usize, items: Option<&mut Vec<Hash>>) -> Option<Growth> {
        let (ns, Extent { first, time, .. }) = (self.growth.ns, self.growth.extent);
        self.tip.log.plant(time, &self.leaves, |subtree, hash| {
            if subtree.level >= TILE_LEVEL {
                self.growth.subtrees.push((subtree, *hash));
            }
        });
        self.growth.subtrees.sort_unstable_by_key(|(one, _)| ((one.index + 1) << one.level, one.level));
        if let Some(items) = items {
            let receipt = |(seq, write)| Receipt { ns, write, verdict: Verdict::Saved(seq) };
            items.extend(item_leaves(self.leaves.numbered(first).map(receipt)));
        }
        (self.growth.extent.at, self.growth.extent.len) = (Pos(at as u64), len as u32);
        (self.growth.extent.count > 0).then(|| Growth { tree: self.tip.log.tree().clone(), ..self.growth })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use keelway_format::{Action, Body, Change, Entry, FirstPolicy, Role, SecretKey, WriteId};

    #[test]
    fn a_key_weighs_as_often_as_a_load_must_read_it() {
        let (ns, owner) = (NsId::default(), SecretKey::from_seed([1; 32]));
        let creation = Action::Create(Box::new(FirstPolicy::plain(ns, owner.public(), "heavy")));
        let grant = Action::change(Change::Grant { role: Role::Writer, keys: vec![owner.public(); 10_000] });
        let entry = |(seq, action)| {
            let write = Body::new(ns, WriteId::Auto { deadline: Time(0), nonce: seq }, action).sign(&owner);
            Entry { seq, time: Time(0), write }
        };
        let mut policy = Folded::default();
        (1..).zip([creation, grant]).map(entry).for_each(|entry| policy.add(&entry));
        assert_eq!(Tip::restore(ns, ns, Stored { policy, ..Stored::default() }).weight(), 10_001);
    }
}
