//! Replaces a node's key, as `keelway node rotate-key` does.

use crate::dice::ms;
use crate::driver::Process;
use crate::host::Host;
use crate::trace::say;
use crate::world::{Event, Failure, World};
use keelway_format::{Action, Change, PublicKey, Role, SecretKey};
use keelway_marks::{mark, rule};
use keelway_protocol::Draft;
use keelway_roster::{Record, version::V0_7};
use std::time::Duration;

/// As in the node's driver.
const NEXT_KEY_CHECK: Duration = ms(5_000);

impl World {
    /// The node's operator lists a new key for it, and does not wait.
    pub fn post_new_key(&mut self, user: usize, node: usize) {
        if self.hosts[node].next_key.is_none() {
            self.after(NEXT_KEY_CHECK, Event::LookAtKey(node));
        }
        let key = self.hosts[node].next_key.take().map_or_else(|| self.new_key(), |(key, _)| key);
        let operator = self.operator_keys[node].clone();
        let (old, new, url) = (self.key_of(node), key.public(), self.cards[node].url.clone());
        say!(self, Story, "n{node}'s operator lists {new:?} as its next key");
        let grant = Action::change(Change::Grant { role: Role::Writer, keys: vec![new] });
        let [_, listing] = [grant, Record::NodeKey { old, new, url }.action()]
            .map(|action| self.send(user, Draft::new(self.roster.ns, &operator, action), ms(20_000)));
        self.hosts[node].next_key = Some((key, listing));
    }

    pub fn next_key_of(&self, node: usize) -> Option<PublicKey> {
        self.hosts[node].next_key.as_ref().map(|(key, _)| key.public())
    }

    /// Restarts the node with its next key, if some node's roster has that. Returns whether it did.
    pub fn take_new_key(&mut self, node: usize) -> bool {
        let Some((key, _)) = &self.hosts[node].next_key else { return false };
        let mut books = self.hosts.iter().filter_map(|host| host.process.as_ref());
        let is_listed = books.any(|process| process.peers.contains(&key.public()));
        let listed = self.hosts[node].next_key.take_if(|_| is_listed);
        listed.map(|(key, _)| self.restart_as(node, key)).is_some()
    }

    /// As the node's driver, it takes a next key that nobody has put in place, once the present one is refused.
    pub(crate) fn look_at_key(&mut self, node: usize) {
        let Host { process, next_key: Some((key, _)), .. } = &self.hosts[node] else { return };
        let is_spent = |process: &Process| {
            process.frozen.is_none() && process.node.status(self.clock(node)).key_is_spent
        };
        if process.as_ref().is_some_and(is_spent) && rule("node.spent_keys_give_way") {
            mark("sim.node_takes_its_next_key_itself");
            let key = key.clone();
            self.hosts[node].next_key = None;
            self.restart_as(node, key);
        } else {
            self.after(NEXT_KEY_CHECK, Event::LookAtKey(node));
        }
    }

    /// Both steps, through the node `via`.
    pub fn rotate_key(&mut self, node: usize, via: usize) -> Result<(), Failure> {
        let user = self.user(&[via], false);
        self.post_new_key(user, node);
        let (_, listing) = self.hosts[node].next_key.as_ref().expect("it was just posted");
        self.await_outcome(*listing)?;
        self.insist("the new key is listed", |world| world.take_new_key(node))
    }

    pub fn restart_as(&mut self, node: usize, key: SecretKey) {
        self.kill(node);
        say!(self, Story, "n{node} is now {:?}", key.public());
        (self.keys[node], self.cards[node].key) = (key.public(), key.public());
        let host = &mut self.hosts[node];
        host.former_keys.push(std::mem::replace(&mut host.key, key));
        self.start(node);
    }

    /// Whether a replica has a former key among its voters, and no majority of others that are not gated. Only from
    /// version 13 on can it start without a vouch, and `status` asks for one until then.
    pub(crate) fn lacks_a_former_key_before_the_raise(&self) -> bool {
        let is_former = |key: &PublicKey| self.node_with(*key).is_none() && self.host_of(*key).is_some();
        let is_short = |committee: &str, half: &[PublicKey]| {
            let seats =
                half.iter().filter_map(|key| self.status(self.node_with(*key)?)).flat_map(|it| it.replicas);
            let ungated = seats.filter(|seat| seat.committee == committee && !seat.gated).count();
            half.iter().any(is_former) && 2 * ungated <= half.len()
        };
        let rotated = self.hosts.iter().any(|host| !host.former_keys.is_empty());
        let statuses = self.nodes().filter(|_| rotated).filter_map(|node| self.status(node));
        let mut replicas = statuses.filter(|it| it.network_version < V0_7).flat_map(|it| it.replicas);
        let lacks = replicas
            .any(|one| is_short(&one.committee, &one.members) || is_short(&one.committee, &one.outgoing));
        if lacks {
            mark("sim.key_change_needs_a_vouch_before_the_raise");
        }
        lacks
    }

    /// The node that runs under this key, or has before.
    pub fn host_of(&self, key: PublicKey) -> Option<usize> {
        let had_it = |host: &Host| host.former_keys.iter().any(|former| former.public() == key);
        self.node_with(key).or_else(|| self.hosts.iter().position(had_it))
    }

    /// The stewards give the node's operator a new key, through the node `via`. Returns the former one.
    pub fn rotate_operator(&mut self, node: usize, via: usize) -> Result<SecretKey, Failure> {
        let (old, new, user) = (self.operator_keys[node].clone(), self.new_key(), self.user(&[via], false));
        say!(self, Story, "n{node}'s operator is now {:?}", new.public());
        for action in keelway_roster::succession(old.public(), new.public()) {
            self.save(user, self.roster.ns, &self.roster.owner.clone(), action)?;
        }
        for theirs in
            self.nodes().filter(|other| self.cards[*other].operator == old.public()).collect::<Vec<_>>()
        {
            (self.operator_keys[theirs], self.cards[theirs].operator) = (new.clone(), new.public());
        }
        Ok(old)
    }
}
