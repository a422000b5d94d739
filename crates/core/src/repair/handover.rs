//! Giving up the lead on purpose, and the account of why each leader changed.

use super::Care;
use crate::Event;
use crate::host::Host;
use crate::replica::Replica;
use crate::watchdog::HUNG_AFTER;
use keelway_format::{Member, Prefix};
use keelway_marks::rule;
use keelway_raft::{Term, Vacancy};
use std::time::Duration;

/// A leader lets another lead if its own flush is this far behind those of a majority,
const HUNG_FLUSH: Duration = Duration::from_millis(500);
/// and this many times as far as they have lately taken.
const HUNG_FLUSH_FLIGHTS: u32 = 4;

impl Care {
    /// Hands over to `to`, or else to the member that has most, unless a handover is under way.
    pub fn hand_over(
        &mut self,
        to: Option<Member>,
        why: &'static str,
        replica: &mut Replica,
        host: &mut Host,
    ) {
        let could_propose = replica.raft.can_propose();
        replica.raft.transfer(host.now.elapsed, to);
        if could_propose && !replica.raft.can_propose() {
            self.leaving = Some(why);
            host.out.event(Event::HandingOver { committee: replica.committee, why });
        }
    }

    /// The reasons to hand over that cannot wait for a review.
    pub fn make_way_if_unfit(&mut self, is_short_of_room: bool, replica: &mut Replica, host: &mut Host) {
        // Raft begins one kind of handover by itself.
        self.leaving = self.leaving.or(Some("this node has left the committee"));
        self.leaving.take_if(|_| replica.raft.can_propose());
        // If every member is as slow, the lead must not go round and round.
        let is_last_resort =
            replica.raft.vacancy() == Vacancy::Handover && host.now.elapsed < self.leads_since + HUNG_AFTER;
        let why = if host.draining {
            "this node is stopping"
        } else if is_short_of_room {
            "this node's disk is nearly full"
        } else if host.watchdog.is_hung() && !is_last_resort {
            "this node's jobs hang"
        } else if self.flush_hangs(replica, host) {
            "this node's flush hangs"
        } else {
            return;
        };
        self.hand_over(None, why, replica, host);
    }

    /// Only a committee that commits without this leader shows that another disk is doing better.
    fn flush_hangs(&mut self, replica: &mut Replica, host: &Host) -> bool {
        let (now, commit) = (host.now.elapsed, replica.raft.commit());
        if !rule("core.hung_flush_is_judged_by_others") {
            return host.storage.flush_age(now) > HUNG_FLUSH;
        }
        let flushed = replica.raft.progress(replica.seat.member).map_or(commit, |own| own.matched);
        self.outpaced.take_if(|(index, _)| *index <= flushed);
        if commit <= flushed {
            return false;
        }
        let (_, since) = *self.outpaced.get_or_insert((commit, now));
        let patience = host.strain.patience(now).max(HUNG_FLUSH_FLIGHTS * self.slowest_flight.get(now));
        let due = since + HUNG_FLUSH.max(patience);
        if now < due {
            replica.wake_by(due);
        }
        due <= now
    }

    pub fn end(&self, committee: Prefix, host: &mut Host) {
        host.out.event(Event::SteppedDown(committee));
        if let Some(why) = self.leaving {
            *host.leader_changes.handovers.entry(why.into()).or_default() += 1;
        }
    }
}

impl Host {
    pub fn began_to_lead(&mut self, committee: Prefix, term: Term, vacancy: Vacancy) {
        let why = vacancy.as_str();
        self.counters.terms_led += 1;
        self.out.event(Event::Leading { committee, term, why });
        if vacancy != Vacancy::Handover {
            *self.leader_changes.elections.entry(why.into()).or_default() += 1;
        }
    }
}
