//! What a committee signs.
//!
//! Every batch yields a list of [`Item`]s: a head for each namespace that it touches and a verdict
//! for each write that it judges. Each member works the list out for itself and, once the batch is
//! on its disk, signs the list's root. A majority of those signatures is a [`Certificate`], so
//! any certified item is committed.

use crate::decree::{Era, era_of};
use crate::ids::{Domain, Hash, NsId, Seq, Time};
use crate::network::Charter;
use crate::outcome::Verdict;
use crate::prefix::Prefix;
use crate::proof::Proof;
use crate::signature::{Claim, Purpose, Signature, verify_each};
use borsh::{BorshDeserialize, BorshSerialize};
use std::sync::Arc;

/// A namespace's whole state, in brief. Size 0 says that it does not exist.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Head {
    pub ns: NsId,
    pub size: Seq,
    pub root: Hash,
    pub policy_hash: Hash,
    /// The log time of the batch that states this head.
    pub time: Time,
}

/// A write's fate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    pub ns: NsId,
    /// [`crate::Write::hash`].
    pub write: Hash,
    pub verdict: Verdict,
}

/// Something that a batch can state.
pub trait Item: BorshSerialize {
    const KIND: u8;

    /// Whether `committee` has any say in this.
    fn is_within(&self, committee: &Prefix) -> bool;

    fn leaf(&self) -> Hash {
        Hash::of(Domain::Item, &(Self::KIND, self))
    }
}

impl Item for Head {
    const KIND: u8 = 0;
    fn is_within(&self, committee: &Prefix) -> bool {
        committee.covers(self.ns)
    }
}

impl Item for Receipt {
    const KIND: u8 = 1;
    fn is_within(&self, committee: &Prefix) -> bool {
        committee.covers(self.ns)
    }
}

impl Item for Charter {
    const KIND: u8 = 2;
    fn is_within(&self, committee: &Prefix) -> bool {
        *committee == self.committee || committee.is_above(&self.committee)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Statement {
    pub committee: Prefix,
    pub generation: u64,
    pub term: u64,
    pub index: u64,
    /// The root of the batch's items.
    pub root: Hash,
}

impl Statement {
    pub fn era(&self) -> Era {
        era_of(self.generation)
    }

    /// What each member signs.
    pub fn digest(&self, network: NsId) -> Hash {
        Hash::of(Domain::Statement, &(network, self))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    pub statement: Statement,
    /// By member number, ascending.
    pub signatures: Vec<(u32, Signature)>,
}

impl Certificate {
    /// Checks that a majority of `charter` has signed. The caller must know it to be the statement's own.
    pub fn verify(&self, charter: &Charter, network: NsId) -> Result<(), ProofError> {
        let holds = !verify_each(&self.claims(charter, network)?).contains(&false);
        if holds { Ok(()) } else { Err(ProofError::NoMajority) }
    }

    /// The signatures that [`Certificate::verify`] checks, if their signers are a majority.
    pub fn claims(&self, charter: &Charter, network: NsId) -> Result<Vec<Claim>, ProofError> {
        let (signatures, digest) = (&self.signatures, self.statement.digest(network));
        let claim = |&(number, signature): &(u32, _)| {
            let member = charter.everyone().find(|member| member.number == number)?;
            Some(Claim { key: member.node, purpose: Purpose::Batch, digest, signature })
        };
        let claims: Vec<Claim> =
            signatures.iter().map(claim).collect::<Option<_>>().ok_or(ProofError::NoMajority)?;
        let holds = signatures.is_sorted_by(|a, b| a.0 < b.0)
            && charter.is_majority(|member| signatures.iter().any(|signed| signed.0 == member.number));
        if holds { Ok(claims) } else { Err(ProofError::NoMajority) }
    }

    /// Checks that `items`, at their ascending positions, are under this certificate's root.
    /// [`crate::Directory::verify`] checks the signatures.
    pub fn covers<'a, T: Item + 'a>(
        &self,
        items: impl IntoIterator<Item = (u32, &'a T)>,
        proof: &Proof,
    ) -> Result<(), ProofError> {
        let leaf =
            |(at, item): (u32, &T)| item.is_within(&self.statement.committee).then(|| (at, item.leaf()));
        let leaves = items.into_iter().map(leaf).collect::<Option<_>>().ok_or(ProofError::WrongCommittee)?;
        if proof.root(leaves) == Some(self.statement.root) { Ok(()) } else { Err(ProofError::NotUnderRoot) }
    }
}

/// One item, with all that proves it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certified<T> {
    pub item: T,
    pub position: u32,
    pub proof: Proof,
    pub certificate: Arc<Certificate>,
}

impl<T: Item> Certified<T> {
    /// Checks that the item is under the certificate's root, but not the signatures.
    pub fn check_inclusion(&self) -> Result<(), ProofError> {
        self.certificate.covers([(self.position, &self.item)], &self.proof)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    /// No sign of a lie: ask for the handovers and try again.
    #[error("generation {generation} of committee {committee} is not known yet")]
    UnknownCharter { committee: Prefix, generation: u64 },
    #[error("the certificate is from a committee that has no say in this")]
    WrongCommittee,
    #[error("the certificate does not cover what it came with")]
    NotUnderRoot,
    #[error("the certificate lacks a majority of valid signatures")]
    NoMajority,
    #[error("the handover does not follow from the charter before it")]
    BadHandover,
    #[error("committee {committee} has two different charters for generation {generation}")]
    ForkedCharter { committee: Prefix, generation: u64 },
    #[error("the first policy founds no valid network")]
    BadGenesis,
    #[error("the entries do not match their certified head")]
    BadEntries,
    /// No sign of a lie: ask for the decree and try again.
    #[error("the decree of era {era} is not known yet")]
    UnknownEra { era: Era },
    #[error("the decree of era {era} has replaced the members that signed for committee {committee}")]
    Replaced { committee: Prefix, era: Era },
    #[error("the decree is malformed, or the network's stewards did not sign it")]
    BadDecree,
    #[error("the stewards have signed two different decrees for era {era}")]
    ForkedDecree { era: Era },
    #[error("the decree of era {era} is signed by stewards who had been replaced")]
    FormerStewards { era: Era },
}
