//! Takes the second verdicts of copied writes out of the receipts that go to a client.
//!
//! One proof covers all of a connection's verdicts in a batch, and a client cannot check it if it has forgotten one of
//! those writes. So the gateway remembers what it has copied, and cuts the proof down to the verdicts that are news.

use crate::sessions::{Call, Open, Sessions};
use foldhash::HashMap;
use keelway_format::wire::Verdicts;
use keelway_format::{Hash, Item, NsId, Receipt};
use keelway_marks::{mark, rule};
use keelway_peer::{Session, What};
use std::collections::VecDeque;
use std::time::Duration;

/// A later verdict costs its client only a retry of the writes beside it.
const KEPT_FOR: Duration = Duration::from_secs(2);

/// What a receipt says of its write.
type Named = (NsId, Hash);

#[derive(Default)]
pub(crate) struct Twins {
    writes: HashMap<Call, Named>,
    by_age: VecDeque<(Duration, Call)>,
}

fn name(open: &Open) -> Option<Named> {
    let What::Write(write) = &open.ask.what else { return None };
    Some((write.body.ns, write.hash))
}

impl Twins {
    pub(super) fn add(&mut self, open: &Open, now: Duration) {
        if name(open).is_some_and(|named| self.writes.insert(open.call(), named).is_none()) {
            self.by_age.push_back((now, open.call()));
        }
    }

    pub(super) fn expire(&mut self, now: Duration) {
        while let Some((_, call)) = self.by_age.pop_front_if(|(at, _)| *at + KEPT_FOR <= now) {
            self.writes.remove(&call);
            if self.by_age.is_empty() {
                *self = Self::default();
            }
        }
    }

    /// The writes that these verdicts are for, if one of them was copied and all are known.
    pub fn name_all(&self, session: Session, batch: &Verdicts, sessions: &Sessions) -> Option<Vec<Named>> {
        let calls = batch.verdicts.iter().map(|one| (session, one.tag));
        if self.writes.is_empty() || !calls.clone().any(|call| self.writes.contains_key(&call)) {
            return None;
        }
        calls.map(|call| sessions.get(call).and_then(name).or(self.writes.get(&call).copied())).collect()
    }
}

/// Leaves only the verdicts at these ascending positions.
pub(crate) fn keep_only(batch: &mut Verdicts, positions: &[u32], writes: Vec<Named>) {
    if [0, batch.verdicts.len()].contains(&positions.len()) || !rule("gateway.second_verdicts_are_cut_out") {
        return;
    }
    let is_kept = |position| positions.binary_search(&position).is_ok();
    let leaves = batch.verdicts.iter().zip(writes);
    let leaves =
        leaves.map(|(one, (ns, write))| (one.position, Receipt { ns, write, verdict: one.verdict }.leaf()));
    if let Some(proof) = batch.proof.narrow_to(leaves, is_kept) {
        mark("gateway.second_verdict_cut_out");
        batch.proof = proof;
        batch.verdicts.retain(|one| is_kept(one.position));
    }
}
