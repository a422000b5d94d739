mod atomic;
mod audit;
mod cost;
mod eras;
mod forks;
mod histories;
mod outcomes;
mod overseers;
mod readings;
mod redemptions;
mod rights;
mod room;
#[path = "../../../format/tests/support/mod.rs"]
mod support;
mod trail;
mod vectors;
mod withdrawals;
