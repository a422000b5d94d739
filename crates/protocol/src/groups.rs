//! Reads that have one consumer, and so take turns at what is left of the budget.
//!
//! A read cannot know how large its next entries are, so each page that it asks for is reckoned as large as
//! the group's recent ones. A group that has nothing to hand on or to wait for may always ask for one, so others cannot stop it.
//!
//! Verdicts queue behind pages, so a group also has a window: it asks for no more than the link carries in a short time.
//!
//! Reads that are nearly level wait in a line of their own, which gets every other turn, so no backlog holds them up.
//!
//! Unrelated reads have consumers of their own, of which any number may have stalled. So every other turn goes to the newest.

use crate::api::Id;
use crate::read::Read;
use crate::reader::PAGE_WEIGHT;
use crate::slow_start::SlowStart;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// What a page is reckoned to weigh at least. It bounds how many are under way when the entries grow.
const LEAST_PAGE_WEIGHT: usize = 256 << 10;
/// How many of a group's reads look for their first entry at once. They cannot wait for the consumer,
/// which starts only when all have found theirs.
const SEEKING: usize = 64;
/// The window starts at so many pages. It grows with each that comes within the time, and shrinks if one that is this
/// heavy does not. A light page can be late only for a long round trip, or behind heavy ones.
const FIRST_WINDOW: usize = 2;
const QUEUE_TIME: Duration = Duration::from_secs(2);
const HEAVY_WEIGHT: usize = 64 << 10;

/// Where a read waits for its turn to ask.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Line {
    Seeking,
    Level,
    Behind,
}

pub(crate) struct Group {
    members: usize,
    /// Its members' part of the budget.
    pub used_bytes: usize,
    /// The part of that which waits behind gaps. No consumer can free it until more is asked for.
    pub early_bytes: usize,
    pub page_weight: usize,
    /// How many pages its members wait for, and how many they may.
    pub pages_asked: usize,
    window: Option<usize>,
    pub slow_start: SlowStart,
    seeking: BTreeSet<Id>,
    /// The members that wait to ask, in order, by their lines.
    waiting: [VecDeque<Id>; 3],
    is_waiting: BTreeSet<Id>,
    /// For each of those lines, whether its newest read had the last turn.
    newest_went: [bool; 3],
    /// Whether a backlog may ask before the next read that is level.
    is_backlogs_turn: bool,
}

#[derive(Default)]
pub(crate) struct Groups(BTreeMap<u32, Group>);

impl Groups {
    pub fn join(&mut self, number: u32) {
        let new = || {
            let (seeking, waiting, is_waiting) = Default::default();
            Group {
                members: 0,
                used_bytes: 0,
                early_bytes: 0,
                page_weight: PAGE_WEIGHT,
                pages_asked: 0,
                window: (number != Read::UNRELATED).then_some(FIRST_WINDOW),
                slow_start: SlowStart::new(number != Read::UNRELATED),
                seeking,
                waiting,
                is_waiting,
                newest_went: [false; 3],
                is_backlogs_turn: false,
            }
        };
        self.0.entry(number).or_insert_with(new).members += 1;
    }

    pub fn leave(&mut self, number: u32) {
        let Some(group) = self.0.get_mut(&number) else { return };
        group.members -= 1;
        if group.members == 0 {
            self.0.remove(&number);
        }
    }

    pub fn get(&self, number: Option<u32>) -> Option<&Group> {
        self.0.get(&number?)
    }

    pub fn get_mut(&mut self, number: Option<u32>) -> Option<&mut Group> {
        self.0.get_mut(&number?)
    }

    /// A read that has waited, and may ask now.
    pub fn next_turn(&mut self, budget_has_room: bool) -> Option<Id> {
        self.0.iter_mut().find_map(|(number, group)| {
            let has_turn = |line: &Line| {
                group.may_ask(*line, budget_has_room) && !group.waiting[*line as usize].is_empty()
            };
            let line = [Line::Seeking, Line::Behind, Line::Level].into_iter().find(has_turn)? as usize;
            let (waiting, newest_goes) = (&mut group.waiting[line], &mut group.newest_went[line]);
            *newest_goes = *number == Read::UNRELATED && !*newest_goes;
            let at = if *newest_goes { (0..waiting.len()).max_by_key(|at| waiting[*at])? } else { 0 };
            let id = waiting.remove(at)?;
            group.is_waiting.remove(&id);
            Some(id)
        })
    }
}

impl Group {
    pub fn may_ask(&self, line: Line, budget_has_room: bool) -> bool {
        if line == Line::Seeking {
            self.seeking.len() < SEEKING
        } else if line == Line::Behind
            && !self.is_backlogs_turn
            && !self.waiting[Line::Level as usize].is_empty()
        {
            false
        } else {
            self.window.is_none_or(|window| self.pages_asked < window)
                && (budget_has_room || self.used_bytes == self.early_bytes)
        }
    }

    /// A read in this line has asked.
    pub fn went(&mut self, line: Line) {
        self.is_backlogs_turn = line != Line::Behind;
    }

    pub fn wait(&mut self, id: Id, line: Line) {
        if self.is_waiting.insert(id) {
            self.waiting[line as usize].push_back(id);
        }
    }

    pub fn set_seeking(&mut self, id: Id, is_seeking: bool) {
        _ = if is_seeking { self.seeking.insert(id) } else { self.seeking.remove(&id) };
    }

    /// One heavy page counts at once, and is forgotten slowly.
    pub fn measure(&mut self, page_weight: usize, waited: Duration) {
        self.window = self.window.map(|window| {
            if waited > QUEUE_TIME && page_weight >= HEAVY_WEIGHT {
                (window.min(self.pages_asked) * 3 / 4).max(1)
            } else {
                window + usize::from(window < 2 * self.pages_asked)
            }
        });
        self.page_weight = (self.page_weight / 16 * 15).max(page_weight).max(LEAST_PAGE_WEIGHT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_read_waits_for_no_crowd_of_unrelated_ones_and_starves_none() {
        for (number, turns) in [(Read::UNRELATED, [9, 1, 4, 2, 3]), (1, [1, 2, 3, 9, 4])] {
            let mut groups = Groups::default();
            groups.join(number);
            for id in [1, 2, 3, 9, 4] {
                groups.get_mut(Some(number)).unwrap().wait(Id(id), Line::Behind);
            }
            assert_eq!(Vec::from_iter(std::iter::from_fn(|| groups.next_turn(true))), turns.map(Id));
        }
    }

    #[test]
    fn level_reads_and_backlogs_take_turns() {
        let mut groups = Groups::default();
        groups.join(1);
        let line = |id: Id| if id.0 < 10 { Line::Behind } else { Line::Level };
        [1, 2, 3, 11, 12]
            .map(Id)
            .into_iter()
            .for_each(|id| groups.get_mut(Some(1)).unwrap().wait(id, line(id)));
        let turns = std::iter::from_fn(|| {
            groups.next_turn(true).inspect(|id| groups.get_mut(Some(1)).unwrap().went(line(*id)))
        });
        assert_eq!(Vec::from_iter(turns), [11, 1, 12, 2, 3].map(Id));
    }

    #[test]
    fn late_pages_hold_up_only_reads_of_the_same_consumer() {
        let mut groups = Groups::default();
        for (number, may_ask) in [(Read::UNRELATED, true), (1, false)] {
            groups.join(number);
            let group = groups.get_mut(Some(number)).unwrap();
            group.pages_asked = 2;
            group.measure(PAGE_WEIGHT, 2 * QUEUE_TIME);
            assert_eq!(group.may_ask(Line::Behind, true), may_ask);
        }
    }
}
