//! The store on a disk in memory.

mod atomic;
mod cleaning;
mod crashes;
mod false_rows;
mod folds;
mod namespaces;
mod restarts;
mod tree;
mod twin;
