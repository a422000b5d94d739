//! Holds what catch-up has copied from the leader against a second member's list.
//!
//! Entries prove themselves, but only the source's index says that there are no others. So the survey
//! is made again with another voter that has reached the offer's position, and anything more that it
//! holds is fetched from there.
//!
//! A learner waits for such a witness as long as it takes: its move needs a majority of the voters
//! anyway. A voter may be the very member that the majority lacks, so it goes on alone if none answers.
//! It then keeps asking, and makes that survey once one does.

use super::Replica;
use crate::host::Host;
use crate::message::{MemberMessage, Offer, Want};
use crate::record::Row;
use keelway_format::Member;
use keelway_marks::{mark, rule};
use std::time::Duration;

pub(super) const ASK_EVERY: Duration = Duration::from_millis(100);
pub(super) const VOTER_WAITS: Duration = Duration::from_millis(500);
const ASK_LATER_EVERY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Witnesses {
    /// The voters that may be asked. Empty once one has agreed, or none is needed.
    pub candidates: Vec<Member>,
    is_required: bool,
    /// Whether it has gone on without one.
    pub is_missed: bool,
    /// When they were first asked, and when they are next.
    asking: Option<(Duration, Duration)>,
    /// Of all its questions. An answer to an earlier catch-up is about an earlier position.
    pub token: Option<u64>,
}

pub(super) enum Search {
    /// Ask every candidate, and come back at this time.
    Ask(Duration),
    Wait(Duration),
    Over,
}

impl Witnesses {
    pub fn new(offer: &Offer, leader: Member, me: Member) -> Self {
        let is_third = |voter: &Member| voter.node != leader.node && voter.node != me.node;
        let voters = offer.voters.iter().copied();
        let others = voters.filter(|voter| is_third(voter) && rule("core.copies_have_a_witness"));
        Self { candidates: others.collect(), is_required: !offer.voters.contains(&me), ..Self::default() }
    }

    /// Whether `member` is the first to agree.
    pub fn take(&mut self, member: Member, token: u64) -> bool {
        let is_asked =
            self.token.is_some_and(|asked| asked == token || !rule("core.witnesses_answer_this_catch_up"));
        let is_taken = is_asked && self.candidates.contains(&member);
        if is_taken {
            self.candidates.clear();
        }
        is_taken
    }

    pub fn search(&mut self, now: Duration) -> Search {
        let (since, next) = self.asking.get_or_insert((now, now));
        if !self.is_required && *since + VOTER_WAITS <= now && !self.candidates.is_empty() {
            mark("core.copy_has_no_witness");
            self.is_missed = true;
            self.candidates.clear();
        }
        if self.candidates.is_empty() {
            Search::Over
        } else if now < *next {
            Search::Wait(*next)
        } else {
            *next = now + ASK_EVERY;
            Search::Ask(*next)
        }
    }
}

/// The search for a witness to a copy that had none.
#[derive(Default)]
pub(super) struct LateWitness {
    ask_at: Duration,
    token: Option<u64>,
}

impl Replica {
    /// A catch-up from `source` is ending with no witness.
    pub(super) fn owe_a_witness(&mut self, source: Member, host: &mut Host) {
        let owed = host
            .upkeep
            .retention
            .unwitnessed
            .entry(self.committee)
            .or_insert((self.ledger.time, source.node));
        host.storage.put(Row::Unwitnessed(self.committee), owed);
        self.late_witness.ask_at = host.now.elapsed + ASK_LATER_EVERY;
    }

    pub(super) fn owe_no_witness(&self, host: &mut Host) {
        if host.upkeep.retention.unwitnessed.remove(&self.committee).is_some() {
            host.storage.delete(Row::Unwitnessed(self.committee));
        }
    }

    /// A survey holds up the checking of batches, so only a follower makes it.
    fn may_survey(&self) -> bool {
        self.import.is_none() && self.raft.leader().is_some_and(|leader| leader != self.seat.member)
    }

    pub(super) fn seek_late_witness(&mut self, host: &mut Host) {
        let Some(&(_, source)) = host.upkeep.retention.unwitnessed.get(&self.committee) else { return };
        if !(self.may_survey() && rule("core.late_witnesses_are_heard")) {
            return;
        }
        if self.late_witness.ask_at <= host.now.elapsed {
            let token = host.out.token();
            self.late_witness =
                LateWitness { ask_at: host.now.elapsed + ASK_LATER_EVERY, token: Some(token) };
            let is_third = |voter: &Member| voter.node != source && *voter != self.seat.member;
            for voter in self.raft.config().all_voters().filter(is_third) {
                let want = Want::Witness(self.applied);
                host.out.post(self.envelope(voter), MemberMessage::Fetch { stamp: 0, token, want });
            }
        }
        self.wake_by(self.late_witness.ask_at);
    }

    /// Whether this is the first good answer to that search.
    pub(super) fn takes_late_witness(&mut self, token: u64) -> bool {
        self.may_survey() && self.late_witness.token.take_if(|asked| *asked == token).is_some()
    }
}
