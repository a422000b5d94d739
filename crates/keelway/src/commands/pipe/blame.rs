//! Decides whether a sink's failure is an entry's fault.
//!
//! A failure that is no outage halves the batch. If it may as well be a fault of the set-up, such as a trigger's missing
//! right, the entry only holds up its namespace. It is blamed once the sink has taken other data between two failures.

use crate::commands::feed::{Feed, for_sinks};
use anyhow::Result;
use keelway_client::{AppBatch, Group};
use keelway_format::{Entry, NsId, Seq};
use std::collections::HashMap;

/// A sink's failure that one of the entries may have caused.
#[derive(Debug, thiserror::Error)]
#[error("{said}")]
pub struct Rejection {
    pub said: String,
    pub doubt: Doubt,
}

/// What else may have caused it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// The failure is one by which sinks turn down an entry.
    None,
    /// It takes a proof that the sink works to blame the entry.
    SetUp,
    /// Nothing can show that it is the entry's fault, as with a time-out or a webhook's 404. No entry is blamed.
    Lasting,
}

impl Rejection {
    pub fn sure(said: String) -> Self {
        Self { said, doubt: Doubt::None }
    }
}

/// Whether a worker looks for the entry that is to blame. Otherwise it has nothing to go on with, and ends.
pub fn sieves(group: &Group) -> bool {
    group.is_app || group.dead_letter.is_some()
}

/// How many writes and notices a batch has for its sink. It cannot be cut within one.
pub fn size(batch: &AppBatch) -> usize {
    let is_last = |pair: &&[Entry]| pair[0].ends_write();
    batch.entries.windows(2).filter(|pair| is_last(pair)).count()
        + usize::from(!batch.entries.is_empty())
        + for_sinks(batch).count()
}

pub struct Blame {
    sieves: bool,
    /// For each namespace, the entry that has failed by itself.
    suspects: HashMap<NsId, Seq>,
    /// Whether the sink has taken data since the last of those first failed.
    is_sound: bool,
    /// The error of the batch that is being halved, and its last entry in each namespace, until one entry is found.
    halved: Option<(String, HashMap<NsId, Seq>)>,
}

impl Blame {
    pub fn new(sieves: bool) -> Self {
        Self { sieves, suspects: HashMap::new(), is_sound: false, halved: None }
    }

    /// Notes whether a trial has shown that the sink takes data at present.
    pub fn note_trial(&mut self, is_sound: bool) {
        self.is_sound = is_sound;
    }

    /// The entry that a failure points to and its error, if it takes a proof that the sink works to blame it.
    pub fn suspect<'a>(&mut self, batch: &'a AppBatch, taken: &Result<()>) -> Option<(&'a Entry, String)> {
        let why =
            taken.as_ref().err()?.downcast_ref().filter(|why: &&Rejection| why.doubt == Doubt::SetUp)?;
        let entry = batch.entries.first().filter(|_| size(batch) == 1)?;
        self.is_proved_bad(batch, why);
        Some((entry, why.said.clone()))
    }

    /// Takes in a failure that may be the set-up's. One that is news voids what the sink has taken before it.
    fn is_proved_bad(&mut self, batch: &AppBatch, why: &Rejection) -> bool {
        let lasts = HashMap::from_iter(batch.entries.iter().map(|entry| (entry.write.body.ns, entry.seq)));
        let is_half = self.halved.as_ref().is_some_and(|(said, whole)| {
            *said == why.said && lasts.iter().all(|(ns, last)| whole.get(ns) >= Some(last))
        });
        if let (Some(entry), 1) = (batch.entries.first(), size(batch)) {
            let is_known = self.suspects.insert(entry.write.body.ns, entry.seq) == Some(entry.seq);
            (self.is_sound, self.halved) = (self.is_sound && (is_known || is_half), None);
            return self.is_sound;
        } else if !is_half && !lasts.is_empty() {
            (self.is_sound, self.halved) = (false, Some((why.said.clone(), lasts)));
        }
        false
    }

    /// Tells the worker how its sink has `taken` a batch. It returns a failure that is not for the worker to get past.
    pub fn settle(&mut self, feed: &mut Feed, batch: &AppBatch, taken: Result<()>) -> Result<()> {
        let Err(error) = taken else {
            self.is_sound |= batch.entries.iter().any(|entry| entry.write.payload().is_some());
            batch.cursors.iter().for_each(|cursor| _ = self.suspects.remove(&cursor.ns));
            return Ok(());
        };
        // A smaller batch or a later try may pass where nothing is surely bad.
        let Some(why) =
            error.downcast_ref().filter(|why: &&Rejection| self.sieves || why.doubt != Doubt::None)
        else {
            return Err(error);
        };
        let is_sure = match why.doubt {
            Doubt::None => true,
            Doubt::SetUp => self.is_proved_bad(batch, why),
            Doubt::Lasting => false,
        };
        feed.reject(&error, is_sure);
        Ok(())
    }
}
