//! The store on a disk in memory.

mod atomic;
mod cleaning;
mod crashes;
mod false_rows;
mod folds;
mod lost_rows;
mod namespaces;
mod restarts;
mod tree;
mod twin;
