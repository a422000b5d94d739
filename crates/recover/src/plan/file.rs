//! A plan, as the stewards pass it round and sign it.

use crate::error::Error;
use crate::frames::{FileError, FrameReader, FrameWriter, Kind};
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{
    Action, Author, Change, Decree, DecreeProof, Era, FirstPolicy, Hashed, NodeInfo, NsId, Owners, PublicKey,
    Role, SecretKey, Time, Write, decode,
};
use keelway_roster::{Lasting, Record};
use std::collections::BTreeMap;
use std::sync::Arc;

const PLAN: Kind = Kind { magic: *b"keelwayp", name: "plan" };

/// It holds the courier's secret key, so whoever has the signed plan and its seed can carry it out.
#[derive(Clone, Debug)]
pub struct Plan {
    pub(crate) head: Head,
    /// Writes to the roster, in order, each with the same signers. The last is the decree.
    pub(crate) writes: Vec<Write>,
    decree: Decree,
    /// The earlier eras that it takes never to have begun, with no proof.
    pub(crate) dropped: Dropped,
}

/// Each era, with whether the planner said that its plan was never applied. Otherwise it knew of no such plan.
pub(crate) type Dropped = BTreeMap<Era, bool>;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Head {
    pub founding: Arc<FirstPolicy>,
    pub rotations: Vec<Write>,
    pub stewards: Owners,
    pub courier: [u8; 32],
    /// The nodes that must store the decree.
    pub nodes: Vec<NodeInfo>,
    /// The names of those that need not.
    pub lost: Vec<(PublicKey, String)>,
    /// The replaced committees' former members among those, each with whether it answered the planner.
    pub lost_members: Vec<(NodeInfo, bool)>,
}

/// Whether a file that starts with these bytes is meant as a plan.
pub fn is_plan(start: &[u8]) -> bool {
    start.starts_with(&PLAN.magic)
}

fn repeated_in(write: &Write) -> Option<Record> {
    let record: Record = decode(write.payload()?).ok()?;
    let listing = record.repeated_listing().map(|(_, listing)| listing);
    listing.or_else(|| Lasting::said(record, Author::Owners, Time(0)).map(|said| said.record))
}

impl Plan {
    /// None unless the writes are of the kinds that a recovery needs, so that a steward signs nothing else.
    pub(crate) fn new(head: Head, writes: Vec<Write>) -> Option<Self> {
        let (last, before) = writes.split_last()?;
        let decree = Decree::of(last).filter(Decree::is_well_formed)?;
        let repeated = Vec::from_iter(before.iter().filter_map(repeated_in));
        let lets_node_write = |change: &Change| {
            let grant = |key| Change::Grant { role: Role::Writer, keys: vec![key] };
            repeated.iter().any(|record| match record {
                Record::NodeKey { new, .. } => *change == grant(*new),
                Record::Node(info) => *change == grant(info.key),
                _ => false,
            })
        };
        let prepares = |write: &Write| match &write.body.action {
            Action::Create(first) => **first == *head.founding,
            Action::Change(change) => {
                matches!(**change, Change::Resume { era, open: true } if era <= decree.era)
                    || matches!(**change, Change::Revoke { .. } | Change::Grant { role: Role::Inviter, .. })
                    || lets_node_write(change)
            }
            Action::Data { .. } => {
                let record = write.payload().and_then(|payload| decode(payload).ok());
                matches!(record, Some(Record::Handovers(_) | Record::Decrees(_) | Record::Revocations(_)))
                    || repeated_in(write).is_some()
            }
        };
        let is_sound = |write: &Write| {
            write.body.ns == head.founding.id()
                && write.author() == Author::Owners
                && write.signatures().map(|(key, _)| key).eq(last.signatures().map(|(key, _)| key))
                && Hashed::new(write.clone()).claims().all(|claim| claim.holds())
        };
        let mut members = decree.committees.iter().flat_map(|new| &new.members);
        let fits = before.iter().all(prepares)
            && writes.iter().all(is_sound)
            && SecretKey::from_seed(head.courier).public() == decree.courier
            && members.all(|(member, _)| head.nodes.iter().any(|node| node.key == member.node));
        fits.then_some(Self { head, writes, decree, dropped: Dropped::new() })
    }

    /// The keys that it revokes in the roster, since its backups show that they were revoked before.
    pub fn revoked(&self) -> impl Iterator<Item = &PublicKey> {
        self.writes.iter().flat_map(|write| match write.body.action.changes() {
            [Change::Revoke { keys, .. }] => &keys[..],
            _ => &[],
        })
    }

    /// The operators that it admits, for the same reason.
    pub fn admitted(&self) -> impl Iterator<Item = &PublicKey> {
        self.writes.iter().flat_map(|write| match write.body.action.changes() {
            [Change::Grant { role: Role::Inviter, keys }] => &keys[..],
            _ => &[],
        })
    }

    /// The roster's lasting or last records that it writes again, since the roster's backups lack them.
    pub fn repeated(&self) -> impl Iterator<Item = Record> {
        self.writes.iter().filter_map(repeated_in)
    }

    /// All that it writes again for the roster or for owners, because its backups lack it.
    pub(super) fn repeats(&self) -> impl Iterator<Item = &Action> {
        let is_repeat = |write: &&Write| {
            matches!(write.body.action.changes(), [Change::Revoke { .. } | Change::Grant { .. }])
                || super::roster::has_losses(&write.body.action)
                || repeated_in(write).is_some()
        };
        self.writes.iter().filter(is_repeat).map(|write| &write.body.action)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, FileError> {
        let mut frames = FrameReader::open(bytes, PLAN)?;
        let (head, count): (Head, u32) = frames.next()?;
        let writes = (0..count).map(|_| frames.next()).collect::<Result<_, _>>()?;
        let dropped = if frames.end < bytes.len() as u64 { frames.next()? } else { Dropped::new() };
        frames.expect_end()?;
        Self::new(head, writes).map(|plan| Self { dropped, ..plan }).ok_or_else(|| frames.damaged())
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut frames = FrameWriter::new(PLAN);
        frames.put(&(&self.head, self.writes.len() as u32));
        self.writes.iter().for_each(|write| frames.put(write));
        if !self.dropped.is_empty() {
            frames.put(&self.dropped);
        }
        frames.take()
    }

    /// Whether it would give the numbers of an earlier `era` again, for all that a steward knows who has signed that
    /// era's plan, and has seen it begin or not.
    pub fn ignores(&self, era: Era, has_begun: bool) -> bool {
        self.dropped.get(&era).is_some_and(|is_said_unapplied| has_begun || !is_said_unapplied)
    }

    pub fn founding(&self) -> &Arc<FirstPolicy> {
        &self.head.founding
    }

    pub fn network(&self) -> NsId {
        self.head.founding.id()
    }

    pub fn decree(&self) -> &Decree {
        &self.decree
    }

    pub fn stewards(&self) -> &Owners {
        &self.head.stewards
    }

    /// The nodes that must store the decree.
    pub fn nodes(&self) -> &[NodeInfo] {
        &self.head.nodes
    }

    /// The name that the planner knew a node by. No signature covers it.
    pub fn name(&self, node: &PublicKey) -> Option<&str> {
        let lost = self.head.lost.iter().map(|(key, name)| (key, name));
        let mut all = self.head.nodes.iter().map(|node| (&node.key, &node.name)).chain(lost);
        all.find(|(key, _)| *key == node).map(|(_, name)| name.as_str())
    }

    pub fn signers(&self) -> impl Iterator<Item = PublicKey> {
        self.writes[0].signatures().map(|(key, _)| key)
    }

    /// How many stewards must sign: their threshold, and at least a majority. So any two decrees have a signer in common,
    /// who sees to it that the later has the higher era.
    pub fn needed(&self) -> usize {
        usize::from(self.head.stewards.threshold).max(self.head.stewards.keys.len() / 2 + 1)
    }

    /// Adds a steward's signature. Returns false, and changes nothing, for any other key.
    pub fn sign(&mut self, steward: &SecretKey) -> bool {
        let is_steward = self.head.stewards.keys.contains(&steward.public());
        for write in self.writes.iter_mut().filter(|_| is_steward) {
            *write = write
                .body
                .clone()
                .with_shares(write.signatures().chain([write.body.share(steward)]).collect());
        }
        is_steward
    }

    /// Takes the signatures of another copy. Returns false, and changes nothing, if that is another plan.
    pub fn join(&mut self, other: &Self) -> bool {
        let is_same =
            self.writes.iter().map(|write| &write.body).eq(other.writes.iter().map(|write| &write.body));
        for (write, other) in self.writes.iter_mut().zip(&other.writes).filter(|_| is_same) {
            *write = write.body.clone().with_shares(write.signatures().chain(other.signatures()).collect());
        }
        is_same
    }

    /// The decree with the signatures that it has so far.
    pub fn proof(&self) -> Arc<DecreeProof> {
        let write = self.writes.last().expect("a plan has a decree").clone();
        Arc::new(DecreeProof { rotations: self.head.rotations.clone(), write })
    }

    pub(crate) fn check_signed(&self) -> Result<(), Error> {
        let (signed, needed) = (self.signers().count(), self.needed());
        let is_signed = signed >= needed && self.proof().check(&self.head.founding).is_ok();
        if is_signed { Ok(()) } else { Err(Error::Unsigned { signed, needed }) }
    }
}
