//! Readers that follow a namespace through every recovery, and go on as each error advises.

use super::Verdict;
use super::ledger::Ledger;
use crate::script::App;
use crate::world::{Failure, World};
use keelway_format::{Era, Hash, Seq};
use keelway_marks::mark;
use keelway_protocol::{Command, Id, Read, ReadError, Start};
use std::collections::BTreeMap;

pub struct Follower {
    pub app: App,
    user: usize,
    read: Id,
    /// How many of that read's entries it has taken.
    taken: usize,
    /// What it takes to be the log, and the era in which it last read.
    log: BTreeMap<Seq, Hash>,
    era: Era,
}

fn follow(world: &mut World, user: usize, app: &App, from: Start) -> Id {
    world.call(user, Command::Read(Read::new(app.ns).key(&app.owner).start(from).follow().wait()))
}

impl Follower {
    pub fn new(world: &mut World, user: usize, app: &App) -> Self {
        let read = follow(world, user, app, Start::At(1));
        Self { app: app.clone(), user, read, taken: 0, log: BTreeMap::new(), era: 0 }
    }

    pub fn has_read(&self, era: Era, seq: Seq) -> bool {
        self.era == era && self.log.keys().next_back().is_some_and(|last| *last >= seq)
    }

    /// A reader that goes on in a later era takes all that it has read to be in that era's log too.
    fn enter_era(&mut self, era: Era, ledger: &mut Ledger) -> Verdict {
        if std::mem::replace(&mut self.era, era) == era {
            return Ok(());
        }
        // A namespace that was lost whole begins with another signing of the same creation.
        self.log.range(2..).try_for_each(|(seq, write)| ledger.enter(self.app.ns, era, *seq, *write))
    }

    pub fn collect(&mut self, world: &mut World, ledger: &mut Ledger) -> Verdict {
        let (reading, ns) = (world.reading(self.read), self.app.ns);
        for (entry, &era) in reading.entries.iter().zip(&reading.eras).skip(self.taken) {
            if self.log.keys().next_back().is_some_and(|last| last + 1 != entry.seq) {
                return Err(Failure::Misnumbered { ns, era, seq: entry.seq, how: "is read out of turn" });
            }
            self.enter_era(era, ledger)?;
            ledger.enter(ns, era, entry.seq, entry.write.hash())?;
            self.log.insert(entry.seq, entry.write.hash());
            ledger.entries_read += 1;
        }
        self.taken = reading.entries.len();
        let from = match reading.end.clone() {
            None => return Ok(()),
            Some(Err(ReadError::Trimmed { floor })) => {
                self.log.clear();
                Start::At(floor)
            }
            Some(Err(ReadError::Diverged { recovery: Some(recovery), .. })) => {
                mark("sim.reader_diverges");
                let undone = self.log.split_off(&(recovery.kept + 1));
                if let Some((seq, write)) = undone.range(2..).next()
                    && !world.truth.releases.may_return(ns, (*seq, *write), [self.era, recovery.cursor.era])
                {
                    ledger.undo(ns, recovery.cursor.era, *seq, *write)?;
                }
                self.enter_era(recovery.cursor.era, ledger)?;
                if recovery.kept < recovery.cursor.seq {
                    self.log.clear();
                }
                Start::After(recovery.cursor)
            }
            Some(other) => return Err(world.stuck(&format!("following {ns:?} came to {other:?}"))),
        };
        (self.read, self.taken) = (follow(world, self.user, &self.app, from), 0);
        Ok(())
    }
}
