//! A member's disk, which recovers as the documentation of each `Save*` effect says.

use std::collections::BTreeMap;

use keelway_raft::{Base, Effect, Entry, Index, Vote};

use crate::world::Name;

#[derive(Clone, Default)]
pub struct Disk {
    pub vote: Vote<Name>,
    pub base: Base<Name>,
    pub entries: BTreeMap<Index, Entry<Name>>,
}

impl Disk {
    /// Makes one save durable, and returns its ticket.
    pub fn apply(&mut self, save: Effect<Name>) -> u64 {
        match save {
            Effect::SaveVote { vote, ticket } => {
                self.vote = vote;
                ticket
            }
            Effect::SaveEntry { index, entry, ticket } => {
                self.entries.split_off(&index);
                assert_eq!(index, self.base.index + self.entries.len() as Index + 1, "a gap on disk");
                self.entries.insert(index, entry);
                ticket
            }
            Effect::SaveCut { from, ticket } => {
                self.entries.split_off(&from);
                ticket
            }
            Effect::SaveBase { base, ticket } => {
                self.entries = self.entries.split_off(&(base.index + 1));
                self.base = base;
                ticket
            }
            other => panic!("{other:?} is not a save"),
        }
    }
}
