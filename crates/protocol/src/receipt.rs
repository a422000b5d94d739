//! Receipts as the client keeps them. One proof serves a whole reply, and is cut down on demand.

use keelway_format::{Certificate, Certified, Item, Proof, Receipt};
use std::{fmt, sync::Arc};

/// The receipts that came in one reply, with their one proof.
pub(crate) struct Receipts {
    pub receipts: Vec<(u32, Receipt)>,
    pub proof: Proof,
    pub certificate: Arc<Certificate>,
}

/// A verified receipt, still sharing its proof with the others of its batch.
#[derive(Clone)]
pub struct HeldReceipt {
    pub(crate) batch: Arc<Receipts>,
    pub(crate) at: usize,
}

impl HeldReceipt {
    pub fn receipt(&self) -> &Receipt {
        &self.batch.receipts[self.at].1
    }

    pub fn certificate(&self) -> &Arc<Certificate> {
        &self.batch.certificate
    }

    /// The receipt with a proof of its own, which shows nothing of the other writes.
    pub fn certified(&self) -> Certified<Receipt> {
        let Receipts { receipts, proof, certificate } = &*self.batch;
        let (position, item) = receipts[self.at];
        let leaves = receipts.iter().map(|(position, receipt)| (*position, receipt.leaf()));
        let proof = proof.narrow(leaves, position).expect("the shared proof was verified");
        Certified { item, position, proof, certificate: certificate.clone() }
    }
}

impl fmt::Debug for HeldReceipt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.receipt().fmt(f)
    }
}
