//! Who leads each committee, as far as this gateway knows, and how it finds out.

use super::Gateway;
use crate::host::Host;
use crate::message::Message;
use keelway_format::wire::Reply;
use keelway_format::{Decline, NsId, Prefix, PublicKey};
use keelway_marks::{mark, rule};
use keelway_raft::Term;
use rand::seq::IteratorRandom;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A committee that has answered nothing for this long is asked who leads it.
const STALL: Duration = Duration::from_millis(250);
/// A leader that is still silent after this loses its follows too, so that their readers can be told.
const DOUBT_FOR: Duration = Duration::from_secs(1);
/// After this many such questions, other nodes are asked too, in case it has moved wholly.
const SEEKS_AMONG_MEMBERS: u32 = 4;
const STRANGERS_PER_SEEK: usize = 8;
/// How many of a silent committee's namespaces are asked after, in case they were carved out of it.
pub(crate) const NAMESPACES_PER_SEEK: usize = 32;

pub(super) struct Route {
    pub leader: Option<PublicKey>,
    term: Term,
    /// Since when the leader has been silent. It may only be slow, so it keeps its requests for a while.
    doubted_since: Option<Duration>,
    open: usize,
    /// The open requests that are not granted follows.
    pub waiting: usize,
    /// When it last answered, or began to owe an answer.
    heard_at: Duration,
    sought_at: Duration,
    seeks: u32,
    watched: Option<PublicKey>,
}

impl Route {
    pub fn answered(&mut self, now: Duration) {
        (self.heard_at, self.seeks, self.doubted_since) = (now, 0, None);
    }
}

impl Gateway {
    /// Changes a route's counts, and keeps watch on its leader while anything is open.
    pub(super) fn count(&mut self, committee: Prefix, open: isize, waiting: isize, host: &mut Host) {
        let now = host.now.elapsed;
        let route = self.routes.entry(committee).or_insert_with(|| {
            // The first member leads first, and any other can say so.
            let leader = host.directory.latest(&committee).map(|charter| charter.members[0].node);
            Route {
                leader,
                term: 0,
                doubted_since: None,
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

    pub fn leads(&mut self, from: PublicKey, committee: Prefix, term: Term, host: &mut Host) {
        let is_member = host
            .directory
            .latest(&committee)
            .is_some_and(|charter| charter.everyone().any(|one| one.node == from));
        let Some(route) = self.routes.get_mut(&committee).filter(|_| is_member) else { return };
        if route.leader == Some(from) && rule("core.silence_resends_nothing") {
            // If it had dropped any request, it would have said so.
            (route.term, route.doubted_since) = (term.max(route.term), None);
        } else if route.leader.is_none() || route.doubted_since.is_some() || term > route.term {
            (route.leader, route.term, route.doubted_since) = (Some(from), term, None);
            self.stale.insert(committee);
            self.count(committee, 0, 0, host);
        }
    }

    /// `node` has gone silent. Looks for other leaders of its committees.
    pub fn doubt(&mut self, node: PublicKey, host: &mut Host) {
        let now = host.now.elapsed;
        self.relay_down(node, host);
        for committee in self.led_by(node, None) {
            let route = self.routes.get_mut(&committee).expect("it was listed");
            let since = *route.doubted_since.get_or_insert(now);
            if route.open > 0 && (now < since + DOUBT_FOR || !rule("core.doubt_ends")) {
                seek(committee, route, host);
            } else {
                self.distrust(node, Some(committee), host);
            }
        }
    }

    fn led_by(&self, node: PublicKey, only: Option<Prefix>) -> Vec<Prefix> {
        let mut committees: Vec<Prefix> =
            only.map_or_else(|| self.routes.keys().copied().collect(), |one| vec![one]);
        committees
            .retain(|committee| self.routes.get(committee).is_some_and(|route| route.leader == Some(node)));
        committees.sort_unstable();
        committees
    }

    /// Stops sending to `node` for one route or all, and looks for their leaders.
    pub fn distrust(&mut self, node: PublicKey, only: Option<Prefix>, host: &mut Host) {
        if only.is_none() {
            self.sealed.retain(|_, sealed| sealed.leader != node);
            self.referrals.lost(node, host.now.elapsed);
            self.relay_down(node, host);
        }
        for committee in self.led_by(node, only) {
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

    /// Asks new leaders again, and looks into the routes that have gone quiet.
    pub(super) fn check_routes(&mut self, host: &mut Host) {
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
        self.check_at.into_iter().chain(self.referrals.check_at).min()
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
