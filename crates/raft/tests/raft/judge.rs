//! Watches every replica, and remembers the first broken promise.

use std::collections::BTreeMap;

use keelway_raft::{Config, Entry, Index, Raft, Term};

use crate::world::Name;

pub type Verdict = Result<(), String>;

pub fn demand(holds: bool, otherwise: &str) -> Verdict {
    if holds { Ok(()) } else { Err(otherwise.to_owned()) }
}

#[derive(Default)]
pub struct Judge {
    /// Each committed entry, with the term of the replica that first called it so.
    pub committed: BTreeMap<Index, (Entry<Name>, Term)>,
    /// The latest committed configuration, and its index.
    pub config: (Index, Config<Name>),
    /// The process that led each term.
    pub leaders: BTreeMap<Term, u64>,
    /// How far each process's committed entries have been compared.
    compared: BTreeMap<u64, Index>,
    pub broken: Option<String>,
}

impl Judge {
    pub fn watch(&mut self, process: u64, raft: &Raft<Name>) {
        if let Err(broken) = self.compare(process, raft).and_then(|()| self.check_leader(process, raft)) {
            self.broken.get_or_insert(format!("{broken} (at {}, term {})", raft.me() as char, raft.term()));
        }
    }

    fn compare(&mut self, process: u64, raft: &Raft<Name>) -> Verdict {
        let from = self.compared.insert(process, raft.commit()).unwrap_or(0) + 1;
        for index in from.max(raft.first_index())..=raft.commit() {
            let entry = raft.entry(index).expect("a committed entry in the window");
            let (known, _) = self.committed.entry(index).or_insert((entry.clone(), raft.term()));
            demand(known == entry, "two entries were committed at one index")?;
            if let Some(config) = entry.config.as_ref().filter(|_| index > self.config.0) {
                self.config = (index, (**config).clone());
            }
        }
        Ok(())
    }

    fn check_leader(&mut self, process: u64, raft: &Raft<Name>) -> Verdict {
        if !raft.is_leader() {
            return Ok(());
        }
        if let Some(earlier) = self.leaders.insert(raft.term(), process) {
            return demand(earlier == process, "a term was led twice");
        }
        let mut owed =
            self.committed.range(raft.first_index()..).filter(|(_, (_, term))| *term <= raft.term());
        demand(
            owed.all(|(index, (entry, _))| raft.entry(*index) == Some(entry)),
            "a leader lacks a committed entry",
        )
    }

    pub fn has(&self, data: &str) -> bool {
        self.committed.values().any(|(entry, _)| entry.data == data)
    }
}
