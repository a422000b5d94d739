//! A write: what a key signs.

use crate::atomic::AtomicBatch;
use crate::decree::Era;
use crate::ids::{Domain, Hash, NsId, PublicKey, Seq, Time};
use crate::invitation::Invitation;
use crate::limits;
use crate::merkle::leaf_hash;
use crate::network::Genesis;
use crate::order::Order;
use crate::outcome::Refusal;
use crate::policy::{Change, FirstPolicy, Network, Owners};
use crate::seen::IdKey;
use crate::setting::Setting;
use crate::signature::{Claim, Purpose, SecretKey, Signature, verify_each};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use std::{fmt, ops::Deref};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Write {
    pub body: Body,
    pub signers: Signers,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Body {
    pub ns: NsId,
    pub id: WriteId,
    pub order: Order,
    /// The only number that this write may take.
    pub expect_seq: Option<Seq>,
    pub action: Action,
}

/// With the author, a write's identity. A write cannot land once log time has passed its deadline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum WriteId {
    /// The deadline is part of the identity, so only recent IDs need memory.
    Auto { deadline: Time, nonce: u64 },
    /// Unique for ever. The same name may be signed again with a later deadline.
    Named { deadline: Time, name: [u8; 16] },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Action {
    Data { payload: Payload, invitation: Option<Box<Invitation>> },
    Create(Box<FirstPolicy>),
    Change(Box<Change>),
}

/// Signatures cover the payload's hash, so a write still checks once its payload is dropped.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Payload {
    Bytes(Bytes),
    Hash(Hash),
    Batch(Box<AtomicBatch>),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Signers {
    Key(PublicKey, Signature),
    /// Several owners, sorted by key. Whichever of them sign, the write has one identity.
    Owners(Vec<(PublicKey, Signature)>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Author {
    Key(PublicKey),
    Owners,
}

/// A write's identity within its namespace, hashed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Fingerprint(pub [u8; 16]);

impl WriteId {
    /// The ID that `text` stands for: an ID as it was printed, or else a name.
    pub fn from_text(text: &str, deadline_if_named: Time) -> Self {
        let printed = |kind| hex::FromHex::from_hex(text.strip_prefix(kind)?).ok();
        if let Some(bits) = printed("auto-").map(u128::from_be_bytes) {
            return Self::Auto { deadline: Time((bits >> 64) as u64), nonce: bits as u64 };
        }
        let name = printed("named-").unwrap_or_else(|| Hash::of(Domain::Name, text).short());
        Self::Named { deadline: deadline_if_named, name }
    }

    pub fn deadline(&self) -> Time {
        let (Self::Auto { deadline, .. } | Self::Named { deadline, .. }) = self;
        *deadline
    }

    pub fn fingerprint(&self, author: Author) -> Fingerprint {
        let identity = match *self {
            Self::Named { name, .. } => Self::Named { deadline: Time(0), name },
            auto => auto,
        };
        Fingerprint(Hash::of(Domain::Identity, &(author, identity)).short())
    }
}

impl fmt::Display for WriteId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Auto { deadline, nonce } => write!(f, "auto-{:016x}{nonce:016x}", deadline.0),
            Self::Named { name, .. } => write!(f, "named-{}", hex::encode(name)),
        }
    }
}

impl Payload {
    pub fn hash(&self) -> Hash {
        match self {
            Self::Bytes(bytes) => Hash::of(Domain::Payload, bytes),
            Self::Hash(hash) => *hash,
            Self::Batch(batch) => batch.content(),
        }
    }
}

impl Action {
    pub fn data(payload: impl Into<Bytes>) -> Self {
        Self::Data { payload: Payload::Bytes(payload.into()), invitation: None }
    }

    /// Data that takes a number for each payload, all or none. One payload is plain data, and none is malformed.
    pub fn batch(payloads: impl IntoIterator<Item: AsRef<[u8]>>) -> Self {
        let batch = AtomicBatch::new(payloads);
        match batch.payload().filter(|_| batch.count() == 1) {
            Some(only) => Self::data(only.clone()),
            None => Self::of_batch(batch),
        }
    }

    fn of_batch(batch: AtomicBatch) -> Self {
        Self::Data { payload: Payload::Batch(Box::new(batch)), invitation: None }
    }

    #[inline]
    pub fn atomic(&self) -> Option<&AtomicBatch> {
        if let Self::Data { payload: Payload::Batch(batch), .. } = self { Some(batch) } else { None }
    }

    /// How many numbers it takes.
    #[inline]
    pub fn entries(&self) -> u32 {
        self.atomic().map_or(1, |batch| batch.count() - batch.index())
    }

    /// How many entries of its atomic batch come before it.
    #[inline]
    pub fn index(&self) -> u32 {
        self.atomic().map_or(0, AtomicBatch::index)
    }

    /// The payloads that it holds.
    pub fn payloads(&self) -> impl Iterator<Item = &[u8]> {
        let one = if let Self::Data { payload: Payload::Bytes(bytes), .. } = self {
            Some(&bytes[..])
        } else {
            None
        };
        one.into_iter().chain(self.atomic().into_iter().flat_map(AtomicBatch::payloads))
    }

    /// The bytes in all of them.
    #[inline]
    pub fn payload_bytes(&self) -> usize {
        match self {
            Self::Data { payload: Payload::Bytes(bytes), .. } => bytes.len(),
            Self::Data { payload: Payload::Batch(batch), .. } => batch.payload_bytes(),
            _ => 0,
        }
    }

    /// Whether it is an atomic batch or has the setting for them. Older nodes and clients cannot decode those.
    #[inline]
    pub fn needs_batches(&self) -> bool {
        let sets = |change: &Change| matches!(change, Change::Set(all) if all.iter().any(|one| matches!(one, Setting::Batches(_))));
        self.atomic().is_some() || self.changes().iter().any(sets)
    }

    pub fn change(change: Change) -> Self {
        Self::Change(Box::new(change))
    }

    /// What two writes with one ID must share to be the same write.
    pub fn content(&self) -> Hash {
        match self {
            Self::Data { payload, .. } => payload.hash(),
            policy => Hash::of(Domain::Content, policy),
        }
    }

    /// The changes that this action makes, which for a creation are those of its first policy.
    pub fn changes(&self) -> &[Change] {
        match self {
            Self::Create(first) => &first.changes,
            Self::Change(change) => std::slice::from_ref(&**change),
            Self::Data { .. } => &[],
        }
    }

    pub fn invitation(&self) -> Option<&Invitation> {
        match self {
            Self::Data { invitation, .. } => invitation.as_deref(),
            _ => None,
        }
    }

    /// Whether an entry with this action can change the policy.
    pub fn is_policy(&self) -> bool {
        !matches!(self, Self::Data { invitation: None, .. })
    }
}

impl Body {
    pub fn new(ns: NsId, id: WriteId, action: Action) -> Self {
        Self { ns, id, order: Order::Free, expect_seq: None, action }
    }

    /// Whether it is a withdrawal, a grant since one, or has the setting for them. Older nodes and clients cannot decode those.
    #[inline]
    pub fn needs_withdrawals(&self) -> bool {
        let needs = |change: &Change| match change {
            Change::Set(all) => all.iter().any(|one| matches!(one, Setting::Withdrawals(_))),
            other => matches!(other, Change::Withdraw { .. }),
        };
        self.order.since().is_some() || self.action.changes().iter().any(needs)
    }

    /// For a resumption or a takeover that says so, the last entry that its recovery has kept for sure. Its era begins
    /// after that one.
    #[inline]
    pub fn kept(&self) -> Option<Seq> {
        self.order.since().filter(|_| self.resumed_era().is_some())
    }

    fn resumed_era(&self) -> Option<Era> {
        let Action::Change(change) = &self.action else { return None };
        match **change {
            Change::Resume { era, .. } => Some(era),
            Change::Recover(_) => Some(self.order.era()).filter(|era| *era > 0),
            _ => None,
        }
    }

    /// What `author` signs.
    pub fn digest(&self, author: Author) -> Hash {
        self.digest_of(author, self.action.content())
    }

    fn digest_of(&self, author: Author, content: Hash) -> Hash {
        let Self { ns, id, order, expect_seq, action } = self;
        Hash::of(Domain::Body, &(ns, author, id, order, expect_seq, content, action.invitation()))
    }

    pub fn sign(self, key: &SecretKey) -> Write {
        self.sign_and_hash(key).0
    }

    /// The signed write and its [`Write::hash`], for the cost of hashing the payload once.
    ///
    /// An atomic batch gets its salt here. Only the key can make that, and it is the same whenever the ID is, so a
    /// batch that is signed again is a repeat and no conflict.
    pub fn sign_and_hash(mut self, key: &SecretKey) -> (Write, Hash) {
        if let Action::Data { payload: Payload::Batch(batch), .. } = &mut self.action
            && batch.index() == 0
            && !batch.is_stripped()
        {
            let digest =
                Hash::of(Domain::SaltDigest, &(self.ns, self.id.fingerprint(Author::Key(key.public()))));
            batch.set_salt(Hash::of(Domain::Salt, &key.sign(Purpose::Salt, &digest)));
        }
        let digest = self.digest(Author::Key(key.public()));
        let signers = Signers::Key(key.public(), key.sign(Purpose::Write, &digest));
        let hash = Hash::of(Domain::Write, &(digest, &signers));
        (Write { body: self, signers }, hash)
    }

    /// One owner's share of an m-of-n write. [`Body::with_shares`] joins the shares.
    pub fn share(&self, owner: &SecretKey) -> (PublicKey, Signature) {
        (owner.public(), owner.sign(Purpose::Write, &self.digest(Author::Owners)))
    }

    pub fn with_shares(self, mut shares: Vec<(PublicKey, Signature)>) -> Write {
        shares.sort_unstable_by_key(|share| share.0);
        shares.dedup_by_key(|share| share.0);
        Write { body: self, signers: Signers::Owners(shares) }
    }
}

impl Write {
    pub fn author(&self) -> Author {
        match self.signers {
            Signers::Key(key, _) => Author::Key(key),
            Signers::Owners(_) => Author::Owners,
        }
    }

    /// Each key that signed the body, with its signature.
    pub fn signatures(&self) -> impl Iterator<Item = (PublicKey, Signature)> + '_ {
        let (one, many) = match &self.signers {
            Signers::Key(key, signature) => (Some((*key, *signature)), &[][..]),
            Signers::Owners(shares) => (None, &shares[..]),
        };
        one.into_iter().chain(many.iter().copied())
    }

    /// The payload, if this is data and it has not been dropped. Of an atomic batch, it is the first that the write holds.
    pub fn payload(&self) -> Option<&Bytes> {
        match &self.body.action {
            Action::Data { payload: Payload::Bytes(bytes), .. } => Some(bytes),
            Action::Data { payload: Payload::Batch(batch), .. } => batch.payload(),
            _ => None,
        }
    }

    fn with_batch(&self, batch: AtomicBatch) -> Self {
        let Body { ns, id, ref order, expect_seq, ref action } = self.body;
        let invitation = action.invitation().cloned().map(Box::new);
        let action = Action::Data { payload: Payload::Batch(Box::new(batch)), invitation };
        Self {
            body: Body { ns, id, order: order.clone(), expect_seq, action },
            signers: self.signers.clone(),
        }
    }

    /// Gives `take` the write of each of its entries.
    pub fn for_each_entry(self, mut take: impl FnMut(Self)) {
        match self.body.action.atomic().filter(|batch| !batch.is_stripped()) {
            Some(batch) => batch.each().for_each(|batch| take(self.with_batch(batch))),
            None => take(self),
        }
    }

    /// The write without so many of its entries, which must leave one. It has the same hash.
    #[must_use]
    pub fn skip(&self, entries: u32) -> Self {
        self.body.action.atomic().map_or_else(|| self.clone(), |batch| self.with_batch(batch.skip(entries)))
    }

    /// The leaf of its first entry.
    pub fn leaf(&self, seq: Seq, time: Time) -> Hash {
        self.leaf_by(&self.hash(), seq, time)
    }

    /// The same, given its hash.
    pub fn leaf_by(&self, hash: &Hash, seq: Seq, time: Time) -> Hash {
        match self.body.action.atomic() {
            Some(batch) => Hash::of(Domain::BatchLeaf, &(seq, time, hash, batch.index())),
            None => leaf_hash(seq, time, hash),
        }
    }

    /// The era in which this write lets a frozen namespace go on: that of a `Resume`, or the one that a takeover names.
    pub fn resumed_era(&self) -> Option<Era> {
        self.body.resumed_era()
    }

    pub fn is_stripped(&self) -> bool {
        matches!(self.body.action, Action::Data { .. }) && self.payload().is_none()
    }

    /// Whether it holds all that was signed, as a write must that is to get a number.
    pub fn is_whole(&self) -> bool {
        !self.is_stripped() && self.body.action.index() == 0
    }

    /// Whether the write's hash and signatures prove what kind of write it is.
    ///
    /// They cover a hash of the content and not its kind, so any change or creation can be passed off as
    /// stripped data. Only data has a payload, an invitation or a chain of payloads, so any of those settles it.
    pub fn proves_its_kind(&self) -> bool {
        !self.is_stripped() || self.body.action.invitation().is_some() || self.body.action.atomic().is_some()
    }

    /// The same write, with the same hash, without its payload.
    #[must_use]
    pub fn stripped(&self) -> Self {
        let mut write = self.clone();
        match &mut write.body.action {
            Action::Data { payload: Payload::Batch(batch), .. } => **batch = batch.stripped(),
            Action::Data { payload, .. } => *payload = Payload::Hash(payload.hash()),
            _ => {}
        }
        write
    }

    pub fn encoded_len(&self) -> usize {
        borsh::object_length(self).expect("a write has a length")
    }

    /// About the memory that it holds. Each change, setting and site takes far more of that than of the encoding.
    pub fn memory_bytes(&self) -> usize {
        let of_setting = |setting: &Setting| match setting {
            Setting::Sites(sites) => size_of::<Setting>() + size_of_val(&sites[..]),
            _ => size_of::<Setting>(),
        };
        let of_change =
            |change: &Change| size_of::<Change>() + change.settings().iter().map(of_setting).sum::<usize>();
        let of_founding = match &self.body.action {
            Action::Create(first) if let Network::Founding(genesis) = &first.network => {
                let Genesis { operators, nodes, committees, .. } = &**genesis;
                size_of_val(&operators[..]) + size_of_val(&nodes[..]) + size_of_val(&committees[..])
            }
            _ => 0,
        };
        self.encoded_len() + of_founding + self.body.action.changes().iter().map(of_change).sum::<usize>()
    }

    /// The hash that receipts name and leaves hold. It covers the signatures.
    pub fn hash(&self) -> Hash {
        Hash::of(Domain::Write, &(self.body.digest(self.author()), &self.signers))
    }

    /// Refuses a write that its own bytes rule out, signatures aside.
    pub fn check_form(&self) -> Result<(), Refusal> {
        if self.body.action.payload_bytes() > limits::PAYLOAD_BYTES
            || self.body.action.entries() > limits::BATCH_ENTRIES
            || self.encoded_len() > limits::WRITE_BYTES
        {
            return Err(Refusal::TooLarge);
        }
        let signers_fit = match &self.signers {
            Signers::Key(..) => true,
            Signers::Owners(shares) => {
                (1..=limits::OWNERS).contains(&shares.len())
                    && shares.is_sorted_by(|a, b| a.0 < b.0)
                    && self.body.action.invitation().is_none()
            }
        };
        let action_fits = match &self.body.action {
            Action::Data { payload: Payload::Batch(batch), invitation } => {
                batch.count() > 1 && invitation.is_none() && matches!(self.signers, Signers::Key(..))
            }
            Action::Data { .. } => true,
            Action::Change(change) => change_fits(change),
            Action::Create(first) => {
                first.id() == self.body.ns
                    && first.name.len() <= limits::NAME_BYTES
                    && owners_fit(&first.owners)
                    && first.changes.len() <= limits::FIRST_CHANGES
                    && first.changes.iter().all(change_fits)
            }
        };
        let order_fits = self.body.order.since().is_none()
            || self.body.kept().is_some()
            || matches!(&self.body.action, Action::Change(change) if change.gives().is_some());
        if signers_fit && action_fits && order_fits { Ok(()) } else { Err(Refusal::Malformed) }
    }
}

fn owners_fit(Owners { threshold, keys }: &Owners) -> bool {
    (1..=keys.len()).contains(&usize::from(*threshold))
        && keys.len() <= limits::OWNERS
        && keys.is_sorted_by(|a, b| a < b)
        && keys.iter().all(PublicKey::is_usable)
}

fn change_fits(change: &Change) -> bool {
    let keys_fit = |keys: &[PublicKey]| {
        (1..=limits::KEYS_PER_CHANGE).contains(&keys.len()) && keys.iter().all(PublicKey::is_usable)
    };
    change.settings().iter().all(Setting::fits)
        && match change {
            Change::Grant { keys, .. } | Change::Revoke { keys, .. } | Change::SetOverseers { keys, .. } => {
                keys_fit(keys)
            }
            Change::GrantRoles { roles, keys } => {
                roles.len() > 1 && roles.is_sorted_by(|a, b| a < b) && keys_fit(keys)
            }
            Change::AppGrant { roles, keys } | Change::Withdraw { roles, keys, .. } => {
                !roles.is_empty() && roles.is_sorted_by(|a, b| a < b) && keys_fit(keys)
            }
            Change::SetOwners(owners) | Change::Recover(owners) => owners_fit(owners),
            Change::Resume { era, .. } => (1..=limits::ERA).contains(era),
            Change::Set(all) => !all.is_empty() && all.is_sorted_by(|a, b| a < b && !a.is_like(b)),
            _ => true,
        }
}

/// A write with its hashes, so that workers do the hashing and the node's one thread does not.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hashed {
    pub write: Write,
    /// [`Action::content`].
    pub content: Hash,
    /// [`Body::digest`].
    pub digest: Hash,
    /// [`Write::hash`].
    pub hash: Hash,
    pub fingerprint: Fingerprint,
    /// Where the write that must come first is filed.
    pub after: Option<IdKey>,
}

impl Deref for Hashed {
    type Target = Write;
    fn deref(&self) -> &Write {
        &self.write
    }
}

impl Hashed {
    pub fn new(write: Write) -> Self {
        let (author, content) = (write.author(), write.body.action.content());
        let digest = write.body.digest_of(author, content);
        let hash = Hash::of(Domain::Write, &(digest, &write.signers));
        // Trap 8: whichever owners sign, the write has one identity.
        let identity = match write.signatures().next() {
            Some((first, _)) if !keelway_marks::rule("owners-are-one-author") => Author::Key(first),
            _ => author,
        };
        let after = write.body.order.predecessor().map(|before| before.key(author));
        Self { fingerprint: write.body.id.fingerprint(identity), after, write, content, digest, hash }
    }

    /// Reads a little of each part. A short loop of these brings writes that another thread made into this
    /// one's cache together, where the real work would wait for each in turn.
    #[inline]
    pub fn warm(&self) {
        let signature = self.signatures().next().map(|(key, signature)| key.0[0] ^ signature.0[63]);
        let payload = self.payload().map(|bytes| bytes.iter().step_by(64).take(5).fold(0, |a, b| a ^ b));
        let hashes = self.content.0[0] ^ self.hash.0[0] ^ self.fingerprint.0[0] ^ self.body.ns.0[0];
        std::hint::black_box((signature, payload, hashes, self.after.is_some(), self.body.id.deadline()));
    }

    /// Every signature that the write carries, an invitation's included.
    pub fn claims(&self) -> impl Iterator<Item = Claim> + '_ {
        let invitation = match (self.body.action.invitation(), self.author()) {
            (Some(invitation), Author::Key(guest)) => Some(invitation.claim(self.body.ns, guest)),
            _ => None,
        };
        let claim = |(key, signature)| Claim { key, purpose: Purpose::Write, digest: self.digest, signature };
        self.signatures().map(claim).chain(invitation)
    }
}

/// Checks all that each write's own bytes can show: its form and its signatures, as one batch.
pub fn check_writes<'a>(writes: impl Iterator<Item = &'a Hashed>) -> Vec<Result<(), Refusal>> {
    let (mut results, mut claims, mut owners) = (Vec::new(), Vec::new(), Vec::new());
    for (at, write) in writes.enumerate() {
        results.push(write.check_form());
        if results[at].is_ok() {
            claims.extend(write.claims());
            owners.resize(claims.len(), at);
        }
    }
    for (at, _) in owners.into_iter().zip(verify_each(&claims)).filter(|(_, holds)| !holds) {
        results[at] = Err(Refusal::BadSignature);
    }
    results
}
