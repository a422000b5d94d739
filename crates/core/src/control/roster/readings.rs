//! What cold starts and moves need of the roster beyond this node's copy: a read that is known to be fresh, and the
//! entries that the node holds as a member but has not read.

use keelway_format::{Certified, Entry, Head, NsId, Prefix, Seq};
use keelway_member::messages::record::Row;
use keelway_member::replica::entries_of;
use keelway_member::storage::Storage;
use keelway_roster::Roster;
use keelway_store::{Disk, StoreError};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Names the first read of the roster that begins after it was asked for.
#[derive(Clone, Copy)]
pub(crate) struct FreshRead(u64);

#[derive(Default)]
pub(crate) struct Readings {
    /// How many reads have begun, the last that reached the roster's head, and the last that somebody waits for.
    begun: u64,
    ended: u64,
    wanted: u64,
    /// Whether an errand has ended since the node last looked.
    pub has_news: bool,
    /// The committees whose handovers are to be posted without waiting for a review.
    pub urgent: BTreeSet<Prefix>,
    pub head: Option<Certified<Head>>,
    /// The entries that this node has applied as a member, and that its copy lacks.
    unread: BTreeMap<Seq, Entry>,
}

impl Readings {
    /// `size` is that of the node's copy, and `held` that of the roster on its disk.
    pub fn open(&mut self, disk: &Disk, network: NsId, size: Seq, held: Seq) -> Result<(), StoreError> {
        let mut first = size + 1;
        while first <= held {
            let runs = match keelway_store::read_runs(disk, network, first, held, 1 << 20) {
                // 0.2.0 let the stewards trim the roster.
                Err(StoreError::Trimmed { .. }) => break,
                runs => runs?,
            };
            for run in runs {
                let entries = entries_of(&run, first).map_err(|why| StoreError::Damaged(why.to_string()))?;
                self.unread.extend(entries.into_iter().map(|entry| (entry.seq, entry)));
                first += Seq::from(run.count);
            }
        }
        Ok(())
    }

    /// The node has applied these entries of the roster, which go past its copy.
    pub fn applied(&mut self, entries: Vec<Entry>) {
        self.unread.extend(entries.into_iter().map(|entry| (entry.seq, entry)));
    }

    pub(super) fn folded(&mut self, size: Seq) {
        self.unread = self.unread.split_off(&(size + 1));
    }

    /// `copy`, brought up to the end of a log whose unapplied entries of the roster are `tail`.
    pub fn as_of_log(&self, copy: &Arc<Roster>, tail: &[Entry]) -> Arc<Roster> {
        let mut roster = copy.clone();
        let unfolded = self.unread.values().chain(tail).filter(|entry| entry.seq > copy.size);
        unfolded.for_each(|entry| _ = Arc::make_mut(&mut roster).fold(entry));
        roster
    }

    pub fn ask(&mut self) -> FreshRead {
        self.wanted = self.begun + 1;
        FreshRead(self.wanted)
    }

    /// Whether the node's copy holds all that the roster did when `read` was asked for.
    pub fn has_ended(&self, read: FreshRead) -> bool {
        self.ended >= read.0
    }

    pub(super) fn has_any_ended(&self) -> bool {
        self.ended > 0
    }

    /// Nobody waits for a read any more.
    pub fn withdraw(&mut self) {
        self.wanted = 0;
    }

    pub(super) fn is_wanted(&self) -> bool {
        self.wanted > self.ended
    }

    pub(super) fn begin(&mut self) {
        self.begun += 1;
    }

    pub(super) fn end(&mut self) {
        self.ended = self.begun;
    }

    pub(super) fn keep(&mut self, head: &Certified<Head>, storage: &mut Storage) {
        storage.put(Row::RosterHead, head);
        self.head = Some(head.clone());
    }
}
