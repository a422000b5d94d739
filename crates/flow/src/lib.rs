//! How fast work may move between the parts of a network. Nothing here bears on safety.

mod budget;
mod bundle;
mod pool;
mod room;
mod rota;
mod trace;

pub use budget::{Budget, Rate};
pub use bundle::Bundle;
pub use pool::{Bounds, Pool};
pub use room::{Room, Size};
pub use rota::Rota;
pub use trace::{Stage, Trace, Waits};
