//! Which IDs a committee keeps, and which nodes it sits on.

use super::Review;
use crate::host::Host;
use crate::{CommandError, Event};
use keelway_format::{DiskId, Member, NodeInfo, Placement, Prefix, PublicKey, era_of, first_generation};
use keelway_marks::{mark, rule};
use keelway_member::lead::Lead;
use keelway_member::replica::Replica;
use keelway_member::steering::{Care, is_shared};
use keelway_roster::placement::{self, Plan, Seat, Wishes};
use keelway_roster::{Standing, is_within};
use std::time::Duration;

/// A node starts no move while it leads this many, or while the newcomer is copying this many.
const MOVES_AT_ONCE: usize = 4;
/// Committees of one namespace are mostly small, and can be very many.
const OWN_MOVES_AT_ONCE: usize = 64;
/// How many seats fewer a node must hold to be given one for evenness: of shared committees, and of any.
const SHARES_GAP: u32 = 3;
const SEATS_GAP: u32 = 64;
/// More than any node has.
const SWAMPED_LOAD: u32 = u32::MAX / 2;
/// Each move of a crowding namespace doubles the wait before its next, this many times at most.
const ROOM_DOUBLINGS: u64 = 6;
/// A node that had no room for a committee has room once it has dropped its copy. For this long it is only a spare to it.
const OUTGROWN_FOR: Duration = Duration::from_secs(24 * 3600);
/// As a last resort it is tried again at once, and then only this often. Each try fills its disk for its other committees too.
const RETRY_OUTGROWN_EVERY: Duration = Duration::from_secs(3600);

/// What a node's load is measured in.
#[derive(Clone, Copy, PartialEq)]
enum Scale {
    Shares,
    Seats,
    /// Writes a second. The namespace brings this many, and a node with room has far fewer.
    Room(u32),
}

impl Scale {
    fn moves_at_once(self) -> usize {
        if self == Self::Seats { OWN_MOVES_AT_ONCE } else { MOVES_AT_ONCE }
    }
}

/// A node of which only its seat is known. It counts as its own operator.
fn unlisted(&Member { node: key, disk, .. }: &Member) -> NodeInfo {
    let (name, site, address, url) = Default::default();
    NodeInfo { key, disk, name, operator: key, site, address, url }
}

impl Review<'_> {
    /// Returns whether it has taken a step, or is about to.
    pub(super) fn seats(&mut self, lead: &mut Lead, replica: &Replica, host: &mut Host) -> bool {
        let (committee, repair) = (replica.committee, host.tuning.repair);
        if replica.raft.config().is_joint() {
            return true;
        }
        // The namespace is being woken. Until then, any plan might copy it to sites that it did not ask for.
        if !is_shared(committee) && lead.care.placement.is_none() && rule("core.plans_wait_for_the_placement")
        {
            return true;
        }
        note_stuck(lead, replica, host);
        let is_calm = is_calm(lead, replica, host);
        let split = placement::next_split(committee, self.prefix_bits, |half| replica.carved.has(half));
        let crowder =
            host.steering.meter.crowder(repair.lasting).filter(|ns| repair.balance && replica.owns(*ns));
        let carve = match crowder {
            Some(ns) if is_shared(committee) => Some((Prefix::whole(ns), "it crowds its neighbours")),
            _ => split.filter(|_| is_calm).map(|half| (half, "the network has grown")),
        };
        if let Some((prefix, why)) = carve.filter(|_| replica.ledger.births.is_empty())
            && lead.carve(prefix, replica).is_ok()
        {
            mark(if is_shared(prefix) { "core.prefix_split" } else { "core.crowder_carved_out" });
            host.out.event(Event::Carving { prefix, why });
            crowder.inspect(|_| host.steering.meter.relieved());
            return true;
        }
        let moves = moves_in_era(replica.raft.config().generation).min(ROOM_DOUBLINGS);
        let needs_room =
            crowder.is_some() && host.steering.meter.crowder(repair.lasting * (1 << moves)).is_some();
        let scale = match is_shared(committee) {
            true => Scale::Shares,
            false if needs_room && !replica.ledger.pinned => Scale::Room(lead.care.writes_per_s(&repair)),
            false => Scale::Seats,
        };
        let heirs = super::heirs::of(replica, &self.witnesses, host);
        // Splitting first means that each move copies only what will stay.
        let tidy = is_calm && split.is_none() && !replica.ledger.pinned && heirs.is_empty();
        self.awaited.extend(heirs.values());
        if let Some(plan) = super::heirs::plan(&heirs, replica, host)
            && replica.judge_move(&plan.members, host).is_ok()
        {
            self.carry_out(&plan, "a member has a new key", scale, lead, replica, host);
            return true;
        }
        let Some((plan, why)) = self.approvable_plan(lead, replica, scale, tidy, host) else {
            lead.care.absent_asked_at = None;
            return false;
        };
        if !self.awaits_the_absent(&plan, lead, replica, host) {
            self.carry_out(&plan, why, scale, lead, replica, host);
        }
        true
    }

    /// The best plan that the members can approve. A move is called off once they no longer can, or if a newcomer must
    /// go and no other node may take its place.
    fn approvable_plan(
        &mut self,
        lead: &mut Lead,
        replica: &Replica,
        scale: Scale,
        tidy: bool,
        host: &mut Host,
    ) -> Option<(Plan, &'static str)> {
        let (present, aim) = (&replica.raft.config().voters, replica.aimed_at());
        let lacks_room = aim.iter().any(|one| is_full_newcomer(one, replica, host))
            && rule("core.full_newcomers_give_way");
        // A node that only takes its own seat again, on a new disk, is no newcomer, and has nothing to go back to.
        let is_new = |member: &Member| !present.iter().any(|one| one.node == member.node);
        let (mut caps, mut has_unfit_newcomer) = (Vec::new(), lacks_room);
        while let Some((plan, why)) = self.plan(lead, replica, (scale, tidy), &caps, host) {
            has_unfit_newcomer |= aim.iter().any(|one| is_new(one) && !plan.members.contains(&one.node));
            let verdict = replica.judge_move(&plan.members, host);
            let listings = plan.members.iter().filter_map(|node| host.control.folded.roster.nodes.get(node));
            let seats_of = |operator| listings.clone().filter(|one| one.info.operator == operator).count();
            match verdict {
                Ok(()) => return Some((plan, why)),
                Err(CommandError::NeedsConsent(operator))
                    if placement::lower_cap(&mut caps, operator, seats_of(operator)) => {}
                Err(why) => {
                    self.unfinished |= why == CommandError::Busy;
                    break;
                }
            }
        }
        lead.care.has_asked_for_consent = !caps.is_empty()
            && (lead.care.has_asked_for_consent || self.asks_for_consent(lead, replica, host));
        let nodes = |members: &[Member]| Vec::from_iter(members.iter().map(|member| member.node));
        let is_hopeless = |host: &mut Host| {
            matches!(
                replica.judge_move(&nodes(aim), host),
                Err(CommandError::NeedsConsent(_) | CommandError::WrongSize(_))
            )
        };
        let is_under_way = aim.len() != present.len() || aim.iter().any(is_new);
        (is_under_way
            && (has_unfit_newcomer || is_hopeless(host))
            && rule("core.unapprovable_moves_are_called_off"))
        .then(|| {
            let why =
                if lacks_room { "a newcomer has no room" } else { "the members cannot approve the move" };
            (Plan { members: nodes(present), newcomers: Vec::new() }, why)
        })
    }

    /// Names the move that needs consent, unless that would only even out the seats.
    fn asks_for_consent(&self, lead: &Lead, replica: &Replica, host: &mut Host) -> bool {
        let Some((plan, why)) = self.plan(lead, replica, (Scale::Seats, false), &[], host) else {
            return false;
        };
        let name = |node| host.nodes.get(node).map_or_else(|| node.to_string(), |info| info.name.clone());
        let to = Vec::from_iter(plan.members.iter().map(name)).join(",");
        mark("core.repair_awaits_consent");
        host.out.event(Event::AwaitsConsent { committee: replica.committee, why, to });
        true
    }

    /// A chosen member that is let go never comes back, and it may seem absent only because it has not been asked
    /// lately. So a pinned committee that shrinks asks first, and waits until the answers are overdue.
    fn awaits_the_absent(&mut self, plan: &Plan, lead: &mut Lead, replica: &Replica, host: &Host) -> bool {
        let (members, now) = (replica.aimed_at(), host.now.elapsed);
        let may_be_wronged = |member: &&Member| {
            replica.ledger.pinned
                && plan.members.len() < members.len()
                && !plan.members.contains(&member.node)
                && is_absent(member, replica, host)
        };
        let absent: Vec<PublicKey> =
            members.iter().filter(may_be_wronged).map(|member| member.node).collect();
        if absent.is_empty() || !rule("core.chosen_members_are_asked_before_they_go") {
            lead.care.absent_asked_at = None;
            return false;
        }
        self.awaited.extend(absent);
        now < *lead.care.absent_asked_at.get_or_insert(now) + 4 * host.tuning.repair.soon()
    }

    fn plan(
        &self,
        lead: &Lead,
        replica: &Replica,
        (scale, tidy): (Scale, bool),
        caps: &[(PublicKey, usize)],
        host: &Host,
    ) -> Option<(Plan, &'static str)> {
        let (roster, members) = (&host.control.folded.roster, replica.aimed_at());
        let default = Placement::default();
        let asked = lead.care.placement.as_ref().unwrap_or(&default);
        // What it counted before this term stands, once it has had time to ask again as the leader.
        let has_asked = host.now.elapsed >= lead.care.leads_since + host.tuning.repair.review_every;
        let carries_over = has_asked && rule("core.silence_outlasts_a_term");
        let steady_since =
            replica.steady_since.max(if carries_over { Duration::ZERO } else { lead.care.leads_since });
        let stays_full = |member: &Member| {
            let is_due = |since: Duration| since + host.tuning.repair.dead_after <= host.now.elapsed;
            lead.care.stuck.iter().any(|(stuck, _, since)| stuck == member && is_due(*since))
                && !replica.ledger.pinned
        };
        let is_dead = |member: &Member| {
            host.steering.reports.is_dead(&member.node, &self.witnesses, steady_since, host)
        };
        // A recovered roster may have lost a member's listing, and nobody can then retire it.
        let is_gone = |member: &&Member| {
            let is_named = || host.directory.decrees().any(|known| known.decree.lost.contains(&member.node));
            !roster.nodes.contains_key(&member.node)
                && (is_dead(member) || is_absent(member, replica, host) && is_named())
                && rule("core.unlisted_members_are_replaced")
        };
        // The roster is on every node whatever its sites, and must never lack a member for their sake.
        let binds = replica.committee != Prefix::whole(host.directory.network())
            && rule("core.members_stay_at_their_sites");
        let is_barred = |node: &NodeInfo| binds && !is_within(&asked.sites, node);
        let is_outside = |member: &Member| {
            let listed = roster.nodes.get(&member.node).map(|listing| &listing.info);
            listed.or_else(|| host.nodes.get(&member.node)).is_some_and(is_barred)
        };
        // A seat waits for its node's new key, unless that has started and cannot be seated.
        let mut heirs = super::heirs::of(replica, &self.witnesses, host);
        heirs.retain(|_, heir| !super::heirs::runs(heir, host));
        let must_go = |member: &Member| {
            if heirs.contains_key(&member.node) {
                return None;
            }
            if is_outside(member) {
                return Some("it is not placed as asked");
            }
            let Some(listing) = roster.nodes.get(&member.node) else {
                return is_gone(&member).then_some("a member is silent, and is not in the roster");
            };
            // This node's copy of the roster may be older than the one that the member was chosen from.
            let runs_on =
                |disk| host.steering.reports.latest(&member.node).is_some_and(|report| report.disk == disk);
            if !listing.standing.may_sit() {
                Some("a member is drained or retired")
            } else if listing.info.disk != member.disk && runs_on(listing.info.disk) {
                Some("a member has a new disk")
            } else if is_full_newcomer(member, replica, host) && rule("core.full_newcomers_give_way") {
                Some("a newcomer has no room")
            } else if stays_full(member) && rule("core.full_members_give_way") {
                Some("a member stays too full to follow")
            } else {
                is_dead(member).then_some("a member stays silent")
            }
        };
        // Their operators and sites are unknown, so they stand in the way of all but a repair.
        let unlisted =
            Vec::from_iter(members.iter().filter(|one| !roster.nodes.contains_key(&one.node)).map(unlisted));
        let is_repair =
            |one| is_gone(&one) || (must_go(one).is_some() && rule("core.unlisted_members_bar_no_repair"));
        if !(unlisted.is_empty() || members.iter().any(is_repair)) {
            return None;
        }
        let seat = |member: &Member| {
            let load =
                if let Scale::Room(_) = scale { u32::MAX } else { self.load(&member.node, scale, host) };
            let node = roster
                .nodes
                .get(&member.node)
                .map(|listing| &listing.info)
                .or_else(|| unlisted.iter().find(|node| node.key == member.node))?;
            Some(Seat {
                node,
                load,
                reluctant: must_go(member).is_some(),
                is_absent: is_absent(member, replica, host) && rule("core.absent_members_go_first"),
                is_outgrown: false,
            })
        };
        let seats: Vec<Seat> = members.iter().map(seat).collect::<Option<_>>()?;

        let by_site = match asked.sites.is_empty() {
            true => Vec::new(),
            false => self.census.shortlist(|node| is_within(&asked.sites, node), host),
        };
        let on_new_disk =
            members.iter().filter(|member| must_go(member).is_some()).map(|member| &member.node);
        let nodes = self.shortlist.iter().chain(&by_site).chain(on_new_disk);
        let mut candidates: Vec<Seat> =
            nodes.filter_map(|node| self.candidate(node, scale, replica, host)).collect();
        candidates.retain(|one| !is_barred(one.node) && heirs.values().all(|heir| *heir != one.node.key));
        let is_renewed = |one: &Seat| members.iter().any(|member| member.node == one.node.key);
        for candidate in candidates.iter_mut().filter(|_| rule("core.outgrown_nodes_are_spares")) {
            let is_same =
                |disk: &DiskId| *disk == candidate.node.disk || !rule("core.new_disks_are_not_outgrown");
            candidate.is_outgrown =
                lead.care.outgrown.get(&candidate.node.key).is_some_and(|(disk, _)| is_same(disk));
            candidate.reluctant |= candidate.is_outgrown;
        }
        let rests = |one: &Seat| one.is_outgrown && lead.care.retried.contains_key(&one.node.key);
        candidates.retain(|one| !(rests(one) && rule("core.outgrown_nodes_rest")));
        // A chosen node that has a new disk takes its own seat again, however the members are spread.
        if replica.ledger.pinned && candidates.iter().any(is_renewed) && rule("core.repairs_keep_the_pin") {
            candidates.retain(is_renewed);
        }

        let usual = usize::from(host.directory.genesis().settings.members);
        let kept = match () {
            // The sites need have no more nodes than that.
            () if members.iter().any(is_outside) => usual,
            () if replica.ledger.pinned => members.len(),
            () => members.len().max(usual),
        };
        let is_in_place = !replica.is_moving();
        // If every committee of the fullest member moved, the gap would only turn round. At these odds about
        // enough of them do to close it.
        let fullest = seats.iter().map(|seat| seat.load).max().unwrap_or(0);
        let odds = fullest.saturating_mul(lead.care.reluctance.into()) / 128;
        let by_lot = |gap: u32| if rule("core.evening_out_is_by_lot") { gap.max(odds) } else { gap };
        let wishes = Wishes {
            size: asked.members.map_or(kept, usize::from),
            sites: &asked.sites,
            spread: tidy || (is_in_place && !asked.sites.is_empty() && !replica.ledger.pinned),
            load_gap: match scale {
                Scale::Shares => tidy.then(|| by_lot(SHARES_GAP)),
                Scale::Seats => tidy.then(|| by_lot(SEATS_GAP.max(self.load(&host.out.me, scale, host) / 4))),
                Scale::Room(_) => is_in_place.then_some(1),
            },
            is_chosen: replica.ledger.pinned
                && !members.iter().any(is_outside)
                && rule("core.chosen_members_outlast_added_ones"),
            salt: placement::salt(&replica.committee.ids().end().0),
            caps,
        };
        let plan = placement::plan(&seats, &candidates, wishes)?;
        let why = members.iter().find_map(must_go).unwrap_or(match scale {
            Scale::Room(_) => "its namespace needs room",
            _ if plan.members.len() != members.len() || !asked.sites.is_empty() => {
                "it is not placed as asked"
            }
            _ => "seats are uneven",
        });
        Some((plan, why))
    }

    /// By the node's own recent word, or else by the directory.
    fn load(&self, node: &PublicKey, scale: Scale, host: &Host) -> u32 {
        let report =
            host.steering.reports.within(node, 2 * host.tuning.repair.review_every, host.now.elapsed);
        let listed = self.census.shares.get(node).copied().unwrap_or(0);
        match scale {
            Scale::Shares => report.map_or(listed, |report| report.shares),
            Scale::Seats => host.steering.reports.latest(node).map_or(listed, |report| report.seats),
            Scale::Room(_) => report.map_or(0, |report| report.writes_per_s),
        }
    }

    /// A node that has not been asked yet is taken to be fit. It is asked before it is given a seat.
    fn candidate<'h>(
        &self,
        node: &PublicKey,
        scale: Scale,
        replica: &Replica,
        host: &'h Host,
    ) -> Option<Seat<'h>> {
        let (listing, load) = (host.control.folded.roster.nodes.get(node)?, self.load(node, scale, host));
        let report =
            host.steering.reports.within(node, 2 * host.tuning.repair.review_every, host.now.elapsed);
        let is_fit = report.is_none_or(|report| !report.declines && report.disk == listing.info.disk);
        let is_seated =
            replica.aimed_at().iter().any(|one| (one.node, one.disk) == (*node, listing.info.disk));
        let reluctant = match scale {
            Scale::Room(brought) => load > brought / 4,
            _ => listing.standing == Standing::Spare,
        };
        // A node whose copies do not finish stays the emptiest, and every plan would wait for it.
        let is_swamped = report.is_some_and(|report| report.catching_up as usize >= scale.moves_at_once())
            && super::learners::is_slow(node, host);
        let (load, reluctant) = if is_swamped { (SWAMPED_LOAD, true) } else { (load, reluctant) };
        (is_fit && !is_seated && listing.standing.may_sit() && !host.steering.reports.is_silent(node, host))
            .then_some(Seat { node: &listing.info, load, reluctant, is_absent: false, is_outgrown: false })
    }

    /// Aims at the plan, once all its newcomers have just said that they can take it on.
    fn carry_out(
        &mut self,
        plan: &Plan,
        why: &'static str,
        scale: Scale,
        lead: &mut Lead,
        replica: &Replica,
        host: &mut Host,
    ) {
        let at_once = scale.moves_at_once();
        let is_free = |node: &PublicKey| {
            let report = host.steering.reports.fresh(node, host);
            report.is_some_and(|report| (report.catching_up as usize) < at_once)
        };
        if self.moving >= at_once && !replica.is_moving() {
            return;
        }
        self.awaited.extend(&plan.newcomers);
        if !plan.newcomers.iter().all(is_free) || lead.aim(&plan.members, replica, host).is_err() {
            return;
        }
        mark("core.repair_aimed");
        host.out.event(Event::Moving { committee: replica.committee, why });
        self.moving += 1;
        let shared = u32::from(is_shared(replica.committee));
        for node in &plan.newcomers {
            lead.care
                .retried
                .extend(lead.care.outgrown.contains_key(node).then_some((*node, host.now.elapsed)));
            host.steering.reports.expect(node, |report| {
                report.seats = report.seats.saturating_add(1);
                report.shares = report.shares.saturating_add(shared);
                report.catching_up += 1;
            });
        }
        for member in replica.aimed_at().iter().filter(|member| !plan.members.contains(&member.node)) {
            host.steering.reports.expect(&member.node, |report| {
                report.seats = report.seats.saturating_sub(1);
                report.shares = report.shares.saturating_sub(shared);
            });
        }
        if let Scale::Room(_) = scale {
            host.steering.meter.relieved();
        }
    }
}

/// A move takes two generations.
fn moves_in_era(generation: u64) -> u64 {
    (generation - first_generation(era_of(generation))) / 2
}

/// Whether the member does not help just now, as far as this leader has heard.
fn is_absent(member: &Member, replica: &Replica, host: &Host) -> bool {
    let has_reported = host.steering.reports.latest(&member.node).is_some()
        && !host.steering.reports.is_silent(&member.node, host);
    *member != replica.seat.member && !(has_reported && replica.raft.is_caught_up(*member))
}

/// An operator's choice stands, since the data may be meant for those nodes alone.
fn is_full_newcomer(member: &Member, replica: &Replica, host: &Host) -> bool {
    host.steering.reports.is_nearly_full(&member.node)
        && !replica.raft.config().is_voter(*member)
        && !replica.ledger.pinned
}

/// A member that is too full to follow answers every review, and yet counts toward no majority. It does not even hear
/// that some of what it holds has moved away.
fn note_stuck(lead: &mut Lead, replica: &Replica, host: &Host) {
    let stuck = |voter: &Member| {
        let matched = replica.raft.progress(*voter)?.matched;
        let known = lead.care.stuck.iter().find(|(member, at, _)| (member, *at) == (voter, matched));
        (matched < replica.raft.commit() && host.steering.reports.is_nearly_full(&voter.node))
            .then(|| known.copied().unwrap_or((*voter, matched, host.now.elapsed)))
    };
    lead.care.stuck = replica.raft.config().voters.iter().filter_map(stuck).collect();
    let Care { stuck, outgrown, retried, .. } = &mut lead.care;
    retried.retain(|_, at| host.now.elapsed < *at + RETRY_OUTGROWN_EVERY);
    let learners =
        replica.raft.config().learners.iter().filter(|one| host.steering.reports.is_nearly_full(&one.node));
    let full = stuck.iter().map(|(voter, ..)| voter).chain(learners);
    outgrown.retain(|_, (_, until)| host.now.elapsed < *until);
    outgrown.extend(full.map(|member| (member.node, (member.disk, host.now.elapsed + OUTGROWN_FOR))));
}

/// Whether the committee may be disturbed for the sake of evenness.
pub(super) fn is_calm(lead: &Lead, replica: &Replica, host: &Host) -> bool {
    let (repair, now) = (&host.tuning.repair, host.now.elapsed);
    let answers = |member: &Member| {
        host.steering.reports.within(&member.node, 2 * repair.review_every, now).is_some()
            && !host.steering.reports.is_silent(&member.node, host)
    };
    repair.balance
        && now >= lead.care.leads_since + repair.review_every
        && lead.care.writes_per_s(repair) < repair.busy_writes_per_s
        && !replica.is_moving()
        && replica.raft.config().voters.iter().all(answers)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_recovery_counts_as_no_move() {
        assert_eq!([0, 4, first_generation(1), first_generation(2) + 2].map(moves_in_era), [0, 2, 0, 1]);
    }
}
