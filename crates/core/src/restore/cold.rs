//! Gets the clearance that Raft needs for a cold quorum, which is one that counts gated members.
//!
//! Disks that are put back from block-level images look to their nodes like a power cut. Only the rest of the network
//! can say that the committee has since moved, or borne a child. So the replica that has heard all the members reads
//! the roster afresh, and its log must reach all that this shows. A log that holds the roster has nothing to read, and
//! [calls the roll](super::roll_call) instead.

use super::Wait;
use super::arrivals::Vouches;
use super::legacies::{self, Legacies};
use super::roll_call::Call;
use crate::Awaited;
use crate::control::roster::readings::FreshRead;
use crate::host::Host;
use keelway_format::{Member, Prefix};
use keelway_marks::{mark, rule};
use keelway_member::replica::Replica;
use keelway_raft::StartId;

pub(crate) struct Ask {
    /// As they were heard before anything was asked.
    pub(super) starts: Vec<(Member, StartId)>,
    pub(super) vouches: Vouches,
    pub(super) legacies: Legacies,
    read: Option<FreshRead>,
    pub(super) call: Option<Call>,
    pub(super) wait: Wait,
}

impl Ask {
    fn new(starts: Vec<(Member, StartId)>, wait: Wait, replica: &Replica, host: &mut Host) -> Self {
        let network = host.directory.network();
        // The roster's own committee cannot answer until its birth is recorded, which takes a quorum of its parent.
        let is_bearing_it = replica.is_bearing(network) && rule("core.parents_of_the_roster_call_the_roll");
        let call = (replica.owns(network) || is_bearing_it).then(|| Call::new(replica, host));
        let read = (!replica.owns(network)).then(|| host.control.folded.readings.ask());
        let legacies = Legacies::new(&starts, replica, host);
        Self { starts, vouches: Vouches::default(), legacies, read, call, wait }
    }

    /// None once it is answered.
    fn awaited(&mut self, replica: &mut Replica, host: &mut Host) -> Option<Awaited> {
        let is_read =
            |read| host.control.folded.readings.has_ended(read) || !rule("core.clearances_read_afresh");
        let awaited = match &mut self.call {
            _ if self.read.is_some_and(is_read) => None,
            Some(call) => call.awaited(replica, host),
            None => Some(Awaited::Roster),
        };
        let awaited = awaited.filter(|_| !self.vouches.suffice(&self.starts, replica, host));
        self.legacies.awaited(replica, host).or(awaited)
    }
}

pub(crate) fn drive(replica: &mut Replica, host: &mut Host) {
    let (committee, now) = (replica.committee, host.now.elapsed);
    let known = host.restore.asks.remove(&committee);
    legacies::note_replaced(replica, host);
    let Some(starts) = replica.raft.wants_clearance() else { return };
    let mut ask = match known {
        Some(ask) if ask.starts == starts => ask,
        other => {
            Ask::new(starts.to_vec(), other.map_or_else(|| Wait::new(now), |old| old.wait), replica, host)
        }
    };
    let awaited = ask.awaited(replica, host);
    match awaited.or_else(|| is_against_a_decree(replica, host).then_some(Awaited::Decree)) {
        Some(awaited) => {
            ask.wait.go_on(awaited, replica, host);
            host.restore.asks.insert(committee, ask);
        }
        None => {
            mark("core.cleared");
            replica.heed_latest_charter(host);
            replica.heed_births(host);
            replica.raft.clear(now, ask.starts);
            // What that has committed or asked for is for the next drive.
            replica.wake_by(now);
        }
    }
}

/// Whether a decree replaces this committee, or is for a child whose birth its log lacks.
fn is_against_a_decree(replica: &Replica, host: &Host) -> bool {
    let (committee, era) = (replica.committee, replica.seat.era());
    let is_missed = |child: Prefix| committee.is_above(&child) && !replica.carved.has(&child);
    let later = host.directory.decrees().map(|proven| &proven.decree).filter(|decree| decree.era > era);
    host.directory.era_at(&committee) > era
        || later.flat_map(|decree| &decree.committees).any(|decreed| is_missed(decreed.committee))
}
