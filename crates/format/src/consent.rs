//! Signatures that allow one change of a committee's members.

use crate::ids::{Domain, Hash, NsId, PublicKey};
use crate::policy::Owners;
use crate::prefix::Prefix;
use crate::signature::{Claim, Purpose, SecretKey, Signature};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{fmt, str::FromStr};

/// A move of one committee from its present charter to these nodes. It can be made only once.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Move {
    pub network: NsId,
    pub committee: Prefix,
    /// That of the charter which it leaves.
    pub generation: u64,
    /// Sorted, so that the order in which they are named does not matter.
    pub nodes: Vec<PublicKey>,
}

/// One key's signature on a [`Move`] or a [`crate::StopNotice`]. As text it is 192 hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Consent {
    pub key: PublicKey,
    pub(crate) signature: Signature,
}

impl Move {
    pub fn new(
        network: NsId,
        committee: Prefix,
        generation: u64,
        nodes: impl IntoIterator<Item = PublicKey>,
    ) -> Self {
        let mut nodes = Vec::from_iter(nodes);
        nodes.sort_unstable();
        Self { network, committee, generation, nodes }
    }

    pub fn sign(&self, key: &SecretKey) -> Consent {
        Consent { key: key.public(), signature: key.sign(Purpose::Move, &Hash::of(Domain::Move, self)) }
    }

    pub fn is_signed(&self, &Consent { key, signature }: &Consent) -> bool {
        Claim { key, purpose: Purpose::Move, digest: Hash::of(Domain::Move, self), signature }.holds()
    }

    /// Whether enough of `signers` have consented. At most one signature of each is checked.
    pub fn is_allowed_by(&self, signers: &Owners, consents: &[Consent]) -> bool {
        let signed = signers.keys.iter().filter_map(|key| consents.iter().find(|one| one.key == *key));
        signed.filter(|one| self.is_signed(one)).count() >= signers.threshold.max(1).into()
    }
}

impl fmt::Display for Consent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(crate::encode(self)))
    }
}

impl FromStr for Consent {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let consent = hex::decode(text.trim()).ok().and_then(|bytes| crate::decode(&bytes).ok());
        consent.ok_or("a consent is the 192 hexadecimal digits that `keelway ns consent` prints")
    }
}

impl<'de> serde::Deserialize<'de> for Consent {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <String as serde::Deserialize>::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_consent_counts_once_and_for_one_move() {
        let keys = [1, 2, 3].map(|seed| SecretKey::from_seed([seed; 32]));
        let (owners, nodes) =
            (Owners::new(2, vec![keys[0].public(), keys[1].public()]), [7, 8].map(|n| PublicKey([n; 32])));
        let asked = Move::new(NsId([9; 32]), Prefix::default(), 4, nodes);
        let [one, two, stranger] = keys.map(|key| asked.sign(&key).to_string().parse().unwrap());
        assert!(
            Move::new(asked.network, asked.committee, 4, [nodes[1], nodes[0]])
                .is_allowed_by(&owners, &[two, one])
        );
        assert!(!asked.is_allowed_by(&owners, &[one, one, stranger]));
        for other in [
            Move { generation: 6, ..asked.clone() },
            Move { nodes: vec![nodes[0]], ..asked.clone() },
            Move { network: NsId([0; 32]), ..asked.clone() },
            Move { committee: Prefix::whole(asked.network), ..asked.clone() },
        ] {
            assert!(!other.is_allowed_by(&owners, &[one, two]));
        }
    }
}
