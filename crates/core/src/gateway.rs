//! Carries clients' requests to leaders, and the answers back.
//!
//! A gateway accepts nothing and is trusted with nothing. It holds each request until it is answered,
//! and asks again, in the order of arrival, whenever it finds a new leader. That is safe because a
//! write that has landed is found to be a duplicate.

use crate::Session;
use crate::host::Host;
use crate::intake::{Ask, What};
use crate::message::Message;
use foldhash::HashMap;
use keelway_format::wire::{Query, Reply, Tag};
use keelway_format::{Decline, NsId, Page, Prefix, PublicKey, Refusal, limits};
use keelway_marks::{mark, rule};
use keelway_raft::Term;
use rand::seq::IteratorRandom;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// A committee that has answered nothing for this long is asked who leads it.
const STALL: Duration = Duration::from_millis(250);
/// After this many such questions, other nodes are asked too, in case it has moved wholly.
const SEEKS_AMONG_MEMBERS: u32 = 4;
const STRANGERS_PER_SEEK: usize = 8;
/// How many of a silent committee's namespaces are asked after, in case they were carved out of it.
pub(crate) const NAMESPACES_PER_SEEK: usize = 32;
/// Follows stay open, so they have room of their own and never crowd out reads and writes.
const FOLLOWS_PER_SESSION: usize = 1 << 16;
const FOLLOWS: usize = 1 << 20;
const BUSY_RETRY_MS: u32 = 100;

struct Open {
    ask: Ask,
    /// Its place in the order of arrival.
    order: u64,
    committee: Prefix,
    /// The only node whose answer counts.
    sent_to: Option<PublicKey>,
    /// Whether it is a follow that the leader has granted.
    following: bool,
}

impl Open {
    /// The reader's key, if this is a follow.
    fn follower(&self) -> Option<Option<PublicKey>> {
        match &self.ask.what {
            What::Query(asked) if asked.query == Query::Follow => Some(asked.token.map(|token| token.key)),
            _ => None,
        }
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
}

struct Route {
    leader: Option<PublicKey>,
    term: Term,
    open: usize,
    /// The open requests that are not granted follows.
    waiting: usize,
    /// When it last answered, or began to owe an answer.
    heard_at: Duration,
    sought_at: Duration,
    seeks: u32,
    watched: Option<PublicKey>,
}

#[derive(Default)]
pub(crate) struct Gateway {
    clients: HashMap<Session, Client>,
    routes: HashMap<Prefix, Route>,
    /// The routes that may be waiting for answers.
    active: BTreeSet<Prefix>,
    /// The routes whose requests must all be sent again.
    stale: BTreeSet<Prefix>,
    /// Each namespace's follows, and whether they are granted.
    feeds: HashMap<NsId, BTreeMap<(Session, Tag), bool>>,
    /// Requests for the leaders on this node.
    pub local: Vec<(Prefix, Ask)>,
    orders: u64,
    bytes: usize,
    follows: usize,
    check_at: Option<Duration>,
}

impl Gateway {
    pub fn sessions(&self) -> usize {
        self.clients.len()
    }

    pub fn greet(&mut self, session: Session) {
        self.clients.entry(session).or_default();
    }

    pub fn ask(&mut self, ask: Ask, host: &mut Host) {
        let (session, tag) = (ask.asker.session, ask.tag);
        self.cancel(session, tag, host);
        let Some(client) = self.clients.get_mut(&session) else { return };
        self.orders += 1;
        let committee = host.directory.owner(ask.ns()).committee;
        let mut open = Open { ask, order: self.orders, committee, sent_to: None, following: false };
        let is_full = match open.follower() {
            Some(_) => client.follows >= FOLLOWS_PER_SESSION || self.follows >= FOLLOWS,
            None => client.bytes >= host.tuning.session_bytes || self.bytes >= host.tuning.gateway_bytes,
        };
        if is_full {
            mark("core.gateway_busy");
            host.counters.busy_answers += 1;
            return host
                .out
                .reply(session, Reply::Declined { tag, why: Decline::Busy { retry_ms: BUSY_RETRY_MS } });
        }
        client.bytes += open.session_bytes();
        self.bytes += open.bytes();
        if open.follower().is_some() {
            (client.follows, self.follows) = (client.follows + 1, self.follows + 1);
            self.feeds.entry(open.ask.ns()).or_default().insert((session, tag), false);
        }
        self.count(committee, 1, 1, host);
        self.send(&mut open, host);
        self.clients.entry(session).or_default().open.insert(tag, open);
    }

    fn send(&mut self, open: &mut Open, host: &mut Host) {
        let (committee, ask) = (open.committee, &open.ask);
        open.sent_to = self.routes[&committee].leader.filter(|_| !self.stale.contains(&committee));
        match open.sent_to {
            Some(leader) if leader == host.out.me => self.local.push((committee, ask.clone())),
            Some(leader) => host
                .out
                .send(leader, Message::Ask { committee, session: ask.asker.session, request: ask.request() }),
            None => {}
        }
    }

    /// Changes a route's counts, and keeps watch on its leader while anything is open.
    fn count(&mut self, committee: Prefix, open: isize, waiting: isize, host: &mut Host) {
        let now = host.now.elapsed;
        let route = self.routes.entry(committee).or_insert_with(|| {
            // The first member leads first, and any other can say so.
            let leader = host.directory.latest(&committee).map(|charter| charter.members[0].node);
            Route {
                leader,
                term: 0,
                open: 0,
                waiting: 0,
                heard_at: now,
                sought_at: now,
                seeks: 0,
                watched: None,
            }
        });
        let woke = route.waiting == 0 && waiting > 0;
        route.open = route.open.strict_add_signed(open);
        route.waiting = route.waiting.strict_add_signed(waiting);
        let remote = route.leader.filter(|leader| route.open > 0 && *leader != host.out.me);
        host.liveness.watch(&mut route.watched, remote, now, &host.tuning);
        if woke {
            (route.heard_at, route.seeks) = (now, 0);
            self.active.insert(committee);
            self.check_at.get_or_insert(now + STALL);
            match remote {
                Some(leader) => host.liveness.expect(leader, now, &host.tuning),
                None if route.leader.is_none() => drop(seek(committee, route, host)),
                None => {}
            }
        }
    }

    pub fn cancel(&mut self, session: Session, tag: Tag, host: &mut Host) {
        let Some(client) = self.clients.get_mut(&session) else { return };
        let Some(open) = client.open.remove(&tag) else { return };
        client.bytes -= open.session_bytes();
        self.bytes -= open.bytes();
        if open.follower().is_some() {
            (client.follows, self.follows) = (client.follows - 1, self.follows - 1);
        }
        self.count(open.committee, -1, -isize::from(!open.following), host);
        let ns = open.ask.ns();
        if let Some(feed) = open.follower().and_then(|_| self.feeds.get_mut(&ns)) {
            feed.remove(&(session, tag));
            if feed.is_empty() {
                self.feeds.remove(&ns);
                let committee = open.committee;
                open.sent_to
                    .into_iter()
                    .for_each(|leader| host.out.send(leader, Message::Unfollow { committee, ns }));
            }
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
        let wanted = match &reply {
            Reply::Verdicts(batch) => {
                let settled = batch
                    .verdicts
                    .iter()
                    .filter(|judged| self.settle(from, session, judged.tag, false, host));
                settled.count() > 0
            }
            Reply::Page { tag, .. } => self.settle(from, session, *tag, true, host),
            // A leader finds fault only with what this node has passed, so one of the two is broken.
            Reply::Declined { why: Decline::Invalid(Refusal::BadSignature), .. } => false,
            Reply::Declined { tag, .. } | Reply::Policy { tag, .. } | Reply::Located { tag, .. } => {
                self.settle(from, session, *tag, false, host)
            }
            Reply::Hello { .. } | Reply::Founding(_) | Reply::Live(_) => false,
        };
        if wanted {
            host.out.reply(session, reply);
        }
    }

    /// Closes a request that `from` has answered, or grants a follow. False if `from` was not asked.
    fn settle(&mut self, from: PublicKey, session: Session, tag: Tag, grants: bool, host: &mut Host) -> bool {
        let open = self.clients.get_mut(&session).and_then(|client| client.open.get_mut(&tag));
        let Some(open) = open.filter(|open| open.sent_to == Some(from)) else { return false };
        let committee = open.committee;
        if !(grants && open.follower().is_some()) {
            self.cancel(session, tag, host);
        } else if !std::mem::replace(&mut open.following, true) {
            self.feeds.entry(open.ask.ns()).or_default().insert((session, tag), true);
            self.count(committee, 0, -1, host);
        }
        if let Some(route) = self.routes.get_mut(&committee) {
            (route.heard_at, route.seeks) = (host.now.elapsed, 0);
        }
        true
    }

    pub fn live(&mut self, from: PublicKey, page: &Arc<Page>, host: &mut Host) {
        let (ns, committee) = (page.head.item.ns, page.head.certificate.statement.committee);
        let Some(feed) = self.feeds.get(&ns) else {
            return host.out.send(from, Message::Unfollow { committee, ns });
        };
        let leader = self.routes.get(&host.directory.owner(ns).committee).and_then(|route| route.leader);
        if leader != Some(from) {
            return;
        }
        host.liveness.expect(from, host.now.elapsed, &host.tuning);
        let mut last = None;
        for (&(session, _), _) in feed.iter().filter(|(_, granted)| **granted) {
            if last.replace(session) != Some(session) {
                host.out.reply(session, Reply::Live(page.clone()));
            }
        }
    }

    /// The leader has cut these readers off. They are asked for again, which brings them the reason.
    pub fn ended(&mut self, from: PublicKey, ns: NsId, readers: &[Option<PublicKey>], host: &mut Host) {
        let readers: BTreeSet<_> = readers.iter().collect();
        let is_ended = |open: &Open| {
            open.sent_to == Some(from) && open.follower().is_some_and(|key| readers.contains(&key))
        };
        let follows = self.feeds.get(&ns).into_iter().flat_map(BTreeMap::keys);
        let ended: Vec<_> =
            follows.copied().filter(|(session, tag)| is_ended(&self.clients[session].open[tag])).collect();
        ended.into_iter().for_each(|(session, tag)| self.resend(session, tag, host));
    }

    pub fn leads(&mut self, from: PublicKey, committee: Prefix, term: Term, host: &mut Host) {
        let is_member = host
            .directory
            .latest(&committee)
            .is_some_and(|charter| charter.everyone().any(|one| one.node == from));
        let Some(route) = self.routes.get_mut(&committee).filter(|_| is_member) else { return };
        if route.leader.is_none() || term > route.term {
            (route.leader, route.term) = (Some(from), term);
            self.stale.insert(committee);
            self.count(committee, 0, 0, host);
        }
    }

    /// Stops sending to `node` for the routes that `which` picks, and looks for their leaders.
    pub fn distrust(&mut self, node: PublicKey, only: Option<Prefix>, host: &mut Host) {
        let mut committees: Vec<Prefix> =
            only.map_or_else(|| self.routes.keys().copied().collect(), |one| vec![one]);
        committees
            .retain(|committee| self.routes.get(committee).is_some_and(|route| route.leader == Some(node)));
        committees.sort_unstable();
        for committee in committees {
            let route = self.routes.get_mut(&committee).expect("it was listed");
            route.leader = None;
            if route.open > 0 {
                self.stale.insert(committee);
                seek(committee, route, host);
            }
            self.count(committee, 0, 0, host);
        }
    }

    /// The directory has new charters for these committees.
    pub fn learned(&mut self, committees: &BTreeSet<Prefix>, host: &mut Host) {
        for committee in committees {
            let Some(route) = self.routes.get_mut(committee) else { continue };
            let is_member = |node| {
                host.directory.latest(committee).is_some_and(|new| new.everyone().any(|one| one.node == node))
            };
            match route.leader {
                Some(leader) if !is_member(leader) => self.distrust(leader, Some(*committee), host),
                None if route.open > 0 => drop(seek(*committee, route, host)),
                _ => {}
            }
        }
        self.resend_where(|open, host| host.directory.owner(open.ask.ns()).committee != open.committee, host);
    }

    pub fn poll(&mut self, host: &mut Host) {
        let stale = std::mem::take(&mut self.stale);
        if !stale.is_empty() {
            self.resend_where(|open, _| stale.contains(&open.committee), host);
        }
        let now = host.now.elapsed;
        if self.check_at.take_if(|at| *at <= now).is_none() {
            return;
        }
        self.active.retain(|committee| self.routes[committee].waiting > 0);
        let (mut hopeless, mut stalled) = (BTreeSet::new(), BTreeMap::new());
        for committee in &self.active {
            let route = self.routes.get_mut(committee).expect("routes stay");
            if now >= route.heard_at.max(route.sought_at) + STALL * (1 + route.seeks.min(8) / 2) {
                mark("core.route_stalled");
                stalled.insert(*committee, (seek(*committee, route, host), BTreeSet::new()));
            }
            if now >= route.heard_at + host.tuning.give_up {
                hopeless.insert(*committee);
            }
        }
        self.seek_children(stalled, host);
        self.check_at = (!self.active.is_empty()).then(|| now + STALL / 2);
        if !hopeless.is_empty() {
            for (session, tag) in self.select(|open| !open.following && hopeless.contains(&open.committee)) {
                self.cancel(session, tag, host);
                host.out.reply(session, Reply::Declined { tag, why: Decline::Unavailable });
            }
        }
    }

    /// Asks the nodes that were just sought who owns the namespaces that wait. A child must be found even
    /// while its parent is down.
    fn seek_children(
        &self,
        mut stalled: BTreeMap<Prefix, (BTreeSet<PublicKey>, BTreeSet<NsId>)>,
        host: &mut Host,
    ) {
        if stalled.is_empty() || !rule("core.children_are_sought") {
            return;
        }
        for open in
            self.clients.values().flat_map(|client| client.open.values()).filter(|open| !open.following)
        {
            stalled.entry(open.committee).and_modify(|(_, waiting)| waiting.extend([open.ask.ns()]));
        }
        for (committee, (nodes, waiting)) in stalled {
            let namespaces = waiting.into_iter().sample(&mut host.random, NAMESPACES_PER_SEEK);
            for node in nodes {
                host.out.send(node, Message::Whose { committee, namespaces: namespaces.clone() });
            }
        }
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.check_at
    }

    /// Open requests, in their order of arrival.
    fn select(&self, pick: impl Fn(&Open) -> bool) -> Vec<(Session, Tag)> {
        let open = self.clients.values().flat_map(|client| client.open.values()).filter(|open| pick(open));
        let mut picked: Vec<_> =
            open.map(|open| (open.order, open.ask.asker.session, open.ask.tag)).collect();
        picked.sort_unstable();
        picked.into_iter().map(|(_, session, tag)| (session, tag)).collect()
    }

    fn resend_where(&mut self, pick: impl Fn(&Open, &Host) -> bool, host: &mut Host) {
        for (session, tag) in self.select(|open| pick(open, host)) {
            self.resend(session, tag, host);
        }
    }

    /// Whether this is a granted follow, on a connection that follows the namespace as another reader too.
    fn shares_feed(&self, session: Session, tag: Tag) -> bool {
        let opened = |tag| self.clients.get(&session).and_then(|client| client.open.get(&tag));
        let Some(open) = opened(tag).filter(|open| open.following) else { return false };
        let mut follows = self.feeds[&open.ask.ns()].range((session, 0)..=(session, Tag::MAX));
        follows.any(|((_, other), _)| opened(*other).is_some_and(|other| other.follower() != open.follower()))
    }

    fn resend(&mut self, session: Session, tag: Tag, host: &mut Host) {
        // The other reader's live pages would go on, so the client must know that this grant has lapsed.
        if self.shares_feed(session, tag) {
            mark("core.shared_follow_lapses");
            self.cancel(session, tag, host);
            return host.out.reply(session, Reply::Declined { tag, why: Decline::Busy { retry_ms: 0 } });
        }
        let Some(mut open) = self.clients.get_mut(&session).and_then(|client| client.open.remove(&tag))
        else {
            return;
        };
        let (was, owner) = (open.committee, host.directory.owner(open.ask.ns()).committee);
        self.count(owner, 1, 1, host);
        self.count(was, -1, -isize::from(!open.following), host);
        if std::mem::take(&mut open.following) {
            self.feeds.entry(open.ask.ns()).or_default().insert((session, tag), false);
        }
        open.committee = owner;
        self.send(&mut open, host);
        self.clients.entry(session).or_default().open.insert(tag, open);
    }
}

/// Asks a committee's members who leads, and in time other nodes where it has gone. Returns whom it asked.
fn seek(committee: Prefix, route: &mut Route, host: &mut Host) -> BTreeSet<PublicKey> {
    let members = host.directory.latest(&committee).into_iter().flat_map(|charter| charter.everyone());
    let mut nodes: BTreeSet<PublicKey> = members.map(|member| member.node).collect();
    if route.seeks >= SEEKS_AMONG_MEMBERS && rule("core.strangers_are_asked") {
        mark("core.asking_strangers");
        nodes.extend(host.nodes.keys().copied().sample(&mut host.random, STRANGERS_PER_SEEK));
    }
    (route.sought_at, route.seeks) = (host.now.elapsed, route.seeks + 1);
    nodes.iter().for_each(|node| host.out.send(*node, Message::Who(committee)));
    nodes
}
