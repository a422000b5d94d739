//! The client against scripted nodes, honest and not, in front of a committee with real keys.

mod committee;
mod connection;
mod floors;
mod interruptions;
mod links;
mod outcomes;
mod reading;
mod time;
mod world;
mod writing;
