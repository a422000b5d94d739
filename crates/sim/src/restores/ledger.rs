//! The writes that the present history must hold, each at its number.

use super::Verdict;
use super::recovery::knows_a_lost_charter;
use crate::dice::ms;
use crate::script::App;
use crate::world::{Failure, World};
use keelway_format::{Hash, NsId, Seq};
use keelway_protocol::{Draft, Id, Outcome, Written};
use std::collections::{BTreeMap, BTreeSet};

pub type Kept = BTreeMap<(NsId, Seq), Hash>;

#[derive(Default)]
pub struct Ledger {
    pub kept: Kept,
    /// The writes without an outcome, by user. Each user is new, since a client holds a network to what it has seen.
    open: BTreeMap<usize, Vec<Id>>,
    /// The namespaces that have saved a write since this was cleared, each with the node that it went through.
    pub served: BTreeSet<(NsId, usize)>,
    gateways: BTreeMap<usize, usize>,
    pub receipts: u64,
    pub entries_read: u64,
}

impl Ledger {
    pub fn write(&mut self, world: &mut World, node: usize, app: &App, count: usize) {
        let user = world.user(&[node], false);
        // A lost charter spreads, and a node that has it hands out chains that fit no certificate: a known issue.
        if world.nodes().any(|node| knows_a_lost_charter(world, node)) {
            world.expect_lies(user);
        }
        let send = |at| world.send(user, Draft::data(app.ns, &app.owner, format!("{user}.{at}")), ms(8_000));
        self.open.insert(user, (0..count).map(send).collect());
        self.gateways.insert(user, node);
    }

    pub fn is_waiting(&self, world: &World) -> bool {
        self.open.values().flatten().any(|id| world.written(*id).is_none())
    }

    /// Enters the receipts that have come.
    pub fn collect(&mut self, world: &mut World) -> Verdict {
        for (user, mut ids) in std::mem::take(&mut self.open) {
            for id in ids.extract_if(.., |id| world.written(*id).is_some()) {
                if let Some(Written { outcome: Outcome::Saved(seq), write: Some(write), .. }) =
                    world.written(id)
                {
                    self.enter(write.body.ns, *seq, write.hash())?;
                    self.served.insert((write.body.ns, self.gateways[&user]));
                    self.receipts += 1;
                }
            }
            if ids.is_empty() {
                world.dismiss(user);
            } else {
                self.open.insert(user, ids);
            }
        }
        Ok(())
    }

    /// A receipt that is still on its way may be of the history that is about to be lost.
    pub fn give_up(&mut self, world: &mut World) {
        std::mem::take(&mut self.open).into_keys().for_each(|user| world.dismiss(user));
    }

    fn enter(&mut self, ns: NsId, seq: Seq, write: Hash) -> Verdict {
        let is_same = *self.kept.entry((ns, seq)).or_insert(write) == write;
        if is_same { Ok(()) } else { Err(Failure::Lost { ns, seq, how: "has been given to another write" }) }
    }

    /// Reads the whole log through `node`. What a reader has seen must be kept too.
    pub fn audit(&mut self, world: &mut World, node: usize, app: &App) -> Verdict {
        let user = world.user(&[node], false);
        let log = world.final_log(user, app)?;
        world.dismiss(user);
        self.entries_read += log.len() as u64;
        log.iter().try_for_each(|entry| self.enter(app.ns, entry.seq, entry.write.hash()))?;
        let mut missing = self.kept.range((app.ns, log.len() as Seq + 1)..=(app.ns, Seq::MAX));
        missing.next().map_or(Ok(()), |(&(ns, seq), _)| Err(Failure::Lost { ns, seq, how: "is gone" }))
    }

    /// How many entries of `ns` the node's index holds, from the first on, just as they were saved.
    pub fn held_by(&self, world: &World, node: usize, ns: NsId) -> Seq {
        let holds = |&(&(_, seq), hash): &(&(NsId, Seq), &Hash)| {
            let runs = keelway_store::read_runs(&world.hosts[node].disk, ns, seq, seq, 1).unwrap_or_default();
            runs.iter().flat_map(|run| run.decode().unwrap_or_default()).any(|write| write.hash() == *hash)
        };
        self.kept.range((ns, 1)..=(ns, Seq::MAX)).take_while(holds).last().map_or(0, |((_, seq), _)| *seq)
    }

    pub fn last(&self, ns: NsId) -> Seq {
        self.kept.range((ns, 1)..=(ns, Seq::MAX)).next_back().map_or(0, |((_, seq), _)| *seq)
    }
}
