//! An operator's word that a node may stop.

use crate::consent::Consent;
use crate::ids::{Domain, Hash, NsId, PublicKey, Time};
use crate::signature::{Claim, Purpose, SecretKey};
use borsh::BorshSerialize;

#[derive(Clone, Copy, Debug, BorshSerialize)]
pub struct StopNotice {
    pub network: NsId,
    /// The node that is told, and a recent time on its clock.
    pub holder: PublicKey,
    pub time: Time,
    /// The node that may stop.
    pub node: PublicKey,
    pub id: u64,
    /// False takes back the notice with this ID.
    pub stopping: bool,
}

impl StopNotice {
    pub fn sign(&self, key: &SecretKey) -> Consent {
        Consent { key: key.public(), signature: key.sign(Purpose::Stop, &Hash::of(Domain::Stop, self)) }
    }

    pub fn is_signed(&self, &Consent { key, signature }: &Consent) -> bool {
        Claim { key, purpose: Purpose::Stop, digest: Hash::of(Domain::Stop, self), signature }.holds()
    }
}
