//! Messages between nodes, by their kinds, for scripts that count, hold up or forge them.
//!
//! The node keeps its message types to itself. So the kinds are found as a peer would find them, from what decodes,
//! and a new kind shows up here by itself.

use crate::trace::say;
use crate::world::World;
use borsh::BorshSerialize;
use keelway_core::{Input, PeerMessage};
use keelway_format::{Era, Member, Prefix, decode, encode};
use std::sync::LazyLock;

/// No kind's shortest message is longer than this.
const LONGEST_BLANK: usize = 1024;

/// A committee, and the sender and receiver among its members.
pub type Envelope = (Prefix, Member, Member);

#[derive(Debug)]
pub struct Kind {
    /// The variant's name, such as `Signed` or `Ping`.
    pub name: String,
    outer: u8,
    has_envelope: bool,
    inner: Option<u8>,
}

/// Every kind of message between nodes. Raft's count as one.
pub static KINDS: LazyLock<Vec<Kind>> = LazyLock::new(|| {
    let mut kinds = Vec::new();
    for outer in 0..=u8::MAX {
        let kind = |has_envelope, inner| Kind { name: String::new(), outer, has_envelope, inner };
        let Some(text) = kind(false, None).describe() else { continue };
        let (name, has_envelope) = (first_word(&text), text.contains("(Envelope {"));
        if !["Member", "ToMember", "Gateway"].contains(&name) {
            kinds.push(Kind { name: name.into(), ..kind(has_envelope, None) });
            continue;
        }
        for kind in (0..=u8::MAX).map(|inner| kind(has_envelope, Some(inner))) {
            let Some(text) = kind.describe() else { break };
            let (_, rest) =
                text.split_once(if has_envelope { "era: 0 }, " } else { "(" }).expect("it is nested");
            kinds.push(Kind { name: first_word(rest).into(), ..kind });
        }
    }
    kinds
});

fn first_word(text: &str) -> &str {
    text.split(|letter: char| !letter.is_alphabetic()).next().unwrap_or_default()
}

fn blank_envelope() -> Envelope {
    let member = Member { number: 0, node: Default::default(), disk: keelway_format::DiskId([0; 16]) };
    (Prefix::default(), member, member)
}

impl Kind {
    pub fn named(name: &str) -> &'static Self {
        KINDS.iter().find(|kind| kind.name == name).unwrap_or_else(|| panic!("no message is called {name}"))
    }

    /// The kind of an encoded message, and what follows its tags and envelope.
    pub(crate) fn split(bytes: &[u8]) -> (&'static Self, &[u8]) {
        let mut kinds = KINDS.iter().filter(|kind| kind.outer == bytes[0]).peekable();
        let mut rest = &bytes[1..];
        if kinds.peek().is_some_and(|kind| kind.has_envelope) {
            <(Envelope, Era) as borsh::BorshDeserialize>::deserialize(&mut rest).expect("it was encoded");
        }
        let kind =
            kinds.find(|kind| kind.inner.is_none_or(|inner| inner == rest[0])).expect("it was encoded");
        (kind, &rest[usize::from(kind.inner.is_some())..])
    }

    /// A message of this kind. The envelope is left out if the kind has none.
    fn message(&self, envelope: Envelope, body: &[u8]) -> Option<PeerMessage> {
        let envelope = if self.has_envelope { encode(&(envelope, Era::default())) } else { Vec::new() };
        decode(&[&[self.outer], &envelope[..], self.inner.as_slice(), body].concat()).ok()
    }

    /// The same for a kind that has no envelope, with its fields.
    pub(crate) fn with(&self, fields: impl BorshSerialize) -> PeerMessage {
        self.message(blank_envelope(), &encode(&fields)).expect("the fields fit the kind")
    }

    /// The body whose every field is zero or empty.
    pub fn blank(&self) -> Option<Vec<u8>> {
        (0..LONGEST_BLANK).map(|len| vec![0; len]).find(|body| self.message(blank_envelope(), body).is_some())
    }

    fn describe(&self) -> Option<String> {
        let text = format!("{:?}", self.message(blank_envelope(), &self.blank()?)?);
        text.strip_prefix("PeerMessage(").map(String::from)
    }
}

/// A message that one node has sent to another.
#[derive(Clone, Debug)]
pub struct Letter {
    pub from: usize,
    pub to: usize,
    pub kind: &'static str,
    /// What follows its tags and envelope.
    pub body: Vec<u8>,
}

impl Letter {
    /// Whether it is of this kind, or stands for several messages of which one is.
    pub fn holds(&self, kind: &str) -> bool {
        let message = Kind::named(self.kind).message(blank_envelope(), &self.body);
        self.kind == kind
            || message.is_some_and(|message| message.parts().iter().any(|part| name_of(part) == kind))
    }
}

fn name_of(message: &PeerMessage) -> &'static str {
    &Kind::split(&encode(message)).0.name
}

impl World {
    /// The messages that nodes have sent since the last call. The first call starts the record.
    pub fn take_letters(&mut self) -> Vec<Letter> {
        self.letters.replace(Vec::new()).unwrap_or_default()
    }

    /// The parts of a message that stands for several, if its sender withholds one of those.
    pub(crate) fn parts_to_sift(&self, from: usize, message: &PeerMessage) -> Option<Vec<PeerMessage>> {
        let withholds = &self.hosts[from].withholds;
        let is_withheld = |part: &PeerMessage| withholds.contains(&name_of(part));
        let parts = (!withholds.is_empty()).then(|| message.clone().parts())?;
        (parts.len() > 1 && parts.iter().any(is_withheld)).then_some(parts)
    }

    /// Returns whether the message goes, which it does unless its sender withholds that kind.
    pub(crate) fn post_letter(&mut self, from: usize, to: usize, bytes: &[u8]) -> bool {
        if self.letters.is_none() && self.hosts[from].withholds.is_empty() {
            return true;
        }
        let (Kind { name: kind, .. }, body) = Kind::split(bytes);
        let goes = !self.hosts[from].withholds.contains(&kind.as_str());
        if let Some(letters) = self.letters.as_mut().filter(|_| goes) {
            letters.push(Letter { from, to, kind, body: body.to_vec() });
        }
        goes
    }

    /// Has `to` hear a message from `from` that its process never sent.
    pub fn forge(&mut self, (from, to): (usize, usize), envelope: Envelope, kind: &str, body: &[u8]) {
        let message = Kind::named(kind).message(envelope, body).expect("the body fits the kind");
        say!(self, Messages, "n{from} forges to n{to} {message:?}");
        self.feed(to, Input::Peer(self.key_of(from), message));
    }

    /// The same for a kind that has no envelope, with its fields.
    pub fn say(&mut self, from: usize, to: usize, kind: &str, fields: impl BorshSerialize) {
        self.forge((from, to), blank_envelope(), kind, &encode(&fields));
    }

    /// A founder as a member of its committee. Any other node gets a number that no member has.
    pub fn member(&self, node: usize) -> Member {
        let seat = self.plan.committees.iter().find_map(|seats| seats.iter().position(|seat| *seat == node));
        Member { number: seat.unwrap_or(99) as u32, node: self.key_of(node), disk: self.cards[node].disk }
    }
}
