//! One entry with its proof, less all that its reader can work out or has been sent before.
//!
//! A reader that watches a price gets little but proofs, so they are worth shortening. The gateway [shortens](Sent::shorten)
//! a page of one entry, and the reader [restores](Received::restore) it and checks it as it would any page.

use crate::certificate::{Certificate, Certified, Head, Item, ProofError, Statement};
use crate::merkle::{Frontier, leaf_hash, subtrees};
use crate::{Hash, NsId, Page, Prefix, Proof, Run, Seq, Signature, Time, Write, decode};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Latest {
    /// The number of entries before this one.
    pub before: Seq,
    /// The last hashes of the tree before it. The first ones are those of the tree after the previous entry sent.
    pub left: Vec<Hash>,
    pub time: Time,
    /// The write, after the namespace's ID with which it begins.
    pub write: Bytes,
    pub right: Vec<Hash>,
    pub size: Seq,
    /// None if it is that of the previous entry's head.
    pub policy_hash: Option<Hash>,
    pub head_time: Time,
    pub position: u32,
    pub proof: Proof,
    pub committee: Prefix,
    pub generation: u64,
    pub term: u64,
    pub index: u64,
    pub signatures: Vec<(u32, Signature)>,
}

/// What the sender remembers of the last [`Latest`] under one tag.
#[derive(Clone, Debug, Default)]
pub struct Sent {
    seq: Seq,
    policy_hash: Option<Hash>,
}

impl Sent {
    /// None unless the page has exactly one entry, which is later than the last one sent.
    pub fn shorten(&mut self, page: &Page) -> Option<Latest> {
        let [Run { time, count: 1, ref writes }] = page.runs[..] else { return None };
        let (before, head) = (page.left.size(), &page.head.item);
        if before < self.seq || !writes.starts_with(&head.ns.0) {
            return None;
        }
        let shared =
            subtrees(0, before).zip(subtrees(0, self.seq)).take_while(|(new, old)| new == old).count();
        let Statement { committee, generation, term, index, .. } = page.head.certificate.statement;
        let last = std::mem::replace(self, Self { seq: before + 1, policy_hash: Some(head.policy_hash) });
        Some(Latest {
            before,
            left: page.left.hashes()[shared..].to_vec(),
            time,
            write: writes.slice(head.ns.0.len()..),
            right: page.right.clone(),
            size: head.size,
            policy_hash: self.policy_hash.filter(|hash| last.policy_hash != Some(*hash)),
            head_time: head.time,
            position: page.head.position,
            proof: page.head.proof.clone(),
            committee,
            generation,
            term,
            index,
            signatures: page.head.certificate.signatures.clone(),
        })
    }
}

/// What the reader remembers of the last [`Latest`] under one tag.
#[derive(Clone, Debug, Default)]
pub struct Received {
    tree: Frontier,
    policy_hash: Hash,
}

impl Received {
    /// The whole page. Its roots are worked out from the rest, so a lie shows only in the certificate's signatures,
    /// which the caller must check.
    pub fn restore(&mut self, ns: NsId, latest: Latest) -> Result<Page, ProofError> {
        let Latest { time, right, size, position, proof, committee, generation, term, index, .. } = latest;
        let shared = (latest.before.count_ones() as usize).saturating_sub(latest.left.len());
        let hashes = self.tree.hashes().iter().copied().take(shared).chain(latest.left).collect();
        let left = Frontier::new(latest.before, hashes).ok_or(ProofError::BadEntries)?;
        let writes = Bytes::from([&ns.0[..], &latest.write].concat());
        let write: Write = decode(&writes).map_err(|_| ProofError::BadEntries)?;
        let mut tree = left.clone();
        tree.push(leaf_hash(latest.before + 1, time, &write.hash()));
        let root = tree.root_at(size, &right).ok_or(ProofError::BadEntries)?;
        let policy_hash = latest.policy_hash.unwrap_or(self.policy_hash);
        let item = Head { ns, size, root, policy_hash, time: latest.head_time };
        let root = proof.root(vec![(position, item.leaf())]).ok_or(ProofError::NotUnderRoot)?;
        let statement = Statement { committee, generation, term, index, root };
        let certificate = Arc::new(Certificate { statement, signatures: latest.signatures });
        *self = Self { tree, policy_hash };
        let runs = vec![Run { time, count: 1, writes }];
        Ok(Page { left, runs, right, head: Certified { item, position, proof, certificate } })
    }
}
