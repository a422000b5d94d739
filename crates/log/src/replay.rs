//! Runs the accept function over entries that somebody else numbered.
//!
//! Entries may be skipped, as long as none is a policy entry: the running hash shows that. Automatic
//! IDs are forgotten once their deadline has passed, since a second copy is then refused as expired.

use crate::accept::{Before, Decision, Known};
use crate::policy::Policy;
use keelway_format::{
    Action, Body, Bucket, Entry, Fingerprint, Hash, Hashed, IdKey, NotYet, NsId, Payload, Refusal, Seq, Time,
    Verdict, Write, WriteId, check_writes, leaf_hash, limits, next_policy_hash, verify_each,
};
use std::borrow::Cow;
use std::collections::BTreeMap;

/// An entry that no honest committee would have numbered, or that was damaged since.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("entry {seq} is bad: {fault}")]
pub struct BadEntry {
    pub seq: Seq,
    pub fault: Fault,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    #[error("{0}")]
    Refused(Refusal),
    #[error("{0}")]
    NotAllowed(NotYet),
    #[error("it repeats the write ID of entry {of}")]
    Duplicate { of: Seq },
    #[error("it belongs to another namespace")]
    OtherNamespace,
    #[error("its time stamp is before the previous entry's")]
    TimeGoesBack,
    #[error("it is missing or out of order")]
    OutOfOrder,
    #[error("it is among the policy entries, and is not one")]
    NotPolicy,
    #[error("its payload is missing")]
    NoPayload,
    #[error("its bytes are not a write")]
    Unreadable,
    #[error("it breaks into a batch, or lacks the start of its own")]
    SplitsBatch,
}

/// An entry with all the work done that needs no other entry.
#[derive(Clone, Debug)]
pub(crate) struct Prepared {
    pub seq: Seq,
    pub time: Time,
    /// Without its payload, which the worker that made it has freed.
    pub write: Hashed,
    /// Whether it came with its payload, if it has one.
    pub is_whole: bool,
    pub leaf: Hash,
    /// Those of the entries of its atomic batch that came right after it, for which it stands too.
    later_leaves: Vec<Hash>,
    /// Whether it came as a redemption, which has no ID and no signature but its issuer's.
    is_redemption: bool,
    form: Result<(), Refusal>,
}

impl Prepared {
    pub fn last(&self) -> Seq {
        self.seq.saturating_add(self.later_leaves.len() as Seq)
    }

    pub fn leaves(&self) -> impl Iterator<Item = Hash> {
        std::iter::once(self.leaf).chain(self.later_leaves.iter().copied())
    }

    /// Whether this is the next entry of the same atomic batch.
    fn goes_on_with(&self, Entry { seq, time, write }: &Entry) -> bool {
        let fields = |body: &Body| (body.ns, body.id, body.expect_seq, body.action.is_policy());
        let own = &self.write;
        let index = self.write.body.action.index() as usize + self.later_leaves.len() + 1;
        write.body.action.index() as usize == index
            && (Some(*seq), *time) == (self.last().checked_add(1), self.time)
            && (fields(&write.body), &write.body.order, &write.signers)
                == (fields(&own.body), &own.body.order, &own.signers)
            && write.is_stripped() != self.is_whole
            && write.body.action.content() == self.write.content
    }
}

/// Hashes the entries, and checks their form and signatures as one batch.
pub(crate) fn prepare(entries: impl IntoIterator<Item = Entry>) -> Vec<Prepared> {
    let mut prepared = Vec::<Prepared>::new();
    for entry in entries {
        if let Some(batch) = prepared.last_mut().filter(|last| last.goes_on_with(&entry)) {
            batch.later_leaves.push(entry.write.leaf_by(&batch.write.hash, entry.seq, entry.time));
            continue;
        }
        let (seq, time, write) = (entry.seq, entry.time, Hashed::new(entry.write));
        let (leaf, is_whole) = (write.leaf_by(&write.hash, seq, time), !write.is_stripped());
        let (is_redemption, later_leaves) = (write.is_redemption(), Vec::new());
        prepared.push(Prepared {
            seq,
            time,
            is_redemption,
            write,
            is_whole,
            leaf,
            later_leaves,
            form: Ok(()),
        });
    }
    let (redemptions, writes): (Vec<_>, Vec<_>) = prepared.iter_mut().partition(|entry| entry.is_redemption);
    let invitations: Vec<_> = redemptions.iter().filter_map(|entry| entry.write.claims().last()).collect();
    for (entry, holds) in redemptions.into_iter().zip(verify_each(&invitations)) {
        entry.form = if holds { Ok(()) } else { Err(Refusal::BadSignature) };
    }
    let forms = check_writes(writes.iter().map(|entry| &entry.write));
    for (entry, form) in writes.into_iter().zip(forms) {
        entry.form = form;
        if entry.write.body.action.atomic().is_some() {
            entry.write.write = entry.write.stripped();
        } else if let Action::Data { payload, .. } = &mut entry.write.write.body.action {
            *payload = Payload::Hash(entry.write.content);
        }
    }
    prepared
}

type Ids = foldhash::HashMap<Fingerprint, Seq>;

#[derive(Clone, Debug)]
pub(crate) struct Replay {
    network: NsId,
    pub ns: NsId,
    /// The number of the last entry seen.
    pub last: Seq,
    pub policy: Option<Box<Policy>>,
    pub policy_hash: Hash,
    /// The same if every invitation so far was an [old use](keelway_format::Expiry).
    pub old_policy_hash: Hash,
    /// The invitations up to this number are old uses.
    pub old_through: Seq,
    /// How many entries name a predecessor that may have been skipped or forgotten.
    pub unseen_predecessors: u64,
    time: Time,
    /// The first change that has landed [out of its turn](Decision::lets_lost_change_land), and what it waited for. Only
    /// changes may follow it, until the entry that begins an era.
    out_of_turn: Option<(Seq, NotYet)>,
    /// The hash of the atomic batch that the next entry must be of, and its place in that.
    unfinished: Option<(Hash, u32)>,
    /// No skipped entry is stamped later than this.
    skipped_until: Option<Time>,
    named: Ids,
    automatic: BTreeMap<Bucket, Ids>,
}

impl Replay {
    pub fn new(network: NsId, ns: NsId) -> Self {
        Self {
            network,
            ns,
            last: 0,
            policy: None,
            policy_hash: Hash::default(),
            old_policy_hash: Hash::default(),
            old_through: 0,
            unseen_predecessors: 0,
            time: Time(0),
            out_of_turn: None,
            unfinished: None,
            skipped_until: None,
            named: Ids::default(),
            automatic: BTreeMap::new(),
        }
    }

    pub fn step(&mut self, entry: &Prepared) -> Result<(), BadEntry> {
        let follows = entry.seq == self.last + 1;
        self.out_of_turn
            .take_if(|_| follows && entry.write.resumed_era() > self.policy.as_deref().map(Policy::era));
        if !follows || entry.write.body.action.changes().is_empty() {
            self.check_turns()?;
        }
        self.check(entry).map_err(|fault| BadEntry { seq: entry.seq, fault })?;
        let Prepared { seq, write, leaf, .. } = entry;
        for (IdKey { bucket, fingerprint }, _) in write.rows_at(*seq) {
            let ids = bucket.map_or(&mut self.named, |bucket| self.automatic.entry(bucket).or_default());
            ids.insert(fingerprint, *seq);
        }
        if write.body.action.is_policy() {
            self.old_policy_hash = next_policy_hash(&self.old_policy_hash, leaf);
        }
        if let Some(kept) = self.entry_for(entry) {
            let leaf = match &kept {
                Cow::Borrowed(_) => *leaf,
                Cow::Owned(stand_in) => leaf_hash(*seq, entry.time, &stand_in.hash()),
            };
            self.policy_hash = next_policy_hash(&self.policy_hash, &leaf);
            Policy::fold(&mut self.policy, &kept, *seq);
        }
        if let (Action::Data { .. }, Some(policy)) = (&write.body.action, &mut self.policy) {
            policy.closing.see_data(entry.time);
        }
        let next = write.body.action.index() + entry.later_leaves.len() as u32 + 1;
        self.unfinished =
            write.body.action.atomic().filter(|batch| next < batch.count()).map(|_| (write.hash, next));
        self.last = entry.last();
        Ok(())
    }

    /// [`Replay::step`] for one that is known to be a policy entry.
    pub fn step_kept(&mut self, entry: &Prepared) -> Result<(), BadEntry> {
        if entry.write.is_old_use() {
            self.old_through = self.old_through.max(entry.seq);
        }
        self.step(entry)
    }

    /// An old use whose expiry was meant as version 0, and has passed if it is read as version 1.
    fn seems_expired(entry: &Prepared) -> bool {
        let expires = entry.write.body.action.invitation().map(|invitation| invitation.expires);
        !entry.is_redemption
            && expires.is_some_and(|one| one.predates_its_version() && one.time() < entry.time)
    }

    fn entry_for<'a>(&self, entry: &'a Prepared) -> Option<Cow<'a, Write>> {
        if (entry.seq <= self.old_through && entry.write.is_old_use()) || Self::seems_expired(entry) {
            return Some(Cow::Borrowed(&entry.write));
        }
        Policy::entry_for(self.policy.as_deref(), &entry.write)
    }

    /// [`Replay::step`] for an entry that came without the data entries around it.
    pub fn step_policy(&mut self, entry: &Prepared, last_allowed: Seq) -> Result<(), BadEntry> {
        let fault = if entry.seq > last_allowed {
            Fault::OutOfOrder
        } else if !entry.write.is_old_use() && self.entry_for(entry).as_deref() != Some(&entry.write.write) {
            Fault::NotPolicy
        } else {
            return self.step_kept(entry);
        };
        Err(BadEntry { seq: entry.seq, fault })
    }

    fn check(&mut self, entry: &Prepared) -> Result<(), Fault> {
        let &Prepared { seq, time, ref write, .. } = entry;
        if seq <= self.last || (self.last == 0 && seq != 1) {
            return Err(Fault::OutOfOrder);
        }
        entry.form.map_err(Fault::Refused)?;
        if write.body.ns != self.ns {
            return Err(Fault::OtherNamespace);
        }
        let index = write.body.action.index();
        let is_in_place = match self.unfinished {
            Some(next) => (next, seq - self.last, time) == ((write.hash, index), 1, self.time),
            None => Seq::from(index) < seq - self.last,
        };
        if !is_in_place {
            return Err(Fault::SplitsBatch);
        }
        if time < self.time {
            return Err(Fault::TimeGoesBack);
        }
        // The skipped entries are data, which may have kept a soft close open until now.
        if let Some(policy) =
            self.policy.as_mut().filter(|policy| seq - self.last > 1 && !policy.is_closed(self.time))
        {
            policy.closing.see_data(time);
        }
        self.advance(time, seq - self.last > 1 || entry.is_redemption);
        if let Some(policy) = self.policy.as_deref().filter(|_| entry.is_redemption) {
            return policy.rule_on(write, time).map_err(Fault::Refused)?.map_err(Fault::NotAllowed);
        }
        if let Some(of) = self.find(write.id_key()).filter(|of| of + Seq::from(index) != seq) {
            return Err(Fault::Duplicate { of });
        }
        let seen = self.unfinished.is_some() || write.after.is_none_or(|key| self.find(key).is_some());
        let unseen =
            !seen && write.body.order.predecessor().is_some_and(|before| self.may_have_missed(before.id));
        self.unseen_predecessors += u64::from(unseen);
        let before = Before { network: self.network, size: seq - 1, policy: self.policy.as_deref() };
        let as_judged = Self::seems_expired(entry).then(|| write.never_expiring());
        match before.judge(
            as_judged.as_ref().unwrap_or(write),
            time,
            Known { own: None, predecessor: seen || unseen },
        ) {
            Decision::Accept => Ok(()),
            decision @ Decision::NotYet(why) if decision.lets_lost_change_land(write) => {
                self.out_of_turn.get_or_insert((seq, why));
                Ok(())
            }
            Decision::Final(Verdict::Saved(of)) => Err(Fault::Duplicate { of }),
            Decision::Final(Verdict::Refused(why)) => Err(Fault::Refused(why)),
            Decision::NotYet(why) => Err(Fault::NotAllowed(why)),
        }
    }

    /// Fails if the log ends with a change that only the beginning of an era could excuse.
    pub fn check_turns(&self) -> Result<(), BadEntry> {
        self.out_of_turn.map_or(Ok(()), |(seq, why)| Err(BadEntry { seq, fault: Fault::NotAllowed(why) }))
    }

    fn advance(&mut self, time: Time, skipped: bool) {
        if Bucket::of(time) > Bucket::of(self.time) {
            self.automatic = self.automatic.split_off(&Bucket::of(time));
        }
        self.time = time;
        if skipped {
            self.skipped_until = Some(time);
        }
    }

    fn find(&self, key: IdKey) -> Option<Seq> {
        let ids = key.bucket.map_or(Some(&self.named), |bucket| self.automatic.get(&bucket));
        ids?.get(&key.fingerprint).copied()
    }

    fn may_have_missed(&self, id: WriteId) -> bool {
        match id {
            WriteId::Named { .. } => self.skipped_until.is_some(),
            WriteId::Auto { deadline, .. } => {
                Bucket::of(deadline) < Bucket::of(self.time)
                    || self
                        .skipped_until
                        .is_some_and(|time| deadline <= time.plus_ms(limits::DEADLINE_AHEAD_MS))
            }
        }
    }
}
