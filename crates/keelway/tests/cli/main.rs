//! The binary, driven as a script would drive it, against real node processes on loopback.

mod app_owners;
mod app_rights;
mod apps;
mod archives;
mod auction_house;
mod basics;
mod exports;
mod fates;
mod founders;
mod groups;
mod input;
mod moves;
mod output;
mod pipes;
mod printed;
mod proposals;
mod relay;
mod released;
mod repeats;
mod rooms;
mod shell;
mod signals;
mod slips;
mod tickets;
mod tokens;
mod tutorial;
