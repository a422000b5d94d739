//! A namespace's history beyond its members' disks.
//!
//! An archive is a row of parts for each era, in a [`Store`], and each part is an ordinary export of a range. [`Archiver`] adds
//! parts, and trims the live log behind them. [`Joined`] reads the parts and then the live log as one. Neither trusts
//! the store, and neither keeps anything outside it, so both can be killed at any moment.

mod archiver;
mod claims;
mod error;
mod folder;
mod joined;
mod part;
mod s3;
mod store;
mod trims;
mod walk;

pub use archiver::{Archiver, Event};
pub use error::Error;
pub use joined::Joined;
pub use part::Part;
pub use store::Store;
pub use trims::Keep;
