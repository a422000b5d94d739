//! What had aged out when each recent read began.
//!
//! A read from the earliest entry learns the floor in one round trip, and asks for it in the next. In a log that is
//! written steadily, that entry has aged out by then. So the ranges of one read are judged as of the first of them.
//! No other read gains by that, so none gets an entry that had aged out before it began.

use keelway_format::wire::Query;
use keelway_format::{NsId, PublicKey, Time};
use keelway_marks::rule;
use keelway_peer::{Asker, Question, Session};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// A range that comes this long after its read's first is a first again.
const KEPT_FOR: Duration = Duration::from_secs(2);
/// Past this many, a new read's ranges are each judged at their own time.
const MAX_READS: usize = 1 << 14;

type Read = (PublicKey, Session, NsId, u64);

#[derive(Default)]
pub(super) struct ReadStarts {
    aged: BTreeMap<Read, Time>,
    /// When each is forgotten, soonest first.
    ends: VecDeque<(Duration, Read)>,
}

impl ReadStarts {
    /// The stamp before which this query gets no entry, if those before `aged` have aged out by now.
    pub fn aged(&mut self, asker: Asker, question: &Question, aged: Time, now: Duration) -> Time {
        while let Some((_, ended)) = self.ends.pop_front_if(|(end, _)| *end <= now) {
            self.aged.remove(&ended);
        }
        let Query::ReadOn { read, .. } = question.query else { return aged };
        let read = (asker.gateway, asker.session, question.ns, read);
        if let Some(at_first) = self.aged.get(&read) {
            return aged.min(*at_first);
        }
        if aged > Time(0) && self.ends.len() < MAX_READS && rule("core.readers_get_a_respite") {
            self.aged.insert(read, aged);
            self.ends.push_back((now + KEPT_FOR, read));
        }
        aged
    }
}
