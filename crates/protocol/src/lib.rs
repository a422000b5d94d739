//! A client as a state machine, with no sockets, clocks or threads.
//!
//! [`Client`] talks to one node at a time and trusts none. It guarantees that:
//!
//! - `Saved` and `Refused` come only from a certificate over the exact bytes that were sent, or
//!   from its own check of those bytes;
//! - a read yields consecutive entries of one certified history, or ends with an error;
//! - no answer shows a namespace shorter than this client has already seen it, unless the stewards have
//!   decreed a later era. From then on, it believes none of the committees that they replaced.
//!
//! A node that is dead, slow or lying costs time: the client moves to the next one and sends its
//! open requests again, byte for byte.

mod agreement;
mod api;
mod brakes;
mod calls;
mod client;
mod clock;
mod cursor;
mod drafted;
mod eras;
mod gathering;
mod groups;
mod held;
mod job;
mod leftovers;
mod lineage;
mod link;
mod nodes;
mod outcome;
mod point;
mod policy;
mod queries;
mod read;
mod read_ahead;
mod reader;
mod reads;
mod receipt;
mod rhythm;
mod search;
mod slow_start;
mod stewards;
mod trust;
mod view;
mod visits;
mod window;
mod writer;
mod writes;

pub use api::{Answer, Command, Config, Conn, Draft, Event, Id, Input, Now, Output, Question, Tuning};
pub use client::Client;
pub use cursor::{Cursor, ParseCursorError, Place};
pub use eras::{Recovery, resumption};
pub use gathering::GatheredId;
pub use job::{Done, Job};
pub use lineage::Lineage;
pub use link::Fault;
pub use outcome::{Doubt, Outcome, Written};
pub use point::{Point, PointError};
pub use read::{Access, Batch, Read, ReadError, Start};
pub use receipt::HeldReceipt;
pub use trust::{Trust, TrustError};
