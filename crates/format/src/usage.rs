//! What an app has used, by a node's signed word.

use crate::ids::{Domain, Hash, NsId, PublicKey, Time};
use crate::signature::{Claim, Purpose, SecretKey, Signature};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Usage {
    pub namespaces: u64,
    pub stored_bytes: u64,
    /// Of the writes that were saved under this node's lead, signatures included.
    pub written_bytes: u64,
    /// Of the entries that it has sent toward readers. A live one counts once for each gateway.
    pub read_bytes: u64,
}

/// One node's counts for one app. As text it is its encoding in URL-safe Base64.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UsageReport {
    pub node: PublicKey,
    pub app: PublicKey,
    pub time: Time,
    pub usage: Usage,
    pub signature: Signature,
}

impl UsageReport {
    pub fn sign(node: &SecretKey, network: NsId, app: PublicKey, time: Time, usage: Usage) -> Self {
        let report = Self { node: node.public(), app, time, usage, signature: Signature([0; 64]) };
        Self { signature: node.sign(Purpose::Usage, &report.claim(network).digest), ..report }
    }

    pub fn claim(&self, network: NsId) -> Claim {
        let digest = Hash::of(Domain::Usage, &(network, self.app, self.time, self.usage));
        Claim { key: self.node, purpose: Purpose::Usage, digest, signature: self.signature }
    }
}
