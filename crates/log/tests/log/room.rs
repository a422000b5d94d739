//! One namespace with an honest committee on paper: it judges, numbers and certifies in place.

use crate::support::{Quorum, directory, key};
use keelway_format::*;
use keelway_log::audit::{self, AuditError, Chunk, ExportWriter, Report};
use keelway_log::{Decision, Known, Log, Policy};
use std::collections::BTreeMap;
use std::sync::Arc;

pub const OWNER: u8 = 1;
pub const START: Time = Time(1_800_000_000_000);

pub fn public(number: u8) -> PublicKey {
    key(number).public()
}

pub fn keys(numbers: &[u8]) -> Vec<PublicKey> {
    numbers.iter().copied().map(public).collect()
}

pub fn grant(role: Role, to: &[u8]) -> Action {
    Action::change(Change::Grant { role, keys: keys(to) })
}

pub fn revoke(whom: &[u8], grants: Grants) -> Action {
    Action::change(Change::Revoke { keys: keys(whom), grants })
}

pub fn withdraw(roles: &[Role], from: &[u8]) -> Action {
    Action::change(Change::withdraw(roles.iter().copied(), keys(from)))
}

pub fn let_all_withdraw() -> Action {
    Action::change(Change::set([Setting::Withdrawals(true)]))
}

/// With this, an export may start anywhere.
pub fn keep_for_a_day() -> Action {
    Action::change(Change::SetRetention(Retention { max_age_ms: Some(86_400_000), max_bytes: None }))
}

pub fn bid() -> Action {
    Action::data("bid 100")
}

/// Signs alone if there is one signer, and as owners if there are more.
pub fn sign(body: Body, signers: &[u8]) -> Write {
    match signers {
        [one] => body.sign(&key(*one)),
        many => body.clone().with_shares(many.iter().map(|owner| body.share(&key(*owner))).collect()),
    }
}

#[derive(Clone)]
pub struct Room {
    pub directory: Directory,
    pub quorum: Quorum,
    pub first: FirstPolicy,
    pub log: Log,
    pub time: Time,
    pub entries: Vec<Entry>,
    policy_entries: Vec<Entry>,
    ids: BTreeMap<IdKey, Seen>,
    nonce: u64,
}

impl Room {
    /// A namespace that [`OWNER`] has created.
    pub fn new() -> Self {
        let mut room = Self::unborn(Owners::one(public(OWNER)), Vec::new());
        room.must(&[OWNER], room.create());
        room
    }

    pub fn unborn(owners: Owners, changes: Vec<Change>) -> Self {
        Self::named("auction", owners, changes)
    }

    pub fn named(name: &str, owners: Owners, changes: Vec<Change>) -> Self {
        let directory = directory();
        let network = directory.network();
        let first = FirstPolicy { network: Network::Id(network), name: name.into(), owners, changes };
        let (log, quorum) = (Log::new(network, first.id()), Quorum::new(network, 0, &[0, 2]));
        Self {
            directory,
            quorum,
            first,
            log,
            time: START,
            entries: Vec::new(),
            policy_entries: Vec::new(),
            ids: BTreeMap::new(),
            nonce: 0,
        }
    }

    pub fn network(&self) -> NsId {
        self.directory.network()
    }

    pub fn ns(&self) -> NsId {
        self.log.ns()
    }

    pub fn policy(&self) -> &Policy {
        self.log.policy().unwrap()
    }

    pub fn create(&self) -> Action {
        Action::Create(Box::new(self.first.clone()))
    }

    /// A bid with an invitation that lasts a minute.
    pub fn invited(&self, issuer: u8, guest: u8, may_read: bool) -> Action {
        let invitation =
            Invitation::sign(&key(issuer), self.ns(), public(guest), may_read, self.time.plus_ms(60_000));
        Action::Data { payload: Payload::Bytes("first bid".into()), invitation: Some(Box::new(invitation)) }
    }

    pub fn invited_to_app(&self, issuer: u8, app: NsId, guest: u8) -> Action {
        let invitation =
            Invitation::sign_for_app(&key(issuer), app, public(guest), true, self.time.plus_ms(60_000));
        Action::Data { payload: Payload::Bytes("first bid".into()), invitation: Some(Box::new(invitation)) }
    }

    /// A bid with an invitation such as 0.1.0 and 0.2.0 signed.
    pub fn invited_by_version_0(&self, issuer: u8, guest: u8, may_read: bool) -> Action {
        let mut action = self.invited(issuer, guest, may_read);
        if let Action::Data { invitation: Some(invitation), .. } = &mut action {
            invitation.expires = Expiry(invitation.expires.time().0);
            let digest = invitation.claim(self.ns(), public(guest)).digest;
            invitation.signature = key(issuer).sign(Purpose::Invitation, &digest);
        }
        action
    }

    /// With a fresh automatic ID.
    pub fn body(&mut self, action: Action) -> Body {
        self.nonce += 1;
        let deadline = self.time.plus_ms(limits::DEFAULT_DEADLINE_MS);
        Body::new(self.ns(), WriteId::Auto { deadline, nonce: self.nonce }, action)
    }

    pub fn write(&mut self, signers: &[u8], action: Action) -> Write {
        sign(self.body(action), signers)
    }

    /// A grant whose signer knows of every entry so far.
    pub fn again(&mut self, signer: u8, action: Action) -> Write {
        sign(
            Body { order: Order::knowing(self.policy().era(), self.log.size(), None), ..self.body(action) },
            &[signer],
        )
    }

    pub fn judge(&self, write: &Hashed) -> Decision {
        let predecessor = write.after.is_none_or(|key| self.ids.contains_key(&key));
        self.log.judge(write, self.time, Known { own: self.ids.get(&write.id_key()).copied(), predecessor })
    }

    /// Judges a write, and appends it if it is accepted.
    pub fn offer(&mut self, write: &Write) -> Decision {
        let hashed = Hashed::new(write.clone());
        assert_eq!(check_writes([&hashed].into_iter()), [Ok(())]);
        let decision = self.judge(&hashed);
        if decision == Decision::Accept {
            self.force(write);
        }
        decision
    }

    /// Appends a write unjudged, as a lying committee would.
    pub fn force(&mut self, write: &Write) -> Seq {
        let hashed = Hashed::new(write.clone());
        self.policy_entries.extend(self.log.policy_entry(write, self.time));
        let seq = self.log.append(&hashed, self.time, |_, _| {});
        self.ids.extend(hashed.rows_at(seq));
        let (entries, time) = (&mut self.entries, self.time);
        let mut seqs = seq..;
        hashed.write.for_each_entry(|write| entries.push(Entry { seq: seqs.next().unwrap(), time, write }));
        seq
    }

    pub fn attempt(&mut self, signers: &[u8], action: Action) -> Decision {
        let write = self.write(signers, action);
        self.offer(&write)
    }

    #[track_caller]
    pub fn must(&mut self, signers: &[u8], action: Action) -> Seq {
        assert_eq!(self.attempt(signers, action), Decision::Accept);
        self.log.size()
    }

    /// In the batch whose index is the namespace's size.
    pub fn head(&self) -> Certified<Head> {
        self.quorum.certify(self.log.size(), self.log.head(self.time))
    }

    pub fn receipt(&self, index: u64, write: &Write, verdict: Verdict) -> Certified<Receipt> {
        self.quorum.certify(index, Receipt { ns: self.ns(), write: write.hash(), verdict })
    }

    /// The tree over the entries after `skip`, up to `last`.
    pub fn tree(&self, skip: Seq, last: Seq) -> Frontier {
        let mut tree = Frontier::default();
        self.entries[skip as usize..last as usize].iter().for_each(|entry| tree.push(entry.leaf()));
        tree
    }

    pub fn page(&self, first: Seq, last: Seq) -> Arc<Page> {
        let run = |entries: &[Entry]| Run::of(entries[0].time, entries.iter().map(|entry| &entry.write));
        let batch = self.entries[..last as usize].last().filter(|_| first <= last).and_then(Entry::batch);
        let last = batch.map_or(last, |batch| *batch.end());
        let hash = |Subtree { level, index }| self.tree(index << level, (index + 1) << level).root();
        let entries = &self.entries[first as usize - 1..last as usize];
        Arc::new(Page {
            left: self.tree(0, first - 1),
            runs: entries.chunk_by(|a, b| a.time == b.time).map(run).collect(),
            right: subtrees(last, self.log.size()).map(hash).collect(),
            head: self.head(),
        })
    }

    pub fn policy_entries(&self) -> Vec<Entry> {
        self.policy_entries.clone()
    }

    /// At most `limit` entries for a policy query.
    pub fn answer(&self, query: wire::Query, limit: usize) -> PolicyPage {
        let wire::Query::Policy { from } = query else { panic!("not a policy query") };
        self.policy_page(from, limit)
    }

    pub fn policy_page(&self, from: Seq, limit: usize) -> PolicyPage {
        let mut entries = self.policy_entries().into_iter().filter(|entry| entry.seq >= from);
        PolicyPage {
            entries: entries.by_ref().take(limit).collect(),
            more: entries.next().is_some(),
            head: self.head(),
        }
    }

    pub fn export(&self, first: Seq, page_entries: u32) -> Vec<u8> {
        let mut writer =
            ExportWriter::new(Vec::new(), &self.directory, &self.head(), first, &self.policy_entries())
                .unwrap();
        while let Some(wire::Query::Read { from, limit }) = writer.query() {
            writer
                .page(&self.page(from, from + u64::from(limit.min(page_entries)) - 1), &self.directory)
                .unwrap();
        }
        writer.finish().unwrap()
    }
}

pub fn saved(seq: Seq) -> Decision {
    Decision::Final(Verdict::Saved(seq))
}

pub fn refused(why: Refusal) -> Decision {
    Decision::Final(Verdict::Refused(why))
}

pub fn verify(network: NsId, file: &[u8]) -> Result<Report, AuditError> {
    audit::verify(network, file, |chunks| chunks.into_iter().map(Chunk::check).collect(), drop)
}

pub fn variant(value: impl std::fmt::Debug) -> String {
    format!("{value:?}").chars().take_while(char::is_ascii_alphabetic).collect()
}

/// A change or a creation, passed off as stripped data under the same hash and signatures.
pub fn relabelled(write: &Write) -> Write {
    let action = Action::Data { payload: Payload::Hash(write.body.action.content()), invitation: None };
    let relabelled = Write { body: Body { action, ..write.body.clone() }, signers: write.signers.clone() };
    assert_eq!(relabelled.hash(), write.hash());
    relabelled
}
