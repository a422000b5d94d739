//! Decrees: how the stewards replace committees that have lost their majority.
//!
//! A decree begins an era for the prefixes that it names. It is a roster entry, but it needs no committee's
//! word: the founding policy names the first stewards, and their rotations lead to those who signed it.

use crate::certificate::ProofError;
use crate::codec::{decode, encode};
use crate::ids::{Hash, NsId, PublicKey, Time};
use crate::limits;
use crate::network::{Charter, Member};
use crate::policy::{Change, FirstPolicy, Owners};
use crate::prefix::Prefix;
use crate::write::{Action, Hashed, Signers, Write, check_writes};
use borsh::{BorshDeserialize, BorshSerialize};
use std::sync::Arc;

/// The number of the decree under which a committee serves. A committee that no decree has touched is in era 0.
pub type Era = u32;

/// An era is the top half of a generation.
pub fn era_of(generation: u64) -> Era {
    (generation >> 32) as Era
}

/// The generation in which a committee of `era` begins, whether it is decreed or born.
pub fn first_generation(era: Era) -> u64 {
    u64::from(era) << 32
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Decree {
    pub era: Era,
    /// The nodes that the recovery does not wait for.
    pub lost: Vec<PublicKey>,
    /// The key with which the holders of the plan have nodes forget the old data and load the seeds.
    pub courier: PublicKey,
    /// By ascending prefix.
    pub committees: Vec<Decreed>,
}

/// A new committee. It replaces every earlier one at or under its prefix, but for those at or under `keeps`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Decreed {
    pub committee: Prefix,
    /// Ascending, each under `committee`, and none under another.
    pub keeps: Vec<Prefix>,
    /// Each member, with the ID of the start in which it may begin the era.
    pub members: Vec<(Member, [u8; 16])>,
    /// The hash of the data from which the committee starts.
    pub seed: Hash,
}

impl Decreed {
    pub fn replaces(&self, prefix: &Prefix) -> bool {
        let holds = |outer: &Prefix| outer == prefix || outer.is_above(prefix);
        let nearest_keep = self.keeps[..self.keeps.partition_point(|keep| keep <= prefix)].last();
        holds(&self.committee) && !nearest_keep.is_some_and(holds)
    }

    pub fn charter(&self, era: Era) -> Charter {
        Charter {
            committee: self.committee,
            generation: first_generation(era),
            members: self.members.iter().map(|(member, _)| *member).collect(),
            outgoing: Vec::new(),
        }
    }
}

impl Decree {
    /// The first byte of a roster entry that holds a decree.
    pub const RECORD: u8 = 5;

    /// What the stewards sign, as a write to the roster.
    pub fn action(&self) -> Action {
        Action::data(encode(&(Self::RECORD, self)))
    }

    /// The decree that a write holds, whoever signed it.
    pub fn of(write: &Write) -> Option<Self> {
        decode(write.payload()?.strip_prefix(&[Self::RECORD])?).ok()
    }

    /// Whether committees of earlier eras at `prefix` are replaced.
    pub fn replaces(&self, prefix: &Prefix) -> bool {
        self.committees.iter().any(|new| new.replaces(prefix))
    }

    /// The first charter of each new committee.
    pub fn charters(&self) -> impl Iterator<Item = Charter> + '_ {
        self.committees.iter().map(|new| new.charter(self.era))
    }

    pub fn is_well_formed(&self) -> bool {
        let keeps_fit = |new: &Decreed| {
            new.keeps.iter().all(|keep| new.committee.is_above(keep))
                && new.keeps.is_sorted_by(|a, b| a < b && !a.is_above(b))
        };
        (1..=limits::ERA).contains(&self.era)
            && !self.committees.is_empty()
            && self.committees.is_sorted_by(|a, b| a.committee < b.committee)
            && self.committees.iter().all(keeps_fit)
            && self.charters().all(|charter| charter.is_well_formed())
    }
}

/// A decree as it travels, with all that proves it from the founding policy.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DecreeProof {
    /// The roster's entries for which [`DecreeProof::is_rotation`] holds, oldest first.
    #[borsh(deserialize_with = "crate::codec::write_list")]
    pub rotations: Vec<Write>,
    /// The stewards' write of [`Decree::action`]. It does not expire.
    pub write: Write,
}

/// A decree whose proof has been checked.
#[derive(Clone, Debug)]
pub struct ProvenDecree {
    pub decree: Decree,
    pub proof: Arc<DecreeProof>,
    /// Each set of stewards, from the founders to the signers.
    pub(crate) lineage: Vec<Owners>,
}

impl ProvenDecree {
    /// The stewards who signed it.
    pub fn stewards(&self) -> &Owners {
        self.lineage.last().expect("a network has founders")
    }

    /// Whether the signers are `stewards`, or their successors.
    pub fn descends_from(&self, stewards: &Owners) -> bool {
        self.lineage.contains(stewards)
    }

    /// Whether the signers are those of `earlier`, or their successors.
    pub(crate) fn follows(&self, earlier: &Self) -> bool {
        self.lineage.starts_with(&earlier.lineage)
    }
}

impl DecreeProof {
    /// The deadline of a decree before which the roster holds [lost revocations](crate::LostRevocation). A field of the
    /// decree could not be read by earlier clients.
    pub const AFTER_LOSSES: Time = Time(253_402_300_798_000);

    /// Whether a roster entry changes who the stewards are, or who may become them.
    pub fn is_rotation(write: &Write) -> bool {
        changes(write).iter().any(|change| {
            matches!(change, Change::SetOwners(_) | Change::Recover(_)) || change.recovery().is_some()
        })
    }

    pub fn check(&self, founding: &FirstPolicy) -> Result<ProvenDecree, ProofError> {
        let decree = Decree::of(&self.write).filter(Decree::is_well_formed).ok_or(ProofError::BadDecree)?;
        let lineage = lineage(founding, &self.rotations)?;
        let is_signed = lineage.last().is_some_and(|stewards| stewards.are_signers(&self.write.signers));
        if !(is_signed && is_sound(&self.write, founding.id())) {
            return Err(ProofError::BadDecree);
        }
        Ok(ProvenDecree { decree, proof: Arc::new(self.clone()), lineage })
    }
}

/// Checks rotations, and returns each set of stewards from the founders on.
pub(crate) fn lineage(founding: &FirstPolicy, rotations: &[Write]) -> Result<Vec<Owners>, ProofError> {
    let mut stewards = Stewards { lineage: vec![founding.owners.clone()], recovery: None };
    founding.changes.iter().for_each(|change| stewards.change(change));
    let network = founding.id();
    for rotation in rotations {
        if !(DecreeProof::is_rotation(rotation) && stewards.may_sign(rotation) && is_sound(rotation, network))
        {
            return Err(ProofError::BadDecree);
        }
        changes(rotation).iter().for_each(|change| stewards.change(change));
    }
    Ok(stewards.lineage)
}

fn is_sound(write: &Write, network: NsId) -> bool {
    write.body.ns == network && check_writes([Hashed::new(write.clone())].iter()) == [Ok(())]
}

fn changes(write: &Write) -> &[Change] {
    match &write.body.action {
        Action::Change(change) => std::slice::from_ref(change),
        _ => &[],
    }
}

/// The part of the roster's policy that decides who its owners are.
struct Stewards {
    lineage: Vec<Owners>,
    recovery: Option<Hash>,
}

impl Stewards {
    fn may_sign(&self, write: &Write) -> bool {
        match changes(write) {
            [Change::Recover(owners)] => {
                self.recovery == Some(owners.commitment()) && owners.are_signers(&write.signers)
            }
            _ => self.lineage.last().is_some_and(|owners| owners.are_signers(&write.signers)),
        }
    }

    fn change(&mut self, change: &Change) {
        match change {
            Change::SetOwners(owners) => self.lineage.push(owners.clone()),
            Change::Recover(owners) => {
                self.lineage.push(owners.clone());
                self.recovery = None;
            }
            _ => self.recovery = change.recovery().unwrap_or(self.recovery),
        }
    }
}

impl Owners {
    /// Whether the signers are all among these owners and reach their threshold.
    pub fn are_signers(&self, signers: &Signers) -> bool {
        match signers {
            Signers::Key(key, _) => self.threshold == 1 && self.keys.contains(key),
            Signers::Owners(shares) => {
                shares.len() >= self.threshold.into() && shares.iter().all(|(key, _)| self.keys.contains(key))
            }
        }
    }
}
