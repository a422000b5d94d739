//! Spreads out what one node's failure does to this node's committees.
//!
//! A node with a committee for each of many namespaces could start tens of thousands of elections at
//! once. They would overflow its links, and each broken link would start them all again.

use keelway_flow::{Budget, Rate};
use keelway_format::{Prefix, PublicKey};
use keelway_raft::Vacancy;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The burst is more committees than two nodes share, so an ordinary failover is never held back. The rate leaves most
/// of the core's thread to the committees that are in use.
const DOUBTS: Rate = Rate::new(1600, 32);
/// A node that has nothing else to wake for lets the doubts of this much time share a turn, and so a flush.
const STEP: Duration = Duration::from_millis(8);

/// Members act in the order of prefixes, so they come to each election at about the same time.
#[derive(Default)]
pub struct Doubts {
    /// Committees whose leader is on the failed node.
    leaders: BTreeMap<(Prefix, PublicKey), Vacancy>,
    /// Committees whose messages to or from that node may have been lost.
    links: BTreeSet<(Prefix, PublicKey)>,
    /// Where the turn goes on among `links`, which a dead node fills again and again.
    next_link: (Prefix, PublicKey),
    budget: Budget,
}

pub enum Doubt {
    Leader(Vacancy),
    Link,
}

impl Doubts {
    pub fn add(&mut self, doubt: Doubt, committee: Prefix, node: PublicKey) {
        match doubt {
            Doubt::Leader(why) => _ = self.leaders.insert((committee, node), why),
            Doubt::Link => _ = self.links.insert((committee, node)),
        }
    }

    /// Somebody is waiting for this committee, so its doubt about `leader` goes out of turn.
    pub fn take_leader(&mut self, committee: Prefix, leader: PublicKey) -> Option<Doubt> {
        self.leaders.remove(&(committee, leader)).map(Doubt::Leader)
    }

    pub fn next(&mut self, now: Duration) -> Option<(Doubt, Prefix, PublicKey)> {
        self.deadline().filter(|_| self.budget.take(DOUBTS, now))?;
        if let Some(((committee, node), why)) = self.leaders.pop_first() {
            return Some((Doubt::Leader(why), committee, node));
        }
        self.next_link = *self.links.range(self.next_link..).next().or(self.links.first())?;
        self.links.take(&self.next_link).map(|(committee, node)| (Doubt::Link, committee, node))
    }

    pub fn deadline(&self) -> Option<Duration> {
        let any = !(self.leaders.is_empty() && self.links.is_empty());
        any.then_some(self.budget.ready_at(DOUBTS) + STEP)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn elections_come_first_a_step_at_a_time_and_none_is_lost() {
        let (mut doubts, node) = (Doubts::default(), PublicKey::default());
        for at in 0..200 {
            doubts.add(Doubt::Link, Prefix::nth(at, 16), node);
            doubts.add(Doubt::Leader(Vacancy::Silence), Prefix::nth(at, 16), node);
        }
        assert!(doubts.take_leader(Prefix::nth(199, 16), node).is_some());
        let (mut due, mut steps, mut are_elections) = (Some(Duration::from_secs(1)), Vec::new(), Vec::new());
        while let Some(now) = due {
            let step = Vec::from_iter(std::iter::from_fn(|| doubts.next(now)));
            are_elections.extend(step.iter().map(|(doubt, ..)| matches!(doubt, Doubt::Leader(_))));
            steps.push(step.len());
            due = doubts.deadline();
        }
        assert_eq!(steps, [&[32][..], &[13; 28], &[3]].concat());
        assert_eq!(are_elections, [&[true; 199][..], &[false; 200]].concat());
    }
}
