//! The binary, driven as a script would drive it, against real node processes on loopback.

mod apps;
mod auction_house;
mod basics;
mod input;
mod released;
mod shell;
mod tickets;
mod tutorial;
