//! Replaces a node's key, as `keelway node rotate-key` does.

use crate::dice::ms;
use crate::trace::say;
use crate::world::{Failure, World};
use keelway_format::{Action, Change, PublicKey, Role, SecretKey};
use keelway_protocol::Draft;
use keelway_roster::Record;

impl World {
    /// The node's operator lists a new key for it, and does not wait.
    pub fn post_new_key(&mut self, user: usize, node: usize) {
        let key = self.hosts[node].next_key.take().map_or_else(|| self.new_key(), |(key, _)| key);
        let operator = self.operator_keys[node].clone();
        let (old, new, url) = (self.key_of(node), key.public(), self.cards[node].url.clone());
        say!(self, Story, "n{node}'s operator lists {new:?} as its next key");
        let grant = Action::change(Change::Grant { role: Role::Writer, keys: vec![new] });
        let [_, listing] = [grant, Record::NodeKey { old, new, url }.action()]
            .map(|action| self.send(user, Draft::new(self.roster.ns, &operator, action), ms(20_000)));
        self.hosts[node].next_key = Some((key, listing));
    }

    /// Restarts the node with its next key, if some node's roster has that. Returns whether it did.
    pub fn take_new_key(&mut self, node: usize) -> bool {
        let Some((key, _)) = &self.hosts[node].next_key else { return false };
        let mut books = self.hosts.iter().filter_map(|host| host.process.as_ref());
        let is_listed = books.any(|process| process.peers.contains(&key.public()));
        let listed = self.hosts[node].next_key.take_if(|_| is_listed);
        listed.map(|(key, _)| self.restart_as(node, key)).is_some()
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

    /// Whether a key has yet to start, or a former one still has a seat. Either is then a node that cannot answer.
    pub(crate) fn is_changing_a_key(&self) -> bool {
        let is_former = |key: PublicKey| self.node_with(key).is_none() && self.host_of(key).is_some();
        let has_former_seat = || {
            let replicas =
                self.nodes().filter_map(|node| self.status(node)).flat_map(|status| status.replicas);
            replicas.flat_map(|replica| [replica.members, replica.outgoing]).flatten().any(is_former)
        };
        self.hosts.iter().any(|host| host.next_key.is_some())
            || (self.hosts.iter().any(|host| !host.former_keys.is_empty()) && has_former_seat())
    }

    /// The node that runs under this key, or has before.
    pub fn host_of(&self, key: PublicKey) -> Option<usize> {
        let had_it = |host: &crate::host::Host| host.former_keys.iter().any(|former| former.public() == key);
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
