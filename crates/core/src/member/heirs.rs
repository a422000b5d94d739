//! Which members leave a failed leader's work to the others, if those can do it.

use crate::host::Host;
use crate::replica::Replica;
use keelway_format::Member;
use keelway_marks::rule;
use keelway_raft::{Config, Raft};

/// Called while the replica still follows the leader that it is about to give up.
pub(crate) fn yield_if_unfit(Replica { raft, frontend, .. }: &mut Replica, host: &Host) {
    let disk_lags = disk_lags(raft, host);
    raft.stand_last(disk_lags || is_outlier(raft.config(), host));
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
