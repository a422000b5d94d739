//! Holds what catch-up has copied from the leader against a second member's list.
//!
//! Entries prove themselves, but only the source's index says that there are no others. So the survey
//! is made again with another voter that has reached the offer's position, and anything more that it
//! holds is fetched from there.
//!
//! A learner waits for such a witness as long as it takes: its move needs a majority of the voters
//! anyway. A voter may be the very member that the majority lacks, so it goes on alone if none answers.

use crate::message::Offer;
use keelway_format::Member;
use keelway_marks::{mark, rule};
use std::time::Duration;

const ASK_EVERY: Duration = Duration::from_millis(100);
const VOTER_WAITS: Duration = Duration::from_millis(500);

pub(super) struct Witnesses {
    /// The voters that may be asked. Empty once one has agreed, or none is needed.
    pub candidates: Vec<Member>,
    is_required: bool,
    /// When they were first asked, and when they are next.
    asking: Option<(Duration, Duration)>,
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
        Self { candidates: others.collect(), is_required: !offer.voters.contains(&me), asking: None }
    }

    /// Whether `member` is the first to agree.
    pub fn take(&mut self, member: Member) -> bool {
        let is_taken = self.asking.is_some() && self.candidates.contains(&member);
        if is_taken {
            self.candidates.clear();
        }
        is_taken
    }

    pub fn search(&mut self, now: Duration) -> Search {
        let (since, next) = self.asking.get_or_insert((now, now));
        if !self.is_required && *since + VOTER_WAITS <= now && !self.candidates.is_empty() {
            mark("core.copy_has_no_witness");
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
