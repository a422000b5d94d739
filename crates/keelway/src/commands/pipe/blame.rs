//! Decides whether a sink's failure is an entry's fault, the same way for every sink.
//!
//! A failure that is no outage halves the batch. If it may as well be a fault of the set-up, such as a trigger's missing
//! right, the entry only holds up its namespace. It is blamed once it fails again after the sink has taken other data.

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
    /// Whether the failure itself shows that the set-up is sound.
    pub is_sure: bool,
}

impl Rejection {
    pub fn sure(said: String) -> Self {
        Self { said, is_sure: true }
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
}

impl Blame {
    pub fn new(sieves: bool) -> Self {
        Self { sieves, suspects: HashMap::new(), is_sound: false }
    }

    /// Notes that the sink takes data at present.
    pub fn note_proof(&mut self) {
        self.is_sound = true;
    }

    /// The entry that a failure points to, if it takes a proof that the sink works to blame it.
    pub fn suspect<'a>(&mut self, batch: &'a AppBatch, taken: &Result<()>) -> Option<&'a Entry> {
        let is_unsure = taken.as_ref().err()?.downcast_ref().is_some_and(|why: &Rejection| !why.is_sure);
        let entry = batch.entries.first().filter(|_| is_unsure && size(batch) == 1)?;
        (!self.is_proved_bad(entry)).then_some(entry)
    }

    fn is_proved_bad(&mut self, entry: &Entry) -> bool {
        self.is_sound &= self.suspects.insert(entry.write.body.ns, entry.seq) == Some(entry.seq);
        self.is_sound
    }

    /// Tells the worker how its sink has `taken` a batch. It returns a failure that is not for the worker to get past.
    pub fn settle(&mut self, feed: &mut Feed, batch: &AppBatch, taken: Result<()>) -> Result<()> {
        let Err(error) = taken else {
            self.is_sound |= batch.entries.iter().any(|entry| entry.write.payload().is_some());
            batch.cursors.iter().for_each(|cursor| _ = self.suspects.remove(&cursor.ns));
            return Ok(());
        };
        let (Some(&Rejection { is_sure, .. }), is_lone) = (error.downcast_ref(), size(batch) <= 1) else {
            return Err(error);
        };
        // A smaller batch or a later try may pass where nothing is bad.
        if !self.sieves && is_sure {
            return Err(error);
        }
        let is_sure =
            is_sure || is_lone && batch.entries.first().is_some_and(|entry| self.is_proved_bad(entry));
        feed.reject(&error, is_sure);
        Ok(())
    }
}
