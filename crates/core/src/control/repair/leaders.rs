//! Which member leads: one that is staying, with a sound disk, near the writers, and not leading too much.
//!
//! Each reason yields to those before it, so leadership does not go back and forth.

use super::seats::is_calm;
use super::{Report, Review};
use crate::host::Host;
use crate::lead::Lead;
use crate::replica::Replica;
use keelway_format::Member;
use keelway_marks::{mark, rule};
use keelway_roster::Site;

/// A disk is slow if its flushes take this many times as long as another member's, and this much longer.
const SLOW_FACTOR: u32 = 4;
const SLOW_MARGIN_US: u32 = 5_000;
/// How many committees fewer a member must lead to be handed one for evenness.
const LEADS_GAP: u32 = 2;
const UNEVEN: &str = "this node leads more than its share";

struct Heir<'a> {
    member: Member,
    report: &'a Report,
    site: Site<'a>,
    has_slow_disk: bool,
}

impl Review<'_> {
    /// Returns whether it is handing over.
    pub(super) fn leaders(&mut self, lead: &mut Lead, replica: &mut Replica, host: &mut Host) -> bool {
        let Some((to, why)) = successor(lead, replica, host) else { return false };
        if why == UNEVEN && !self.may_even_leads && rule("core.leads_are_evened_once_a_period") {
            return false;
        }
        // Since its last report, the heir may have been given other leads, or have begun to hang.
        if host.control.reports.fresh(&to.node, host).is_none() && rule("core.heirs_are_asked_first") {
            self.awaited.insert(to.node);
            return false;
        }
        if !lead.care.place_lead(to, why, replica, host) {
            return false;
        }
        self.has_evened_leads |= why == UNEVEN;
        mark("core.leadership_moved");
        host.control.reports.expect_handover(replica.committee, host.out.me, to.node);
        true
    }
}

/// The voters that could lead, those that lead least first.
fn heirs<'a>(replica: &Replica, host: &'a Host) -> Vec<Heir<'a>> {
    let fit = |member: &Member| {
        let listing =
            host.control.folded.roster.nodes.get(&member.node).filter(|one| one.standing.may_sit())?;
        let report = host.control.reports.within(
            &member.node,
            2 * host.tuning.repair.review_every,
            host.now.elapsed,
        )?;
        let is_ready = *member == replica.seat.member || replica.raft.is_caught_up(*member);
        let heir = Heir { member: *member, report, site: Site(&listing.info.site), has_slow_disk: false };
        (is_ready && !report.declines && !host.control.reports.is_silent(&member.node, host)).then_some(heir)
    };
    let mut heirs: Vec<Heir> = replica.raft.config().voters.iter().filter_map(fit).collect();
    heirs.sort_by_key(|heir| heir.report.leads(replica.committee));
    let quickest =
        heirs.iter().map(|heir| heir.report.flush_us).filter(|us| *us > 0).min().unwrap_or(u32::MAX);
    let slow_us = quickest.saturating_mul(SLOW_FACTOR).max(quickest.saturating_add(SLOW_MARGIN_US));
    heirs.iter_mut().for_each(|heir| heir.has_slow_disk = heir.report.flush_us > slow_us);
    heirs
}

/// Whether a review would leave the lead with `member`.
pub(crate) fn is_fit_to_lead(member: Member, replica: &Replica, host: &Host) -> bool {
    heirs(replica, host).iter().any(|heir| heir.member == member && !heir.has_slow_disk)
}

fn successor(lead: &mut Lead, replica: &Replica, host: &Host) -> Option<(Member, &'static str)> {
    let (now, repair, me) = (host.now.elapsed, &host.tuning.repair, replica.seat.member);
    let heirs = heirs(replica, host);
    let best = |suits: &dyn Fn(&Heir) -> bool, why| {
        let heir = heirs.iter().find(|heir| heir.member != me && !heir.has_slow_disk && suits(heir))?;
        Some((heir.member, why))
    };

    let Some(own) = heirs.iter().find(|heir| heir.member == me) else {
        let is_leaving =
            host.control.folded.roster.nodes.get(&me.node).is_some_and(|one| !one.standing.may_sit());
        return best(&|_| is_leaving, "this node is drained or retired");
    };
    let is_fresh = lead.care.keeps_disks_busy() || !rule("core.disks_are_compared_at_work");
    let slow_since = (own.has_slow_disk && is_fresh).then(|| lead.care.slow_since.unwrap_or(now));
    lead.care.slow_since = slow_since;
    if let Some(since) = slow_since {
        return best(&|_| now >= since + 2 * repair.review_every, "this node's disk is slow");
    }
    if !repair.balance || replica.is_moving() {
        return None;
    }
    // A busy leader measures distances, and picks its site by those.
    let is_busy = lead.is_busy(now);
    let writers = lead.care.writers.as_ref().filter(|_| !is_busy);
    if let Some((site, since)) = writers.filter(|(site, _)| Site(site) != own.site)
        && heirs.iter().any(|heir| heir.site == Site(site))
    {
        return best(
            &|heir| heir.site == Site(site) && now >= *since + repair.lasting,
            "its writers are at another site",
        );
    }
    let is_no_farther = |heir: &Heir| {
        heir.site == own.site || (!is_busy && writers.is_none_or(|(site, _)| Site(site) != own.site))
    };
    let is_lighter = |heir: &Heir| {
        heir.report.leads(replica.committee).saturating_add(LEADS_GAP) <= own.report.leads(replica.committee)
    };
    // Other leaders see the same light member. If each drew level with it, it would end up with the most.
    let peers = || heirs.iter().filter(|heir| !heir.has_slow_disk && is_no_farther(heir));
    let total: u64 = peers().map(|heir| u64::from(heir.report.leads(replica.committee))).sum();
    // A lead that is changing hands may be in neither node's report.
    let (most, seen_at) = &mut lead.care.most_leads;
    if total >= *most || *seen_at + 2 * repair.review_every <= now {
        (*most, *seen_at) = (total, now);
    }
    let total = if rule("core.leads_are_evened_once_a_period") { *most } else { total };
    let has_surplus = u64::from(own.report.leads(replica.committee))
        > total.div_ceil(peers().count().max(1) as u64)
        || !rule("core.leaders_give_only_their_surplus");
    let is_strained = host.link.strain.patience(now) > host.tuning.ping_timeout;
    let may_even_out = has_surplus
        && (super::is_shared(replica.committee) || rule("core.own_leads_are_evened"))
        && !is_strained
        && is_calm(lead, replica, host);
    best(&|heir| may_even_out && is_lighter(heir) && is_no_farther(heir), UNEVEN)
}
