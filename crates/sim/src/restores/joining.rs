//! Nodes that are not among the founders. A recovered roster, or their own old disks, may not list them.

use super::{NODES, Run, Verdict};
use crate::dice::ms;
use crate::trace::say;
use crate::world::Failure;
use keelway_core::Command;
use keelway_format::{Entry, NsId, PublicKey, decode};
use keelway_marks::mark;
use keelway_protocol::{self as protocol, Draft, Read};
use keelway_roster::Record;

fn lists(entries: &[Entry], node: PublicKey) -> bool {
    let mut records = entries.iter().filter_map(|entry| decode::<Record>(entry.write.payload()?).ok());
    records.any(|record| matches!(record, Record::Node(card) if card.key == node))
}

impl Run {
    /// The operator adds the node if the roster lacks it. A node that does not know itself to be listed then reads the
    /// roster as a client, as its driver would. Returns whether the roster answered.
    pub(super) fn join(&mut self, node: usize) -> Result<bool, Failure> {
        let founders = Vec::from_iter((0..NODES).filter(|one| !self.world.plan.latecomers.contains(one)));
        let mut ways = self.dice.shuffled(self.present());
        ways.sort_by_key(|way| !founders.contains(way));
        let (user, roster) = (self.world.user(&ways, false), self.world.network);
        let mut read = self.read_roster(user, roster)?;
        if read.as_ref().is_some_and(|(entries, _)| !lists(entries, self.world.key_of(node))) {
            mark("sim.node_is_added");
            self.added.insert(node);
            say!(self.world, Story, "-- n{node} is added to the roster");
            let card = Record::Node(Box::new(self.world.cards[node].clone())).action();
            let sent =
                self.world.send(user, Draft::new(roster, &self.world.operator_keys[node], card), ms(5_000));
            self.world.await_outcome(sent)?;
            read = self.read_roster(user, roster)?;
        }
        self.world.dismiss(user);
        let Some((entries, root)) = read.filter(|(entries, _)| lists(entries, self.world.key_of(node)))
        else {
            return Ok(false);
        };
        if self.world.status(node).is_some_and(|status| !status.listed) {
            self.world.command(node, Command::ReplaceRoster(entries, Some(root)));
        }
        Ok(true)
    }

    fn read_roster(
        &mut self,
        user: usize,
        roster: NsId,
    ) -> Result<Option<(Vec<Entry>, keelway_format::Hash)>, Failure> {
        let id = self.world.call(user, protocol::Command::Read(Read::new(roster).from(1)));
        self.world.run_until(ms(5_000), |world| world.reading(id).end.is_some())?;
        let reading = self.world.reading(id);
        let head = reading.head.as_ref().filter(|_| reading.end == Some(Ok(())));
        let read = head.map(|head| (reading.entries.clone(), head.item.root));
        self.world.cancel(id);
        Ok(read)
    }

    /// Returns whether the roster answered for each latecomer that is present.
    pub(super) fn try_joining_all(&mut self) -> Result<bool, Failure> {
        for node in self.world.plan.latecomers.clone() {
            if !self.outage.away.contains(&node) && !self.join(node)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub(super) fn join_all(&mut self) -> Verdict {
        match self.try_joining_all()? || self.try_joining_all()? {
            true => Ok(()),
            false => Err(self.world.stuck("a node cannot be added to the roster")),
        }
    }
}
