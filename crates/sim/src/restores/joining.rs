//! Nodes that are not among the founders. A recovered roster, or their own old disks, may not list them.

use super::{NODES, Nodes, Run, Verdict};
use crate::dice::ms;
use crate::trace::say;
use crate::world::Failure;
use keelway_core::Command;
use keelway_format::{Action, Change, Entry, NsId, Role};
use keelway_marks::mark;
use keelway_protocol::{self as protocol, Draft, Read};

impl Run {
    pub(super) fn may_be_unlisted(&self) -> Nodes {
        self.world.plan.latecomers.iter().chain(self.rotated.keys()).copied().collect()
    }

    fn lists(&self, entries: &[Entry], node: usize) -> bool {
        self.fold(entries).nodes.contains_key(&self.world.key_of(node))
    }

    /// The operator adds the node if the roster lacks it. A node that does not know itself to be listed then reads the
    /// roster as a client, as its driver would. Returns whether the roster answered.
    pub(super) fn join(&mut self, node: usize) -> Result<bool, Failure> {
        let founders = Vec::from_iter((0..NODES).filter(|one| !self.may_be_unlisted().contains(one)));
        let mut ways = self.dice.shuffled(self.present());
        ways.sort_by_key(|way| !founders.contains(way));
        let (user, roster) = (self.world.user(&ways, false), self.world.network);
        let mut read = self.read_roster(user, roster)?;
        if let Some((entries, _)) = read.as_ref().filter(|(entries, _)| !self.lists(entries, node)) {
            mark("sim.node_is_added");
            self.added.insert(node);
            say!(self.world, Story, "-- n{node} is added to the roster");
            let fold = self.fold(entries);
            if self.rotated.contains_key(&node) && fold.version() < self.world.plan.tuning.version {
                let raise = self.world.post_raise(user);
                self.world.await_outcome(raise)?;
            }
            if self.rotated.contains_key(&node) {
                let grant = Change::Grant { role: Role::Writer, keys: vec![self.world.key_of(node)] };
                let grant = Draft::new(roster, &self.world.operator_keys[node], Action::change(grant));
                let sent = self.world.send(user, grant, ms(5_000));
                self.world.await_outcome(sent)?;
            }
            let card = self.listing(node, &fold).action();
            let sent =
                self.world.send(user, Draft::new(roster, &self.world.operator_keys[node], card), ms(5_000));
            self.world.await_outcome(sent)?;
            read = self.read_roster(user, roster)?;
        }
        self.world.dismiss(user);
        let Some((entries, root)) = read.filter(|(entries, _)| self.lists(entries, node)) else {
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
        for node in self.may_be_unlisted() {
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
