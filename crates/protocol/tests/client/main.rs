//! The client against scripted nodes, honest and not, in front of a committee with real keys.

mod committee;
mod connection;
mod reading;
mod world;
mod writing;
