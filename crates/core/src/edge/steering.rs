//! Steers the writers of a busy committee to its [hubs](super::hubs), and takes visitors as a hub.
//!
//! A gateway with a few dozen writes a second wakes for each request and each receipt, with cold caches, and its member
//! pays a packet each way. So it names hubs to the clients that have offered to roam, and goes on serving the rest.
//! `journal/steering.md` has the figures.

use super::hubs::{HUBS_LOAD, hubs_near};
use super::load::Load;
use foldhash::HashMap;
use keelway_flow::{Budget, Rate};
use keelway_format::wire::{Hub, Reply, Steer};
use keelway_format::{Prefix, PublicKey};
use keelway_gateway::{Context, Gateway};
use keelway_marks::mark;
use keelway_peer::Session;
use std::collections::BTreeSet;
use std::time::Duration;

/// Load is counted for this long, so a shorter burst moves nobody.
const COUNTED_FOR: Duration = Duration::from_millis(500);
/// A committee must have been seen busy twice within this time.
const STEADY_WITHIN: Duration = Duration::from_secs(5);
/// A hub sends its visitors home once no committee has been busy for this long.
const CALM_AFTER: Duration = Duration::from_secs(30);
/// A gateway with this load bundles well enough.
const AMPLE_LOAD: usize = HUBS_LOAD / 4;
/// Past the first of these a hub takes no more visitors, and past the second it sends some away at each count.
const FULL_LOAD: usize = 2 * HUBS_LOAD;
const OVERLOAD: usize = 4 * HUBS_LOAD;
const SHED_DIVISOR: usize = 8;
/// Each hint costs a hub a handshake.
const HINTS: Rate = Rate::new(20, 4);

#[derive(Default)]
pub(super) struct Steering {
    /// The sessions that would move, each with whether it is still owed a hint.
    roamers: HashMap<Session, bool>,
    visitors: BTreeSet<Session>,
    /// The count since `counted_at`, and the one before that.
    count: Load,
    counted_at: Duration,
    load: Load,
    /// The last committee that was seen busy, since when one has been, and when one last was.
    busy: Option<(Prefix, Duration, Duration)>,
    /// When that was, or a visitor last came.
    wanted_at: Duration,
    /// They are worked out at most once for each count.
    hubs: Option<Vec<Hub>>,
    hints: Budget,
}

impl Steering {
    /// The client offers to move.
    pub fn roams(&mut self, session: Session) {
        self.roamers.insert(session, true);
    }

    /// The client has been steered here.
    pub fn visits(&mut self, session: Session, most_visitors: usize, now: Duration) -> Steer {
        if self.load.own() > FULL_LOAD || self.visitors.len() >= most_visitors {
            return Steer::Full;
        }
        self.visitors.insert(session);
        self.wanted_at = now;
        Steer::Welcome
    }

    pub fn close(&mut self, session: Session) {
        self.roamers.remove(&session);
        self.visitors.remove(&session);
    }

    /// Counts a reply, and returns the hint that is to go with it.
    pub fn replies(
        &mut self,
        (session, reply): (Session, &Reply),
        (me, gateway): (PublicKey, &Gateway),
        cx: Context<'_>,
    ) -> Option<Steer> {
        let batch = match reply {
            Reply::Verdicts(batch) => batch,
            Reply::Live(page) if self.roamers.contains_key(&session) || self.visitors.contains(&session) => {
                self.count.add_page(page);
                return None;
            }
            _ => return None,
        };
        self.count.add_receipts(batch);
        let committee = Some(batch.certificate.statement.committee).filter(|one| gateway.is_busy(*one))?;
        let steady = self.busy.filter(|(.., last)| cx.now < *last + STEADY_WITHIN);
        if steady.is_none() {
            (self.counted_at, self.count) = (cx.now, Load::default());
        }
        let since = steady.map_or(cx.now, |(_, since, _)| since);
        (self.busy, self.wanted_at) = (Some((committee, since, cx.now)), cx.now);
        let is_owed =
            self.roamers.get_mut(&session).filter(|is_owed| **is_owed && since < self.counted_at)?;
        let near = || {
            let info = cx.nodes.get(&me).filter(|_| self.load.own() < AMPLE_LOAD)?;
            Some(hubs_near(info, self.load.of_a_neighbour(cx.nodes.len()), &members(committee, cx), cx.nodes))
        };
        let hubs = self.hubs.get_or_insert_with(|| near().unwrap_or_default());
        if hubs.is_empty() || !self.hints.take(HINTS, cx.now) {
            return None;
        }
        mark("core.client_steered");
        *is_owed = false;
        Some(Steer::To(hubs.clone()))
    }

    /// Ends a count, if that is due, and returns the visitors that are to leave. It needs no timer, since they ping.
    pub fn count(&mut self, me: PublicKey, cx: Context<'_>) -> Vec<(Session, Steer)> {
        let span = cx.now - self.counted_at;
        if span < COUNTED_FOR {
            return Vec::new();
        }
        self.load = self.count.take(span);
        (self.counted_at, self.hubs) = (cx.now, None);
        let is_member = |(committee, ..): (Prefix, Duration, Duration)| members(committee, cx).contains(&me);
        let (count, why) = match self.visitors.len() {
            0 => return Vec::new(),
            all if self.wanted_at + CALM_AFTER <= cx.now => (all, Steer::Over),
            all if self.load.own() > OVERLOAD || self.busy.is_some_and(is_member) => {
                (all.div_ceil(SHED_DIVISOR), Steer::Full)
            }
            _ => return Vec::new(),
        };
        mark("core.visitors_sent_away");
        let leaving = std::iter::from_fn(|| self.visitors.pop_last()).take(count);
        leaving.map(|session| (session, why.clone())).collect()
    }

    pub fn visitors(&self) -> usize {
        self.visitors.len()
    }
}

fn members(committee: Prefix, cx: Context<'_>) -> Vec<PublicKey> {
    let charter = cx.directory.latest(&committee);
    charter.into_iter().flat_map(|charter| charter.everyone()).map(|member| member.node).collect()
}
