//! The binary, driven as a script would drive it, against real node processes on loopback.

mod basics;
mod input;
mod shell;
