//! What operators and stewards do, for the `keelway` command and for test networks.
//!
//! Secret keys never leave their machines: nodes are described by public [`Card`]s, and all else that
//! one operator needs from another is in the roster or on the client port.

mod card;
pub mod doctor;
pub mod recovery;
pub mod relocate;
pub mod roster;
pub mod rotation;
pub mod stop;
pub mod survey;
pub mod upgrade;
pub mod usage;

pub use card::{Card, found};
pub use keelway_node::{AdminPort, Http};
