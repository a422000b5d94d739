//! The operators' and stewards' side of a recovery.
//!
//! It has no sockets, clocks or randomness, so the simulator runs the same code as the command line.

pub mod backup;
mod frames;
mod holdings;
mod seed;

pub use backup::{Backup, Source};
pub use frames::FileError;
pub use holdings::{Range, holdings};
pub use seed::{Piece, SeedPart};

use keelway_format::Hash;
use sha2::{Digest, Sha256};

/// The purpose's first letter keeps these apart from the hashes of `keelway_format`, which start with a small number.
fn hash(purpose: &'static str, value: &impl borsh::BorshSerialize) -> Hash {
    Hash(Sha256::new_with_prefix(purpose).chain_update(keelway_format::encode(value)).finalize().into())
}
