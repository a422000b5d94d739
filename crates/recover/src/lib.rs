//! The operators' and stewards' side of a recovery.
//!
//! A [`Backup`] copies one node's committed entries. [`plan`] merges backups into the seeds of new committees, and drafts
//! the decree that names them. Once the stewards have signed it, [`apply`] takes it to the nodes.
//!
//! It has no sockets, clocks or randomness, so the simulator runs the same code as the command line.

mod apply;
pub mod backup;
mod error;
mod frames;
mod holdings;
pub mod leave;
mod network;
mod plan;
mod seed;
mod seed_file;
mod unapplied;
mod withheld;

pub use apply::{Applied, apply};
pub use backup::{Backup, Source};
pub use error::{Doubts, Error, Named, Stopped};
pub use frames::FileError;
pub use holdings::{Beyond, Range, holdings};
pub use network::{Endurance, Network};
pub use plan::{
    Earlier, Findings, Options, PassedOver, Plan, Rulings, Tail, Taken, Totals, Unsettled, is_plan, plan,
};
pub use seed::{Piece, SeedPart};
pub use unapplied::{Committed, Unapplied, UnfiledHeads};
pub use withheld::{LastWords, TAIL_BYTES, Withheld};

use keelway_format::Hash;
use sha2::{Digest, Sha256};

/// The purpose's first letter keeps these apart from the hashes of `keelway_format`, which start with a small number.
fn hash(purpose: &'static str, value: &impl borsh::BorshSerialize) -> Hash {
    Hash(Sha256::new_with_prefix(purpose).chain_update(keelway_format::encode(value)).finalize().into())
}
