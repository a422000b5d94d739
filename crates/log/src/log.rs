//! One namespace's state: its tree, its policy and the running hash of its policy entries.

use crate::accept::{Before, Decision, Known};
use crate::policy::Policy;
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{
    Action, Closing, Entry, Frontier, Hash, Hashed, Head, Leaves, NsId, Refusal, Seq, Signers, Subtree, Time,
    Verdict, Write, leaf_hash, next_policy_hash,
};
use std::borrow::Cow;

/// Size 0 says that the namespace does not exist yet.
#[derive(Clone, Debug)]
pub struct Log {
    network: NsId,
    ns: NsId,
    tree: Frontier,
    /// The entries that have numbers, and are not in the tree yet.
    unplanted: Seq,
    policy_hash: Hash,
    policy: Option<Box<Policy>>,
    old_through: Seq,
    /// The stamp of the last data entry, if there is one.
    pub(crate) data_time: Time,
}

/// What a namespace's policy entries add up to. Its encoding is only for the release that made it.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Folded {
    hash: Hash,
    policy: Option<Box<Policy>>,
}

impl Folded {
    /// Their running hash, which a head holds.
    pub fn hash(&self) -> Hash {
        self.hash
    }

    /// Takes in the next policy entry, which is not checked again.
    pub fn add(&mut self, entry: &Entry) {
        self.hash = next_policy_hash(&self.hash, &entry.leaf());
        Policy::fold(&mut self.policy, &entry.write, entry.seq);
    }
}

/// All of a [`Log`] that data entries change.
#[derive(Clone, Debug)]
pub struct Savepoint {
    tree: Frontier,
    policy_hash: Hash,
    closing: Option<Closing>,
    data_time: Time,
}

impl Savepoint {
    pub fn size(&self) -> Seq {
        self.tree.size()
    }
}

impl Log {
    pub fn new(network: NsId, ns: NsId) -> Self {
        Self::restore(network, ns, Frontier::default(), [])
    }

    /// Rebuilds a namespace from its tree and all its policy entries, which are not checked again.
    pub fn restore(
        network: NsId,
        ns: NsId,
        tree: Frontier,
        policy_entries: impl IntoIterator<Item = Entry>,
    ) -> Self {
        let mut folded = Folded::default();
        policy_entries.into_iter().for_each(|entry| folded.add(&entry));
        Self::of(network, ns, tree, folded)
    }

    /// The same from the fold of those entries.
    pub fn of(network: NsId, ns: NsId, tree: Frontier, Folded { hash, policy }: Folded) -> Self {
        Self {
            network,
            ns,
            tree,
            unplanted: 0,
            policy_hash: hash,
            policy,
            old_through: 0,
            data_time: Time(0),
        }
    }

    /// Tells a restored log the time of its last data entry, which a soft close counts from.
    #[must_use]
    pub fn with_data_time(mut self, time: Time) -> Self {
        let size = self.size();
        self.data_time = time;
        if let Some(policy) = self.policy.as_mut().filter(|_| keelway_marks::rule("extensions-are-restored"))
        {
            policy.restore_data_time(size, time);
        }
        self
    }

    /// Decides whether a write for this namespace may take the next number, stamped `time`.
    ///
    /// [`keelway_format::check_writes`] must have passed it, and `time` must never go back.
    /// A write without its payload gets the same decision.
    pub fn judge(&self, write: &Hashed, time: Time, known: Known) -> Decision {
        if self.ns == self.network
            && matches!(&write.body.action, Action::Change(change) if crate::harms_roster(change))
            && !self.before().repeats(write, known)
            && keelway_marks::rule("roster-is-guarded")
        {
            return Decision::Final(Verdict::Refused(Refusal::Malformed));
        }
        self.judge_numbered(write, time, known)
    }

    /// [`Log::judge`] for a write that a leader has given the next number. It may be committed, and by any release,
    /// so this leaves out the rules that some release lacked.
    pub fn judge_numbered(&self, write: &Hashed, time: Time, known: Known) -> Decision {
        debug_assert_eq!(write.body.ns, self.ns, "a write is judged by its own namespace");
        if self.is_old_use(write) {
            return self.before().judge(&write.never_expiring(), time, known);
        }
        self.before().judge(write, time, known)
    }

    /// Says that 0.2.0 or earlier numbered the entries up to `seq`, which matters for [their invitations](keelway_format::Expiry).
    pub fn set_old_through(&mut self, seq: Seq) {
        self.old_through = seq;
    }

    fn is_old_use(&self, next: &Write) -> bool {
        (self.size() < self.old_through || !keelway_marks::rule("invitations-have-versions"))
            && next.redemption().is_some()
    }

    fn entry_for<'a>(&self, next: &'a Write) -> Option<Cow<'a, Write>> {
        if self.is_old_use(next) { Some(Cow::Borrowed(next)) } else { Policy::entry_for(self.policy(), next) }
    }

    fn before(&self) -> Before<'_> {
        Before { network: self.network, size: self.size(), policy: self.policy() }
    }

    /// Brings what [`Log::judge`] will read for these writes into the cache. It changes nothing.
    pub fn warm<'a>(&self, writes: impl Iterator<Item = &'a Hashed>) {
        let keys = writes.filter_map(|write| match &write.signers {
            Signers::Key(key, _) => Some(key),
            Signers::Owners(_) => None,
        });
        if let Some(policy) = self.policy() {
            policy.keys.warm(keys);
        }
    }

    /// Gives an accepted write its numbers, returns the first, and shows `completed` each subtree that it completes.
    pub fn append(&mut self, write: &Hashed, time: Time, completed: impl FnMut(Subtree, &Hash)) -> Seq {
        let (seq, mut leaves) = (self.number(write, time), Leaves::default());
        leaves.push(write, write.hash);
        self.plant(time, &leaves, completed);
        seq
    }

    /// Adds to the tree all the writes that [`Log::number`] has taken. They share one time.
    pub fn plant(&mut self, time: Time, writes: &Leaves, completed: impl FnMut(Subtree, &Hash)) {
        assert_eq!(std::mem::take(&mut self.unplanted), writes.entries(), "each numbered write is planted");
        self.tree.extend(time, writes, completed);
    }

    /// The first half of [`Log::append`], after which the next write can be judged. The tree and the head are not to be
    /// used until [`Log::plant`].
    pub fn number(&mut self, write: &Hashed, time: Time) -> Seq {
        let (seq, kept) = (self.size() + 1, self.entry_for(write));
        self.unplanted += Seq::from(write.body.action.entries());
        match kept {
            Some(Cow::Borrowed(kept)) => self.fold(kept, seq, &leaf_hash(seq, time, &write.hash)),
            Some(Cow::Owned(stand_in)) => self.fold(&stand_in, seq, &leaf_hash(seq, time, &stand_in.hash())),
            None => {}
        }
        if let (Action::Data { .. }, Some(policy)) = (&write.body.action, &mut self.policy) {
            policy.closing.see_data(time);
            self.data_time = time;
        }
        seq
    }

    /// What [`Log::restore`] and policy pages need of an accepted write that is appended next, if anything.
    pub fn policy_entry(&self, write: &Write, time: Time) -> Option<Entry> {
        let write = self.entry_for(write)?.stripped();
        Some(Entry { seq: self.size() + 1, time, write })
    }

    fn fold(&mut self, write: &Write, seq: Seq, leaf: &Hash) {
        self.policy_hash = next_policy_hash(&self.policy_hash, leaf);
        Policy::fold(&mut self.policy, write, seq);
    }

    pub fn savepoint(&self) -> Savepoint {
        let (tree, closing) = (self.tree.clone(), self.policy().map(|policy| policy.closing));
        Savepoint { tree, policy_hash: self.policy_hash, closing, data_time: self.data_time }
    }

    /// Takes back the entries since `savepoint`, planted or not. If any was a policy entry, it does nothing and says so.
    #[must_use]
    pub fn roll_back(&mut self, savepoint: Savepoint) -> bool {
        if savepoint.policy_hash != self.policy_hash {
            return false;
        }
        (self.tree, self.unplanted, self.data_time) = (savepoint.tree, 0, savepoint.data_time);
        if let Some((policy, closing)) = self.policy.as_mut().zip(savepoint.closing) {
            policy.closing = closing;
        }
        true
    }

    pub fn head(&self, time: Time) -> Head {
        Head { ns: self.ns, size: self.size(), root: self.tree.root(), policy_hash: self.policy_hash, time }
    }

    pub fn ns(&self) -> NsId {
        self.ns
    }

    pub fn size(&self) -> Seq {
        self.tree.size() + self.unplanted
    }

    pub fn tree(&self) -> &Frontier {
        &self.tree
    }

    /// None until the namespace is created.
    pub fn policy(&self) -> Option<&Policy> {
        self.policy.as_deref()
    }
}
