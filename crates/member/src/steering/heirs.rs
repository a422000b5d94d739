//! The members that could take over from a leader.

use super::Report;
use crate::host::Host;
use crate::replica::Replica;
use keelway_format::Member;
use keelway_marks::rule;
use keelway_raft::{Config, Raft};
use keelway_roster::Site;

/// A disk is slow if its flushes take this many times as long as another member's, and this much longer.
const SLOW_FACTOR: u32 = 4;
const SLOW_MARGIN_US: u32 = 5_000;

pub struct Heir<'a> {
    pub member: Member,
    pub report: &'a Report,
    pub site: Site<'a>,
    pub has_slow_disk: bool,
}

/// The voters that could lead, those that lead least first.
pub fn heirs<'a>(replica: &Replica, host: &'a Host) -> Vec<Heir<'a>> {
    let fit = |member: &Member| {
        let listing = host.view.roster.nodes.get(&member.node).filter(|one| one.standing.may_sit())?;
        let report = host.steering.reports.within(
            &member.node,
            2 * host.tuning.repair.review_every,
            host.now.elapsed,
        )?;
        let is_benched = report.is_benched && rule("core.benched_nodes_are_no_heirs");
        let is_ready = *member == replica.seat.member || (replica.raft.is_caught_up(*member) && !is_benched);
        let heir = Heir { member: *member, report, site: Site(&listing.info.site), has_slow_disk: false };
        (is_ready && !report.declines && !host.steering.reports.is_silent(&member.node, host)).then_some(heir)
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

/// Leaves a failed leader's work to the other members, if they are better placed. It is called while the replica still
/// follows the leader that it is about to give up.
pub(crate) fn yield_if_unfit(Replica { raft, frontend, .. }: &mut Replica, host: &Host) {
    let disk_lags = disk_lags(raft, host);
    raft.stand_last(
        disk_lags || host.steering.bench.holds(host.now.elapsed) || is_outlier(raft.config(), host),
    );
    if disk_lags {
        // Readers are about to need their gaps from the disk.
        frontend.be_reluctant(host.now.elapsed);
    }
}

/// Whether this node's flushes are slow, and the committee commits without them.
fn disk_lags(raft: &Raft<Member>, host: &Host) -> bool {
    let flush = host.storage.flush_age(host.now.elapsed).max(host.link.strain.flushes.steady);
    flush >= host.tuning.member_lag && raft.acked() < raft.commit() && rule("core.lagging_disks_yield")
}

/// Whether this node is its site's only voter, while another site has several. Its election and its batches would
/// need answers from farther away than theirs.
fn is_outlier(config: &Config<Member>, host: &Host) -> bool {
    let site = |node| host.nodes.get(&node).map(|info| &info.site);
    let is_alone =
        |node| config.all_voters().all(|voter| voter.node == node || site(voter.node) != site(node));
    is_alone(host.out.me)
        && !config.all_voters().all(|voter| is_alone(voter.node))
        && rule("core.outliers_stand_last")
}
