//! The client against scripted nodes, honest and not, in front of a committee with real keys.

mod batches;
mod blame;
mod committee;
mod connection;
mod eras;
mod floors;
mod groups;
mod interruptions;
mod links;
mod outcomes;
mod places;
mod reading;
mod time;
mod world;
mod writing;
