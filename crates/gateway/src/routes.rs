//! The routes to all committees, and which of them need attention.

use crate::outbox::Outbox;
use crate::patience::Patience;
use crate::route::{Route, STALL};
use crate::{Context, Gateway, Limits, Output};
use foldhash::HashMap;
use keelway_format::{NsId, Prefix, PublicKey};
use keelway_marks::{mark, rule};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Many routes stall at once only if nodes are slow, and questions about them all would keep them so. A member that has
/// died or frozen is found without these.
const QUIET_SEEKS_PER_CHECK: usize = 2;
/// If this node is run late too, the next such questions wait so many times its lateness, up to the longest pause.
const PAUSE_PER_LATENESS: u32 = 32;
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// Looking at so many routes costs less than a wake-up in vain.
const FEW_ROUTES: usize = 16;

#[derive(Default)]
pub(crate) struct Routes {
    all: HashMap<Prefix, Route>,
    /// Those that may be waiting for answers.
    active: BTreeSet<Prefix>,
    /// Those that may have requests to send again.
    changed: BTreeSet<Prefix>,
    /// Those that have been answered since the last check, and may wait for nothing more.
    answered: Vec<Prefix>,
    /// When each offer is taken.
    offers: BTreeSet<(Duration, Prefix)>,
    check_at: Option<Duration>,
    patience: Patience,
    quiet_seeks_from: Duration,
}

/// The routes that have gone quiet while they owe answers.
#[derive(Default)]
pub(crate) struct Overdue {
    /// Each with the nodes that have just been asked about it.
    pub stalled: BTreeMap<Prefix, BTreeSet<PublicKey>>,
    /// Those that have waited for longer than a leader lets a write wait.
    pub doubtful: BTreeSet<Prefix>,
    pub hopeless: BTreeSet<Prefix>,
}

impl Gateway {
    /// Whether the committee was busy when it last answered.
    pub fn is_busy(&self, committee: Prefix) -> bool {
        self.routes.get(committee).is_some_and(|route| route.pace.is_some())
    }
}

impl Routes {
    /// The route of an open request.
    pub fn of(&mut self, committee: Prefix) -> &mut Route {
        self.all.get_mut(&committee).expect("routes stay")
    }

    pub fn get(&self, committee: Prefix) -> Option<&Route> {
        self.all.get(&committee)
    }

    pub fn get_mut(&mut self, committee: Prefix) -> Option<&mut Route> {
        self.all.get_mut(&committee)
    }

    /// The member that this gateway gets the namespace's pages from.
    pub fn source_of(&self, ns: NsId, cx: Context<'_>) -> Option<PublicKey> {
        self.get(cx.directory.owner(ns).committee)?.member
    }

    /// Counts one more open request that waits for an answer.
    pub fn add(
        &mut self,
        committee: Prefix,
        is_follow: bool,
        limits: &Limits,
        out: &Outbox,
        cx: Context<'_>,
    ) {
        let route = self.all.entry(committee).or_insert_with(|| Route::new(committee, limits, cx));
        if route.waiting == 0 {
            self.active.insert(committee);
            route.spares_pings = self.patience.spares_pings(route, cx.now);
            let due = cx.now + self.patience.of(route, cx.now);
            self.check_at = Some(self.check_at.map_or(due, |at| at.min(due)));
        }
        route.add(is_follow, out, cx);
    }

    /// A route has had an answer from `by`.
    pub fn answered(&mut self, committee: Prefix, by: PublicKey, now: Duration) {
        let route = self.all.get_mut(&committee).expect("routes stay");
        self.patience.learn(route, now);
        route.answered(by, now);
        self.answered.extend((self.answered.last() != Some(&committee)).then_some(committee));
    }

    /// A quiet committee that owes nothing needs neither pings nor a timer. A busy one is soon asked again.
    fn rest(&mut self, now: Duration, out: &mut Outbox) {
        let count = self.active.len();
        for committee in self.answered.drain(..) {
            let route = self.all.get_mut(&committee).expect("routes stay");
            if route.waiting == 0 && route.pace.is_none() {
                let asked = std::mem::take(&mut route.asked);
                out.outputs.extend(asked.into_iter().map(|node| Output::Answered(node, committee)));
                self.active.remove(&committee);
            }
        }
        if self.active.len() < count && self.active.len() <= FEW_ROUTES {
            let due = self.first_stall(now);
            self.check_at = self.check_at.zip(due).map(|(at, due)| at.max(due));
        }
    }

    /// No route that waits needs attention before this.
    fn first_stall(&self, now: Duration) -> Option<Duration> {
        let routes = self.active.iter().map(|committee| &self.all[committee]);
        routes.map(|route| route.heard_at + self.patience.of(route, now)).min()
    }

    /// Lets `change` act on a route, if there is one, and notes what it leaves to do.
    pub fn change(&mut self, committee: Prefix, change: impl FnOnce(&mut Route)) {
        let Some(route) = self.all.get_mut(&committee) else { return };
        change(route);
        self.changed.extend(route.void.is_some().then_some(committee));
        self.offers.extend(route.offer_due().map(|due| (due, committee)));
    }

    /// The same for every route that relies on `node`.
    pub fn change_using(&mut self, node: PublicKey, mut change: impl FnMut(&mut Route)) {
        let using = self.all.iter().filter(|(_, route)| route.uses(node));
        let committees: BTreeSet<Prefix> = using.map(|(committee, _)| *committee).collect();
        committees.into_iter().for_each(|committee| self.change(committee, &mut change));
    }

    /// See [`Route::void`].
    pub fn take_void(&mut self, now: Duration, out: &mut Outbox) -> BTreeMap<Prefix, Vec<PublicKey>> {
        while let Some(&(due, committee)) = self.offers.first().filter(|(due, _)| *due <= now) {
            if self.of(committee).offer_due() == Some(due) {
                self.change(committee, |route| route.take_offer(out));
            }
            self.offers.remove(&(due, committee));
        }
        let changed = std::mem::take(&mut self.changed).into_iter();
        let void = changed.filter_map(|committee| {
            let route = self.of(committee);
            Some((committee, route.void.take().filter(|_| route.open > 0)?))
        });
        void.collect()
    }

    /// Seeks members for the routes that have stalled.
    pub fn check(&mut self, give_up: Duration, out: &mut Outbox, cx: Context<'_>) -> Overdue {
        self.rest(cx.now, out);
        let mut overdue = Overdue::default();
        let Some(due) = self.check_at.take_if(|at| *at <= cx.now) else { return overdue };
        self.active.retain(|committee| self.all[committee].waiting > 0);
        let stalled = self.active.iter().map(|committee| (&self.all[committee], *committee));
        let mut quiet = Vec::from_iter(
            stalled
                .filter(|(route, _)| route.pace.is_none() && route.is_stalled(self.patience, cx.now))
                .map(|(route, committee)| (route.idle_since(), committee)),
        );
        let is_rare = quiet.len() <= QUIET_SEEKS_PER_CHECK;
        quiet.sort_unstable();
        quiet.truncate(if is_rare || self.quiet_seeks_from <= cx.now { QUIET_SEEKS_PER_CHECK } else { 0 });
        if !is_rare && !quiet.is_empty() && rule("gateway.late_gateways_seek_less") {
            self.quiet_seeks_from = cx.now + LONGEST_PAUSE.min((cx.now - due) * PAUSE_PER_LATENESS);
        }
        for committee in &self.active {
            let route = self.all.get_mut(committee).expect("routes stay");
            route.remind(out);
            route.keep_seeking(out, cx);
            let has_turn = route.pace.is_some() || quiet.iter().any(|(_, one)| one == committee);
            let is_stalled = route.is_stalled(self.patience, cx.now);
            if is_stalled {
                route.spare_no_pings(out);
            }
            if has_turn && is_stalled {
                mark("core.route_stalled");
                overdue.stalled.insert(*committee, route.seek_after_stall(is_rare, out, cx));
            }
            let give_up = self.patience.give_up(route, give_up, cx.now);
            if route.has_sought() && cx.now >= route.heard_at + give_up / 2 {
                overdue.doubtful.insert(*committee);
            }
            if cx.now >= route.heard_at + give_up {
                mark("gateway.committee_given_up");
                overdue.hopeless.insert(*committee);
            }
        }
        self.check_at = self.first_stall(cx.now).map(|due| due.max(cx.now + STALL / 2));
        overdue
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.check_at.into_iter().chain(self.offers.first().map(|(due, _)| *due)).min()
    }
}
