//! The store on a disk in memory.

mod crashes;
mod namespaces;
mod restarts;
mod tree;
mod twin;
