//! Real node processes, driven from outside as a user or an operator would.

mod atomic;
mod budget;
mod client;
mod command;
mod damage;
mod faults;
mod headers;
mod http;
mod hubs;
mod interruptions;
mod links;
mod newcomers;
mod parameters;
mod ports;
mod support;
mod unread;
