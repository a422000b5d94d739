//! What a member knows when it chooses or judges a leader or a move: how the other nodes are, how busy it is itself,
//! and what owners have asked for. The node's self-repair acts on the same knowledge.

mod back_off;
mod handover;
mod health;
pub mod heirs;
pub(crate) mod mandates;
mod meter;
pub mod reports;
mod wishes;

pub(crate) use back_off::BackOff;
pub use back_off::Urgency;
pub use meter::Care;
pub(crate) use meter::Meter;
pub use reports::Report;
pub(crate) use reports::Reports;
pub(crate) use wishes::Wishes;

use keelway_format::Prefix;

#[derive(Default)]
pub struct Steering {
    pub reports: Reports,
    pub meter: Meter,
    pub wishes: Wishes,
    pub bench: health::Bench,
    pub mandates: mandates::Mandates,
}

pub fn is_shared(committee: Prefix) -> bool {
    committee.bit_len() < Prefix::WHOLE_ID_BITS
}
