//! Carries clients' requests to leaders, and the answers back.
//!
//! A gateway accepts nothing and is trusted with nothing. It holds each request until it is answered,
//! and asks again, in the order of arrival, whenever it finds a new leader. That is safe because a
//! write that has landed is found to be a duplicate.
//!
//! `routes` finds the leaders, and `window` keeps a crowd of writes from swamping one. `feeds` hands
//! live pages to readers, and `relay` fetches those of a public namespace from other gateways.
//! `seals` and `referrals` take live pages and ranges from a leader's deputies.

mod feeds;
mod referrals;
mod relay;
mod routes;
mod seals;
mod sizing;
mod window;

pub(crate) use referrals::Referral;
pub(crate) use relay::{RELAYS_OFFERED, RelayMessage};
pub(crate) use routes::NAMESPACES_PER_SEEK;
pub(crate) use window::Stock;

use crate::Session;
use crate::admission::{Barred, Budget, Passes, Rate};
use crate::host::Host;
use crate::intake::{Ask, What};
use crate::lead::WARNING;
use crate::message::Message;
use feeds::{Crowd, SCOUT};
use foldhash::HashMap;
use keelway_format::wire::{Query, Reply, Tag};
use keelway_format::{Decline, NsId, Prefix, PublicKey, Refusal, Verdict, limits};
use keelway_marks::{mark, rule};
use referrals::Referrals;
use routes::Route;
use seals::Sealed;
use sizing::Objection;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use window::Windows;

/// Follows stay open, so they have room of their own and never crowd out reads and writes.
const FOLLOWS_PER_SESSION: usize = 1 << 16;
const FOLLOWS: usize = 1 << 20;
const BUSY_RETRY_MS: u32 = 100;
/// How fast a connection may bring new keys that have no right to write.
const STRANGERS: Rate = Rate::new(100, 256);

/// A request, as this gateway knows it.
type Call = (Session, Tag);

/// How a request gets to its leader.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Way {
    Direct,
    /// A write that waits for room in its namespace's window.
    Held,
    /// A write that takes up room there.
    Windowed,
    /// A follow that its crowd's subscription stands for.
    Rides,
}

struct Open {
    ask: Ask,
    /// Its place in the order of arrival.
    order: u64,
    committee: Prefix,
    /// The only node whose answer counts.
    sent_to: Option<PublicKey>,
    way: Way,
    /// Whether it is a follow that the leader has granted.
    following: bool,
    has_pass: bool,
}

impl Open {
    /// The reader's key, if this is a follow.
    fn follower(&self) -> Option<Option<PublicKey>> {
        match &self.ask.what {
            What::Query(asked) if asked.query == Query::Follow => Some(asked.token.map(|token| token.key)),
            _ => None,
        }
    }

    /// Whether it goes to the leader under a tag of the gateway's choosing.
    fn has_own_tag(&self) -> bool {
        self.follower().is_some() && rule("core.follows_have_own_tags")
    }

    /// What it counts for in the whole gateway.
    fn bytes(&self) -> usize {
        if self.follower().is_some() { 0 } else { self.ask.bytes }
    }

    /// A read counts for the page that it will bring.
    fn session_bytes(&self) -> usize {
        match &self.ask.what {
            What::Query(asked)
                if matches!(asked.query, Query::Read { limit: 1.., .. } | Query::Policy { .. }) =>
            {
                limits::PAGE_BYTES / 4
            }
            _ => self.bytes(),
        }
    }
}

#[derive(Default)]
struct Client {
    open: HashMap<Tag, Open>,
    bytes: usize,
    follows: usize,
    strangers: Budget,
    passes: Passes,
    /// The highest tag that was given up unanswered. An answer under a tag up to this may be for another request.
    abandoned: Option<Tag>,
}

#[derive(Default)]
pub(crate) struct Gateway {
    clients: HashMap<Session, Client>,
    routes: HashMap<Prefix, Route>,
    /// The routes that may be waiting for answers.
    active: BTreeSet<Prefix>,
    /// The routes whose requests must all be sent again.
    stale: BTreeSet<Prefix>,
    windows: Windows,
    /// Every follow, and whether it is granted.
    follows: BTreeMap<(NsId, Call), bool>,
    /// The followed namespaces that are known to be public.
    crowds: BTreeMap<NsId, Crowd>,
    /// The crowds that may need to ask their leaders.
    restless: BTreeSet<NsId>,
    /// The crowds that have asked, by the tags that they used.
    scouts: BTreeMap<Tag, NsId>,
    /// The follows that went to a leader, by the tags that they went under.
    sent_follows: HashMap<Tag, Call>,
    /// The followed namespaces whose pages may come from deputies.
    sealed: BTreeMap<NsId, Sealed>,
    referrals: Referrals,
    pub barred: Barred,
    passes: Passes,
    /// Requests for the leaders on this node.
    pub local: Vec<(Prefix, Ask)>,
    orders: u64,
    bytes: usize,
    check_at: Option<Duration>,
}

impl Gateway {
    pub fn sessions(&self) -> usize {
        self.clients.len()
    }

    pub fn stock(&self, ns: NsId) -> Stock {
        self.windows.stock(ns)
    }

    pub fn greet(&mut self, session: Session) {
        self.clients.entry(session).or_default();
    }

    fn open(&self, (session, tag): Call) -> Option<&Open> {
        self.clients.get(&session)?.open.get(&tag)
    }

    fn open_mut(&mut self, (session, tag): Call) -> Option<&mut Open> {
        self.clients.get_mut(&session)?.open.get_mut(&tag)
    }

    pub fn ask(&mut self, ask: Ask, host: &mut Host) {
        let (session, tag) = (ask.asker.session, ask.tag);
        self.cancel(session, tag, host);
        let Some(client) = self.clients.get_mut(&session) else { return };
        self.orders += 1;
        let committee = host.directory.owner(ask.ns()).committee;
        let (order, way) = (self.orders, Way::Direct);
        let has_pass = client.passes.allow(&ask, &self.passes);
        let mut open = Open { ask, order, committee, sent_to: None, way, following: false, has_pass };
        // The last quarter of the room is for connections with little open.
        let room = host.tuning.gateway_bytes;
        let room = if client.bytes < host.tuning.session_bytes / 64 { room } else { room - room / 4 };
        let is_full = match open.follower() {
            Some(_) => client.follows >= FOLLOWS_PER_SESSION || self.follows.len() >= FOLLOWS,
            None => {
                client.bytes >= host.tuning.session_bytes
                    || self.bytes >= room
                    || client.strangers.is_spent(STRANGERS, host.now.elapsed)
            }
        };
        if is_full && !(has_pass && self.bytes < 2 * host.tuning.gateway_bytes) {
            mark("core.gateway_busy");
            host.counters.busy_answers += 1;
            return host
                .out
                .reply(session, Reply::Declined { tag, why: Decline::Busy { retry_ms: BUSY_RETRY_MS } });
        }
        if has_pass {
            client.passes.take(&open.ask, &mut self.passes);
        }
        client.bytes += open.session_bytes();
        self.bytes += open.bytes();
        if open.follower().is_some() {
            client.follows += 1;
            self.follows.insert((open.ask.ns(), (session, tag)), false);
        }
        self.count(committee, 1, 1, host);
        self.send(&mut open, host);
        self.clients.entry(session).or_default().open.insert(tag, open);
    }

    fn send(&mut self, open: &mut Open, host: &mut Host) {
        let route = &self.routes[&open.committee];
        open.sent_to = route.leader.filter(|_| !self.stale.contains(&open.committee));
        let Some(leader) = open.sent_to else { return };
        open.way = match open.ask.what {
            // A leader here checks no signature twice, and has bounded queues of its own.
            What::Write(_) if leader != host.out.me => self.windows.enter(open, route.waiting, host),
            What::Query(_) if open.follower().is_some() => self.join_crowd(open),
            _ => Way::Direct,
        };
        match open.way {
            Way::Direct if open.has_own_tag() => self.send_follow(leader, open, host),
            Way::Direct | Way::Windowed => forward(leader, open.committee, &open.ask, &mut self.local, host),
            Way::Held | Way::Rides => {}
        }
    }

    /// Takes back what [`Gateway::send`] did.
    fn recall(&mut self, open: &mut Open, host: &Host) {
        match std::mem::replace(&mut open.way, Way::Direct) {
            Way::Direct if open.has_own_tag() => drop(self.sent_follows.remove(&open.order)),
            Way::Direct => {}
            way @ (Way::Held | Way::Windowed) => self.windows.leave(open, way, host),
            Way::Rides => self.leave_crowd(open),
        }
    }

    /// Gives up a request, whose answer may still come.
    pub fn cancel(&mut self, session: Session, tag: Tag, host: &mut Host) {
        if let Some(client) = self.clients.get_mut(&session).filter(|client| client.open.contains_key(&tag)) {
            client.abandoned = client.abandoned.max(Some(tag));
            self.remove(session, tag, host);
        }
    }

    fn remove(&mut self, session: Session, tag: Tag, host: &mut Host) {
        let Some(client) = self.clients.get_mut(&session) else { return };
        let Some(mut open) = client.open.remove(&tag) else { return };
        if open.has_pass {
            client.passes.give_back(&open.ask, &mut self.passes);
        }
        client.bytes -= open.session_bytes();
        client.follows -= usize::from(open.follower().is_some());
        self.bytes -= open.bytes();
        self.recall(&mut open, host);
        self.count(open.committee, -1, -isize::from(!open.following), host);
        if open.follower().is_some() {
            self.unfollow(&open, host);
        }
    }

    pub fn close(&mut self, session: Session, host: &mut Host) {
        let mut tags: Vec<Tag> =
            self.clients.get(&session).iter().flat_map(|client| client.open.keys()).copied().collect();
        tags.sort_unstable();
        tags.into_iter().for_each(|tag| self.cancel(session, tag, host));
        self.clients.remove(&session);
    }

    pub fn answer(&mut self, from: PublicKey, session: Session, reply: Reply, host: &mut Host) {
        if session == SCOUT {
            return self.follow_returns(from, reply, host);
        }
        let wanted = match &reply {
            Reply::Verdicts(batch) => {
                let settled = batch.verdicts.iter().filter(|judged| {
                    self.settle(from, (session, judged.tag), Answer::Verdict(judged.verdict), host)
                });
                settled.count() > 0
            }
            Reply::Page { tag, .. } if self.open((session, *tag)).is_some_and(Open::has_own_tag) => false,
            Reply::Page { tag, .. } => self.settle(from, (session, *tag), Answer::Page, host),
            // A leader finds fault only with what this node has passed, so one of the two is broken.
            Reply::Declined { why: Decline::Invalid(Refusal::BadSignature), .. } => false,
            Reply::Declined { tag, why: WARNING } => {
                let warned = self.open((session, *tag)).filter(|open| open.sent_to == Some(from));
                warned.map(|open| open.ask.ns()).inspect(|ns| self.windows.hear(*ns, Objection::Warning));
                false
            }
            Reply::Declined { tag, why } => self.settle(from, (session, *tag), Answer::Declined(*why), host),
            Reply::Policy { tag, .. } | Reply::Located { tag, .. } => {
                self.settle(from, (session, *tag), Answer::Other, host)
            }
            Reply::Hello { .. } | Reply::Founding(_) | Reply::Live(_) => false,
        };
        if wanted {
            host.out.reply(session, reply);
        }
    }

    /// Closes a request that `from` has answered, or grants a follow. False if `from` was not asked.
    fn settle(&mut self, from: PublicKey, (session, tag): Call, answer: Answer, host: &mut Host) -> bool {
        let Some(client) = self.clients.get_mut(&session) else { return false };
        let Some(open) = client.open.get_mut(&tag).filter(|open| open.sent_to == Some(from)) else {
            return false;
        };
        let (committee, now) = (open.committee, host.now.elapsed);
        if let What::Write(write) = &open.ask.what {
            // Or a client could have another's key barred, by sending its write under the tag of a bad one.
            let is_sure = client.abandoned < Some(tag) || !rule("core.reused_tags_bar_no_key");
            let write = is_sure.then_some(&write.write);
            let is_new_stranger = match answer {
                Answer::Verdict(verdict) => self.barred.judged(write, verdict, now),
                Answer::Declined(why) => self.barred.declined(write, why, now),
                Answer::Page | Answer::Other => false,
            };
            if is_new_stranger {
                client.strangers.spend(STRANGERS, now);
            }
            if open.way == Way::Windowed {
                if let Answer::Declined(Decline::Busy { .. }) = answer {
                    self.windows.hear(open.ask.ns(), Objection::Busy);
                }
                self.windows.answered(open, now);
            }
        }
        if !(matches!(answer, Answer::Page) && open.follower().is_some()) {
            self.remove(session, tag, host);
        } else if !std::mem::replace(&mut open.following, true) {
            self.follows.insert((open.ask.ns(), (session, tag)), true);
            self.count(committee, 0, -1, host);
        }
        if let Some(route) = self.routes.get_mut(&committee) {
            route.answered(now);
        }
        true
    }

    pub fn poll(&mut self, host: &mut Host) {
        self.check_routes(host);
        self.check_referrals(host);
        while let Some((session, tag)) = self.windows.release(host) {
            let open = self.clients.get_mut(&session).and_then(|client| client.open.get_mut(&tag));
            let open = open.expect("a write leaves its window when it is closed");
            open.way = Way::Windowed;
            let leader = open.sent_to.expect("only writes with a leader are held");
            forward(leader, open.committee, &open.ask, &mut self.local, host);
        }
        self.send_scouts(host);
    }

    /// Open requests, in their order of arrival.
    fn select(&self, pick: impl Fn(&Open) -> bool) -> Vec<Call> {
        let open = self.clients.values().flat_map(|client| client.open.values()).filter(|open| pick(open));
        let mut picked: Vec<_> =
            open.map(|open| (open.order, open.ask.asker.session, open.ask.tag)).collect();
        picked.sort_unstable();
        picked.into_iter().map(|(_, session, tag)| (session, tag)).collect()
    }

    fn resend_where(&mut self, pick: impl Fn(&Open, &Host) -> bool, host: &mut Host) {
        let calls = self.select(|open| pick(open, host));
        self.resend(calls, host);
    }

    /// All are recalled before any is sent, so that a window starts again from its oldest write.
    fn resend(&mut self, calls: Vec<Call>, host: &mut Host) {
        let mut recalled = Vec::with_capacity(calls.len());
        for (session, tag) in calls {
            // The other reader's live pages would go on, so the client must know that this grant has lapsed.
            if self.shares_feed((session, tag)) {
                mark("core.shared_follow_lapses");
                self.cancel(session, tag, host);
                host.out.reply(session, Reply::Declined { tag, why: Decline::Busy { retry_ms: 0 } });
            } else if let Some(mut open) = self.take((session, tag)) {
                self.recall(&mut open, host);
                self.clients.entry(session).or_default().open.insert(tag, open);
                recalled.push((session, tag));
            }
        }
        for (session, tag) in recalled {
            let mut open = self.take((session, tag)).expect("it was put back");
            let (was, owner) = (open.committee, host.directory.owner(open.ask.ns()).committee);
            self.count(owner, 1, 1, host);
            self.count(was, -1, -isize::from(!open.following), host);
            if open.follower().is_some() {
                self.follows.insert((open.ask.ns(), (session, tag)), false);
                self.recall_scout(open.ask.ns());
            }
            (open.committee, open.following) = (owner, false);
            self.send(&mut open, host);
            self.clients.entry(session).or_default().open.insert(tag, open);
        }
    }

    fn take(&mut self, (session, tag): Call) -> Option<Open> {
        self.clients.get_mut(&session)?.open.remove(&tag)
    }
}

#[derive(Clone, Copy)]
enum Answer {
    Verdict(Verdict),
    Declined(Decline),
    Page,
    Other,
}

fn forward(leader: PublicKey, committee: Prefix, ask: &Ask, local: &mut Vec<(Prefix, Ask)>, host: &mut Host) {
    if leader == host.out.me {
        return local.push((committee, ask.clone()));
    }
    if let What::Write(write) = &ask.what
        && let Some(ticket) = host.apps.ticket_for(write)
    {
        host.out.send(leader, Message::Ticket(Box::new(ticket)));
    }
    let session = host.out.alias(ask.asker.session, leader);
    host.out.send(leader, Message::Ask { committee, session, request: ask.request() });
}
