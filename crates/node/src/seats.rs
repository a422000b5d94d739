//! What a node tells anybody about its committees, so that one operator can see another's part in a quorum.

use crate::slowness::Recent;
use keelway_core::{Charted, ClockFault, ReplicaStatus, Status, Traffic};
use keelway_format::{Prefix, PublicKey, Time};
use keelway_roster::version::{self, Version};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

pub const RELEASE: &str = env!("CARGO_PKG_VERSION");
/// A node can hold a seat for each of very many namespaces.
pub(crate) const LISTED_SEATS: usize = 2048;
const LISTED_CLOCK_FAULTS: usize = 32;

/// The answer to `GET /v1/seats`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Seats {
    pub node: PublicKey,
    pub time: u64,
    /// Such as `0.6.0`. Earlier releases leave it empty.
    #[serde(default)]
    pub release: String,
    /// The highest version that it speaks.
    pub version: Version,
    /// The lowest in which it talks to other nodes. Before 0.6.0 this was the only one, and `version` was lower.
    pub peer_protocol: Version,
    /// Drawn at each start, and never 0 in an answer.
    pub process: u32,
    /// Whether `ok-to-stop` has lately said that it may stop.
    pub stopping: bool,
    /// The other nodes of which it has said so, to an asker that could not reach them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub others_stopping: Vec<PublicKey>,
    /// Whether it signs nothing yet, since it is still asking its peers for decrees.
    #[serde(default)]
    pub starting: bool,
    pub roster_size: u64,
    /// Whether it has no room for data.
    pub disk_full: bool,
    /// The folders that `--new-disk` has set aside, each with the [`keelway_store::Ending`] that its backup would name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub set_aside: BTreeMap<String, String>,
    pub clock_faults: Vec<ClockFault>,
    /// The peers that have lately answered its ping, and how long ago.
    pub answered_ms_ago: BTreeMap<PublicKey, u64>,
    pub total: usize,
    pub leads: usize,
    pub traffic: Traffic,
    #[serde(default)]
    pub recent: Recent,
    /// If they do not all fit, those in trouble come first, and then the shared committees.
    pub seats: Vec<Seat>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Seat {
    pub committee: Prefix,
    pub generation: u64,
    pub members: Vec<PublicKey>,
    pub outgoing: Vec<PublicKey>,
    /// The members that it is on its way to, if they are others.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub aim: Vec<PublicKey>,
    pub leads: bool,
    /// Whether it holds the committee's state as a member, and is not just learning it.
    pub votes: bool,
    pub gated: bool,
    /// Whether it is gated on data that is a copy.
    pub copied: bool,
    /// The same for data that has been moved here.
    #[serde(default)]
    pub arrived: bool,
    /// The latest charter that it knows, if its log ends before that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unreached: Option<Charted>,
    /// The members whose answers it lacks.
    pub waits_for: Vec<PublicKey>,
    /// What it waits for outside its committee.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub awaits: Option<keelway_core::Awaited>,
    /// The last index of its log.
    pub last_index: u64,
    /// If it leads, the last index that it knows each voter to have checked and flushed.
    pub stored: BTreeMap<PublicKey, u64>,
}

impl Seats {
    pub fn of(status: Status, recent: Recent, time: Time) -> Self {
        let Status {
            node,
            version,
            roster_size,
            disk_full,
            mut clock_faults,
            answered_ms_ago,
            traffic,
            mut replicas,
            unreached,
            ..
        } = status;
        clock_faults.truncate(LISTED_CLOCK_FAULTS);
        let (total, leads) = (replicas.len(), replicas.iter().filter(|replica| replica.leads).count());
        replicas.sort_by_key(|replica| {
            (replica.leader.is_some() && !replica.gated && replica.awaits.is_none(), replica.committee.len())
        });
        let mut unreached = BTreeMap::from_iter(unreached.into_iter().map(|one| (one.committee, one)));
        let seat = |replica: ReplicaStatus| {
            let is_voter = replica.members.contains(&node) || replica.outgoing.contains(&node);
            let committee = replica.committee.parse().ok()?;
            Some(Seat {
                committee,
                unreached: unreached.remove(&committee),
                generation: replica.generation,
                votes: is_voter && !replica.learners.contains(&node),
                aim: if replica.aim == replica.members { Vec::new() } else { replica.aim },
                members: replica.members,
                outgoing: replica.outgoing,
                leads: replica.leads,
                gated: replica.gated,
                copied: replica.copied,
                arrived: replica.arrived,
                waits_for: replica.waits_for,
                awaits: replica.awaits,
                last_index: replica.last_index,
                stored: replica.stored,
            })
        };
        let seats = replicas.into_iter().filter_map(seat).collect();
        Self {
            node,
            time: time.0,
            version,
            release: RELEASE.into(),
            peer_protocol: *version::on_links(version).start(),
            process: 0,
            stopping: false,
            starting: false,
            others_stopping: Vec::new(),
            set_aside: BTreeMap::new(),
            roster_size,
            disk_full,
            clock_faults,
            answered_ms_ago,
            total,
            leads,
            traffic,
            recent,
            seats,
        }
    }

    pub fn speaks(&self) -> Version {
        self.version.max(self.peer_protocol)
    }

    pub fn can_talk_to(&self, other: &Self) -> bool {
        self.peer_protocol.max(other.peer_protocol) <= self.speaks().min(other.speaks())
    }

    /// The same, with no more than `limit` seats listed. With `from`, they are those from that committee on, in order.
    #[must_use]
    pub fn page(&self, from: Option<Prefix>, limit: usize) -> Self {
        let mut seats = Vec::from_iter(&self.seats);
        if let Some(from) = from {
            seats.retain(|seat| seat.committee >= from);
            seats.sort_unstable_by_key(|seat| seat.committee);
        }
        Self {
            seats: seats.into_iter().take(limit.min(LISTED_SEATS)).cloned().collect(),
            release: self.release.clone(),
            others_stopping: self.others_stopping.clone(),
            set_aside: self.set_aside.clone(),
            traffic: self.traffic.clone(),
            recent: self.recent.clone(),
            clock_faults: self.clock_faults.clone(),
            answered_ms_ago: self.answered_ms_ago.clone(),
            ..*self
        }
    }

    /// Every seat of a node, which `page` asks for as [`Seats::page`] takes it.
    pub async fn all<E>(page: impl AsyncFn(Option<Prefix>) -> Result<Self, E>) -> Result<Self, E> {
        let mut all = page(None).await?;
        if all.seats.len() < all.total {
            all.seats = page(Some(Prefix::default())).await?.seats;
            while let Some(last) = all.seats.last().map(|seat| seat.committee) {
                let listed = all.seats.len();
                all.seats
                    .extend(page(Some(last)).await?.seats.into_iter().filter(|seat| seat.committee > last));
                if all.seats.len() == listed {
                    break;
                }
            }
            all.total = all.seats.len();
        }
        Ok(all)
    }
}
