//! Looks after the disk in the background: gives back the space of what is trimmed, deleted, past its
//! retention or moved away, looks for rot, and watches the free space.
//!
//! One small chore runs at a time, between the index's updates, and beside it one look for what is past a retention.
//! The kinds of chore take turns, so none waits for another's backlog. None is due on an idle node but retention, where
//! a namespace has asked for it, and a daily scrub.

mod copied;
mod erasure;
mod floors;
pub(crate) mod grounds;
mod inherited;
mod ranges;
mod refolds;
mod retention;
mod withheld;

pub use withheld::Withholdings;
mod strays;

pub use ranges::Selection;
pub(crate) use retention::Retentions;

use crate::committees::Committees;
use crate::host::Host;
use crate::job::Work;
use crate::messages::record::Row;
use crate::steering::reports;
use crate::storage::{CHECKPOINT_AFTER, Storage};
use crate::{Leftovers, Tuning};
use keelway_format::{Change, Entry, NsId, Prefix, Retention, Seq, Setting, Time};
use keelway_marks::{mark, rule};
use keelway_store::{
    self as store, Cleaner, ClockNote, Disk, Expiry, Pos, Refold, Removal, Scrubber, StoreError, Uptime,
};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Heads that are only restated leave nothing live behind, so a journal that grows is worth cleaning.
const CLEAN_EVERY_BYTES: u64 = 256 << 20;
/// Once the journal has grown this much in one stretch of cleaning, the cleaner stops pausing, or it might never catch up.
const CLEAN_BEHIND_BYTES: u64 = 1 << 30;
/// With less than this share of the reserve free, no batch is taken on while the cleaner has work.
const LAST_SHARE: u64 = 4;
const SCRUB_ROUND_GAP: Duration = Duration::from_secs(24 * 3600);
/// A round on a large disk can take longer than a node runs, so the scrubber's place is stored this often.
const SCRUB_SAVED_EVERY: Duration = Duration::from_secs(60);

pub enum Chore {
    Forget {
        committee: Prefix,
        from: NsId,
        kept: Vec<Prefix>,
        selection: Selection,
        notes_refunds: bool,
    },
    Clear(ranges::Forget),
    /// With the epoch that the index has reached.
    Retain(Vec<(NsId, Retention, Time)>, u64),
    /// With whether to begin a checkpoint, so that a restart does not undo the work.
    Clean(Cleaner, Pos, bool),
    /// With another member's old uses of invitations.
    Mend(NsId, Vec<Entry>),
    CheckFloors(floors::Check),
    Refold(Refold),
    Refunds,
    Scrub(Scrubber),
    Measure,
    Seek(Vec<Prefix>),
    Note(ClockNote),
}

pub enum Finished {
    Forgot { committee: Prefix, gone: Vec<NsId>, next: Option<NsId> },
    Cleared(ranges::Forgot),
    Floors(Vec<(NsId, Retention, Time, Expiry)>, u64),
    Cleaned { cleaner: Cleaner, more: bool, free_bytes: u64, needs_tending: bool },
    Mended(NsId),
    CheckedFloors(Vec<(NsId, Seq, Seq)>, floors::Check),
    Refolded { rest: Option<Refold>, has_written: bool, needs_tending: bool },
    Refunds(Vec<(keelway_format::PublicKey, store::Refund)>),
    Scrubbed(Scrubber, bool),
    FreeBytes(u64),
    Strays(Vec<Prefix>),
    Noted(ClockNote, Option<Uptime>),
}

impl Chore {
    /// Whether it changes the index, and so must not run beside an update.
    pub fn writes(&self) -> bool {
        matches!(self, Self::Forget { .. } | Self::Clear(_) | Self::Clean(..) | Self::Mend(..))
            || matches!(self, Self::Refold(step) if step.writes())
    }

    pub fn run(self, disk: &Disk) -> Result<Finished, StoreError> {
        Ok(match self {
            Self::Clear(forget) => Finished::Cleared(forget.run(disk, retention::rows_of)?),
            Self::Forget { committee, from, kept, selection, notes_refunds } => {
                let goes = |ns| !kept.iter().any(|child| child.covers(ns)) && selection.has(ns);
                let ids = from..=*committee.ids().end();
                let (gone, next) = store::forget_some(disk, ids, goes, notes_refunds, retention::rows_of)?;
                Finished::Forgot { committee, gone, next }
            }
            Self::Retain(namespaces, epoch) => {
                let floor = |(ns, retention, now)| {
                    Ok((ns, retention, now, store::retention_floor(disk, ns, retention, now)?))
                };
                Finished::Floors(namespaces.into_iter().map(floor).collect::<Result<_, StoreError>>()?, epoch)
            }
            Self::Clean(mut cleaner, pinned, is_saved) => {
                let more = cleaner.step(disk, pinned)?;
                if is_saved {
                    disk.index.begin_checkpoint()?;
                }
                let (free_bytes, needs_tending) = (disk.files.free_bytes()?, disk.index.needs_tending());
                Finished::Cleaned { cleaner, more, free_bytes, needs_tending }
            }
            Self::Scrub(mut scrubber) => {
                scrubber.step(disk).map(|more| Finished::Scrubbed(scrubber, more))?
            }
            Self::Seek(children) => Finished::Strays(strays::held(disk, children)?),
            Self::Mend(ns, entries) => {
                inherited::take_old_uses(disk, ns, entries).map(|()| Finished::Mended(ns))?
            }
            Self::CheckFloors(mut check) => Finished::CheckedFloors(check.run(disk)?, check),
            Self::Refold(step) => {
                let (has_written, rest) = (step.writes(), step.step(disk)?);
                Finished::Refolded { rest, has_written, needs_tending: disk.index.needs_tending() }
            }
            Self::Refunds => Finished::Refunds(store::refunds(disk)?),
            Self::Measure => Finished::FreeBytes(disk.files.free_bytes()?),
            Self::Note(note) => note.leave(disk).map(|()| Finished::Noted(note, disk.files.uptime()))?,
        })
    }
}

#[derive(Default)]
pub struct Upkeep {
    busy: bool,
    /// The kind of chore that is asked first.
    turn: usize,
    /// No chore starts before this, and one may be waiting to.
    resume_at: Option<Duration>,
    /// The committees that this node has left: the epoch that records it, and how far forgetting has got.
    left: BTreeMap<Prefix, (u64, NsId)>,
    /// The committee whose namespaces are being forgotten this moment.
    pub(crate) forgetting: Option<Prefix>,
    /// When to look for [`strays`], and the children that have been looked at since the last catch-up.
    seek_at: Option<Duration>,
    sought: BTreeSet<Prefix>,
    pub retention: Retentions,
    pub withheld: Withholdings,
    unchecked: floors::Unchecked,
    refolds: refolds::Refolds,
    /// Old uses of invitations that a policy lacks, with the epoch at which the index holds their entries.
    pub(crate) mends: BTreeMap<NsId, (u64, Vec<Entry>)>,
    cleaner: Cleaner,
    pub copied: copied::Copied,
    erasure: erasure::Erasure,
    /// The epochs that give the cleaner something to do.
    clean_after: BTreeSet<u64>,
    cleaned_at: Pos,
    /// Since when the cleaner has worked without beginning a checkpoint.
    unsaved_since: Option<Duration>,
    /// Where the journal ended when this stretch of cleaning began.
    cleaning_from: Option<Pos>,
    scrubber: Scrubber,
    scrub_at: Duration,
    /// When the scrubber's place is next stored, and whether the index holds one.
    scrub_save_at: Option<Duration>,
    is_scrub_saved: bool,
    /// None until it is first measured.
    pub free_bytes: Option<u64>,
    measured: (Pos, Duration),
}

impl Upkeep {
    pub fn new(retention: Retentions, scrubber: Scrubber, scrub_at: Duration) -> Self {
        Self {
            retention,
            is_scrub_saved: scrubber.is_in_a_round(),
            scrubber,
            scrub_at,
            seek_at: Some(Duration::ZERO),
            clean_after: [0].into(),
            ..Self::default()
        }
    }

    fn save_scrubber(&mut self, now: Duration, storage: &mut Storage) {
        if !self.scrubber.is_in_a_round() {
            self.scrub_save_at = None;
            if std::mem::take(&mut self.is_scrub_saved) {
                storage.delete(Row::Scrubbed);
            }
        } else if *self.scrub_save_at.get_or_insert(now + SCRUB_SAVED_EVERY) <= now
            && rule("core.scrubs_outlast_a_restart")
        {
            (self.scrub_save_at, self.is_scrub_saved) = (None, true);
            storage.put(Row::Scrubbed, &self.scrubber);
        }
    }

    /// Whether the index has been searched for namespaces of this child.
    pub(crate) fn has_sought(&self, child: &Prefix) -> bool {
        self.sought.contains(child)
    }

    pub(crate) fn has_yet_to_forget(&self, committee: &Prefix) -> bool {
        self.left.contains_key(committee)
    }

    /// Forgets the committee's namespaces, once the index says that this node has left it.
    pub fn leave(&mut self, committee: Prefix, epoch: u64) {
        self.left.insert(committee, (epoch, *committee.ids().start()));
    }

    /// These namespaces have left the index. They may come back from another history, so none of their floors may wait.
    pub(crate) fn forgot(&mut self, gone: Vec<NsId>, storage: &mut Storage) {
        gone.iter().for_each(|ns| self.retention.forget(*ns, storage));
        gone.iter().for_each(|ns| self.withheld.forget(*ns, storage));
        if rule("core.trims_go_with_their_namespace") {
            let gone = BTreeSet::from_iter(gone);
            self.unchecked.forget(&gone);
            storage.drop_trims(&gone);
        }
    }

    /// The cleaner will have work once the index has reached `epoch`.
    pub fn clean_after(&mut self, epoch: u64) {
        self.clean_after.insert(epoch);
    }

    pub(crate) fn is_down_to_the_last(&self, tuning: &Tuning) -> bool {
        self.free_bytes.is_some_and(|free| free < tuning.reserve_bytes / LAST_SHARE)
    }

    /// A birth may have been recorded, so some namespaces may no longer be this node's to keep.
    pub(crate) fn seek_strays_by(&mut self, at: Duration) {
        self.seek_at = Some(self.seek_at.map_or(at, |known| known.min(at)));
    }

    /// A catch-up has ended. It may have passed over births, or copied the namespaces of a child that was unborn.
    pub(crate) fn caught_up(&mut self, seek_by: Duration) {
        self.sought.clear();
        self.seek_strays_by(seek_by);
    }

    /// Acts on a namespace's newly committed entries, of which these are the policy entries.
    pub fn heed(&mut self, ns: NsId, entries: &[Entry], storage: &mut Storage) {
        self.retention.grew(ns, storage);
        for entry in entries {
            self.withheld.heed(ns, entry, storage);
            for change in changes(entry) {
                let floor = match *change {
                    Change::Trim { floor } => floor.min(entry.seq),
                    Change::Delete => {
                        self.retention.forget(ns, storage);
                        entry.seq + 1
                    }
                    _ if let Some(retention) = self.retention.of(ns).unwrap_or_default().after(change) => {
                        self.retention.set(ns, retention, storage);
                        // A member that catches up takes floors only for these, and holds them against a witness's.
                        self.retention.raise(ns, 1, storage);
                        continue;
                    }
                    _ => continue,
                };
                self.trim(ns, floor, storage);
            }
        }
    }

    /// Catch-up has skipped trimmed entries up to `last`. `setters` are those of them that [`keep_setter`] kept.
    pub fn skip(&mut self, ns: NsId, last: Seq, setters: &[Entry], storage: &mut Storage) {
        self.heed(ns, setters, storage);
        self.trim(ns, last + 1, storage);
    }

    /// Takes a floor that has been checked. None drops the entries of a namespace that has never had a retention.
    pub fn trim_to_agreed(&mut self, ns: NsId, floor: Seq, storage: &mut Storage) {
        if floor > 1 && self.retention.floor(ns).is_some() {
            self.retention.raise(ns, floor, storage);
            self.trim(ns, floor, storage);
        }
    }

    /// Drops the entries below `floor` from this disk.
    pub fn trim(&mut self, ns: NsId, floor: Seq, storage: &mut Storage) {
        mark("core.trimmed");
        self.copied.note_trim(ns, floor);
        if !rule("core.trims_put_off_no_cleaning") {
            self.clean_after.clear();
        }
        self.clean_after.insert(storage.remove(Removal::Trim { ns, floor }));
    }
}

pub(crate) fn changes(entry: &Entry) -> &[Change] {
    entry.write.body.action.changes()
}

/// Adds a later policy entry to `setters`, which keeps only what [`Upkeep::heed`] needs: the latest to set each limit of
/// the retention or the recovery commitment, and the first to resume the latest era.
pub fn keep_setter(setters: &mut Vec<Entry>, entry: &Entry) {
    let fields = |entry: &Entry| {
        let has = |is_it: &dyn Fn(&Change) -> bool| u8::from(changes(entry).iter().any(is_it));
        let sets = |is_it: fn(&Setting) -> bool| {
            has(&|change| *change == Change::Delete || change.settings().iter().any(is_it))
        };
        let thaws = u8::from(entry.write.resumed_era().is_some()) << 2 | has(&Withholdings::ends_bar) << 3;
        sets(|one| matches!(one, Setting::MaxAge(_)))
            | sets(|one| matches!(one, Setting::MaxBytes(_))) << 1
            | if rule("core.catch_up_heeds_a_resumption") { thaws } else { 0 }
    };
    let era = entry.write.resumed_era();
    let is_resumed = setters.iter().any(|earlier| earlier.write.resumed_era() >= era);
    let new = fields(entry) & !(u8::from(is_resumed) << 2);
    if new != 0 {
        setters.retain(|earlier| fields(earlier) & !new != 0);
        setters.push(entry.clone());
    }
}

/// Starts the next chore, if any is due.
pub fn dispatch(committees: &mut Committees, leftovers: &impl Leftovers, host: &mut Host) {
    let now = host.now.elapsed;
    if let Some(look) = retain(committees, host) {
        host.out.job(Work::Chore(look));
    }
    for ns in host.spaces.unfolded.drain(..) {
        host.storage.touch();
        host.upkeep.refolds.add(ns, host.storage.next_epoch());
    }
    if host.upkeep.busy || host.upkeep.resume_at.is_some_and(|at| now < at) {
        return;
    }
    let Host { upkeep, storage, tuning, .. } = host;
    upkeep.resume_at = None;
    upkeep.clean_after.extend(storage.has_strays_at.take());
    upkeep.clean_after.extend(upkeep.copied.release(now).then_some(0));
    if upkeep.erasure.advance(now, tuning, storage) {
        upkeep.cleaner.wants_erasure = true;
        upkeep.clean_after.insert(0);
    }
    let Some(chore) = (host.clocks.note().map(Chore::Note))
        .or_else(|| measure(host))
        .or_else(|| next_in_turn(committees, leftovers, host))
    else {
        return;
    };
    host.upkeep.busy = true;
    host.storage.lent = chore.writes();
    host.out.job(Work::Chore(chore));
}

fn next_in_turn(committees: &Committees, leftovers: &impl Leftovers, host: &mut Host) -> Option<Chore> {
    type Kind<'a> = &'a dyn Fn(&mut Host) -> Option<Chore>;
    let kinds: [Kind; 9] = [
        &|host| strays::seek(committees, host),
        &|host| host.apps.take_refunds_due(host.storage.indexed).then_some(Chore::Refunds),
        &mend,
        &|host| host.upkeep.unchecked.next(host.storage.indexed).map(Chore::CheckFloors),
        &|host| ranges::next_to_forget(leftovers, host).map(Chore::Clear),
        &|host| forget(committees, leftovers, host),
        &|host| clean(committees, host),
        &|host| refolds::next(host).map(Chore::Refold),
        &|host| {
            (host.upkeep.scrub_at <= host.now.elapsed).then(|| Chore::Scrub(host.upkeep.scrubber.clone()))
        },
    ];
    let first = if rule("core.chores_take_turns") { host.upkeep.turn } else { 0 };
    let (turn, chore) =
        (first..first + kinds.len()).find_map(|at| Some((at, kinds[at % kinds.len()](host)?)))?;
    host.upkeep.turn = (turn + 1) % kinds.len();
    Some(chore)
}

pub fn deadline(host: &Host) -> Option<Duration> {
    let upkeep = &host.upkeep;
    let measure_at = awaits_room(host).then_some(upkeep.measured.1 + host.tuning.retain_every);
    let due = [
        measure_at,
        upkeep.erasure.deadline(),
        upkeep.copied.deadline(),
        upkeep.seek_at,
        Some(upkeep.scrub_at),
    ]
    .into_iter()
    .flatten()
    .min();
    upkeep.resume_at.or(due).filter(|_| !upkeep.busy).into_iter().chain(upkeep.retention.deadline()).min()
}

fn awaits_room(host: &Host) -> bool {
    host.is_nearly_full() || host.upkeep.cleaner.awaits_room
}

fn measure(host: &Host) -> Option<Chore> {
    let (at, when) = host.upkeep.measured;
    let grown = host.storage.end().0 - at.0 > host.tuning.reserve_bytes / 16
        || (host.tuning.reserve_bytes == 0 && !rule("core.measuring_waits_for_growth"));
    let old =
        when + host.tuning.retain_every <= host.now.elapsed && (awaits_room(host) || host.storage.end() > at);
    (host.upkeep.free_bytes.is_none() || grown || old).then_some(Chore::Measure)
}

fn mend(host: &mut Host) -> Option<Chore> {
    let next = host.upkeep.mends.first_entry()?;
    let is_due = next.get().0 <= host.storage.indexed && host.storage.is_index_free();
    is_due.then(|| next.remove_entry()).map(|(ns, (_, entries))| Chore::Mend(ns, entries))
}

fn forget(committees: &Committees, leftovers: &impl Leftovers, host: &mut Host) -> Option<Chore> {
    host.upkeep.left.retain(|committee, _| committees.is_vacated(committee));
    if host.upkeep.left.is_empty() || !host.storage.is_index_free() {
        return None;
    }
    let ready = host.upkeep.left.iter().find_map(|(&committee, &(epoch, from))| {
        let mut kept = committees.kept_under(committee).filter(|_| epoch <= host.storage.indexed)?;
        kept.extend(leftovers.unproved_under(committee));
        let selection = Selection::of_leavings(committee, &host.directory, leftovers);
        let goes = |ns: NsId| {
            committee.covers(ns) && !kept.iter().any(|child| child.covers(ns)) && selection.has(ns)
        };
        host.spaces.put_to_sleep(goes).then_some((committee, from, kept, selection))
    });
    let Some((committee, from, kept, selection)) = ready else {
        host.upkeep.resume_at = Some(host.now.elapsed + host.tuning.sleep_after);
        return None;
    };
    mark("core.namespaces_forgotten");
    host.upkeep.forgetting = Some(committee);
    let notes_refunds = host.apps.has_tickets() && rule("core.moves_are_refunded");
    Some(Chore::Forget { committee, from, kept, selection, notes_refunds })
}

/// Age is judged by the time that a majority's clocks have reached, even where log time is ahead of that.
fn retain(committees: &mut Committees, host: &mut Host) -> Option<Chore> {
    let (upkeep, now) = (&mut host.upkeep, host.now);
    let (mut times, mut seatless) = (BTreeMap::new(), Vec::new());
    let namespaces = upkeep.retention.take_due(now.elapsed, host.tuning.retain_every, |ns| {
        let Some(replica) = committees.owner(ns) else {
            seatless.push(ns);
            return None;
        };
        replica.lead.as_ref()?;
        let agreed = || host.clocks.agreed(replica.raft.config(), now).unwrap_or_default();
        Some(*times.entry(replica.committee).or_insert_with(agreed))
    })?;
    seatless.into_iter().for_each(|ns| upkeep.retention.park(ns, &mut host.storage));
    let judged =
        |(ns, retention, time)| Some((ns, retention, committees.owner(ns)?.ledger.time_for(retention, time)));
    Some(Chore::Retain(namespaces.into_iter().filter_map(judged).collect(), host.storage.indexed))
}

fn clean(committees: &Committees, host: &mut Host) -> Option<Chore> {
    // Reads go on when data is turned away, and their batches must not use up the reserve.
    let every_bytes =
        if host.is_nearly_full() { host.tuning.reserve_bytes.div_ceil(8) } else { CLEAN_EVERY_BYTES };
    let may_forget = host.version() >= keelway_roster::version::V0_6;
    let may_hold = !host.is_nearly_full() && rule("core.trims_wait_for_copies");
    let (upkeep, storage) = (&mut host.upkeep, &host.storage);
    let due = upkeep.clean_after.first().is_some_and(|epoch| *epoch <= storage.indexed)
        || storage.pinned.0 >= upkeep.cleaned_at.0 + every_bytes;
    let mut cleaner = (due && storage.is_index_free()).then(|| upkeep.cleaner.clone())?;
    cleaner.wanted_bytes = host.tuning.reserve_bytes.saturating_mul(2);
    cleaner.notes_refunds = host.apps.has_tickets() && rule("core.trims_are_refunded");
    let forgetting = committees.iter().filter(|_| may_forget);
    // Clients sign by their clocks, so where log time is ahead, their new deadlines must not pass for forgotten ones.
    let latest = if rule("core.ids_are_forgotten_by_the_clock_too") { host.now.wall } else { Time(u64::MAX) };
    cleaner.log_times.0 =
        forgetting.map(|replica| (replica.committee, replica.ledger.time.min(latest))).collect();
    cleaner.held_at = if may_hold { upkeep.copied.floors() } else { BTreeMap::new() };
    let is_saved = upkeep.unsaved_since.take_if(|since| *since + CHECKPOINT_AFTER <= host.now.elapsed);
    Some(Chore::Clean(cleaner, storage.pinned, is_saved.is_some() && rule("core.cleaning_is_checkpointed")))
}

pub fn finished(finished: Finished, committees: &mut Committees, host: &mut Host) {
    let is_nearly_full = host.is_nearly_full();
    let Host { upkeep, storage, tuning, now, clocks, apps, .. } = host;
    if !matches!(finished, Finished::Floors(..)) {
        (upkeep.busy, upkeep.forgetting, storage.lent) = (false, None, false);
        upkeep.resume_at = Some(now.elapsed + tuning.chore_gap);
    }
    match finished {
        Finished::Forgot { committee, gone, next } => {
            let is_first =
                upkeep.left.get(&committee).is_some_and(|(_, from)| from == committee.ids().start());
            // Every start looks again under each seat that the node has ever left.
            if is_first && gone.is_empty() && next.is_none() {
                upkeep.left.remove(&committee);
                upkeep.resume_at = None;
            } else if let Some(next) = next {
                upkeep.left.entry(committee).and_modify(|(_, from)| *from = next);
            } else {
                upkeep.left.remove(&committee);
                upkeep.clean_after.insert(storage.sync());
            }
            apps.expect_refunds();
            upkeep.forgot(gone, storage);
        }
        Finished::Floors(floors, epoch) => {
            // Looking writes nothing, so the round goes on at once unless it adds to the log.
            let mut pause = if rule("core.rounds_do_not_pause") { Duration::ZERO } else { tuning.chore_gap };
            for (ns, retention, time, Expiry { floor, aged, holds_until }) in floors {
                if upkeep.retention.floor(ns).is_none_or(|agreed| floor <= agreed) {
                    upkeep.retention.rest(ns, holds_until, epoch);
                } else if let Some(lead) = committees.owner(ns).and_then(|replica| replica.lead.as_mut()) {
                    lead.poll_floor(ns, (floor, aged), retention, time);
                    pause = pause.max(tuning.chore_gap / 4);
                }
            }
            upkeep.retention.looked(now.elapsed + pause);
        }
        Finished::Cleaned { cleaner, more, free_bytes, needs_tending } => {
            upkeep.erasure.cleaned(cleaner.unerased, cleaner.is_erasing(), now.elapsed, tuning);
            (upkeep.cleaner, upkeep.cleaned_at) = (cleaner, storage.pinned);
            upkeep.free_bytes = Some(free_bytes);
            apps.expect_refunds();
            upkeep.clean_after.retain(|epoch| *epoch > storage.indexed);
            upkeep.clean_after.extend(more.then_some(0));
            upkeep.unsaved_since = more.then(|| upkeep.unsaved_since.unwrap_or(now.elapsed));
            storage.needs_tending |= needs_tending;
            let is_last = upkeep.is_down_to_the_last(tuning) && rule("core.batches_wait_for_room");
            if std::mem::replace(&mut storage.awaits_room, more && is_last) {
                mark("core.journal_waits_for_cleaner");
                committees.disk_done();
            }
            upkeep.cleaning_from = more.then(|| upkeep.cleaning_from.unwrap_or(storage.end()));
            let is_behind = |from: Pos| is_nearly_full || storage.end().0 - from.0 > CLEAN_BEHIND_BYTES;
            if upkeep.cleaning_from.is_some_and(is_behind) {
                mark("core.cleaner_hurries");
                upkeep.resume_at = None;
            }
        }
        Finished::Mended(ns) => {
            mark("core.old_uses_taken");
            upkeep.refolds.abandon();
            committees.visit(|replica| replica.check_again(ns, host));
            host.spaces.reload(ns, host.now.elapsed);
        }
        Finished::Cleared(forgot) => ranges::on_forgot(forgot, host),
        Finished::Refolded { rest, has_written, needs_tending } => {
            rest.into_iter().for_each(|rest| upkeep.refolds.go_on_with(rest));
            storage.needs_tending |= needs_tending;
            // A checkpoint follows the next update.
            if has_written { storage.touch() } else { upkeep.resume_at = None }
        }
        Finished::CheckedFloors(checked, rest) => {
            upkeep.unchecked.go_on_with(rest);
            upkeep.floors_checked(checked, storage);
            upkeep.resume_at = None;
        }
        Finished::Strays(held) => strays::forget(held, host),
        Finished::Refunds(refunds) => {
            apps.refund(refunds, storage);
            upkeep.resume_at = None;
        }
        Finished::Scrubbed(scrubber, more) => {
            upkeep.scrubber = scrubber;
            upkeep.save_scrubber(now.elapsed, storage);
            upkeep.scrub_at = now.elapsed + if more { 20 * tuning.chore_gap } else { SCRUB_ROUND_GAP };
        }
        Finished::Noted(note, uptime) => {
            clocks.noted(note, uptime, *now);
            upkeep.resume_at = None;
        }
        Finished::FreeBytes(bytes) => {
            let may_have_room = upkeep.cleaner.awaits_room && upkeep.free_bytes < Some(bytes);
            (upkeep.free_bytes, upkeep.measured, upkeep.resume_at) =
                (Some(bytes), (storage.end(), now.elapsed), None);
            if may_have_room || (!is_nearly_full && bytes < tuning.reserve_bytes) {
                upkeep.clean_after.insert(0);
            }
        }
    }
    if is_nearly_full != host.is_nearly_full() {
        reports::announce(committees, host);
    }
}
