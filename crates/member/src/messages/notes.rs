//! The small values that messages between nodes carry.

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{DiskId, PublicKey, Time};
use keelway_peer::Forwarded;
use keelway_raft::Term;
use std::time::Duration;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Forward {
    pub term: Term,
    /// If it is set, the leader sends it back once it has read this message.
    pub mark: Option<u64>,
    /// A nonce for which the sender has had members read their clocks, and its own reading.
    pub reading: Option<(u64, Time)>,
    /// By gateway, each in its order.
    pub requests: Vec<(PublicKey, Vec<Forwarded>)>,
}

impl Forward {
    /// Asks only to be confirmed.
    pub(crate) fn probe(term: Term) -> Self {
        Self { term, mark: Some(0), reading: None, requests: Vec::new() }
    }
}

/// A node's own word. It steers placement, and nothing else.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Report {
    /// The network's version, by its copy of the roster.
    pub version: keelway_roster::version::Version,
    pub disk: DiskId,
    pub seats: u32,
    /// Its seats on shared committees, and how many of those it leads.
    pub shares: u32,
    pub(crate) shared_leads: u32,
    /// How many committees of one namespace it leads.
    pub(crate) own_leads: u32,
    pub catching_up: u32,
    pub writes_per_s: u32,
    pub(crate) flush_us: u32,
    /// It is stopping, drained, hung or nearly full, and wants no more seats and no lead.
    pub declines: bool,
    pub(crate) troubles: Troubles,
    pub is_nearly_full: bool,
    /// It has lately waited for processors or for its disk much of the time.
    pub(crate) is_held_up: bool,
    /// Only a leader of 0.6.0 reads it, and never hands over for its own pauses to a node that says the most.
    pub(crate) pauses_us: u32,
    /// How long it has lately taken to check a batch.
    pub(crate) check_us: u32,
    /// It has lately given up a lead because its writers were waiting.
    pub(crate) is_benched: bool,
}

/// Why a node would rather not lead. They compare by the worst first, so the lesser is the fitter to lead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Troubles {
    pub is_stopping: bool,
    pub is_hung: bool,
    /// It is nearly full, or lately was.
    pub is_short_of_disk: bool,
}

/// What a node tells a peer of the time.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Word {
    pub time: Time,
    /// After a jump that is not believed yet, how far the later of the sender's two times is ahead of it.
    pub(crate) jump_ms: u64,
    /// Whether the peer's clock has agreed with the sender's, which has been steady since.
    pub(crate) you_agreed: bool,
    /// The sender wants an answer at once, with this reading of its monotonic clock.
    pub(crate) asks_ns: Option<u64>,
    pub(crate) answers_ns: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sounding {
    /// By the sender's own clock.
    pub(crate) sent_us: u64,
    /// It takes the connection that ranges take, to a gateway.
    pub(crate) follows_range: bool,
}

impl Sounding {
    pub(crate) fn new(now: Duration, follows_range: bool) -> Self {
        Self { sent_us: now.as_micros() as u64, follows_range }
    }
}

/// How far a node's tickets have been copied. It means something only to the process that gave it out.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct TicketCursor {
    pub(crate) process: [u8; 16],
    pub version: u64,
    /// The next table of writers' accounts. Each catch-up begins at 0.
    pub(crate) table: u16,
}

/// How much of its rates a writer had used at one time, up to the entry at `place`, and how long it takes to regain that.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Spent {
    pub writes: f64,
    pub bytes: f64,
    pub at: Time,
    pub(crate) lasts_ms: u64,
    pub place: u64,
}

/// How far a member's log and clock have come.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Extent {
    pub nonce: u64,
    pub term: Term,
    pub index: keelway_raft::Index,
    pub standing: keelway_raft::Standing,
    pub time: Time,
}
