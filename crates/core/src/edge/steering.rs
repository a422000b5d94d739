//! Steers the writers of a busy committee to its [hubs](super::hubs), and takes visitors as a hub.
//!
//! A gateway with a few dozen writes a second wakes for each request and each receipt, with cold caches, and its member
//! pays a packet each way. So it names hubs to the clients that have offered to roam, and goes on serving the rest.
//! `journal/steering.md` has the figures.

use super::hubs::hubs_near;
use super::load::Load;
use super::visitors::Visitors;
use foldhash::HashMap;
use keelway_flow::{Budget, Rate};
use keelway_format::wire::{Hub, Reply, Steer};
use keelway_format::{NsId, Prefix, PublicKey};
use keelway_gateway::{Context, Gateway};
use keelway_marks::{mark, rule};
use keelway_member::Tuning;
use keelway_peer::Session;
use std::time::Duration;

/// Load is counted for this long, so a shorter burst moves nobody.
const COUNTED_FOR: Duration = Duration::from_millis(500);
/// A committee must have been seen busy twice within this time.
const STEADY_WITHIN: Duration = Duration::from_secs(5);
/// A hub sends its visitors home once no committee has been busy for this long.
const CALM_AFTER: Duration = Duration::from_secs(30);
/// A gateway or a client with this part of a hub's load bundles well enough.
const AMPLE_DIVISOR: usize = 4;
/// Past the first of these times its load a hub takes no more visitors. Past the last it sheds some, down to the second.
const FULL_TIMES: usize = 2;
const EASED_TIMES: usize = 3;
const OVERLOAD_TIMES: usize = 4;
/// A client that sends so many writes to one committee over this long, and gets no receipt, is steered too. Its
/// neighbours' wake-ups may be what starves the members, and then no receipt would come to show the committee busy.
const UNANSWERED_WRITES: usize = 4;
const UNANSWERED_FOR: Duration = Duration::from_millis(300);
/// Each hint costs a hub a handshake.
const HINTS: Rate = Rate::new(20, 4);

#[derive(Default)]
pub(super) struct Steering {
    /// The sessions that would move. Those that are still owed a hint have their writes since their last receipt.
    roamers: HashMap<Session, Option<Unanswered>>,
    visitors: Visitors,
    /// The count since `counted_at`, and the one before that.
    count: Load,
    counted_at: Duration,
    load: Load,
    /// The last committee that was seen busy, since when one has been, and when one last was.
    busy: Option<(Prefix, Duration, Duration)>,
    /// When that was, or a visitor last came.
    wanted_at: Duration,
    /// They are worked out at most once for each count. Which of them a client may use depends on its committee's members.
    hubs: HashMap<Prefix, Vec<Hub>>,
    hints: Budget,
}

/// A client's latest writes in a row to one committee.
#[derive(Default)]
struct Unanswered {
    committee: Option<Prefix>,
    since: Duration,
    writes: usize,
}

impl Steering {
    /// The client offers to move.
    pub fn roams(&mut self, session: Session) {
        self.roamers.insert(session, Some(Unanswered::default()));
    }

    /// The client has been steered here.
    pub fn visits(&mut self, session: Session, tuning: &Tuning, now: Duration) -> Steer {
        if self.load.own() > FULL_TIMES * tuning.hubs_load || self.visitors.len() >= tuning.most_visitors {
            mark("core.visitor_refused");
            return Steer::Full;
        }
        self.visitors.welcome(session);
        self.wanted_at = now;
        Steer::Welcome
    }

    pub fn close(&mut self, session: Session) {
        self.roamers.remove(&session);
        self.visitors.remove(session);
    }

    /// Counts a client's write, and returns the hint that it calls for.
    pub fn writes(
        &mut self,
        (session, ns): (Session, NsId),
        me: PublicKey,
        (cx, tuning): (Context<'_>, &Tuning),
    ) -> Option<Steer> {
        let run =
            self.roamers.get_mut(&session)?.as_mut().filter(|_| rule("core.stalled_writers_are_steered"))?;
        let committee = cx.directory.owner(ns).committee;
        if run.committee != Some(committee) || run.since + STEADY_WITHIN <= cx.now {
            *run = Unanswered { committee: Some(committee), since: cx.now, writes: 0 };
        }
        run.writes += 1;
        if run.writes < UNANSWERED_WRITES || cx.now < run.since + UNANSWERED_FOR {
            return None;
        }
        let load = Load::offered(run.writes, cx.now - run.since);
        self.hint((session, committee), load, me, (cx, tuning))
    }

    /// Counts a reply, and returns the hint that is to go with it.
    pub fn replies(
        &mut self,
        (session, reply): (Session, &Reply),
        (me, gateway): (PublicKey, &Gateway),
        (cx, tuning): (Context<'_>, &Tuning),
    ) -> Option<Steer> {
        let batch = match reply {
            Reply::Verdicts(batch) => batch,
            Reply::Live(page) if self.roamers.contains_key(&session) || self.visitors.has(session) => {
                self.visitors.charge(session, self.count.add_page(page));
                return None;
            }
            _ => return None,
        };
        self.visitors.charge(session, self.count.add_receipts(batch));
        let owed = self.roamers.get_mut(&session).and_then(Option::as_mut).map(std::mem::take);
        let committee = Some(batch.certificate.statement.committee).filter(|one| gateway.is_busy(*one))?;
        let steady = self.busy.filter(|(.., last)| cx.now < *last + STEADY_WITHIN);
        if steady.is_none() {
            (self.counted_at, self.count) = (cx.now, Load::default());
            self.visitors.start_count(cx.now);
        }
        let since = steady.map_or(cx.now, |(_, since, _)| since);
        (self.busy, self.wanted_at) = (Some((committee, since, cx.now)), cx.now);
        owed.filter(|_| since < self.counted_at)?;
        self.hint((session, committee), self.load, me, (cx, tuning))
    }

    /// Names hubs to a client that is owed a hint, if this gateway's `load` is small.
    fn hint(
        &mut self,
        (session, committee): (Session, Prefix),
        load: Load,
        me: PublicKey,
        (cx, tuning): (Context<'_>, &Tuning),
    ) -> Option<Steer> {
        let own = load.own().max(self.load.own());
        let near = || {
            let info = cx.nodes.get(&me).filter(|_| own < tuning.hubs_load / AMPLE_DIVISOR)?;
            let loads = (load.of_a_neighbour(cx.nodes.len()), tuning.hubs_load);
            Some(hubs_near(info, loads, &members(committee, cx), cx.nodes))
        };
        let hubs = self.hubs.entry(committee).or_insert_with(|| near().unwrap_or_default());
        if hubs.is_empty() || !self.hints.take(HINTS, cx.now) {
            return None;
        }
        mark("core.client_steered");
        self.roamers.insert(session, None);
        Some(Steer::To(hubs.clone()))
    }

    /// Ends a count, if that is due, and returns what visitors are to be told. Their pings bring the turns for that.
    pub fn count(&mut self, me: PublicKey, cx: Context<'_>, tuning: &Tuning) -> Vec<(Session, Steer)> {
        let (now, span) = (cx.now, cx.now - self.counted_at);
        if span < COUNTED_FOR {
            return Vec::new();
        }
        self.load = self.count.take(span);
        self.counted_at = now;
        self.hubs.clear();
        let words = if self.visitors.len() > 0 { self.send_away(me, cx, tuning) } else { Vec::new() };
        words.first().inspect(|_| mark("core.visitors_sent_away"));
        self.visitors.start_count(now);
        words
    }

    fn send_away(&mut self, me: PublicKey, cx: Context<'_>, tuning: &Tuning) -> Vec<(Session, Steer)> {
        if self.wanted_at + CALM_AFTER <= cx.now {
            return self.visitors.dismiss_all(cx.now).into_iter().map(|one| (one, Steer::Over)).collect();
        }
        let members = self.busy.map(|(committee, ..)| members(committee, cx)).unwrap_or_default();
        let excess = if members.contains(&me) {
            usize::MAX
        } else if self.load.own() > OVERLOAD_TIMES * tuning.hubs_load {
            self.load.units_at(self.load.own() - EASED_TIMES * tuning.hubs_load)
        } else {
            return Vec::new();
        };
        // One with an ample load would only fill the next hub too.
        let ample = self.load.units_at(tuning.hubs_load / AMPLE_DIVISOR);
        let word = |(session, units)| (session, if units >= ample { Steer::Over } else { Steer::Full });
        self.visitors.shed(excess, cx.now).into_iter().map(word).collect()
    }

    pub fn visitors(&self) -> usize {
        self.visitors.staying()
    }
}

fn members(committee: Prefix, cx: Context<'_>) -> Vec<PublicKey> {
    let charter = cx.directory.latest(&committee);
    charter.into_iter().flat_map(|charter| charter.everyone()).map(|member| member.node).collect()
}
