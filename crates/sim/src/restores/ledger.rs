//! The judge. Each era of a namespace has one log, which must hold all that clients saw in that era, and all that the
//! recovery which began it was given.

use super::Verdict;
use super::copies::Copy;
use super::seats::{Seats, era_at, is_most, nodes_of};
use crate::dice::ms;
use crate::world::{Failure, World};
use keelway_format::{Action, Change, Decree, Era, Hash, NsId, Prefix, PublicKey, Seq, Write};
use keelway_marks::mark;
use keelway_protocol::{Draft, Id, Outcome, Written};
use std::collections::{BTreeMap, BTreeSet};

/// A write without an outcome, and what was so when it was sent.
struct Sent {
    id: Id,
    /// The node, unless the client chooses.
    via: Option<usize>,
    signed_era: Era,
    begun_era: Era,
    /// The era in which its key's revocation had been saved.
    revoked_in: Option<Era>,
}

#[derive(Default)]
pub struct Ledger {
    logs: BTreeMap<(NsId, Era), BTreeMap<Seq, Hash>>,
    /// The first entry that each reader was told an era lacks.
    undone: BTreeSet<(NsId, Era, Seq, Hash)>,
    /// The highest era that the stewards have signed for.
    pub signed_era: Era,
    /// The decrees for which some node has been told to forget or load.
    pub begun: Vec<Decree>,
    /// The node that the plan of an era has never heard of, since its operator forgot it.
    pub forgotten: BTreeMap<Era, usize>,
    /// The eras for which each owner has signed a `Resume`.
    resumed: BTreeSet<(NsId, Era)>,
    revoked: BTreeMap<PublicKey, Era>,
    /// By user.
    open: BTreeMap<usize, Vec<Sent>>,
    /// The namespaces that have saved a write since this was cleared, each with the node that it went through.
    pub served: BTreeSet<(NsId, Option<usize>)>,
    pub receipts: u64,
    pub entries_read: u64,
}

impl Ledger {
    pub fn size(&self) -> u64 {
        self.logs.values().map(|log| log.len() as u64).sum()
    }

    pub fn era(&self, ns: NsId) -> Era {
        era_at(&self.begun, &Prefix::whole(ns))
    }

    pub fn last(&self, ns: NsId, era: Era) -> Seq {
        self.logs.get(&(ns, era)).and_then(|log| log.keys().next_back().copied()).unwrap_or(0)
    }

    /// A user that is bound to the node `via` is dismissed once all its writes have outcomes.
    pub fn send(&mut self, world: &mut World, user: usize, via: Option<usize>, draft: Draft) -> Id {
        if let Action::Change(change) = &draft.action
            && let Change::Resume { era, .. } = **change
        {
            self.resumed.insert((draft.ns, era));
        }
        let (begun_era, revoked_in) = (self.era(draft.ns), self.revoked.get(&draft.key.public()).copied());
        let id = world.send(user, draft, ms(8_000));
        self.open.entry(user).or_default().push(Sent {
            id,
            via,
            signed_era: self.signed_era,
            begun_era,
            revoked_in,
        });
        id
    }

    pub fn is_waiting(&self, world: &World) -> bool {
        self.open.values().flatten().any(|sent| world.written(sent.id).is_none())
    }

    /// Enters the receipts that have come.
    pub fn collect(&mut self, world: &mut World, seats: &Seats) -> Verdict {
        for (user, mut open) in std::mem::take(&mut self.open) {
            let is_bound = open.iter().all(|sent| sent.via.is_some());
            for sent in open.extract_if(.., |sent| world.written(sent.id).is_some()) {
                if let Some(Written {
                    outcome: Outcome::Saved(seq),
                    write: Some(write),
                    receipt: Some(receipt),
                    ..
                }) = world.written(sent.id)
                {
                    let era = receipt.certificate().statement.era();
                    self.judge_receipt(world, seats, &sent, write, (era, *seq))?;
                }
            }
            if !open.is_empty() {
                self.open.insert(user, open);
            } else if is_bound {
                world.dismiss(user);
            }
        }
        Ok(())
    }

    fn judge_receipt(
        &mut self,
        world: &World,
        seats: &Seats,
        sent: &Sent,
        write: &Write,
        (era, seq): (Era, Seq),
    ) -> Verdict {
        let ns = write.body.ns;
        let fail = |how| Err(Failure::Misnumbered { ns, era, seq, how });
        let is_new = era > 0 && era <= sent.signed_era && !matches!(write.body.action, Action::Create(_));
        if is_new && !self.resumed.contains(&(ns, era)) {
            return fail("is given before the owner has resumed");
        } else if sent.revoked_in.is_some_and(|revoked_in| revoked_in <= era) {
            return fail("is a revoked key's");
        } else if era < sent.begun_era {
            // The fourth limit excuses only a majority that the stewards have named lost, or never knew of.
            let lost = |decree: &Decree| {
                let forgotten = self.forgotten.get(&decree.era).copied();
                nodes_of(world, decree.lost.iter().copied()).into_iter().chain(forgotten).collect()
            };
            let mut sets = seats.ever.iter().filter(|(prefix, of, _)| *of == era && prefix.covers(ns));
            if !sets.any(|(_, _, set)| {
                self.begun.iter().any(|decree| decree.era > era && is_most(&lost(decree), set))
            }) {
                return fail("is given by a committee that had been replaced");
            }
            mark("sim.lost_majority_ran_on");
        } else {
            self.served.insert((ns, sent.via));
        }
        if let Action::Change(change) = &write.body.action
            && let Change::Revoke { keys, .. } | Change::Withdraw { keys, .. } = &**change
        {
            keys.iter().for_each(|key| _ = self.revoked.entry(*key).or_insert(era));
        }
        self.receipts += 1;
        (seq..)
            .take(write.body.action.entries() as usize)
            .try_for_each(|seq| self.enter(ns, era, seq, write.hash()))
    }

    pub fn undo(&mut self, ns: NsId, era: Era, seq: Seq, write: Hash) -> Verdict {
        self.undone.insert((ns, era, seq, write));
        let known = self.logs.get(&(ns, era)).and_then(|log| log.get(&seq)).copied();
        known.map_or(Ok(()), |known| self.enter(ns, era, seq, known))
    }

    pub fn enter(&mut self, ns: NsId, era: Era, seq: Seq, write: Hash) -> Verdict {
        if self.undone.contains(&(ns, era, seq, write)) {
            return Err(Failure::Misnumbered {
                ns,
                era,
                seq,
                how: "remains, though a reader was told to undo it",
            });
        }
        let is_same = *self.logs.entry((ns, era)).or_default().entry(seq).or_insert(write) == write;
        if is_same {
            Ok(())
        } else {
            Err(Failure::Misnumbered { ns, era, seq, how: "is two different writes" })
        }
    }

    /// The era must keep each of these copies that has the latest `Resume`. A lone creation may have been repeated.
    pub fn owe(&mut self, ns: NsId, era: Era, copies: &[Copy]) -> Verdict {
        let resumed = copies.iter().map(|copy| copy.resumed).max();
        let owed = copies.iter().filter(|copy| Some(copy.resumed) == resumed && copy.size > 1);
        owed.flat_map(|copy| &copy.writes).try_for_each(|(seq, write)| self.enter(ns, era, *seq, *write))
    }

    /// The era must also keep the saved writes that follow the longest of these copies on its node's disk.
    pub fn owe_tails(&mut self, ns: NsId, era: Era, copies: &[Copy]) -> Verdict {
        let (former, best) = (self.era(ns), copies.iter().map(|copy| (copy.resumed, copy.size)).max());
        let saved = self.logs.get(&(ns, former)).cloned().unwrap_or_default();
        for copy in copies.iter().filter(|copy| Some((copy.resumed, copy.size)) == best && copy.size > 1) {
            let is_next =
                |((seq, write), next): &((&Seq, &Hash), Seq)| *seq == next && saved.get(seq) == Some(write);
            for ((seq, write), _) in
                copy.unsettled.range(copy.size + 1..).zip(copy.size + 1..).take_while(is_next)
            {
                mark("sim.saved_write_is_in_a_tail");
                self.enter(ns, era, *seq, *write)?;
            }
        }
        Ok(())
    }

    /// Whether the copy is the whole log of the namespace's present era, as far as anybody has seen that.
    pub fn is_held_by(&self, ns: NsId, copy: &Copy) -> bool {
        let (era, log) = (self.era(ns), self.logs.get(&(ns, self.era(ns))));
        let agrees =
            |(seq, write): (&Seq, &Hash)| log.and_then(|log| log.get(seq)).is_none_or(|known| known == write);
        copy.size >= self.last(ns, era) && copy.writes.iter().all(agrees)
    }
}
