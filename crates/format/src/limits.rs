//! The limits that every node and client share.

/// The largest payload, and the most in all the payloads of an atomic batch.
pub const PAYLOAD_BYTES: usize = 1 << 20;
/// The most entries in an atomic batch.
pub const BATCH_ENTRIES: u32 = 1024;
/// Data that expects this number never lands. It is told that this is the last if its namespace takes atomic batches.
pub const ASKS_FOR_BATCHES: u64 = 1 << 53;
/// A write that expects this number never lands. A key that may read is told that this is the last if the namespace is
/// no app's catalog. Nodes before 0.7.0 never say so.
pub const ASKS_FOR_CATALOG: u64 = 1 << 54;
/// The most keys in one grant or revocation. Clients split longer lists.
pub const KEYS_PER_CHANGE: usize = 16_384;
/// The most owners of a namespace.
pub const OWNERS: usize = 32;
/// The most changes in a first policy.
pub const FIRST_CHANGES: usize = 16;
/// The longest name of a namespace, node, operator or site.
pub const NAME_BYTES: usize = 255;
/// The largest encoded write.
pub const WRITE_BYTES: usize = PAYLOAD_BYTES + 8192;
/// The largest message between a client and a node, or between two nodes.
pub const MESSAGE_BYTES: usize = 8 << 20;
/// A chain of handovers that is longer than this travels in parts.
pub const CHAIN_BYTES: usize = 4 << 20;
/// A page ends with the first entry that takes it past this size.
pub const PAGE_BYTES: usize = 1 << 20;
/// The hubs that one [`crate::wire::Steer::To`] names.
pub const HUBS: usize = 6;
/// What an entry counts for at least, wherever bytes are bounded. A batch's smallest take far more memory than bytes.
pub const LEAST_ENTRY_BYTES: usize = 32;
/// No page has more entries.
pub const PAGE_ENTRIES: u64 = 1 << 17;
/// The committees that one [`crate::wire::Reply::Held`] names.
pub const HELD_COMMITTEES: usize = 256;
/// The most voting members of a committee.
pub const MEMBERS: usize = 7;
/// The highest era. Every generation stays a number that JavaScript holds exactly.
pub const ERA: u32 = 1 << 20;
/// How far ahead clients set a write's deadline by default.
pub const DEFAULT_DEADLINE_MS: u64 = 30_000;
/// How far ahead of log time the deadline inside an automatic ID may be.
pub const DEADLINE_AHEAD_MS: u64 = 300_000;
/// How long past its deadline an automatic ID is remembered, once its entry has been trimmed.
pub const TRIMMED_IDS_KEPT_MS: u64 = 3_600_000;
/// How far ahead a reader's token may expire.
pub const TOKEN_AHEAD_MS: u64 = 3_600_000;
/// A node allows this much more, since its committee's time trails the signer's clock.
pub const TOKEN_SLACK_MS: u64 = 5_000;
/// How far in the past a client lets a closing time be.
pub const CLOSING_PAST_MS: u64 = 86_400_000;
/// The waits, in milliseconds, that a "busy" from a full queue advises. Others concern one write or its key.
pub const FULL_HINTS_MS: std::ops::RangeInclusive<u32> = 50..=100;
/// Among those, the wait after a leader has had no room for one more refusal or duplicate. Other writes may still pass.
pub const VERDICTS_HINT_MS: u32 = 99;
