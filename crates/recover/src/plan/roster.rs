//! What a copy of the roster tells a plan, and what the stewards must add to it.

use keelway_format::{
    Action, Author, Body, Change, Decree, DecreeProof, Directory, Entry, Era, Handover, Hash, LostRevocation,
    Order, Owners, Prefix, PublicKey, Role, Signature, Time, Write, WriteId, decode, encode, limits,
};
use keelway_log::Policy;
use keelway_marks::rule;
use keelway_roster::version::V0_7;
use keelway_roster::{Record, Recoveries, Roster};
use std::collections::BTreeSet;
use std::sync::Arc;

/// The end of the year 9999. A signed plan does not expire, since only the nodes can tell that it is out of date.
const NEVER: Time = Time(253_402_300_799_000);
/// The roster's entries stay well within the largest payload.
const RECORD_BYTES: usize = limits::PAYLOAD_BYTES / 2;

pub(crate) struct RosterCopy {
    pub fold: Roster,
    pub rotations: Vec<Write>,
    pub stewards: Owners,
    /// The era of its latest `Resume`.
    pub resumed: Era,
    /// The decrees and handovers in its entries, in order. They are not checked yet.
    pub decrees: Vec<Arc<DecreeProof>>,
    pub handovers: Vec<Handover>,
    /// Whether it holds any namespace's lost revocations.
    holds_losses: bool,
    is_empty: bool,
    /// After its repeats.
    policy: Option<Box<Policy>>,
    /// Its own lost revocations and lasting records, and what unfinished plans carry. The stewards repeat them.
    repeats: Vec<Action>,
    repeated: BTreeSet<Hash>,
}

impl RosterCopy {
    pub fn new(entries: &[Entry], directory: &Directory) -> Self {
        let (mut fold, mut decrees, mut handovers) =
            (Roster::founded(directory.genesis()), Vec::new(), Vec::new());
        let mut policy = None;
        for entry in entries {
            if entry.write.body.action.is_policy() {
                Policy::fold(&mut policy, &entry.write, entry.seq);
            }
            let folded = fold.fold(entry);
            decrees.extend(folded.decrees.into_iter().map(Arc::new));
            handovers.extend(folded.handovers);
        }
        let stewards = fold.admissions.stewards().unwrap_or(&directory.founding().owners).clone();
        let Recoveries { rotations, resumed, .. } = fold.admissions.recoveries.clone();
        let holds_losses = entries.iter().any(|entry| has_losses(&entry.write.body.action));
        Self {
            fold,
            rotations,
            stewards,
            resumed,
            decrees,
            handovers,
            holds_losses,
            is_empty: entries.is_empty(),
            policy,
            repeats: Vec::new(),
            repeated: BTreeSet::new(),
        }
    }

    /// Has the stewards write these again. They are folded in ahead of their time, so that no node which they retire
    /// is seated.
    pub fn repeat(&mut self, actions: impl IntoIterator<Item = Action>, directory: &Directory) {
        for action in actions {
            if self.fold.size == 0 {
                self.append(
                    self.signed(Action::Create(Box::new((**directory.founding()).clone())), directory),
                );
            }
            // The roster's refusal of one would end the whole plan. Any operator can sign a record that calls for one.
            let write = self.signed(action.clone(), directory);
            let is_refused = write.check_form().is_err()
                || !self.policy.as_ref().is_some_and(|policy| policy.entitles(&write));
            if !(is_refused && rule("recover.repeats_are_judged"))
                && self.repeated.insert(crate::hash("keelway repeat", &action))
            {
                self.holds_losses |= has_losses(&action);
                self.append(write);
                self.repeats.push(action);
            }
        }
    }

    /// Has the stewards repeat the admissions and the listings among the entries that a survivor did not know to be
    /// committed. Their signers must still have the right, and so could write them anew. Returns the other listings.
    pub fn repeat_tail(&mut self, tail: &[Entry], directory: &Directory) -> Vec<Record> {
        let mut left_out = Vec::new();
        for Entry { time, write, .. } in tail {
            let is_entitled =
                self.fold.version() >= V0_7 && self.policy.as_ref().is_some_and(|one| one.entitles(write));
            let record = write.payload().and_then(|payload| decode(payload).ok()).filter(Record::is_listing);
            let actions = match (write.body.action.changes(), write.author(), record) {
                ([Change::Grant { role: Role::Inviter, .. }], ..) if is_entitled => {
                    vec![write.body.action.clone()]
                }
                (_, author @ Author::Key(signer), Some(record))
                    if is_entitled && self.fold.check(signer, &record).is_ok() =>
                {
                    let grant = match &record {
                        Record::Node(info) if !self.fold.nodes.contains_key(&info.key) => {
                            Some(Action::change(Change::Grant { role: Role::Writer, keys: vec![info.key] }))
                        }
                        _ => None,
                    };
                    let repeated = Record::Repeated { author, time: *time, record: encode(&record) };
                    grant.into_iter().chain([repeated.action()]).collect()
                }
                (.., record) => {
                    left_out.extend(record);
                    Vec::new()
                }
            };
            self.repeat(actions, directory);
        }
        left_out
    }

    /// A write as all the stewards would sign it next.
    fn signed(&self, action: Action, directory: &Directory) -> Write {
        let body = Body::new(directory.network(), id(PublicKey::default(), self.fold.size as usize), action);
        body.with_shares(self.stewards.keys.iter().map(|key| (*key, Signature([0; 64]))).collect())
    }

    fn append(&mut self, write: Write) {
        let seq = self.fold.size + 1;
        if write.body.action.is_policy() {
            Policy::fold(&mut self.policy, &write, seq);
        }
        self.fold.fold(&Entry { seq, time: Time(0), write });
    }

    pub fn has_revoked(&self, key: &PublicKey) -> bool {
        self.policy.as_ref().is_some_and(|policy| policy.revoked_at(key).is_some())
    }

    /// The decrees that it holds. The first for an era is the one that counts.
    pub fn decrees(&self) -> impl Iterator<Item = Decree> {
        self.decrees.iter().filter_map(|proof| Decree::of(&proof.write))
    }

    pub fn holds(&self, era: Era) -> bool {
        self.decrees().any(|decree| decree.era == era)
    }

    /// Whether only the roster's latest committee can have served it: no other takes that era's `Resume`.
    pub fn is_of_latest_era(&self, directory: &Directory) -> bool {
        self.resumed >= directory.era_at(&Prefix::whole(directory.network()))
    }

    /// The stewards' writes, unsigned. A recovered roster takes their `Resume` and all that it has lost before the
    /// decree, and each write waits for the one before it.
    pub fn writes_for(
        &self,
        decree: &Decree,
        revocations: &[LostRevocation],
        directory: &Directory,
    ) -> Vec<Write> {
        let whole = Prefix::whole(directory.network());
        let era = if decree.replaces(&whole) { decree.era } else { directory.era_at(&whole) };
        let held = BTreeSet::from_iter(self.decrees().map(|decree| decree.era));
        let is_recovered = self.resumed < era || (era > 0 && !held.contains(&era));
        let mut actions = Vec::new();
        actions.extend((self.resumed < era).then(|| Action::change(Change::Resume { era, open: true })));
        actions.extend(self.repeats.iter().cloned());
        let lacking = directory.decrees().filter(|known| !held.contains(&known.decree.era));
        let (own, others): (Vec<_>, Vec<_>) = lacking.partition(|known| known.decree.era == era);
        let record =
            |known: &keelway_format::ProvenDecree| Record::Decrees(vec![(*known.proof).clone()]).action();
        actions.extend(others.into_iter().map(record));
        if is_recovered && rule("recover.rosters_take_handovers") {
            let held = BTreeSet::from_iter(
                self.handovers.iter().map(|one| (one.item.committee, one.item.generation)),
            );
            let lacking = directory
                .handovers()
                .filter(|one| !held.contains(&(one.item.committee, one.item.generation)));
            actions.extend(in_records(lacking).map(|handovers| Record::Handovers(handovers).action()));
        }
        actions.extend(in_records(revocations.iter()).map(|lost| Record::Revocations(lost).action()));
        actions.extend(own.into_iter().map(record));
        actions.push(decree.action());

        let body = |at: usize, action| Body::new(directory.network(), id(decree.courier, at), action);
        let create =
            self.is_empty.then(|| body(0, Action::Create(Box::new((**directory.founding()).clone()))));
        let mut chained = Vec::from_iter((1..).zip(actions).map(|(at, action): (usize, Action)| {
            let after = (at > 1).then(|| id(decree.courier, at - 1));
            Body {
                order: Order::in_era(if action.needs_era(None) { era } else { 0 }, after),
                ..body(at, action)
            }
        }));
        if let Some(Body { id: WriteId::Named { deadline, .. }, .. }) = chained.last_mut()
            && (self.holds_losses || !revocations.is_empty())
        {
            *deadline = DecreeProof::AFTER_LOSSES;
        }
        create.into_iter().chain(chained).map(|body| body.with_shares(Vec::new())).collect()
    }
}

pub(super) fn has_losses(action: &Action) -> bool {
    action.payloads().any(|payload| matches!(decode(payload), Ok(Record::Revocations(_))))
}

fn id(courier: PublicKey, at: usize) -> WriteId {
    WriteId::Named { deadline: NEVER, name: crate::hash("keelway plan", &(courier, at as u64)).short() }
}

fn in_records<'a, T: borsh::BorshSerialize + Clone + 'a>(
    items: impl Iterator<Item = &'a T>,
) -> impl Iterator<Item = Vec<T>> {
    let mut items = items.peekable();
    std::iter::from_fn(move || {
        let (mut record, mut bytes) = (Vec::new(), 0);
        while let Some(item) = items.next_if(|_| bytes < RECORD_BYTES) {
            bytes += borsh::object_length(item).expect("an item has a length");
            record.push(item.clone());
        }
        (!record.is_empty()).then_some(record)
    })
}
