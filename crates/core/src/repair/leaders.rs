//! Which member leads: one that is staying, with a sound disk, near the writers, and not leading too much.
//!
//! Each reason yields to those before it, so leadership does not go back and forth.

use super::seats::is_calm;
use super::{Report, Review, is_shared};
use crate::host::Host;
use crate::lead::Lead;
use crate::replica::Replica;
use keelway_format::Member;
use keelway_marks::{mark, rule};

/// A disk is slow if its flushes take this many times as long as another member's, and this much longer.
const SLOW_FACTOR: u32 = 4;
const SLOW_MARGIN_US: u32 = 5_000;
/// How many committees fewer a member must lead to be handed one for evenness.
const LEADS_GAP: u32 = 2;

struct Heir<'a> {
    member: Member,
    report: &'a Report,
    site: &'a str,
}

impl Review<'_> {
    /// Returns whether it is handing over.
    pub(super) fn leaders(&mut self, lead: &mut Lead, replica: &mut Replica, host: &mut Host) -> bool {
        let Some((to, why)) = successor(lead, replica, host) else { return false };
        mark("core.leadership_moved");
        lead.care.hand_over(Some(to), why, replica, host);
        let (me, shared) = (host.out.me, u32::from(is_shared(replica.committee)));
        host.reports.expect(&to.node, |report| report.leads = report.leads.saturating_add(shared));
        host.reports.expect(&me, |report| report.leads = report.leads.saturating_sub(shared));
        true
    }
}

fn successor(lead: &mut Lead, replica: &Replica, host: &Host) -> Option<(Member, &'static str)> {
    let (now, repair, me) = (host.now.elapsed, &host.tuning.repair, replica.seat.member);
    let fit = |member: &Member| {
        let listing = host.folded.roster.nodes.get(&member.node).filter(|one| one.standing.may_sit())?;
        let report = host.reports.within(&member.node, 2 * repair.review_every, now)?;
        let is_ready = *member == me || replica.raft.is_caught_up(*member);
        (is_ready && !report.declines && !host.reports.is_silent(&member.node, host)).then_some(Heir {
            member: *member,
            report,
            site: &listing.info.site,
        })
    };
    let mut heirs: Vec<Heir> = replica.raft.config().voters.iter().filter_map(fit).collect();
    heirs.sort_by_key(|heir| heir.report.leads);
    let quickest =
        heirs.iter().map(|heir| heir.report.flush_us).filter(|us| *us > 0).min().unwrap_or(u32::MAX);
    let is_slow = |heir: &Heir| {
        heir.report.flush_us
            > quickest.saturating_mul(SLOW_FACTOR).max(quickest.saturating_add(SLOW_MARGIN_US))
    };
    let best = |suits: &dyn Fn(&Heir) -> bool, why| {
        let heir = heirs.iter().find(|heir| heir.member != me && !is_slow(heir) && suits(heir))?;
        Some((heir.member, why))
    };

    let Some(own) = heirs.iter().find(|heir| heir.member == me) else {
        let is_leaving = host.folded.roster.nodes.get(&me.node).is_some_and(|one| !one.standing.may_sit());
        return best(&|_| is_leaving, "this node is drained or retired");
    };
    let is_fresh = lead.care.keeps_disks_busy() || !rule("core.disks_are_compared_at_work");
    let slow_since = (is_slow(own) && is_fresh).then(|| lead.care.slow_since.unwrap_or(now));
    lead.care.slow_since = slow_since;
    if let Some(since) = slow_since {
        return best(&|_| now >= since + 2 * repair.review_every, "this node's disk is slow");
    }
    if !repair.balance || replica.is_moving() {
        return None;
    }
    let writers = lead.care.writers.as_ref();
    if let Some((site, since)) = writers.filter(|(site, _)| site != own.site)
        && heirs.iter().any(|heir| heir.site == site)
    {
        return best(
            &|heir| heir.site == site && now >= *since + repair.lasting,
            "its writers are at another site",
        );
    }
    let is_no_farther = |heir: &Heir| writers.is_none_or(|(site, _)| site != own.site || heir.site == site);
    let is_lighter = |heir: &Heir| heir.report.leads.saturating_add(LEADS_GAP) <= own.report.leads;
    let is_strained = host.strain.patience(now) > host.tuning.ping_timeout;
    let may_even_out = is_shared(replica.committee) && !is_strained && is_calm(lead, replica, host);
    best(
        &|heir| may_even_out && is_lighter(heir) && is_no_farther(heir),
        "this node leads more than its share",
    )
}
