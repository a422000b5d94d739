//! All that passes between a member and the parts of its node that it cannot see: the roster's reader, self-repair, cold
//! starts and recoveries.

use keelway_format::{Entry, Era, NsId, Prefix, Seq};
use keelway_roster::Roster;
use std::sync::Arc;

/// What the node tells its member. Nothing in this crate changes it.
pub struct View {
    /// The node's copy, which may be stale.
    pub roster: Arc<Roster>,
    /// By that copy, or by the founding if that is later.
    pub version: keelway_roster::version::Version,
    /// Whether the copy has yet to catch up since the node started. See [`crate::unread`].
    pub may_lag: bool,
    /// Whether the node has done what it can to hear of a decree since it started.
    pub may_sign: bool,
    /// Whether the operator has vouched for this disk.
    pub vouched: bool,
    pub draining: bool,
}

/// What a member tells its node.
pub enum Effect {
    /// The directory has changed, or this node has begun to lead, so a review is due.
    News,
    /// As one of the roster's members, it has applied entries up to `size`. The [`View`] may lack those that are `unread`.
    RosterGrew { size: Seq, unread: Vec<Entry> },
    /// The replica of this committee has gone.
    Left(Prefix),
    /// This committee has gone on without the node, whose copy may still be the last.
    ForgetOnceServed(Prefix),
    /// Some of a range's namespaces are forgotten. The rest begin at `next`.
    Cleared { range: RangeId, next: Option<NsId> },
}

/// A decreed committee, which stands for the namespaces that it begins with.
pub type RangeId = (Era, Prefix);

/// What upkeep must know before it forgets a namespace.
pub trait Leftovers {
    /// A range that is to be cleared, by a row that the index holds at epoch `indexed`, and where that goes on.
    fn next_to_clear(&self, indexed: u64) -> Option<(RangeId, NsId)>;
    /// Whether the range holds nothing of an earlier era, and no seed that is being loaded.
    fn is_settled(&self, range: RangeId) -> bool;
    /// The committees below `committee` whose namespaces are not yet known to be served elsewhere.
    fn unproved_under(&self, committee: Prefix) -> impl Iterator<Item = Prefix>;
}
