//! Nodes that were out of reach restart, with no reboot, while most of their links are still down.

use super::{NODES, Run, Verdict};
use crate::dice::ms;
use crate::trace::say;
use crate::world::{Failure, PATIENCE};
use keelway_marks::mark;
use keelway_protocol::{Draft, Outcome, Written};

impl Run {
    /// They reach one node that holds every decree, so they must save nothing in an era that is over.
    pub(super) fn restart_behind_a_partial_cut(&mut self) -> Verdict {
        let away =
            Vec::from_iter(self.outage.away.iter().copied().filter(|node| self.world.is_running(*node)));
        let is_informed = |node: &usize| {
            let directory = self.world.hosts[*node].process.as_ref().map(|process| process.node.directory());
            directory.is_some_and(|known| self.ledger.begun.iter().all(|one| known.decree(one.era).is_some()))
        };
        // They may never have heard of a latecomer.
        let known = self.present().into_iter().filter(|node| !self.world.plan.latecomers.contains(node));
        let informed = Vec::from_iter(known.filter(is_informed));
        if away.is_empty() || informed.is_empty() || self.ledger.begun.is_empty() {
            return Ok(());
        }
        let reached = self.dice.pick(&informed);
        mark("sim.lost_nodes_restart_behind_a_cut");
        say!(self.world, Story, "-- {away:?} restart, and reach only n{reached}");
        away.iter().for_each(|node| self.world.kill(*node));
        self.mend();
        // It is time enough for their peers to shut out those that are retired.
        self.wait(self.world.plan.tuning.repair.review_every * 4)?;
        self.world.lose_waiting();
        self.world.mend();
        let others = Vec::from_iter((0..NODES).filter(|node| *node != reached && !away.contains(node)));
        self.world.cut(&away, &others);
        // A stray delay on a slow link can take ten seconds, for which that node is out of reach.
        let stray = std::mem::take(&mut self.world.plan.stray);
        for node in &away {
            self.world.slow_down(reached, *node, self.dice.up_to(ms(300)));
            self.world.start(*node);
        }
        let mut writes = Vec::new();
        for app in self.owners.iter().map(|owner| &owner.app) {
            let (via, draft) = (self.dice.pick(&away), Draft::data(app.ns, &app.owner, "a bid"));
            let user = self.world.user(&[via], false);
            writes.push((app.ns, self.ledger.send(&mut self.world, user, Some(via), draft)));
        }
        self.world.run_until(PATIENCE, |world| !self.ledger.is_waiting(world))?;
        self.world.plan.stray = stray;
        for (ns, id) in writes {
            if let Some(Written { outcome: Outcome::Saved(seq), receipt: Some(receipt), .. }) =
                self.world.written(id)
                && let era = receipt.certificate().statement.era()
                && era < self.ledger.era(ns)
            {
                return Err(Failure::Misnumbered {
                    ns,
                    era,
                    seq: *seq,
                    how: "is given beside a node that holds the decree",
                });
            }
        }
        self.mend();
        self.wait(ms(0))
    }
}
