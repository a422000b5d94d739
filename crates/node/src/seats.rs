//! What a node tells anybody about its committees, so that one operator can see another's part in a quorum.

use keelway_core::{ReplicaStatus, Status, Traffic};
use keelway_format::{Prefix, PublicKey, Time};
use serde::{Deserialize, Serialize};

/// A node can hold a seat for each of very many namespaces.
pub(crate) const LISTED_SEATS: usize = 2048;

/// The answer to `GET /v1/seats`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Seats {
    pub node: PublicKey,
    pub time: u64,
    pub version: u16,
    pub roster_size: u64,
    pub total: usize,
    pub leads: usize,
    pub traffic: Traffic,
    /// If they do not all fit, those in trouble come first, and then the shared committees.
    pub seats: Vec<Seat>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Seat {
    pub committee: Prefix,
    pub generation: u64,
    pub members: Vec<PublicKey>,
    pub outgoing: Vec<PublicKey>,
    pub leads: bool,
    /// Whether it holds the committee's state as a member, and is not just learning it.
    pub votes: bool,
    pub gated: bool,
    /// The members whose answers it lacks.
    pub waits_for: Vec<PublicKey>,
}

impl Seats {
    pub fn of(status: Status, time: Time) -> Self {
        let Status { node, version, roster_size, traffic, mut replicas, .. } = status;
        let (total, leads) = (replicas.len(), replicas.iter().filter(|replica| replica.leads).count());
        replicas.sort_by_key(|replica| (replica.leader.is_some() && !replica.gated, replica.committee.len()));
        let seat = |ReplicaStatus {
                        committee,
                        generation,
                        members,
                        outgoing,
                        learners,
                        leads,
                        gated,
                        waits_for,
                        ..
                    }| {
            let votes = !learners.contains(&node) && members.iter().chain(&outgoing).any(|one| *one == node);
            Some(Seat {
                committee: committee.parse().ok()?,
                generation,
                members,
                outgoing,
                leads,
                votes,
                gated,
                waits_for,
            })
        };
        let seats = replicas.into_iter().take(LISTED_SEATS).filter_map(seat).collect();
        Self { node, time: time.0, version, roster_size, total, leads, traffic, seats }
    }

    /// The same, with no more than `limit` seats listed.
    #[must_use]
    pub fn first(&self, limit: usize) -> Self {
        Self {
            seats: self.seats.iter().take(limit).cloned().collect(),
            traffic: self.traffic.clone(),
            ..*self
        }
    }
}
