//! The native part of the Python package: the Rust client, with each operation as a [`task::Task`].
//!
//! The client's threads never take the interpreter's lock. They only wake whoever waits, and all
//! Python objects are made on Python's own threads. So a busy interpreter cannot make the client miss
//! a ping, and nothing calls into one that is shutting down.

mod app_rights;
mod apps;
mod client;
mod closing;
mod errors;
mod exit;
mod key;
mod outcome;
mod point;
mod proofs;
mod reader;
mod session;
mod settings;
mod task;
mod writer;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        app_rights::AppRights,
        apps::{Lag, Turns, share_of},
        client::{Connection, Head, namespace_id},
        closing::Watch,
        exit::has_untold_failure,
        key::{Key, parse_key, print_key},
        outcome::Saved,
        proofs::{Policy, verify},
        reader::{Entry, Feed, Places},
        session::settle,
        task::{Bell, Task},
        writer::{Lane, Outcome},
    };

    #[pymodule_init]
    fn init(_module: &pyo3::Bound<pyo3::types::PyModule>) -> pyo3::PyResult<()> {
        crate::exit::watch()
    }
}
