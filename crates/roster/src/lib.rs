//! Who runs a network, and where its committees should sit.
//!
//! The roster is an ordinary namespace, whose ID is the network's. Its owners are the stewards, its
//! inviters the operators and its writers the nodes. [`Roster`] folds its entries into a list of
//! operators and nodes, the same on every machine. It never decides who may write to any namespace.
//!
//! [`placement`] holds the rules by which a committee picks its own members from that list.

mod admissions;
mod fit;
mod fold;
pub mod placement;
mod record;
mod recoveries;
pub mod shares;
mod site;
mod successions;
pub mod version;

pub use admissions::Admissions;
pub use fit::{Unfit, is_within};
pub use fold::{Folded, Ignored, Listing, Roster};
pub use record::{DATED_AHEAD_MS, Lasting, Record, Standing, admission, succession};
pub use recoveries::Recoveries;
pub use site::Site;
pub use successions::Successions;
