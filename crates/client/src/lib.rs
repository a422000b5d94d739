//! The async Keelway client.
//!
//! ```no_run
//! use futures::TryStreamExt;
//! use keelway_client::{Client, Read, format::NsId, new_key};
//!
//! # async fn example(network: NsId) -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::connect(["https://node.example.org"], network).await?;
//! let key = new_key();
//! let (auction, created) = client.create(&key, "auction");
//! created.await.saved()?;
//! let seq = client.write(auction, &key, r#"{"bid": 100}"#).await.saved()?;
//!
//! let mut reader = client.read(Read::new(auction).key(&key).from(seq).follow()).await?;
//! while let Some(entry) = reader.try_next().await? {
//!     println!("{} {:?}", entry.seq, entry.write.payload());
//! }
//! # Ok(()) }
//! ```
//!
//! A [`Client`] is one connection and one task. It checks every receipt and page against the network
//! ID, retries, and moves to another node by itself. All those decisions are `keelway-protocol`'s;
//! this crate gives it sockets, timers and threads.

mod app;
mod app_reader;
mod bulk;
mod changes;
mod client;
mod closing;
#[doc(hidden)]
pub mod dial;
mod driver;
mod early_close;
mod eras;
mod gathered;
mod give_up;
mod group;
mod identity;
mod jobs;
mod joined;
mod line;
mod lost;
mod metered;
mod names;
mod options;
mod outgoing;
mod places;
mod proofs;
mod reader;
mod roster;
mod socket;
mod stopwatch;
mod tally;
#[doc(hidden)]
pub mod tcp;
mod upgrade;
mod window;
mod withdrawals;
mod writer;

pub use app::{App, AppChange, AppError, Handover, Listed, Listing, Skip, Sweep, Swept};
pub use app_reader::{AppBatch, AppReader, Notice, Turn};
pub use bulk::bulk_order;
pub use changes::Changes;
pub use client::{Client, Pending};
pub use closing::ClosingWatch;
pub use dial::CertifiedPlaces;
#[doc(hidden)]
pub use group::Tries;
pub use group::{Claim, Group, GroupError, Lag, Shares, Worker};
#[doc(hidden)]
pub use identity::PUBLIC_KEY_DER;
pub use keelway_format as format;
pub use keelway_log::{ClosingState, MayWrite, PolicyTrail, audit};
pub use keelway_protocol::{
    Access, Batch, Cursor, Doubt, Draft, Fault, GatheredId, HeldReceipt, Lineage, Outcome, ParseCursorError,
    Point, PointError, Read, ReadError, Recovery, Start, Trust, TrustError, Tuning, Written,
};
pub use line::Line;
pub use names::{NameError, check_name};
#[doc(hidden)]
pub use names::{first_unseen, steers_a_terminal};
pub use options::{ConnectError, Options};
pub use proofs::{Export, ExportError};
pub use reader::Reader;
pub use socket::network_of;
#[doc(hidden)]
pub use upgrade::accept_for;
pub use writer::Writer;

/// A new random signing key.
pub fn new_key() -> format::SecretKey {
    format::SecretKey::draw(entropy)
}

/// Straight from the operating system, so that a forked process shares none with its parent.
fn entropy() -> [u8; 32] {
    use rand::TryRng;
    let mut bytes = [0; 32];
    rand::rngs::SysRng.try_fill_bytes(&mut bytes).expect("the operating system gives random bytes");
    bytes
}
