//! A node that is in the roster but on no committee, and a client that follows no protocol.
//!
//! Both repeat what they have overheard, whole or damaged. Members are trusted to follow the
//! protocol, so nonsense never comes under a member's key. The node is an outsider of the roster's committee, and
//! does an outsider's duty, which is trusted too.

use crate::dice::Dice;
use crate::post::Kind;
use crate::trace::say;
use crate::world::World;
use keelway_core::{Input, PeerMessage, Session};
use keelway_format::wire::{Query, Reply, Request, Tag};
use keelway_format::{Decline, DiskId, Hashed, Page, Prefix, PublicKey, Write, check_writes, decode, encode};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// How many messages of each kind it keeps.
const KEPT: usize = 64;
/// Above the number of any connection.
const FIRST_SESSION: u64 = 1 << 48;

pub struct Rogue {
    pub(crate) key: PublicKey,
    /// The latest generation of each committee that it has been asked to keep.
    kept: BTreeMap<Prefix, u64>,
    dice: Dice,
    messages: Vec<Vec<u8>>,
    requests: Vec<Request>,
    session: Session,
    tags: Tag,
    live_pages: usize,
    last_page: Option<Arc<Page>>,
    last_decline: Option<Decline>,
    entries: u64,
    answered: BTreeSet<Tag>,
}

impl Rogue {
    pub fn new(key: PublicKey, dice: Dice) -> Self {
        Self {
            key,
            kept: BTreeMap::new(),
            dice,
            messages: Vec::new(),
            requests: Vec::new(),
            session: Session(FIRST_SESSION),
            tags: 0,
            live_pages: 0,
            last_page: None,
            last_decline: None,
            entries: 0,
            answered: BTreeSet::new(),
        }
    }

    /// Keeps joint charters, and answers a roll call unless it has kept a later one.
    pub(crate) fn answer_as_outsider(&mut self, message: &PeerMessage, disk: DiskId) -> Option<PeerMessage> {
        let bytes = encode(message);
        let (kind, mut body) = Kind::split(&bytes);
        match kind.name.as_str() {
            "Keep" => {
                let (committee, generation): (Prefix, u64) =
                    borsh::BorshDeserialize::deserialize(&mut body).ok()?;
                let kept = self.kept.entry(committee).or_default();
                *kept = generation.max(*kept);
                Some(Kind::named("Kept").with((committee, generation)))
            }
            "RollCall" => {
                let (committee, token, generation): (Prefix, u64, u64) =
                    borsh::BorshDeserialize::deserialize(&mut body).ok()?;
                let is_present = self.kept.get(&committee).is_none_or(|kept| *kept <= generation);
                is_present.then(|| Kind::named("Present").with((committee, token, disk)))
            }
            _ => None,
        }
    }

    pub fn overhear_peer(&mut self, message: &[u8]) {
        if self.dice.chance(0.2) {
            keep(&mut self.dice, &mut self.messages, message.to_vec());
        }
    }

    pub fn overhear_user(&mut self, request: Request) {
        keep(&mut self.dice, &mut self.requests, request);
    }

    pub fn hear(&mut self, session: Session, reply: &Reply) {
        if let (Reply::Live(page) | Reply::Page { page, .. }, true) = (reply, session == self.session) {
            self.last_page = Some(page.clone());
        }
        match reply {
            _ if session != self.session => {}
            Reply::Live(_) => self.live_pages += 1,
            Reply::Page { tag, page } => {
                self.entries += page.last() + 1 - page.first();
                self.answered.insert(*tag);
            }
            Reply::Verdicts(batch) => self.answered.extend(batch.verdicts.iter().map(|judged| judged.tag)),
            Reply::Declined { tag, why } => {
                self.answered.insert(*tag);
                self.last_decline = Some(*why);
            }
            _ => {}
        }
    }

    /// Flips a bit, or sets up to eight bytes to an extreme.
    fn damage(&mut self, mut bytes: Vec<u8>) -> Vec<u8> {
        let (at, len) = (self.dice.below(bytes.len()), self.dice.pick(&[1, 4, 8]));
        match self.dice.pick(&[None, None, Some(0), Some(0xff)]) {
            Some(extreme) => bytes.iter_mut().skip(at).take(len).for_each(|byte| *byte = extreme),
            None => bytes[at] ^= 1 << self.dice.below(8),
        }
        bytes
    }
}

fn keep<T>(dice: &mut Dice, kept: &mut Vec<T>, item: T) {
    if kept.len() < KEPT { kept.push(item) } else { kept[dice.below(KEPT)] = item }
}

impl World {
    /// Hands a write to a node as any gateway or eavesdropper could, and never asks again.
    pub fn plant(&mut self, node: usize, write: &Write) {
        say!(self, Story, "n{node} is handed a copy of {:?}", write.hash());
        if check_writes([&Hashed::new(write.clone())].into_iter())[0].is_ok() {
            self.record.sent(write);
        } else {
            self.record.forged(write);
        }
        self.rogue.tags += 1;
        let request = Request::Write { tag: self.rogue.tags, write: write.clone() };
        let input = self.watch_request(self.rogue.session, request);
        self.feed(node, input);
    }

    /// Sends a request on a bare connection, with no client to hold back what comes of it.
    pub fn request(&mut self, node: usize, request: Request) {
        if let Request::Write { write, .. } = &request {
            self.record.sent(write);
        }
        self.feed(node, Input::Request(self.rogue.session, request));
    }

    /// How many live pages that connection has been sent.
    pub fn live_pages_on_bare_connection(&self) -> usize {
        self.rogue.live_pages
    }

    /// The last page that it has been sent, as it left the core.
    pub fn take_page_from_bare_connection(&mut self) -> Option<Arc<Page>> {
        self.rogue.last_page.take()
    }

    /// Why it was last turned away.
    pub fn take_decline_from_bare_connection(&mut self) -> Option<Decline> {
        self.rogue.last_decline.take()
    }

    /// How many entries it has been sent in answer to queries.
    pub fn entries_on_bare_connection(&self) -> u64 {
        self.rogue.entries
    }

    /// How many of its writes and reads have been answered, in any way.
    pub fn answers_on_bare_connection(&self) -> u64 {
        self.rogue.answered.len() as u64
    }

    pub(crate) fn rogue_peer(&mut self, node: usize) {
        let rogue = &mut self.rogue;
        if rogue.messages.is_empty() {
            return;
        }
        let bytes = rogue.dice.pick(&rogue.messages);
        let bytes = if rogue.dice.chance(0.6) { rogue.damage(bytes) } else { bytes };
        let input = match decode(&bytes) {
            Ok(message) => {
                say!(self, Messages, "rogue > n{node} {message:?}");
                Input::Peer(self.rogue.key, message)
            }
            Err(_) => Input::PeerDown(rogue.key),
        };
        self.feed(node, input);
    }

    pub(crate) fn rogue_user(&mut self, node: usize) {
        let rogue = &mut self.rogue;
        if rogue.requests.is_empty() {
            return;
        }
        let (session, request) = (rogue.session, rogue.dice.pick(&rogue.requests));
        let number = rogue.dice.pick(&[0, 1, 2, u64::MAX - 1, u64::MAX]);
        let request = match (rogue.dice.below(3), request) {
            (0, request) => Ok(request),
            (1, Request::Write { tag, write }) if write.body.action.entries() > 1 && number > 1 => {
                Ok(Request::Write { tag, write: write.skip(1) })
            }
            (1, Request::Write { tag, write }) => Ok(Request::Write { tag, write: write.stripped() }),
            (1, Request::Query { tag, ns, token, .. }) => {
                let queries =
                    [Query::Read { from: number, limit: !0 }, Query::Policy { from: number }, Query::Follow];
                Ok(Request::Query { tag: tag % 2, ns, token, query: rogue.dice.pick(&queries) })
            }
            (_, request) => decode(&rogue.damage(encode(&request))),
        };
        match request {
            Ok(Request::Write { write, .. }) => self.plant(node, &write),
            Ok(mut request) => {
                if let Request::Query { tag, .. } | Request::Cancel { tag } = &mut request {
                    // Its queries replace and cancel each other, but no write.
                    *tag |= 1 << 63;
                }
                say!(self, Messages, "rogue user > n{node} {request:?}");
                self.feed(node, Input::Request(session, request));
            }
            Err(_) => self.rogue_hangs_up(),
        }
    }

    pub(crate) fn rogue_hangs_up(&mut self) {
        let session = self.rogue.session;
        self.rogue.session.0 += 1;
        self.nodes().for_each(|node| self.feed(node, Input::Closed(session)));
    }
}
