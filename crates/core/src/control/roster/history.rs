//! Keeps this node's copy to the roster's one history.
//!
//! Once the roster's committee has been restored from backups, a node may hold entries that the roster has lost, and
//! their numbers are given again. So each read resumes from a cursor, and a node reads whenever a neighbour's copy
//! cannot be the same as its own. If the roster turns out shorter or different, it is folded again from entry 1.
//! A node that the roster has lost is still a peer for as long as it holds a seat, as a retired one is.
//! One whose new address it has lost is dialled there too.

use super::Folded;
use crate::host::Host;
use keelway_format::{Entry, Hash, NodeInfo, NsId, PublicKey, Seq};
use keelway_marks::rule;
use keelway_member::messages::record::Row;
use keelway_protocol::Cursor;
use keelway_roster::version::{FIRST, Version};
use std::cmp::Ordering;
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct History {
    /// How many entries had been read when their root was last worked out, and that root.
    pub root: Option<(Seq, Hash)>,
    /// Whether a neighbour's copy is shorter than this one, or differs, or a decree has replaced the roster.
    pub is_doubted: bool,
    /// The size of the last shorter copy that each neighbour has named. One that stays behind is no reason to read again.
    shorter: BTreeMap<PublicKey, Seq>,
    /// The highest version that a neighbour has named, and whether the roster has been read again for it.
    heard_version: Version,
    has_reread: bool,
    /// The real roster so far, while the copy in use is of a lost history.
    pub replacement: Option<Vec<Entry>>,
    /// The nodes that only a lost history lists, or that it lists at another address.
    pub lost: BTreeMap<PublicKey, NodeInfo>,
}

impl Folded {
    /// The root of the entries that need not be read, if it is known.
    fn root(&self) -> Option<Hash> {
        self.history.root.filter(|(size, _)| *size == self.read_size()).map(|(_, root)| root)
    }

    /// The root of the copy that is in use.
    pub fn root_in_use(&self) -> Option<Hash> {
        self.root().filter(|_| self.history.replacement.is_none() && self.refold.is_none())
    }

    pub(super) fn cursor(&self, ns: NsId) -> Cursor {
        Cursor { ns, seq: self.read_size(), root: self.root(), era: 0, lineage: Default::default() }
    }

    /// Takes a neighbour's word for its own copy.
    pub fn compare(&mut self, neighbour: PublicKey, size: Seq, root: Option<Hash>) {
        self.hear_of(size);
        self.lag.heard = self.lag.heard.max(Some(size));
        let differs = root.zip(self.root()).is_some_and(|(theirs, ours)| theirs != ours);
        self.history.is_doubted |= match size.cmp(&self.read_size()) {
            Ordering::Less => self.history.shorter.insert(neighbour, size) != Some(size),
            Ordering::Equal => differs,
            Ordering::Greater => false,
        };
    }

    pub fn hear_of_version(&mut self, version: Version) {
        if version > self.history.heard_version.max(self.roster.version()) {
            (self.history.heard_version, self.history.is_doubted) = (version, true);
        }
    }

    /// Whether a neighbour has named a version that the copy lacks.
    pub(super) fn has_heard_of_a_raise(&self) -> bool {
        self.history.heard_version > self.roster.version()
    }

    /// Call this after a whole read. A release before 0.6.0 does not stop at a raise, so its copy may have skipped that
    /// entry and the later kinds of record.
    pub(super) fn reread_if_misread(&mut self) {
        let is_suspect = self.roster.version() == FIRST && self.history.heard_version > FIRST;
        if is_suspect
            && rule("core.misread_rosters_are_read_again")
            && !std::mem::replace(&mut self.history.has_reread, true)
        {
            self.start_over();
        }
    }

    pub fn doubt(&mut self) {
        self.history.is_doubted = true;
    }

    /// Where a lost history has the nodes that the roster has elsewhere.
    pub fn lost_addresses(&self) -> impl Iterator<Item = (PublicKey, String)> {
        let moved = self.history.lost.values().filter(|info| self.roster.nodes.contains_key(&info.key));
        moved.map(|info| (info.key, info.address.clone()))
    }

    pub(super) fn start_over(&mut self) {
        (self.history.root, self.history.replacement) = (None, Some(Vec::new()));
    }
}

impl Host {
    /// Takes verified entries that were read on from [`Folded::cursor`], and the root after the last of them.
    pub fn take_roster(&mut self, entries: &[Entry], root: Option<Hash>) {
        let read = self.control.folded.read_size();
        let Some(next) = entries.iter().position(|entry| entry.seq == read + 1) else { return };
        let entries = &entries[next..];
        self.control.folded.history.root = root.map(|root| (read + entries.len() as Seq, root));
        match &mut self.control.folded.history.replacement {
            Some(so_far) => so_far.extend_from_slice(entries),
            None => self.fold_roster(entries),
        }
    }

    /// Takes the whole roster in place of a copy that is of a lost history.
    pub fn replace_roster(&mut self, entries: &[Entry], root: Option<Hash>) {
        self.control.folded.start_over();
        self.take_roster(entries, root);
        self.finish_roster();
    }

    /// The whole roster has been read. If the copy is of a lost history, it is replaced in one update of the index.
    pub(super) fn finish_roster(&mut self) {
        self.control.folded.history.is_doubted = false;
        let Some(entries) = self.control.folded.history.replacement.take() else { return };
        let fresh = Folded::new(self.directory.genesis(), self.control.folded.held_size);
        let lost = std::mem::replace(&mut self.control.folded, fresh);
        let rows = (lost.roster.nodes.keys().copied().map(Row::Listing))
            .chain(lost.roster.withdrawals.keys().map(|(key, signer)| Row::Withdrawal(*key, *signer)))
            .chain(lost.posted.into_keys().map(Row::Posted))
            .chain(lost.admission_rows.into_iter().map(Row::Admission))
            .chain(lost.turnover.entries.into_keys().map(Row::Turnover));
        rows.for_each(|row| self.storage.delete(row));
        (self.control.folded.history, self.control.folded.newcomers) = (lost.history, lost.newcomers);
        (self.control.folded.readings, self.control.folded.lag) = (lost.readings, lost.lag);
        self.fold_roster(&entries);
        for (node, listing) in std::sync::Arc::unwrap_or_clone(lost.roster).nodes {
            if self
                .control
                .folded
                .roster
                .nodes
                .get(&node)
                .is_none_or(|new| new.info.address != listing.info.address)
            {
                self.storage.put(Row::LostListing(node), &listing.info);
                self.control.folded.history.lost.insert(node, listing.info);
            }
        }
        self.nodes = self.control.folded.book(&self.directory);
        self.announce_book();
    }
}
