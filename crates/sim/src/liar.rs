//! Members, relays, gateways and whole committees that lie.
//!
//! Consensus here does not survive a member that lies freely, so a member tells only the lies that its
//! peers claim to see through. A relay or gateway may say anything. A whole committee's lie cannot be stopped,
//! but a client that is told both stories must say so.

use crate::dice::Source;
use crate::script::App;
use crate::trace::say;
use crate::world::{Failure, PATIENCE, World};
use borsh::BorshDeserialize;
use keelway_core::{Input, PeerMessage};
use keelway_format::wire::Reply;
use keelway_format::{
    Certificate, Frontier, Hash, Item, ItemTree, Member, Page, Prefix, Purpose, Statement, decode, encode,
};
use keelway_protocol::{Question, ReadError};
use keelway_raft::{Config, Entry, Message};
use std::sync::Arc;

/// The share of a lying node's messages that carry a lie.
const LIE_CHANCE: f64 = 0.3;

/// A Raft message as it stands on the wire: two kinds, which are 0, around its committee, sender and receiver.
type RaftWire = (u8, Prefix, Member, Member, (keelway_format::Era, u8), Message<Member>);

/// A Raft message on its way between two nodes.
#[derive(Debug)]
pub struct Overheard {
    pub from: usize,
    pub to: usize,
    pub committee: Prefix,
    pub message: Message<Member>,
}

fn raft_wire(bytes: &[u8]) -> Option<RaftWire> {
    decode::<RaftWire>(bytes).ok().filter(|wire| (wire.0, wire.4.1) == (0, 0))
}

/// Whether it is a live page or a range.
pub(crate) fn is_for_readers(message: &PeerMessage) -> bool {
    message.live().is_some() || (message.is_bulk() && message.busy_instead().is_some())
}

impl Overheard {
    pub(crate) fn parse(from: usize, to: usize, bytes: &[u8]) -> Option<Self> {
        let first = decode::<PeerMessage>(bytes).ok()?.parts().into_iter().next()?;
        raft_wire(&encode(&first)).map(|(_, committee, .., message)| Self { from, to, committee, message })
    }

    /// Those of an append.
    pub fn entries(&self) -> &[Entry<Member>] {
        if let Message::Append { entries, .. } = &self.message { entries } else { &[] }
    }
}

impl World {
    /// A lying leader may send a false append ahead of the true one in `bytes`.
    pub(crate) fn lie_as_member(&mut self, from: usize, to: usize, bytes: &[u8]) {
        if !(self.hosts[from].lies_as_member && self.dice.of(Source::Lies(from)).chance(LIE_CHANCE)) {
            return;
        }
        let Some(mut wire) = raft_wire(bytes) else { return };
        let Message::Append { term, prev_index, prev_term, entries, commit, .. } = &mut wire.5 else {
            return;
        };
        let entry = |term, config| Entry { term, config, data: Default::default() };
        match self.dice.of(Source::Lies(from)).below(4) {
            0 => *term = self.dice.of(Source::Lies(from)).pick(&[*term + (1 << 39), u64::MAX]),
            1 => entries.push(entry(*term + 1, None)),
            2 => entries.push(entry(*term, Some(Box::new(Config::default())))),
            _ => {
                let committed = self.replica(to, wire.1).map_or(0, |replica| replica.commit);
                (*prev_index, *prev_term, *commit) = (0, 0, 0);
                *entries = vec![entry(0, None); committed as usize];
            }
        }
        say!(self, Messages, "n{from} lies to n{to}: {:?}", wire.5);
        self.feed(to, Input::Peer(self.key_of(from), decode(&encode(&wire)).expect("it has the same form")));
    }

    /// A lying relay may flip a bit of the page that it passes on. Only some of a member's pages are checked.
    pub(crate) fn lie_as_relay(&mut self, node: usize, message: &PeerMessage, bytes: &mut [u8]) {
        let host = &self.hosts[node];
        if host.lies_as_relay && message.is_relayed() && self.dice.of(Source::Lies(node)).chance(LIE_CHANCE) {
            // The first two bytes say what kind of message it is.
            self.flip_bit::<PeerMessage>(node, bytes, 2);
        }
    }

    /// A lying gateway may flip any bit of a reply. Returns whether it tried.
    pub(crate) fn lie_as_gateway(&mut self, node: usize, bytes: &mut [u8]) -> bool {
        let lies = self.hosts[node].lies_as_gateway && self.dice.of(Source::Lies(node)).chance(LIE_CHANCE);
        if lies {
            self.flip_bit::<Reply>(node, bytes, 0);
        }
        lies
    }

    /// Flips a bit at or after `from`, unless the bytes would then be no `T`.
    fn flip_bit<T: BorshDeserialize>(&mut self, node: usize, bytes: &mut [u8], from: usize) {
        let dice = self.dice.of(Source::Lies(node));
        let (at, bit) = (from + dice.below(bytes.len() - from), 1 << dice.below(8));
        bytes[at] ^= bit;
        if decode::<T>(bytes).is_err() {
            bytes[at] ^= bit;
        }
    }

    /// Tells a new client the namespace's head, and then another of the same size, which its committee signs.
    pub(crate) fn show_fork(&mut self, app: &App) -> Result<(), Failure> {
        let user = self.user(&Vec::from_iter(self.nodes()), true);
        if self.ask(user, app, Question::Head, PATIENCE)?.is_err() {
            return Ok(());
        }
        self.tell("a whole committee signs a second history");
        self.users[user].is_shown_forks = true;
        match self.ask(user, app, Question::Head, PATIENCE)? {
            Err(ReadError::Fork(_)) => Ok(()),
            _ => Err(Failure::Unexpected("a client that is shown two histories says so")),
        }
    }

    /// A page with no entries, of another history, under the signatures of the same members.
    pub(crate) fn forked(&self, page: &Page) -> Page {
        let hashes = page.left.hashes().iter().map(|_| Hash([7; 32])).collect();
        let left = Frontier::new(page.left.size(), hashes).expect("it has as many hashes");
        let (mut head, real) = (page.head.clone(), &page.head.certificate);
        head.item.root = left.root_at(head.item.size, &page.right).expect("it has the same shape");
        let items = ItemTree::new(vec![head.item.leaf()]);
        let statement = Statement { root: items.root(), ..real.statement };
        let (was, is) = (real.statement.digest(self.network), statement.digest(self.network));
        let sign_again = |&(number, signature)| {
            let mut keys = self.hosts.iter().flat_map(|host| host.former_keys.iter().chain([&host.key]));
            let signer = keys.find(|key| key.sign(Purpose::Batch, &was) == signature).expect("a node signed");
            (number, signer.sign(Purpose::Batch, &is))
        };
        let signatures = real.signatures.iter().map(sign_again).collect();
        (head.position, head.proof) = (0, items.prove([0]));
        head.certificate = Arc::new(Certificate { statement, signatures });
        Page { left, runs: Vec::new(), right: page.right.clone(), head }
    }
}
