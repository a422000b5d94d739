//! Stands in for the next release in tests of upgrades.
//!
//! It changes both links and logs so that any mix-up of versions fails at once. A release's build has none of this,
//! and in any other build only a test's own code can make a node speak it.

use super::batch::Op;
use keelway_raft::Index;
use keelway_roster::{FIRST_VERSION, Version};

pub const TEST_VERSION: Version = FIRST_VERSION + 1;

/// Each of its messages begins with a byte that begins no other version's.
pub(crate) fn frame_start(version: Version) -> &'static [u8] {
    if version == TEST_VERSION { &[0xfe] } else { &[] }
}

/// What the batch at `index` must end with.
pub(crate) fn last_op(version: Version, index: Index) -> Option<Op> {
    (version == TEST_VERSION).then_some(Op::OwnIndex(index))
}

pub(crate) fn lacks_last_op(version: Version, ops: &[Op]) -> bool {
    version == TEST_VERSION && !matches!(ops.last(), Some(Op::OwnIndex(_)))
}
