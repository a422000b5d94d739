//! Schedules the node's disk writes: one flush at a time for all its committees, and one index
//! update at a time, which never runs ahead of the journal.
//!
//! An update changes the index in memory. Every so often one also begins a checkpoint, which is written
//! in short steps between the updates. A restart replays the journal from the last checkpoint.
//!
//! Writes that trickle in share their updates. [`Notices`] decides when commits and certified heads
//! get a flush of their own.

mod notices;

use super::bodies::Bodies;
use crate::Tuning;
use crate::heads::Signed;
use crate::host::Outbox;
use crate::job::Work;
use crate::messages::record::{BatchHeads, Record, Row, Step};
use borsh::BorshSerialize;
use bytes::Bytes;
use foldhash::HashMap;
use keelway_flow::{Budget, Rate};
use keelway_format::{Certified, Head, NsId, Prefix, Seq, Time, encode};
use keelway_marks::rule;
use keelway_raft::{Index, Term};
use keelway_recover::UnfiledHeads;
use keelway_roster::version::{FIRST, V0_7, Version};
use keelway_store::{Growth, Journal, Pos, Remains, Removal, Segment, Update};
use notices::Notices;
use std::collections::BTreeSet;
use std::time::Duration;

/// An update of this many entries, or of this many namespaces, goes out at once, so that none takes long.
const UPDATE_ENTRIES: usize = 16_384;
const UPDATE_NAMESPACES: usize = 4096;
/// A namespace costs an update three rows however often it grew. So an update of this many waits up to
/// [`SCATTERED_WAITS`] times as long as usual, while entries keep coming.
const SCATTERED_NAMESPACES: usize = 256;
const SCATTERED_WAITS: u32 = 8;
/// A namespace that waits for the index counts as this many more entries, since it must stay in memory.
const ENTRIES_PER_NAMESPACE: usize = 32;
const UNFLUSHED_BYTES: usize = 64 << 20;
/// A checkpoint begins after this much of the journal, which bounds what a restart must check again,
const CHECKPOINT_BYTES: u64 = 32 << 20;
/// and this long after the first update that the last one lacks.
pub const CHECKPOINT_AFTER: Duration = Duration::from_secs(5);
/// An update of less data than this, and of nothing else, is light. After a few of those in a row, each waits up to
/// [`LIGHT_WAITS`] times as long as usual, so that many writes share it.
const LIGHT_ENTRIES: usize = 256;
const LIGHT_BYTES: u64 = 1 << 20;
const LIGHT_WAITS: u32 = 40;
const PROMPT_LIGHT_UPDATES: u32 = 4;
/// No update is made early to save a flush if the tuning lets updates wait for this long.
const PATIENT_INDEX: Duration = Duration::from_secs(1);
/// Only the list of a committee's children can make a record this long.
const PIECE_BYTES: usize = keelway_store::RECORD_BYTES / 2;

/// Where a record stands in the journal.
#[derive(Clone, Copy)]
pub struct Placed {
    pub record: Pos,
    pub body: Pos,
}

/// A namespace's size and time, as an update leaves them.
pub(crate) type Grown = (NsId, Seq, Time);

pub struct Updated {
    pub(crate) needs_tending: bool,
    pub heads: Vec<BatchHeads>,
}

struct Updating {
    /// Held until the journal is flushed as far as it refers to.
    held: Option<(Update, Vec<Signed>)>,
    grown: Vec<Grown>,
    sync: bool,
    pinned: Pos,
}

pub struct Storage {
    journal: Journal,
    pub flushed: Pos,
    bodies: Bodies,
    /// The heads that the journal had at the start, and where it ended then. They wait for their entries to be applied.
    replayed: (UnfiledHeads, Pos),
    /// The epoch of an update that listed stray entries, until the cleaner is told of it.
    pub(crate) has_strays_at: Option<u64>,
    /// No entry that waits to be applied is to stay before this segment.
    pub(crate) left_behind: Segment,
    flushing_since: Option<Duration>,
    /// Of the records that call for a flush and lie past `flushed`, and of those that the flush that is out holds.
    unflushed_bytes: usize,
    flushing_bytes: usize,
    notices: Notices,
    /// Why this start is to end, in place of the next flush.
    renounced: Option<&'static str>,
    /// The next update, which gathers until it is due.
    next: Update,
    next_heads: Vec<Signed>,
    next_entries: usize,
    /// The namespaces that it grows, as it leaves them, and the place of each among those.
    next_grown: Vec<Grown>,
    places: HashMap<NsId, usize>,
    /// How many entries it had when it was last seen to have grown, and when that was.
    last_growth: (usize, Duration),
    dirty_since: Option<Duration>,
    dirty: bool,
    /// The same for changes that can wait longer, and where the journal ended at the last update.
    stale_since: Option<Duration>,
    stale: bool,
    updated_to: Pos,
    light_updates: Budget,
    /// Whether the next update has heads that the journal lacks.
    has_bare_heads: bool,
    hurried: bool,
    updating: Option<Updating>,
    /// Where the journal ended when the last checkpoint began, and when the next is due, if any is.
    checkpointed: Pos,
    checkpoint_at: Option<Duration>,
    pub(crate) needs_tending: bool,
    is_tending: bool,
    /// The epoch of the last update that the index holds.
    pub indexed: u64,
    /// The epoch of the last one that would outlast a power cut.
    pub synced: u64,
    /// The epoch that [`Storage::sync`] last returned.
    sync_asked: u64,
    /// The index and the checkpoint in it refer to no record before this, but by extents.
    pub pinned: Pos,
    /// Whether a chore is changing the index.
    pub(crate) lent: bool,
    /// Whether the journal must wait for the cleaner, which has work to do on a disk that is all but full.
    pub(crate) awaits_room: bool,
    /// How many of the records appended so far may change who sits on a committee.
    pub member_changes: u64,
    version: Version,
}

impl Storage {
    pub fn new(journal: Journal, epoch: u64, bodies: Bodies, heads: UnfiledHeads) -> Self {
        let next = Update { heads: heads.all().cloned().collect(), ..empty_update(epoch + 1) };
        Self {
            replayed: (heads, journal.end()),
            flushed: journal.end(),
            updated_to: journal.end(),
            journal,
            bodies,
            has_strays_at: None,
            left_behind: Segment(0),
            flushing_since: None,
            unflushed_bytes: 0,
            flushing_bytes: 0,
            notices: Notices::default(),
            renounced: None,
            next,
            next_heads: Vec::new(),
            next_entries: 0,
            next_grown: Vec::new(),
            places: HashMap::default(),
            last_growth: Default::default(),
            dirty_since: None,
            // A restart calls for a checkpoint. Without one, a resting node reads the same segments at every start.
            dirty: epoch > 0,
            stale_since: None,
            stale: false,
            light_updates: Budget::default(),
            has_bare_heads: false,
            hurried: false,
            updating: None,
            checkpointed: Pos(0),
            checkpoint_at: None,
            needs_tending: false,
            is_tending: false,
            indexed: epoch,
            synced: 0,
            sync_asked: 0,
            pinned: Pos(0),
            lent: false,
            awaits_room: false,
            member_changes: 0,
            version: FIRST,
        }
    }

    /// The version that a release must speak in order to open the data folder.
    pub fn version(&self) -> Version {
        self.version
    }

    /// Shuts the releases before `version` out of the data folder. A row may reach the disk after a later record.
    pub fn raise(&mut self, version: Version) {
        if version > self.version {
            self.version = version;
            self.append(&Record::DataVersion(version), Bytes::new());
            self.put(Row::DataVersion, &version);
        }
    }

    pub fn append(&mut self, record: &Record, body: Bytes) -> Placed {
        self.raise(record.since());
        if let Record::Replica(_, Step::Entry { config: Some(_), .. } | Step::Restore(_) | Step::Retire) =
            record
        {
            self.member_changes += 1;
        }
        let head = encode(record);
        if body.is_empty() && head.len() > PIECE_BYTES {
            return self.append_in_pieces(head.into());
        }
        self.unflushed_bytes += head.len() + body.len();
        let at = self.journal.append(&head, body.clone());
        let placed = Placed { record: at, body: Pos(at.0 + head.len() as u64) };
        if !matches!(record, Record::Piece { .. }) {
            self.bodies.add(placed.body, body);
        }
        placed
    }

    fn append_in_pieces(&mut self, mut rest: Bytes) -> Placed {
        let (record, len) = (self.end(), rest.len());
        while !rest.is_empty() {
            let offset = (len - rest.len()) as u64;
            let piece = rest.split_to(rest.len().min(PIECE_BYTES));
            self.append(&Record::Piece { offset, is_last: rest.is_empty() }, piece);
        }
        Placed { record, body: self.end() }
    }

    /// Has the journal show that an entry is committed, so that a restart can apply it with no leader, and a recovery
    /// can keep it.
    pub(crate) fn note_commit(
        &mut self,
        committee: Prefix,
        at: (Index, Term),
        has_news: bool,
        now: Duration,
    ) {
        self.notices.add_commit(committee, at, has_news, now);
    }

    /// Appends a record that calls for no flush by itself.
    fn append_notice(&mut self, record: &Record) {
        self.raise(record.since());
        let unflushed_bytes = self.unflushed_bytes;
        self.append(record, Bytes::new());
        self.unflushed_bytes = unflushed_bytes;
    }

    /// The replica is gone, so no later record may name it.
    pub fn leave(&mut self, committee: &Prefix) {
        self.notices.leave(committee);
        self.touch();
    }

    pub fn end(&self) -> Pos {
        self.journal.end()
    }

    /// Begins a new segment.
    pub(crate) fn end_segment(&mut self) {
        self.journal.end_segment();
        self.append(&Record::Needs { epoch: self.synced }, Bytes::new());
    }

    /// Returns the epoch from which a start would read nothing before the present segment.
    pub(crate) fn leave_old_segments(&mut self) -> u64 {
        self.left_behind = self.end().segment();
        self.sync()
    }

    /// Indexes committed entries. Their extent is relative to `batch`, which stands at `at`.
    pub(crate) fn grow(&mut self, mut growth: Growth, batch: &[u8], at: Pos) {
        let extent = &mut growth.extent;
        extent.crc = crc32fast::hash(&batch[extent.at.0 as usize..][..extent.len as usize]);
        extent.at.0 += at.0;
        self.bodies.note_filed(extent);
        // The entries of an atomic batch have no IDs to file, and one hash for every 32.
        self.next_entries += (growth.ids.len() + extent.count as usize / 32).min(extent.count as usize);
        let grown = (growth.ns, growth.tree.size(), extent.time);
        let place = *self.places.entry(growth.ns).or_insert(self.next_grown.len());
        match self.next_grown.get_mut(place) {
            Some(earlier) => *earlier = grown,
            None => self.next_grown.push(grown),
        }
        self.next.heads.extend(self.replayed.0.of(growth.ns, &growth.tree).cloned());
        self.dirty |= !growth.policy.is_empty();
        self.next.growths.push(growth);
        self.touch_lightly();
    }

    pub fn replayed_heads(&self) -> &UnfiledHeads {
        &self.replayed.0
    }

    /// Stores the certified heads of an applied batch.
    pub(crate) fn keep_heads(&mut self, mut signed: Signed, network: Version, now: Duration) {
        self.notices.are_from_leader |= signed.is_from_leader();
        let is_at_once =
            network >= V0_7 && self.notices.is_calm(now) && rule("core.few_heads_need_no_update");
        if let Some(heads) = is_at_once.then(|| signed.journal()).flatten() {
            // An update that is sealed from now on holds these heads, and no start reads the journal from before it.
            if rule("core.heads_are_journalled") {
                self.append_notice(&Record::UncheckedHeads(heads));
                self.notices.flush_soon(now);
            }
            self.touch_lightly();
        } else {
            self.has_bare_heads = true;
            self.touch();
        }
        self.next_heads.push(signed);
    }

    /// Stores a head that catch-up has checked, and whose entries it has applied.
    pub(crate) fn keep_head(&mut self, head: Certified<Head>) {
        self.next.heads.push(head);
        self.touch();
    }

    /// Stores the changes that allow a trim, with the update that makes it.
    pub fn keep_leave(&mut self, ns: NsId, leave: Vec<keelway_format::Entry>) {
        self.next.leaves.push((ns, leave));
        self.touch();
    }

    /// Returns the epoch at which the index knows of it.
    pub fn remove(&mut self, removal: Removal) -> u64 {
        self.next.removals.push(removal);
        self.touch();
        self.next.epoch
    }

    /// Takes back the trims that have yet to reach the index.
    pub(crate) fn drop_trims(&mut self, of: &BTreeSet<NsId>) {
        self.next.removals.retain(|removal| !matches!(removal, Removal::Trim { ns, .. } if of.contains(ns)));
    }

    #[cfg(test)]
    pub(crate) fn removals(&self) -> &[Removal] {
        &self.next.removals
    }

    /// Files what catch-up has brought in place of trimmed entries.
    pub fn file(&mut self, remains: Remains, notes_refunds: bool) {
        self.next.notes_refunds = notes_refunds;
        // A policy entry takes as much memory as several IDs.
        self.next_entries += remains.ids.len() + 4 * remains.policy.len();
        self.next.remains.push(remains);
        self.touch();
    }

    /// The epoch at which the index will hold what is applied now.
    pub fn next_epoch(&self) -> u64 {
        self.next.epoch
    }

    pub(crate) fn is_index_free(&self) -> bool {
        self.updating.is_none()
    }

    pub fn put(&mut self, row: Row, value: &impl BorshSerialize) {
        self.put_later(row, value);
        self.touch();
    }

    /// As [`Storage::put`], but it calls for no update of its own.
    pub(crate) fn put_later(&mut self, row: Row, value: &impl BorshSerialize) {
        self.raise(row.since());
        self.next.meta.push((encode(&row), Some(encode(value))));
    }

    pub fn delete(&mut self, row: Row) {
        self.next.purges |= row.holds_payloads() && rule("core.payloads_leave_the_index");
        self.next.meta.push((encode(&row), None));
        self.touch();
    }

    /// Something has changed that the next update's checkpoint should hold.
    pub fn touch(&mut self) {
        self.dirty = true;
    }

    /// As [`Storage::touch`], for a change that only a checkpoint or a [reader](Storage::hurry) waits for.
    pub(crate) fn touch_lightly(&mut self) {
        self.stale = true;
        let is_light = self.next_entries < LIGHT_ENTRIES && self.end().0 - self.updated_to.0 < LIGHT_BYTES;
        self.dirty |= !is_light || !rule("core.light_updates_wait");
    }

    /// Returns the epoch at which the index holds all that is applied now, and gets there soon.
    pub fn hurry(&mut self) -> u64 {
        if self.next.growths.is_empty() && self.next.remains.is_empty() && self.next_heads.is_empty() {
            return self.next.epoch - 1;
        }
        (self.hurried, self.dirty) = (true, true);
        self.next.epoch
    }

    /// Returns the epoch at which all that is applied now would outlast a power cut.
    pub fn sync(&mut self) -> u64 {
        (self.next.sync, self.hurried, self.dirty) = (true, true, true);
        self.sync_asked = self.next.epoch;
        self.sync_asked
    }

    pub fn is_syncing(&self) -> bool {
        self.synced < self.sync_asked
    }

    fn next_weight(&self) -> usize {
        self.next_entries + self.next_grown.len().saturating_sub(1) * ENTRIES_PER_NAMESPACE
    }

    /// Whether the disk has fallen so far behind that no more should be taken on.
    pub fn is_backlogged(&self, tuning: &Tuning) -> bool {
        self.next_weight() > tuning.index_backlog_entries
            || self.unflushed_bytes > UNFLUSHED_BYTES
            || self.awaits_room
    }

    /// How long the flush that is out has taken so far.
    pub fn flush_age(&self, now: Duration) -> Duration {
        self.flushing_since.map_or(Duration::ZERO, |since| now.saturating_sub(since))
    }

    /// Whether the caller should put its checkpoint's rows and call [`Storage::seal`].
    /// A checkpoint that is not yet planned comes later by `stagger`.
    pub fn is_update_due(&mut self, now: Duration, stagger: Duration, tuning: &Tuning) -> bool {
        if self.dirty {
            self.dirty_since.get_or_insert(now);
        }
        if self.stale {
            self.stale_since.get_or_insert(now);
        }
        if self.dirty || self.stale {
            self.checkpoint_at.get_or_insert(now + CHECKPOINT_AFTER + stagger);
        }
        if self.last_growth.0 != self.next_entries {
            self.last_growth = (self.next_entries, now);
        }
        let large = self.next_entries >= UPDATE_ENTRIES
            || self.next_grown.len() >= UPDATE_NAMESPACES
            || self.next_weight() >= tuning.index_backlog_entries;
        let saves_flush = self.has_bare_heads
            && self.notices.awaits_heads(now)
            && tuning.index_every < PATIENT_INDEX
            && rule("core.heads_share_the_commits_flush");
        let has_changes = self.dirty || (self.stale && rule("core.backlogs_end_the_wait_of_light_updates"));
        let is_early = has_changes && (self.hurried || large || saves_flush);
        let is_due = self.update_at(tuning).is_some_and(|due| is_early || due <= now);
        if is_due && self.light_update_at(tuning).is_some_and(|due| due <= now) && !self.dirty {
            self.light_updates.spend(light_rate(tuning), now);
        }
        is_due
    }

    /// `pinned` is the first record that some replica has yet to apply, and `unapplied` has the bodies of all such.
    pub fn seal(&mut self, now: Duration, pinned: Option<Pos>, unapplied: &BTreeSet<Pos>) {
        let epoch = self.next.epoch;
        let mut update = std::mem::replace(&mut self.next, empty_update(epoch + 1));
        update.replay_from = self.end();
        update.strays = self.bodies.take_strays(unapplied);
        self.has_strays_at = (!update.strays.is_empty()).then_some(epoch).or(self.has_strays_at);
        let is_due = self.checkpoint_at.is_some_and(|due| due <= now);
        if update.sync || is_due || self.end().0 - self.checkpointed.0 >= CHECKPOINT_BYTES {
            (update.checkpoint, self.checkpointed, self.checkpoint_at) = (true, self.end(), None);
            self.notices.filed_heads.clear();
        }
        let mut grown = std::mem::take(&mut self.next_grown);
        self.places = HashMap::default();
        let whole = update.remains.iter().filter(|part| part.next.is_none());
        grown.extend(whole.map(|part| (part.ns, part.tree.size(), part.time)));
        let pinned = pinned.unwrap_or(update.replay_from);
        if pinned >= self.replayed.1 {
            self.replayed.0 = UnfiledHeads::default();
        }
        let (sync, held) = (update.sync, Some((update, std::mem::take(&mut self.next_heads))));
        self.updating = Some(Updating { pinned, sync, held, grown });
        (self.next_entries, self.dirty, self.dirty_since, self.hurried) = (0, false, None, false);
        (self.stale, self.stale_since, self.has_bare_heads, self.updated_to) =
            (false, None, false, self.end());
    }

    /// Stops the node, and has its next start gated, because a batch on its disk is invalid for this reason.
    pub(crate) fn renounce(&mut self, why: &'static str) {
        self.renounced = Some(why);
    }

    pub fn dispatch(&mut self, now: Duration, out: &mut Outbox) {
        if self.flushing_since.is_none() {
            self.write_journal(now, out);
        }
        if let Some(updating) = self.updating.as_mut().filter(|_| !self.lent)
            && let Some((update, heads)) =
                updating.held.take_if(|(update, _)| update.replay_from <= self.flushed)
        {
            out.job(Work::Update(update, heads));
        }
        // One step at a time, so that an update waits behind no more.
        if self.needs_tending && !self.is_tending {
            (self.needs_tending, self.is_tending) = (false, true);
            out.job(Work::Tend);
        }
    }

    fn write_journal(&mut self, now: Duration, out: &mut Outbox) {
        let held = self.updating.as_ref().and_then(|updating| updating.held.as_ref());
        let is_awaited = self.unflushed_bytes > 0
            || self.renounced.is_some()
            || held.is_some_and(|(update, _)| update.replay_from > self.flushed);
        if !is_awaited && self.notices.deadline().is_none_or(|at| now < at) {
            return;
        }
        self.notices.take().iter().for_each(|record| self.append_notice(record));
        self.notices.flush_begins();
        if let Some(work) =
            self.renounced.map(Work::Renounce).or_else(|| self.journal.take().map(Work::Flush))
        {
            (self.flushing_since, self.flushing_bytes) = (Some(now), self.unflushed_bytes);
            out.job(work);
        }
    }

    pub fn on_flushed(&mut self, to: Pos, now: Duration) {
        self.notices.flush_ends(self.flush_age(now), now);
        (self.flushed, self.flushing_since) = (to, None);
        self.unflushed_bytes -= self.flushing_bytes;
    }

    pub fn on_tended(&mut self, needs_more: bool) {
        self.is_tending = false;
        self.needs_tending |= needs_more;
    }

    pub fn on_updated(&mut self, Updated { needs_tending, heads }: Updated, now: Duration) -> Vec<Grown> {
        self.needs_tending |= needs_tending;
        let updating = self.updating.take().expect("an update was out");
        (self.indexed, self.pinned) = (self.indexed + 1, updating.pinned);
        if updating.sync {
            self.synced = self.indexed;
            self.append(&Record::Needs { epoch: self.synced }, Bytes::new());
        } else if !heads.is_empty() && rule("core.heads_are_journalled") {
            self.notices.add_filed(Record::Heads(self.indexed, heads), now);
        }
        updating.grown
    }

    pub fn deadline(&self, tuning: &Tuning) -> Option<Duration> {
        let commits_due = self.notices.deadline().filter(|_| self.flushing_since.is_none());
        self.update_at(tuning).into_iter().chain(commits_due).min()
    }

    fn light_update_at(&self, tuning: &Tuning) -> Option<Duration> {
        Some((self.stale_since? + tuning.index_every).max(self.light_updates.ready_at(light_rate(tuning))))
    }

    fn update_at(&self, tuning: &Tuning) -> Option<Duration> {
        let (every, is_scattered) = (tuning.index_every, self.next_grown.len() >= SCATTERED_NAMESPACES);
        let update_at = self.dirty_since.map(|since| match is_scattered {
            true => (since + SCATTERED_WAITS * every).min(self.last_growth.1 + every),
            false => since + every,
        });
        [update_at, self.light_update_at(tuning), self.checkpoint_at]
            .into_iter()
            .flatten()
            .min()
            .filter(|_| self.updating.is_none())
    }
}

fn light_rate(tuning: &Tuning) -> Rate {
    Rate::every(LIGHT_WAITS * tuning.index_every, PROMPT_LIGHT_UPDATES)
}

fn empty_update(epoch: u64) -> Update {
    Update { epoch, ..Update::default() }
}
