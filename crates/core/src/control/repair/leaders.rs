//! Which member leads: one that is staying, with a sound disk, near the writers, and not leading too much.
//!
//! Each reason yields to those before it, so leadership does not go back and forth.

use super::Review;
use super::seats::is_calm;
use crate::host::Host;
use keelway_format::Member;
use keelway_marks::{mark, rule};
use keelway_member::lead::Lead;
use keelway_member::replica::Replica;
use keelway_member::steering::heirs::{Heir, heirs};
use keelway_roster::Site;

/// How many committees fewer a member must lead to be handed one for evenness.
const LEADS_GAP: u32 = 2;
const UNEVEN: &str = "this node leads more than its share";

impl Review<'_> {
    /// Returns whether it is handing over.
    pub(super) fn leaders(&mut self, lead: &mut Lead, replica: &mut Replica, host: &mut Host) -> bool {
        let Some((to, why)) = successor(lead, replica, host) else { return false };
        if why == UNEVEN && !self.may_even_leads && rule("core.leads_are_evened_once_a_period") {
            return false;
        }
        // Since its last report, the heir may have been given other leads, or have begun to hang.
        if host.steering.reports.fresh(&to.node, host).is_none() && rule("core.heirs_are_asked_first") {
            self.awaited.insert(to.node);
            return false;
        }
        if !lead.care.place_lead(to, why, replica, host) {
            return false;
        }
        self.has_evened_leads |= why == UNEVEN;
        mark("core.leadership_moved");
        host.member.steering.reports.expect_handover(replica.committee, host.member.out.me, to.node);
        true
    }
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
