//! Judges what clients sent, were told and read, against each namespace's final log.
//!
//! While a run goes on, clients fill a [`Record`] with small digests: 48 bytes for a write, 24 for its
//! times, and 24 for each few thousand entries that a reader sees. Afterwards a [`Checker`] is shown each log
//! once, in order, and names every [`Violation`].
//!
//! The checker shares no logic with the nodes. It has its own [`Policy`], written to be plainly
//! right, and it trusts no proof: a receipt is true only if the final log agrees.
//!
//! ```
//! use keelway_check::{Checker, ClientId, Outcome, Record};
//! use keelway_format::*;
//!
//! let (network, owner) = (NsId([1; 32]), SecretKey::from_seed([2; 32]));
//! let first = FirstPolicy::plain(network, owner.public(), "auction");
//! let id = WriteId::Auto { deadline: Time(30_000), nonce: 0 };
//! let ns = first.id();
//! let write = Body::new(ns, id, Action::Create(Box::new(first))).sign(&owner);
//!
//! let mut record = Record::default();
//! record.sent(&write);
//! record.answered(ClientId(0), &write, Outcome::Saved(1));
//!
//! let checker = Checker::new(network, record);
//! checker.whole_log(ns, [Entry { seq: 1, time: Time(0), write }]);
//! assert!(checker.finish().is_clean());
//! ```

mod answers;
mod archive;
mod checker;
mod digest;
mod log;
mod order;
mod policy;
mod readers;
mod record;
mod violation;

pub use archive::{ArchiveWriter, MAGIC as ARCHIVE_MAGIC, check_archive};
pub use checker::{Checker, Report};
pub use digest::{Logged, WriteDigest, entry_digest};
pub use log::LogCheck;
pub use policy::{Forbidden, Policy};
pub use record::{Ask, ClientId, Outcome, ReaderId, Record};
pub use violation::{Breach, Promise, Violation};
