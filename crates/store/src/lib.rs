//! A node's data: one journal that holds every byte once, and an index that says where.
//!
//! The [`Journal`] takes records and hands out a [`Flush`]. Once entries are flushed and committed,
//! an [`Update`] files their places in the index. [`open`] returns what the index knows and the
//! records that came after it. The [`Cleaner`] gives back the space of what was removed or overwrites it, and the
//! [`Scrubber`] looks for damage in what nobody reads.
//!
//! All I/O goes through [`Disk`], and every function that takes one blocks. Flushes run one at a
//! time, and so does everything that changes the index. Reads may run beside both.
//!
//! - What a flush or [`open`] has returned is durable.
//! - A torn tail is cut. Damage to bytes that are known to have been flushed is an error.
//! - The journal is the index's only log. Any stop takes the index back to its last checkpoint.
//! - Every byte that is read back is checked: the index's by its [`Tree`], and entries by the index.

mod annex;
mod census;
mod cleaner;
mod disk;
mod erasure;
mod error;
mod extent;
mod filter;
mod folding;
mod forgetting;
mod heads;
mod ids;
mod journal;
mod leave;
#[cfg(feature = "memory")]
pub mod memory;
mod migration;
mod namespace;
mod note;
mod old_uses;
mod page;
mod recount;
mod recovery;
mod refold;
mod refunds;
mod remains;
mod removal;
mod rows;
mod salvage;
mod scrubber;
mod segment;
mod summary;
mod tree;
mod unlisted;
mod update;
mod varint;
mod walk;

pub use cleaner::{Cleaner, SegmentUsage, Usage, usage};
pub use disk::{Changes, Disk, Files, Index, Uptime, View, Visit};
pub use erasure::{Stray, Unerased};
pub use error::StoreError;
pub use extent::Extent;
pub use folding::{Fold, Folding, Reach, Slot, step_bytes};
pub use forgetting::{Forgotten, LogTimes, forgotten};
pub use heads::{End, certified_head, end_at, uncovered};
pub use ids::find_ids;
pub use journal::{Flush, Journal, RECORD_BYTES, read_record};
pub use leave::kept_leave;
pub use migration::{migrate, skipped_0_3};
pub use namespace::{Stored, last_old_use, list, load, read_policy, size};
pub use note::{ClockNote, renounce_start};
pub use old_uses::{lost_old_uses, read_old_uses, restore_old_uses};
pub use page::{Slice, TILE_LEVEL, read, read_runs, read_within, run_end, tree_at};
pub use recount::recount;
pub use recovery::{Ending, Opened, disk_id, init, journal_tail, open, open_with, scan_meta};
pub use refold::Refold;
pub use refunds::{ID_BYTES, Refund, refunds};
pub use remains::{FirstParts, NamedIds, Remains, RemainsCursor, read_named_ids, read_remains};
pub use removal::{Expiry, Removal, forget_some, held_bytes, highest_floor, retention_floor, trim_floor};
pub use salvage::{Salvaged, salvage_journal, salvage_record, salvage_tail, size_if_whole};
pub use scrubber::Scrubber;
pub use segment::{Pos, SEGMENT_BYTES, Segment};
pub use tree::Tree;
pub use update::{Growth, Update};

type Result<T, E = StoreError> = std::result::Result<T, E>;
