//! The versions that nodes speak, and the stewards' word on them. Clients have [their own](keelway_format::version).

use borsh::{BorshDeserialize, BorshSerialize};

/// One number covers the messages between nodes, the entries of committees' logs, and a node's own records.
pub type Version = u16;

/// That of release 0.5.0. Every network, committee and data folder is at this version until it is raised.
pub const FIRST_VERSION: Version = 5;

/// How far the stewards have raised the network. Neither number ever falls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NetworkVersion {
    /// Every node must speak this. What gateways and clients see goes by it.
    pub required: Version,
    /// A committee rises to this once all its members can.
    pub allowed: Version,
}

impl Default for NetworkVersion {
    fn default() -> Self {
        Self { required: FIRST_VERSION, allowed: FIRST_VERSION }
    }
}

impl NetworkVersion {
    pub(crate) fn raise(&mut self, to: Self) {
        self.required = self.required.max(to.required);
        self.allowed = self.allowed.max(to.allowed).max(self.required);
    }
}
