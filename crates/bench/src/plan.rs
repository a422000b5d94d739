//! Every write of a run, signed before it starts, in about 170 bytes each.
//!
//! A write's nonce holds its stream and its intended send time, so any reader in any process knows
//! how long an entry took from the entry alone.

use crate::cast::{Cast, Group};
use crate::parts::Part;
use crate::progress::Progress;
use crate::schedule::{Intent, intents};
use crate::time::{Moment, Window};
use crate::workload::{Admitted, Amend, Changes, Conduct, Expect, Made, Pick, Workload, Writes};
use bytes::Bytes;
use keelway_check::WriteDigest;
use keelway_format::limits::{DEFAULT_DEADLINE_MS, KEYS_PER_CHANGE, PAYLOAD_BYTES};
use keelway_format::*;
use rand::RngExt;
use rand::distr::Alphanumeric;
use rayon::prelude::*;
use std::collections::HashSet;
use std::sync::Arc;

const REPLAY_AFTER_S: f64 = 2.0;
const SIGN_TOGETHER: usize = 1024;
/// A stream's batches share so many lists of payloads. Each has a salt of its own, and so its own hashes.
const BATCH_LISTS: usize = 61;

/// A write's stream in 8 bits, its intended send time in 36, and a counter in 20.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Nonce(pub u64);

impl Nonce {
    /// The stream of writes that come before the run.
    pub const SETUP: u8 = u8::MAX;

    pub fn new(stream: u8, at: Moment, nth: usize) -> Self {
        Self(u64::from(stream) << 56 | at.0 << 20 | nth as u64 & 0xf_ffff)
    }

    pub fn stream(self) -> usize {
        (self.0 >> 56) as usize
    }

    pub fn at(self) -> Moment {
        Moment(self.0 << 8 >> 28)
    }
}

/// Payloads are cut from one block of random text.
#[derive(Clone)]
pub struct Payloads(Bytes);

impl Payloads {
    pub fn new(cast: &Cast) -> Self {
        Self(cast.seed.rng("payloads", "").sample_iter(Alphanumeric).take(2 * PAYLOAD_BYTES).collect())
    }

    pub fn cut(&self, nonce: Nonce, bytes: usize) -> Payload {
        Payload::Bytes(self.bytes(nonce, bytes))
    }

    fn bytes(&self, nonce: Nonce, bytes: usize) -> Bytes {
        // Mostly from the block's start, which stays in the processor's cache.
        let start = nonce.0 as usize % (1 << 16);
        self.0.slice(start..start + bytes)
    }
}

#[derive(Clone)]
enum Form {
    /// Before signing, the signature is zeros.
    Data {
        key: u32,
        payload_bytes: u32,
        signature: Signature,
        invitation: Option<Box<Invitation>>,
    },
    /// It is kept whole once it is signed, so that sending it hashes nothing.
    Batch {
        key: u32,
        signed: Option<Box<Write>>,
    },
    Create(Signature),
    Change(Box<(Change, Signature)>),
}

#[derive(Clone)]
pub struct Planned {
    pub at: Moment,
    pub ns: u32,
    /// Picks the connection.
    pub route: u32,
    pub digest: WriteDigest,
    nonce: Nonce,
    form: Form,
}

impl Planned {
    /// When these bytes are first meant to be sent. It is earlier than `at` for a replay.
    pub fn first_at(&self) -> Moment {
        self.nonce.at()
    }

    /// A namespace's creation is timed as part of its first write.
    pub fn is_measured(&self) -> bool {
        !matches!(self.form, Form::Create(_))
    }
}

/// One `[[writes]]` or `[[changes]]` section.
pub struct Stream {
    pub group: usize,
    pub conduct: Conduct,
    pub expect: Expect,
    /// This process's share, in order of time.
    pub planned: Vec<Planned>,
    /// When and where every process's data writes are due at readers, if all must be saved.
    pub due: Vec<(Moment, u32)>,
    /// For each namespace of the group, whether any process writes to it.
    pub is_written: Vec<bool>,
    /// The entries in each write.
    pub batch: usize,
    batches: Vec<Action>,
    keys: Option<usize>,
    cast: Arc<Cast>,
    payloads: Payloads,
    /// The network's time at the start of the warm-up, as it was foreseen when signing.
    origin: Time,
}

const UNSIGNED: Signature = Signature([0; 64]);

/// The writes' streams and then the changes', not yet signed.
pub fn streams(workload: &Workload, cast: &Arc<Cast>, part: Part) -> Vec<Stream> {
    let (window, payloads) = (Window::of(workload), Payloads::new(cast));
    let empty = |group: &str| Stream {
        group: workload.group(group),
        conduct: Conduct::Honest,
        expect: Expect::AllSaved,
        planned: Vec::new(),
        due: Vec::new(),
        is_written: vec![false; cast.groups[workload.group(group)].ids.len()],
        batch: 1,
        batches: Vec::new(),
        keys: None,
        cast: cast.clone(),
        payloads: payloads.clone(),
        origin: Time(0),
    };
    let mut streams = Vec::new();
    for writes in &workload.writes {
        let keys = writes.keys.as_ref().map(|name| workload.key_group(name));
        let (conduct, expect) = (writes.conduct, workload.expects(writes));
        let mut stream = Stream { keys, conduct, expect, batch: writes.batch, ..empty(&writes.to) };
        let invited = keys.is_some_and(|keys| workload.keys[keys].admitted == Admitted::ByInvitation);
        stream.plan_writes(streams.len() as u8, writes, invited, window, part);
        streams.push(stream);
    }
    for changes in &workload.changes {
        let keys = workload.key_group(&changes.keys);
        let mut stream = empty(&workload.keys[keys].of);
        if part.is_first() {
            stream.plan_changes(streams.len() as u8, changes, &cast.keys[keys], window);
        }
        streams.push(stream);
    }
    streams
}

impl Stream {
    pub fn namespaces(&self) -> &Group {
        &self.cast.groups[self.group]
    }

    pub fn may_land(&self, planned: &Planned) -> bool {
        match self.conduct {
            Conduct::Forged => !matches!(planned.form, Form::Data { .. }),
            conduct => conduct != Conduct::HalfSent,
        }
    }

    fn plan_writes(&mut self, stream: u8, writes: &Writes, invited: bool, window: Window, part: Part) {
        let keys = self.keys.map_or(1, |keys| self.cast.keys[keys].len());
        let mut rng = self.cast.seed.rng("writes", &writes.name);
        let intents = intents(writes, window, self.namespaces().ids.len(), keys, &mut rng);
        if writes.batch > 1 {
            let sizes = writes.payload..=writes.payload_up_to.unwrap_or(writes.payload);
            let mut payload = |_| self.payloads.bytes(Nonce(rng.random()), rng.random_range(sizes.clone()));
            self.batches =
                (0..BATCH_LISTS).map(|_| Action::batch((0..writes.batch).map(&mut payload))).collect();
        }
        // A bidder keeps to one connection. Where keys are few, each uses them all.
        let by_key = keys >= writes.connection_count() && writes.pick_keys != Pick::InTurn;
        let unmade = self.namespaces().spec.made == Made::AtFirstWrite;
        let (mut made, mut guests) = (HashSet::new(), HashSet::new());
        for (nth, &Intent { at, ns, key, payload_bytes }) in intents.iter().enumerate() {
            let (creates, redeems) = (unmade && made.insert(ns), invited && guests.insert((ns, key)));
            self.is_written[ns as usize] = true;
            if !part.has(nth) {
                continue;
            }
            let route = if by_key { key } else { (nth / part.count) as u32 };
            let planned = |stream, form| Planned {
                at,
                ns,
                route,
                digest: WriteDigest::default(),
                nonce: Nonce::new(stream, at, nth),
                form,
            };
            if creates {
                self.planned.push(planned(Nonce::SETUP, Form::Create(UNSIGNED)));
            }
            if writes.batch > 1 {
                self.planned.push(planned(stream, Form::Batch { key, signed: None }));
                continue;
            }
            let blank = || Invitation {
                app: None,
                issuer: PublicKey::default(),
                may_read: false,
                expires: Default::default(),
                signature: UNSIGNED,
            };
            let invitation = redeems.then(|| Box::new(blank()));
            self.planned
                .push(planned(stream, Form::Data { key, payload_bytes, signature: UNSIGNED, invitation }));
        }
        if self.expect == Expect::AllSaved {
            self.due = intents.iter().map(|intent| (intent.at, intent.ns)).collect();
        }
    }

    fn plan_changes(&mut self, stream: u8, changes: &Changes, keys: &[SecretKey], window: Window) {
        let together = if changes.at.is_some() { KEYS_PER_CHANGE } else { 1 };
        for (nth, some) in keys.chunks(together).enumerate() {
            let turn = (nth as f64 + 0.5) / keys.len() as f64 * window.seconds(window.end);
            let at = window.at(changes.at.unwrap_or(turn));
            let keys = some.iter().map(SecretKey::public).collect();
            let change = match changes.change {
                Amend::Grant => Change::Grant { role: Role::Writer, keys },
                Amend::Revoke => Change::Revoke { keys, grants: Grants::Stand },
            };
            for ns in 0..self.namespaces().ids.len() as u32 {
                let (nonce, form) =
                    (Nonce::new(stream, at, nth), Form::Change(Box::new((change.clone(), UNSIGNED))));
                self.planned.push(Planned { at, ns, route: ns, digest: WriteDigest::default(), nonce, form });
            }
        }
    }

    /// Signs on every core, with deadlines as a client would set them if the run starts at `origin`.
    pub fn sign(&mut self, origin: Time, window: Window, progress: &Progress) {
        self.origin = origin;
        let mut planned = std::mem::take(&mut self.planned);
        planned.par_chunks_mut(SIGN_TOGETHER).for_each(|chunk| {
            chunk.iter_mut().for_each(|planned| self.sign_one(planned));
            progress.advance(chunk.len());
        });
        let again_after_s = match self.conduct {
            Conduct::Duplicate => Some(0.0),
            Conduct::Replay => Some(REPLAY_AFTER_S),
            _ => None,
        };
        if let Some(after_s) = again_after_s {
            let again = |first: &Planned| Planned {
                at: first.at.plus_s(after_s),
                route: first.route + 1,
                ..first.clone()
            };
            let copies: Vec<_> = planned.iter().map(again).filter(|copy| copy.at < window.end).collect();
            planned.extend(copies);
            planned.par_sort_by_key(|planned| planned.at);
        }
        self.planned = planned;
    }

    fn sign_one(&self, planned: &mut Planned) {
        let (ns, signer) = (planned.ns as usize, self.signer(planned));
        if let Form::Data { invitation: Some(invitation), .. } = &mut planned.form {
            let (group, expires) = (self.namespaces(), self.deadline(planned.nonce));
            **invitation = Invitation::sign(group.owner(ns), group.ids[ns], signer.public(), false, expires);
        }
        let write = self.body(planned).sign(signer);
        let (_, mut made) = write.signatures().next().expect("one key signed");
        match &mut planned.form {
            Form::Data { signature, .. } => {
                made.0[40] ^= u8::from(self.conduct == Conduct::Forged);
                *signature = made;
            }
            Form::Batch { signed, .. } => *signed = Some(write.into()),
            Form::Create(signature) => *signature = made,
            Form::Change(change) => change.1 = made,
        }
        planned.digest = WriteDigest::of(&Hashed::new(self.write(planned)));
    }

    /// Puts a signed write together again, with no hashing and no copy of its payload.
    pub fn write(&self, planned: &Planned) -> Write {
        let signature = match &planned.form {
            Form::Data { signature, .. } | Form::Create(signature) => *signature,
            Form::Change(change) => change.1,
            Form::Batch { signed, .. } => return *signed.clone().expect("it has been signed"),
        };
        Write { body: self.body(planned), signers: Signers::Key(self.signer(planned).public(), signature) }
    }

    fn body(&self, planned: &Planned) -> Body {
        let (group, ns, nonce) = (self.namespaces(), planned.ns as usize, planned.nonce);
        let action = match &planned.form {
            Form::Data { payload_bytes, invitation, .. } => Action::Data {
                payload: self.payloads.cut(nonce, *payload_bytes as usize),
                invitation: invitation.clone(),
            },
            Form::Batch { .. } => self.batches[nonce.0 as usize % BATCH_LISTS].clone(),
            Form::Create(_) => group.creation(ns),
            Form::Change(change) => Action::change(change.0.clone()),
        };
        Body::new(group.ids[ns], WriteId::Auto { deadline: self.deadline(nonce), nonce: nonce.0 }, action)
    }

    fn signer(&self, planned: &Planned) -> &SecretKey {
        match (&planned.form, self.keys) {
            (Form::Data { key, .. } | Form::Batch { key, .. }, Some(keys)) => {
                &self.cast.keys[keys][*key as usize]
            }
            _ => self.namespaces().owner(planned.ns as usize),
        }
    }

    fn deadline(&self, nonce: Nonce) -> Time {
        self.origin.plus_ms(nonce.at().0 / 1000 + DEFAULT_DEADLINE_MS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_nonce_gives_back_its_stream_and_its_time() {
        let late = Moment(36_600_000_000);
        let nonce = Nonce::new(199, late, usize::MAX);
        assert_eq!((nonce.stream(), nonce.at()), (199, late));
    }
}
