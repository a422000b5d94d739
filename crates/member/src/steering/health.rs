//! Tells a sick leader from an overloaded committee, and has it hand over.
//!
//! A leader with a thin link, a slow disk or little processor time answers its pings, so nobody replaces it. It sees
//! only that its batches wait, which they would under any leader if the load were too high. So it hands over when the
//! waits last while a majority of the members are not held up themselves, and sooner if the committee's rate has fallen.
//!
//! Only a handover shows whether another member's link is better. A node that has given way is **benched**: it is no
//! heir for minutes, and each benched member makes the next leader wait four times as long before it tries.

use super::Care;
use super::heirs::{Heir, heirs};
use crate::host::Host;
use crate::link::strain::Delays;
use crate::messages::peer::MemberMessage;
use crate::replica::Replica;
use keelway_marks::{mark, rule};
use keelway_roster::Site;
use std::time::Duration;

/// A batch is late if it takes this much longer than the term's quickest. That is half of what a handover costs.
const LATE_BY: Duration = Duration::from_millis(150);
const GRAVE_FLIGHT: Duration = Duration::from_secs(1);
/// How long the waits must last. A spike of load is over sooner.
const PATIENCE: Duration = Duration::from_secs(7);
/// The same if the rate has fallen, or batches take a second, which overload seldom causes,
const PATIENCE_WHEN_SURE: Duration = Duration::from_secs(4);
/// and while readers' bytes queue on the leader's link.
const PATIENCE_BESIDE_READERS: Duration = Duration::from_secs(20);
/// Fewer late batches may be a few large writes.
const LEAST_BATCHES: u32 = 8;
/// With fewer, the members are not even asked. On a slow host, every quiet committee's next batch is late.
const BATCHES_BEFORE_ASKING: u32 = LEAST_BATCHES / 2;
const PATIENCE_PER_BENCHED: u32 = 4;
/// The rate has fallen if it is under this share of what it was.
const FALLEN: f64 = 0.8;
/// What it was is measured over about this long.
const USUAL_SPAN: Duration = Duration::from_secs(4);
/// A node that is held up delays the requests that come between two batches, for at most this long.
const LONGEST_GAP: Duration = Duration::from_secs(1);
/// Once the waits have lasted this long, the members are asked this often how they are.
const ASK_EVERY: Duration = Duration::from_millis(500);
/// An heir in the leader's own site comes first, unless it checks batches half as fast as another, beyond this margin.
const CHECK_MARGIN_US: u32 = 1_000;
/// A bench doubles each time that it follows the last within its length.
const FIRST_BENCH: Duration = Duration::from_secs(300);
const LONGEST_BENCH: Duration = Duration::from_secs(6 * 3600);

#[derive(Clone, Copy, Default)]
struct Tally {
    bytes: f64,
    seconds: f64,
}

/// How one leader's batches have fared.
#[derive(Default)]
pub(crate) struct Health {
    waits: Delays,
    certified_at: Option<Duration>,
    /// What was certified before the waits began, and since.
    usual: Tally,
    lately: Tally,
    /// Whether the last batch has waited, if there has been no verdict since.
    has_waited: bool,
    last_flight: Duration,
    /// How many batches have waited since the waits began.
    batches: u32,
    survey_at: Duration,
    /// The quickest round trip between two followers, in the last survey that had any and in the present one.
    followers_trips: [Option<Duration>; 2],
}

impl Health {
    /// A batch of so many bytes is certified `took` after it was made.
    pub fn certified(&mut self, bytes: u64, took: Duration, quickest: Duration, host: &Host) {
        let now = host.now.elapsed;
        let gap = self.certified_at.replace(now).map_or(took, |last| now - last);
        let is_late = took >= quickest + LATE_BY;
        let is_held_up = host.link.strain.is_held_up(now);
        if is_late {
            // One stall, however long, is not a wait that lasts.
            let is_first = self.waits.excess(now.saturating_sub(took)).is_zero();
            self.waits.note(if is_first { took.min(LONGEST_GAP) } else { took }, now);
        }
        if is_held_up {
            self.waits.note(gap.min(LONGEST_GAP), now);
        }
        self.lately.bytes += bytes as f64;
        self.lately.seconds += gap.as_secs_f64();
        self.batches += u32::from(is_late || is_held_up);
        if self.waits.excess(now).is_zero() {
            (self.batches, self.followers_trips) = Default::default();
            let Tally { bytes, seconds } = std::mem::take(&mut self.lately);
            let kept = (1.0 - seconds / USUAL_SPAN.as_secs_f64()).max(0.0);
            self.usual = Tally {
                bytes: kept * self.usual.bytes + bytes,
                seconds: kept * self.usual.seconds + seconds,
            };
        }
        (self.has_waited, self.last_flight) = (is_late || is_held_up, took);
    }

    fn patience(&self, tries: u32, host: &Host) -> Duration {
        let (link, now) = (&host.link, host.now.elapsed);
        // Readers that fill the link are held back or sent away first, and would fill the next leader's too.
        if (link.uplink.is_slow(now) || !link.uplink.backlog(now).is_zero()) && !link.strain.is_held_up(now) {
            return PATIENCE_BESIDE_READERS;
        }
        let has_fallen =
            self.lately.bytes * self.usual.seconds < FALLEN * self.usual.bytes * self.lately.seconds;
        let is_known = self.usual.seconds >= USUAL_SPAN.as_secs_f64() / 4.0;
        // Batches that were as late under the last leader say nothing of this one.
        let is_grave = self.last_flight >= GRAVE_FLIGHT && tries == 0;
        if (has_fallen && is_known) || is_grave { PATIENCE_WHEN_SURE } else { PATIENCE }
    }
}

/// Whether this node has lately given up a lead because it seemed sick.
#[derive(Default)]
pub struct Bench {
    until: Duration,
    length: Duration,
}

impl Bench {
    pub(crate) fn holds(&self, now: Duration) -> bool {
        now < self.until
    }

    pub(crate) fn begin(&mut self, now: Duration) {
        if !self.holds(now) {
            let has_relapsed = now < self.until + self.length;
            self.length = if has_relapsed { LONGEST_BENCH.min(2 * self.length) } else { FIRST_BENCH };
        }
        self.until = now + self.length;
    }
}

impl Care {
    /// Two followers have measured the round trip between them.
    pub(crate) fn followers_trip(&mut self, took: Duration) {
        let quickest = &mut self.health.followers_trips[1];
        *quickest = Some(quickest.map_or(took, |known| known.min(took)));
    }

    pub(crate) fn make_way_if_sick(&mut self, replica: &mut Replica, host: &mut Host) {
        let (now, me) = (host.now.elapsed, replica.seat.member);
        let lasted = self.health.waits.excess(now);
        if !std::mem::take(&mut self.health.has_waited)
            || lasted < ASK_EVERY
            || (self.health.batches < BATCHES_BEFORE_ASKING && rule("core.few_late_batches_ask_nobody"))
            || !rule("core.sick_leaders_make_way")
        {
            return;
        }
        let voters = &replica.raft.config().voters;
        let others = || voters.iter().filter(|voter| **voter != me);
        for voter in others() {
            host.steering.reports.ask(voter.node, ASK_EVERY, host.view.roster.size, now, &mut host.out);
        }
        // A survey has the followers dial each other, which on a host that holds them all up makes things worse.
        let says_well = |node| {
            let report = host.steering.reports.within(&node, 2 * ASK_EVERY + self.health.last_flight, now);
            report.is_some_and(|report| !report.is_held_up) || !rule("core.held_up_members_are_not_surveyed")
        };
        let may_have_heir = others().filter(|voter| says_well(voter.node)).count() >= voters.len() / 2;
        if self.health.survey_at <= now && may_have_heir {
            let [last, present] = self.health.followers_trips;
            (self.health.survey_at, self.health.followers_trips) =
                (now + ASK_EVERY, [present.or(last), None]);
            others().for_each(|voter| host.out.post(replica.envelope(*voter), MemberMessage::Survey));
        }
        let lateness = self.health.last_flight.saturating_sub(self.quickest.unwrap_or_default()).max(LATE_BY);
        let are_all_paths_slow =
            self.health.followers_trips[0].is_some_and(|trip| trip >= lateness / 4 + LATE_BY / 4);
        // An answer waits behind the batches, as the question did.
        let report = |node| host.steering.reports.within(&node, 2 * ASK_EVERY + self.health.last_flight, now);
        let is_held_up = |node| Some(report(node)?.is_held_up && rule("core.overload_moves_no_leader"));
        let is_well = |node| is_held_up(node) == Some(false);
        // Or the lead would move as an overload ends, when the followers have caught up and the leader has yet to.
        if others().filter(|voter| is_held_up(voter.node) != Some(true)).count() < voters.len() / 2
            || are_all_paths_slow
        {
            return self.health.waits.limit(ASK_EVERY);
        }
        let benched = others().filter(|voter| report(voter.node).is_some_and(|report| report.is_benched));
        let tries = if rule("core.vain_handovers_back_off") { benched.count() as u32 } else { 0 };
        if self.health.batches < LEAST_BATCHES
            || lasted < self.health.patience(tries, host) * PATIENCE_PER_BENCHED.pow(tries)
            || others().filter(|voter| is_well(voter.node)).count() < voters.len() / 2
        {
            return;
        }
        let mut fit = heirs(replica, host);
        fit.retain(|heir| heir.member != me && !heir.has_slow_disk && is_well(heir.member.node));
        let quickest_us = fit.iter().map(|heir| heir.report.check_us).min().unwrap_or_default();
        let site = host.nodes.get(&me.node).map(|info| Site(&info.site));
        let rank = |heir: &Heir| {
            let is_slower = heir.report.check_us / 2 > quickest_us.saturating_add(CHECK_MARGIN_US);
            (is_slower, Some(heir.site) != site, heir.report.check_us)
        };
        let heir = fit.into_iter().min_by_key(rank).map(|heir| heir.member);
        if let Some(heir) = heir
            && self.place_lead(heir, "this node keeps its writers waiting", replica, host)
        {
            mark("core.sick_leader");
            // The heir must first get the batches that are on their way.
            replica.raft.prolong_transfer(2 * self.health.last_flight);
            host.steering.bench.begin(now);
        }
    }
}
