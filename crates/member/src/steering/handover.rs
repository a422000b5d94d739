//! Giving up the lead on purpose, and the account of why each leader changed.
//!
//! A leader in trouble hands over only to a member that has since said that it is in less. So the lead
//! comes to rest, even when every member has the same reason to be rid of it.

use super::reports::{self, Troubles};
use super::{Care, Urgency};
use crate::Event;
use crate::host::Host;
use crate::replica::Replica;
use keelway_format::{Member, Prefix};
use keelway_marks::{mark, rule};
use keelway_raft::{Term, Vacancy};
use std::cmp::Reverse;
use std::time::Duration;

/// A leader lets another lead if its own flush is this far behind those of a majority,
const HUNG_FLUSH: Duration = Duration::from_millis(500);
/// and this many times as far as they have lately taken.
const HUNG_FLUSH_FLIGHTS: u32 = 4;
/// A leader in trouble looks for an heir this soon, and then after twice as long each time, up to a review's period.
const FIRST_LOOK: Duration = Duration::from_millis(1);
/// A node that is stopping waits this long to hear from all its possible heirs.
const HEIRS_WAIT: Duration = Duration::from_millis(100);
/// However many committees it leads, it asks one node no more often than this.
const ASK_GAP: Duration = Duration::from_millis(20);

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

    /// Hands over to a member that is better placed, unless such a handover has lately failed. Returns whether it does.
    pub fn place_lead(
        &mut self,
        to: Member,
        why: &'static str,
        replica: &mut Replica,
        host: &mut Host,
    ) -> bool {
        let may_try = replica.may_hand_over(Urgency::Placement, host.now.elapsed);
        if may_try {
            self.hand_over(Some(to), why, replica, host);
        }
        may_try
    }

    /// The reasons to hand over that cannot wait for a review.
    pub(crate) fn make_way_if_unfit(&mut self, replica: &mut Replica, host: &mut Host) {
        // Raft begins one kind of handover by itself.
        self.leaving = self.leaving.or(Some("this node has left the committee"));
        self.leaving.take_if(|_| replica.raft.can_propose());
        let (now, own) = (host.now.elapsed, Troubles::own(host));
        let flush_hangs = self.flush_hangs(replica, host);
        let why = if own.is_stopping {
            "this node is stopping"
        } else if own.is_hung {
            "this node's jobs hang"
        } else if own.is_short_of_disk {
            "this node's disk is nearly full"
        } else if flush_hangs {
            "this node's flush hangs"
        } else {
            self.unfit_since = None;
            return self.make_way_if_sick(replica, host);
        };
        if !rule("core.heirs_are_fitter") {
            return self.hand_over(None, why, replica, host);
        }
        let (unfit_for, raft) = (now - *self.unfit_since.get_or_insert(now), &replica.raft);
        let others = || raft.config().voters.iter().copied().filter(|voter| *voter != raft.me());
        let report = |voter: Member| host.steering.reports.within(&voter.node, unfit_for, now);
        let has_room =
            |voter: Member| voter != raft.me() && report(voter).is_some_and(|it| !it.is_nearly_full);
        let keeps_data_out = reports::stays_full(host)
            && raft.config().has_quorum(|voter| (has_room(voter), true))
            && rule("core.full_leaders_yield_to_new_room");
        let heirs = others().filter_map(|voter| {
            let troubles = report(voter)?.troubles;
            let is_fitter =
                troubles < own || (troubles == own && (flush_hangs || (keeps_data_out && has_room(voter))));
            let progress = raft.progress(voter).filter(|_| is_fitter && raft.is_caught_up(voter))?;
            let leads = report(voter)?.leads(replica.committee);
            Some((troubles, Reverse(progress.matched), leads, Reverse(progress.heard_at), voter))
        });
        // Otherwise the first member to answer would inherit every namespace's own committee.
        let awaits_others = own.is_stopping
            && !super::is_shared(replica.committee)
            && unfit_for < HEIRS_WAIT
            && others().any(|voter| report(voter).is_none());
        let heir = heirs.min().map(|(.., voter)| voter).filter(|_| !awaits_others);
        let wait = unfit_for.clamp(FIRST_LOOK, host.tuning.repair.review_every);
        for voter in others() {
            host.steering.reports.ask(
                voter.node,
                wait.max(ASK_GAP),
                host.view.roster.size,
                now,
                &mut host.out,
            );
        }
        replica.wake_by(now + wait);
        let urgency = if own.is_stopping { Urgency::Stopping } else { Urgency::Unfit };
        match heir {
            Some(heir) if replica.may_hand_over(urgency, now) => {
                host.steering.reports.expect_handover(replica.committee, host.out.me, heir.node);
                self.hand_over(Some(heir), why, replica, host)
            }
            Some(_) => {}
            None => mark("core.no_fitter_heir"),
        }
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
        let patience = host.link.strain.patience(now).max(HUNG_FLUSH_FLIGHTS * self.slowest_flight.get(now));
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
    pub(crate) fn began_to_lead(&mut self, committee: Prefix, term: Term, vacancy: Vacancy) {
        let why = vacancy.as_str();
        self.counters.terms_led += 1;
        self.out.event(Event::Leading { committee, term, why });
        if vacancy != Vacancy::Handover {
            *self.leader_changes.elections.entry(why.into()).or_default() += 1;
        }
    }
}
