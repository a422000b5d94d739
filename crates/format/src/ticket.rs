//! An operator's leave for an app to use the network.

use crate::ids::{Domain, Hash, NsId, PublicKey, Time};
use crate::signature::{Claim, Purpose, SecretKey, Signature};
use borsh::{BorshDeserialize, BorshSerialize};

/// Lets `app` create namespaces until it expires. It is no secret, since only that key can use it.
/// It is never in a log, and has no say in what a namespace accepts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ticket {
    pub operator: PublicKey,
    /// The key that signs the first entries. Of several signers it is the lowest.
    pub app: PublicKey,
    /// A later ticket replaces an earlier one.
    pub issued: Time,
    pub expires: Time,
    /// What the app may put on any one node. The limits outlast the ticket.
    pub max_namespaces: u64,
    pub max_bytes: u64,
    pub signature: Signature,
}

impl Ticket {
    /// Fills in `operator` and `signature`.
    #[must_use]
    pub fn signed(mut self, operator: &SecretKey, network: NsId) -> Self {
        self.operator = operator.public();
        self.signature = operator.sign(Purpose::Ticket, &self.claim(network).digest);
        self
    }

    /// A ticket with no limits and no signature.
    pub fn draft(app: PublicKey, issued: Time, expires: Time) -> Self {
        let (operator, signature) = (PublicKey::default(), Signature([0; 64]));
        Self { operator, app, issued, expires, max_namespaces: u64::MAX, max_bytes: u64::MAX, signature }
    }

    pub fn claim(&self, network: NsId) -> Claim {
        let Self { operator, app, issued, expires, max_namespaces, max_bytes, signature } = *self;
        let digest = Hash::of(Domain::Ticket, &(network, app, issued, expires, max_namespaces, max_bytes));
        Claim { key: operator, purpose: Purpose::Ticket, digest, signature }
    }
}
