//! What other nodes say of themselves when asked, and which of them say nothing.
//!
//! Silence is counted in questions that this node has asked and that have gone unanswered, never in
//! time alone. So a node that has just started, or was itself frozen, takes nobody for dead.

use super::is_shared;
use crate::Repair;
use crate::committees::Committees;
use crate::host::{Host, Outbox};
pub use crate::messages::notes::Report;
pub(crate) use crate::messages::notes::Troubles;
use crate::messages::peer::Message;
use crate::replica::Replica;
use keelway_format::{Prefix, PublicKey, Seq};
use keelway_marks::rule;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// When many nodes are silent at once, each gets this many times as long.
const PARTITION_PATIENCE: u32 = 6;
/// A disk may hover at its reserve. So a node wants no lead and no seat until it has had room for this long.
const ROOM_MUST_LAST: Duration = Duration::from_secs(30);
/// A leader that has had no room for this long gives way even so, since it turns data away meanwhile.
const FULL_MUST_LAST: Duration = Duration::from_secs(5);

impl Troubles {
    pub fn own(host: &Host) -> Self {
        let was_full =
            host.steering.reports.crossed_reserve_at.is_some_and(|at| host.now.elapsed < at + ROOM_MUST_LAST);
        Self {
            is_stopping: host.view.draining,
            is_hung: host.link.watchdog.is_hung(),
            is_short_of_disk: host.is_nearly_full() || (was_full && rule("core.room_must_last")),
        }
    }
}

/// Whether this node has been nearly full for too long to be hovering.
pub(super) fn stays_full(host: &Host) -> bool {
    host.is_nearly_full()
        && host.steering.reports.crossed_reserve_at.is_none_or(|at| at + FULL_MUST_LAST <= host.now.elapsed)
}

impl Report {
    /// How many committees of this one's kind the node leads. Shared ones and namespaces' own are evened out apart.
    pub fn leads(&self, committee: Prefix) -> u32 {
        if is_shared(committee) { self.shared_leads } else { self.own_leads }
    }

    fn leads_mut(&mut self, committee: Prefix) -> &mut u32 {
        if is_shared(committee) { &mut self.shared_leads } else { &mut self.own_leads }
    }

    /// This node's, which is filed with the others. Counting takes time, so a very recent one is used again.
    pub fn own(committees: &Committees, host: &mut Host) -> Self {
        let (me, now) = (host.out.me, host.now.elapsed);
        let (troubles, recent) =
            (Troubles::own(host), host.steering.reports.within(&me, host.tuning.repair.soon() / 8, now));
        if let Some(recent) = recent
            .filter(|recent| (recent.troubles, recent.is_nearly_full) == (troubles, host.is_nearly_full()))
        {
            return *recent;
        }
        // The asker's copy of the roster may be older.
        let is_drained = host.view.roster.nodes.get(&me).is_some_and(|listing| !listing.standing.may_sit())
            && rule("core.drained_nodes_decline");
        // The node has not run since a long flush began, if it had nothing else to do.
        host.link.strain.flushing(host.storage.flush_age(now), now);
        let mut report = Self {
            version: host.view.roster.version(),
            disk: committees.disk,
            seats: 0,
            shares: 0,
            shared_leads: 0,
            own_leads: 0,
            catching_up: 0,
            writes_per_s: host.steering.meter.applied_per_s,
            flush_us: u32::try_from(host.steering.meter.flush.as_micros()).unwrap_or(u32::MAX),
            declines: is_drained || troubles != Troubles::default(),
            troubles,
            is_nearly_full: host.is_nearly_full(),
            pauses_us: u32::MAX,
            is_held_up: host.link.strain.is_held_up(now),
            check_us: host.link.strain.check_time.as_micros() as u32,
            is_benched: host.steering.bench.holds(now),
        };
        for replica in committees.iter() {
            let shared = is_shared(replica.committee);
            report.seats += 1;
            report.shares += u32::from(shared);
            *report.leads_mut(replica.committee) += u32::from(replica.lead.is_some());
            report.catching_up += u32::from(is_copying(replica, host));
        }
        host.steering.reports.heard(me, report, now);
        report
    }
}

/// Whether the replica takes one of the node's turns at copying. One whose committee has lost its leader does not.
fn is_copying(replica: &Replica, host: &Host) -> bool {
    let is_stalled =
        replica.leaderless_since.is_some_and(|at| at + host.tuning.repair.review_every <= host.now.elapsed);
    replica.applied == 0 && !(is_stalled && rule("core.stalled_copies_take_no_turn"))
}

/// The question of a review, unless `node` was asked less than `every` ago.
pub fn ask_routinely(node: PublicKey, every: Duration, roster_size: Seq, host: &mut Host) {
    let Host { steering, clocks, now, out, .. } = host;
    if steering.reports.ask(node, every, roster_size, now.elapsed, out) {
        clocks.tell_in_passing(node, *now, out);
    }
}

/// Says how this node is.
pub fn answer(asker: PublicKey, committees: &Committees, host: &mut Host) {
    let report = Report::own(committees, host);
    host.clocks.tell_in_passing(asker, host.now, &mut host.out);
    host.out.send(asker, Message::Report(report));
    host.steering.reports.warned.extend(report.is_nearly_full.then_some(asker));
    host.steering.reports.nodes.entry(asker).or_default().met_at = host.now.elapsed;
}

/// Tells a leader that sends entries, or a candidate, that this node is nearly full.
pub(crate) fn warn(leader: PublicKey, host: &mut Host) {
    host.steering.reports.warned.insert(leader);
    host.out.send(leader, Message::NearlyFull);
}

/// This node's free space has crossed the reserve. Tells its committees, and whoever takes it for nearly full, so that
/// no leader has to wait for a review.
pub(crate) fn announce(committees: &Committees, host: &mut Host) {
    host.steering.reports.crossed_reserve_at = Some(host.now.elapsed);
    let report = Report::own(committees, host);
    let members = committees.iter().flat_map(|replica| replica.raft.config().members());
    let mut nodes = BTreeSet::from_iter(members.map(|member| member.node));
    if rule("core.warnings_are_taken_back") {
        nodes.append(&mut host.steering.reports.warned);
    }
    for node in nodes {
        host.steering.reports.warned.extend(report.is_nearly_full.then_some(node));
        host.out.send(node, Message::Report(report));
    }
}

/// A node's disk, by its last word.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Room {
    #[default]
    Enough,
    NearlyFull,
    /// Its link has broken since, so the news that it has room again may be lost.
    WasNearlyFull,
}

#[derive(Default)]
struct Neighbour {
    /// Its last report, and when that came. A broken link voids it: the node may have been replaced.
    report: Option<(Report, Duration)>,
    has_answered: bool,
    room: Room,
    copying_since: Option<Duration>,
    asked_at: Option<Duration>,
    /// When either last asked the other.
    met_at: Duration,
    /// The first question that is still unanswered.
    owes_since: Option<Duration>,
    /// The time between unanswered questions, each gap counted as two periods at most.
    silence: Duration,
}

#[derive(Default)]
pub struct Reports {
    nodes: BTreeMap<PublicKey, Neighbour>,
    crossed_reserve_at: Option<Duration>,
    /// The nodes that this one has told that it is nearly full.
    warned: BTreeSet<PublicKey>,
}

impl Reports {
    /// Asks `node`, unless it was asked less than `every` ago. Returns whether it did.
    pub fn ask(
        &mut self,
        node: PublicKey,
        every: Duration,
        roster_size: Seq,
        now: Duration,
        out: &mut Outbox,
    ) -> bool {
        let neighbour = self.nodes.entry(node).or_default();
        let gap = neighbour.asked_at.map(|at| now.saturating_sub(at));
        if node == out.me || gap.is_some_and(|gap| gap < every) {
            return false;
        }
        if neighbour.owes_since.is_some() {
            neighbour.silence += gap.unwrap_or_default().min(2 * every);
        }
        neighbour.owes_since.get_or_insert(now);
        (neighbour.asked_at, neighbour.met_at) = (Some(now), now);
        out.send(node, Message::HowAreYou(roster_size));
        true
    }

    pub fn heard(&mut self, node: PublicKey, report: Report, now: Duration) {
        let neighbour = self.nodes.entry(node).or_default();
        (neighbour.report, neighbour.owes_since, neighbour.silence) =
            (Some((report, now)), None, Duration::ZERO);
        neighbour.room = if report.is_nearly_full { Room::NearlyFull } else { Room::Enough };
        neighbour.has_answered = true;
        neighbour.copying_since = (report.catching_up > 0).then(|| neighbour.copying_since.unwrap_or(now));
    }

    pub fn has_answered(&self, node: &PublicKey) -> bool {
        self.nodes.get(node).is_some_and(|neighbour| neighbour.has_answered)
    }

    pub fn nearly_full(&mut self, node: PublicKey) {
        self.nodes.entry(node).or_default().room = Room::NearlyFull;
    }

    pub fn is_nearly_full(&self, node: &PublicKey) -> bool {
        self.nodes.get(node).is_some_and(|neighbour| neighbour.room == Room::NearlyFull)
    }

    /// Whether it was nearly full when its link broke, and has said nothing of its disk since.
    pub(crate) fn was_nearly_full(&self, node: &PublicKey) -> bool {
        self.nodes.get(node).is_some_and(|neighbour| neighbour.room == Room::WasNearlyFull)
    }

    pub fn owes(&self, node: &PublicKey) -> bool {
        self.nodes.get(node).is_some_and(|neighbour| neighbour.owes_since.is_some())
    }

    /// Whether `node` owes no answer, and either of the two has asked the other within `age`.
    pub fn has_met(&self, node: &PublicKey, age: Duration, now: Duration) -> bool {
        self.nodes.get(node).is_some_and(|one| one.owes_since.is_none() && now < one.met_at + age)
    }

    /// The neighbours that owe no answer.
    pub fn answering(&self) -> impl Iterator<Item = PublicKey> {
        self.nodes.iter().filter(|(_, neighbour)| neighbour.owes_since.is_none()).map(|(node, _)| *node)
    }

    /// The node has a new disk, so it was alive a moment ago, and what it said before is out of date.
    pub fn renewed(&mut self, node: PublicKey, now: Duration) {
        self.nodes
            .entry(node)
            .and_modify(|neighbour| *neighbour = Neighbour { met_at: now, ..Neighbour::default() });
    }

    pub fn link_broke(&mut self, node: PublicKey) {
        let Some(neighbour) = self.nodes.get_mut(&node) else { return };
        neighbour.report = None;
        if neighbour.room == Room::NearlyFull {
            neighbour.room = Room::WasNearlyFull;
        }
    }

    /// Forgets the nodes that have not been met for long, which gives a silent one another chance.
    pub fn forget(&mut self, now: Duration, repair: &Repair) {
        let keep_for = repair.dead_after.max(4 * repair.review_every);
        self.nodes.retain(|_, neighbour| now < neighbour.met_at + keep_for);
    }

    /// Its last report, if that is at most `age` old.
    pub fn within(&self, node: &PublicKey, age: Duration, now: Duration) -> Option<&Report> {
        let (report, at) = self.nodes.get(node)?.report.as_ref()?;
        (now.saturating_sub(*at) <= age).then_some(report)
    }

    /// Its last report, if that has only just come.
    pub fn fresh(&self, node: &PublicKey, host: &Host) -> Option<&Report> {
        self.within(node, 3 * host.tuning.repair.soon(), host.now.elapsed)
    }

    pub fn latest(&self, node: &PublicKey) -> Option<&Report> {
        self.within(node, Duration::MAX, Duration::ZERO)
    }

    /// Counts a step that this node has just taken into what `node` last reported.
    pub fn expect(&mut self, node: &PublicKey, change: impl FnOnce(&mut Report)) {
        if let Some((report, _)) = self.nodes.get_mut(node).and_then(|neighbour| neighbour.report.as_mut()) {
            change(report);
        }
    }

    /// Counts a handover into both nodes' reports.
    pub fn expect_handover(&mut self, committee: Prefix, from: PublicKey, to: PublicKey) {
        for (node, change) in [(from, -1), (to, 1)] {
            self.expect(&node, |it| {
                *it.leads_mut(committee) = it.leads(committee).saturating_add_signed(change)
            });
        }
    }

    /// For how long every report of `node` has said that it is copying something.
    pub fn copying_for(&self, node: &PublicKey, now: Duration) -> Duration {
        self.nodes.get(node).and_then(|one| one.copying_since).map_or(Duration::ZERO, |since| now - since)
    }

    /// Whether it has been asked, and its answer is overdue.
    pub fn is_silent(&self, node: &PublicKey, host: &Host) -> bool {
        let since = self.nodes.get(node).and_then(|neighbour| neighbour.owes_since);
        since.is_some_and(|since| host.now.elapsed >= since + 4 * host.tuning.repair.soon())
    }

    /// Whether it is silent, and by the review after next will have been for half as long as it takes to be replaced.
    pub fn may_be_dying(&self, node: &PublicKey, host: &Host) -> bool {
        let (silence, repair) = (self.nodes.get(node).map(|one| one.silence), &host.tuning.repair);
        self.is_silent(node, host)
            && silence.is_some_and(|one| one + 2 * repair.review_every >= repair.dead_after / 2)
    }

    /// Whether it has been silent for long enough to be replaced, all of it since `steady_since`. If over a
    /// quarter of the `witnesses` are silent too, that is more likely a partition, which will heal.
    pub fn is_dead(
        &self,
        node: &PublicKey,
        witnesses: &[PublicKey],
        steady_since: Duration,
        host: &Host,
    ) -> bool {
        if !rule("core.only_counted_silence_is_death") {
            return self.latest(node).is_none();
        }
        let silence = self.nodes.get(node).map_or(Duration::ZERO, |neighbour| neighbour.silence);
        let silence = silence.min(host.now.elapsed.saturating_sub(steady_since));
        let dead_after = host.tuning.repair.dead_after;
        if silence.is_zero() || silence < dead_after {
            return false;
        }
        let silent = witnesses.iter().filter(|node| self.is_silent(node, host)).count();
        let is_wide = silent > 1 && 4 * silent > witnesses.len() && rule("core.wide_silence_waits");
        !is_wide || silence >= PARTITION_PATIENCE * dead_after
    }
}
