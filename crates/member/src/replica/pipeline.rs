//! The entries between Raft's log and the index: checking, signing and applying them.

use super::entries_in;
use super::{Replica, SHUN_FOR, charter};
use crate::Event;
use crate::candidate::{Candidate, Check, Effects, Part};
use crate::heads::Stated;
use crate::host::Host;
use crate::messages::batch::{Batch, Op, Section};
use crate::storage::Placed;
use crate::upkeep::{self, grounds::Unapplied};
use keelway_format::{Hashed, ItemTree, Member, NsId, Statement, Time};
use keelway_marks::{mark, rule};
use keelway_raft::{Entry, Index, Term};
use keelway_store::{Growth, Pos};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// How many batches may be worked on ahead of the first unchecked one, and how much of them for each worker. A job's
/// way to its worker and back can take far longer than the job, and a member that is behind must still gain.
const LOOK_AHEAD: usize = 128;
const SIGNATURES_PER_WORKER: usize = 4096;
const BYTES_PER_WORKER: usize = 4 << 20;
/// In a larger job a signature costs hardly less.
const FULL_JOB_SIGNATURES: usize = 512;
const CONTENTION_WAIT: Duration = Duration::from_millis(10);

pub(super) struct Slot {
    term: Term,
    pub placed: Placed,
    pub candidate: Candidate,
    /// Filled when it is checked.
    growths: Vec<Growth>,
    heads: Option<Stated>,
    /// When this node made the batch, if it did.
    made_at: Option<Duration>,
    /// When Raft took it, unless that was before the node started.
    came_at: Option<Duration>,
}

impl Slot {
    pub fn new(entry: &Entry<Member>, placed: Placed) -> Self {
        let candidate = Candidate::new(Batch::bytes_of(entry));
        Self {
            term: entry.term,
            placed,
            candidate,
            growths: Vec::new(),
            heads: None,
            made_at: None,
            came_at: None,
        }
    }

    /// None for Raft's own entries.
    pub fn time(&self) -> Option<Time> {
        Batch::time_of(&self.candidate.batch.data)
    }
}

impl Replica {
    /// Whether the tips reflect the whole log, as they must before a leader adds to it.
    pub fn is_checked(&self) -> bool {
        self.checked == self.slots.len() && self.import.is_none()
    }

    /// Whether a batch that is judged against the tips would be the next entry. Raft may have added one of its own,
    /// which has no slot yet.
    pub(crate) fn may_propose(&self) -> bool {
        let has_all = self.applied + self.slots.len() as Index == self.raft.last_index();
        self.is_checked() && (has_all || !rule("core.batches_follow_every_slot")) && self.raft.can_propose()
    }

    pub fn unchecked_batches(&self) -> usize {
        self.slots.len() - self.checked
    }

    /// The first record that is not applied yet.
    pub fn pinned(&self) -> Option<Pos> {
        self.slots.front().map(|slot| slot.placed.record)
    }

    /// Each with its place in the journal.
    pub(crate) fn unapplied_batches(&self) -> impl Iterator<Item = (&Batch, Pos)> {
        self.slots.iter().map(|slot| (&slot.candidate.batch, slot.placed.body))
    }

    /// The unapplied batches that it knows to be committed.
    pub fn committed_batches(&self) -> impl Iterator<Item = &Batch> {
        self.slots.iter().take(self.committed_slots()).map(|slot| &slot.candidate.batch)
    }

    /// The batches after those.
    pub fn unsettled_batches(&self) -> impl Iterator<Item = &Batch> {
        self.slots.iter().skip(self.committed_slots()).map(|slot| &slot.candidate.batch)
    }

    fn committed_slots(&self) -> usize {
        self.slots.len().min(self.raft.commit().saturating_sub(self.applied) as usize)
    }

    /// The entries of `ns` that are checked but not applied.
    pub fn unapplied_entries(&self, ns: keelway_format::NsId) -> Vec<keelway_format::Entry> {
        let entries = |slot: &Slot| {
            let growths = slot.growths.iter().filter(|growth| growth.ns == ns);
            Vec::from_iter(growths.flat_map(|growth| entries_in(growth.extent, &slot.candidate.batch.data)))
        };
        self.slots.iter().take(self.checked).flat_map(entries).collect()
    }

    pub(crate) fn unapplied_ops(&self) -> impl Iterator<Item = &Op> {
        self.slots.iter().flat_map(|slot| &slot.candidate.batch.header.ops)
    }

    pub(super) fn unapplied_sections(&self) -> impl Iterator<Item = &Section> {
        self.slots.iter().flat_map(|slot| &slot.candidate.batch.header.sections)
    }

    /// A time that neither this node's clock nor any batch in its log has passed.
    pub(super) fn latest_time(&self, host: &Host) -> Time {
        let last = self.slots.iter().rev().find_map(Slot::time).unwrap_or_default();
        last.max(self.clock.read(host.now.elapsed)).max(host.clocks.own(host.now))
    }

    /// The entries that this replica has not applied, though a leader before the present one may have.
    pub(super) fn left_by_earlier_terms(&self) -> BTreeMap<NsId, Unapplied> {
        let mut all = BTreeMap::<NsId, Unapplied>::new();
        for slot in self.slots.iter().take_while(|slot| slot.term < self.raft.term()) {
            let batch = &slot.candidate.batch;
            for (section, at) in batch.sections() {
                let (run, one) = (batch.entries((section, at)), all.entry(section.ns).or_default());
                let writes = (section.first..).zip(run.decode().unwrap_or_default());
                let entries = writes.map(|(seq, write)| keelway_format::Entry { seq, time: run.time, write });
                one.changes.extend(entries.filter(|entry| !upkeep::changes(entry).is_empty()));
                one.bytes += u64::from(section.accepted.len);
            }
        }
        all
    }

    pub(super) fn push(&mut self, index: Index, slot: Slot, host: &mut Host) {
        self.cut(index, host);
        assert_eq!(index, self.applied + self.slots.len() as Index + 1, "Raft's log has no gaps");
        self.slots.push_back(Slot { came_at: Some(host.now.elapsed), ..slot });
        if self.import.take_if(|import| import.late_since.is_none()).is_some() {
            mark("core.log_overtakes_import");
        }
    }

    pub(super) fn cut(&mut self, from: Index, host: &mut Host) {
        let keep = (from - 1 - self.applied) as usize;
        if keep < self.checked && rule("core.rewind_on_cut") {
            self.rewind(host);
        }
        self.checked = self.checked.min(keep);
        self.slots.truncate(keep);
        self.certifier.cut(from);
    }

    /// Takes every unapplied batch out of the tips, to be checked again.
    pub(super) fn rewind(&mut self, host: &mut Host) {
        for slot in self.slots.iter_mut().take(self.checked + 1) {
            slot.growths.clear();
            for section in &slot.candidate.batch.header.sections {
                host.spaces.rewind(section.ns, self.committee);
            }
        }
        self.checked = 0;
        self.frontend.reset(host);
        self.carved.rewind();
        self.clock.rewind(self.ledger.time, host.now.elapsed);
    }

    pub(super) fn drop_slots_through(&mut self, index: Index) {
        self.slots.drain(..self.slots.len().min((index - self.applied) as usize));
        self.applied = index;
    }

    pub fn verified(&mut self, part: Part, writes: Option<Vec<Hashed>>) {
        let slots = self.slots.iter_mut().map(|slot| &mut slot.candidate);
        let imports =
            self.import.iter_mut().flat_map(|import| import.batches.iter_mut().map(|(batch, _)| batch));
        if let Some(candidate) = slots.chain(imports).find(|candidate| candidate.awaits(part)) {
            candidate.verified(part, writes);
        }
    }

    /// Checks as many batches as are ready. Returns whether Raft has news.
    pub(super) fn check(&mut self, host: &mut Host) -> bool {
        // A log that cannot lead may wait long for a leader. Its tail must not keep a namespace from a child meanwhile.
        let is_idle =
            self.raft.leader().is_none() && self.raft.is_outrun() && rule("core.old_tails_hold_no_namespace");
        // A dormant seat cannot cut its log, so it judges only what is committed, and rejects nothing.
        let is_dormant = self.is_dormant(host) && rule("core.dormant_tails_are_not_judged");
        let due = if is_idle || is_dormant { self.committed_slots() } else { self.slots.len() };
        if self.checked > due {
            self.rewind(host);
        }
        let mut news = false;
        while self.checked < due
            && self.import.is_none()
            && !self.raft.is_disputed()
            && !host.storage.is_backlogged(&host.tuning)
        {
            self.start_checks(host);
            let index = self.applied + self.checked as Index + 1;
            match self.check_next(index, host) {
                Check::Valid(Effects { growths, leaves }) => {
                    self.accept_next(growths, leaves.map(ItemTree::new), host);
                    news = true;
                }
                Check::Waiting => break,
                Check::Contended => {
                    self.wake_by(host.now.elapsed + CONTENTION_WAIT);
                    break;
                }
                Check::Invalid(_)
                    if rule("core.overtaken_tails_wait")
                        && self.last_overtaken(host).is_some_and(|last| self.raft.dispute(last)) =>
                {
                    self.rewind(host);
                }
                // To cut it is to forget a promise, as a restored disk does, and that takes the gate.
                Check::Invalid(why)
                    if self.raft.may_have_promised(index) && rule("core.recanting_is_gated") =>
                {
                    mark("core.start_renounced");
                    self.rewind(host);
                    host.storage.renounce(why);
                    break;
                }
                // What comes before it is applied first.
                Check::Invalid(_) if is_dormant && self.checked > 0 => break,
                Check::Invalid(why) if is_dormant => {
                    if self.invalid_at.replace(index) != Some(index) {
                        host.out.event(Event::Rejected { committee: self.committee, why });
                    }
                    self.rewind(host);
                    break;
                }
                Check::Invalid(why) => {
                    host.counters.batches_rejected += 1;
                    host.out.event(Event::Rejected { committee: self.committee, why });
                    self.rewind(host);
                    // Its log is the longest, so it would win every election and send the batch again.
                    if let Some(leader) = self.raft.leader().filter(|leader| *leader != self.seat.member) {
                        self.shunned = Some((leader, host.now.elapsed + SHUN_FOR));
                    }
                    self.raft.reject(host.now.elapsed, index);
                    self.wake_by(host.now.elapsed);
                    return true;
                }
            }
        }
        news
    }

    /// The batches that wait share the workers, so a member that is behind checks each small one in one piece.
    fn start_checks(&mut self, host: &mut Host) {
        let (mut signatures, mut bytes, workers) = (0, 0, host.tuning.workers);
        let share = workers / self.unchecked_batches();
        for Slot { candidate, .. } in self.slots.range_mut(self.checked..).take(LOOK_AHEAD) {
            if signatures >= workers * SIGNATURES_PER_WORKER || bytes >= workers * BYTES_PER_WORKER {
                break;
            }
            // A namespace that must be loaded counts like a signature.
            signatures += candidate.batch.work().max(candidate.batch.header.sections.len());
            bytes += candidate.batch.data.len();
            let pieces = candidate.batch.write_count().div_ceil(FULL_JOB_SIGNATURES);
            candidate.start(self.committee, share.max(pieces).clamp(1, workers), host);
        }
    }

    /// The last batch, up to the next one to check, whose numbers catch-up has given out too. Unless that batch is
    /// committed, the next may be judged against another history than its own, and its failure says nothing of any node.
    fn last_overtaken(&self, host: &mut Host) -> Option<Index> {
        let mut is_overtaken =
            |section: &Section| host.spaces.tip(section.ns).is_some_and(|tip| tip.applied >= section.first);
        let mut slots = self.slots.range(..=self.checked);
        let at =
            slots.rposition(|slot| slot.candidate.batch.header.sections.iter().any(&mut is_overtaken))?;
        Some(self.applied + at as Index + 1)
    }

    fn check_next(&mut self, index: Index, host: &mut Host) -> Check {
        let batch = &self.slots[self.checked].candidate.batch;
        let header = &batch.header;
        if !batch.data.is_empty() && header.time < self.clock.tip && rule("core.log_time_never_falls") {
            return Check::Invalid("it turns log time back");
        }
        let is_timely = |(at, section): (usize, &Section)| {
            section.time == header.time || (section.time < header.time && batch.was_withheld(at))
        };
        if !(header.sections.iter().enumerate().all(is_timely)
            && header.sections.iter().all(|one| self.owns(one.ns)))
        {
            return Check::Invalid("a section has another time, or a namespace of another committee");
        }
        let candidate = &mut self.slots[self.checked].candidate;
        let mut effects = match candidate.check(self.committee, host) {
            Check::Valid(effects) => effects,
            other => return other,
        };
        for op in candidate.batch.header.ops.clone() {
            match self.check_op(&op, index, host.tuning.version) {
                Ok(leaf) => effects.leaves.iter_mut().for_each(|leaves| leaves.extend(leaf)),
                Err(why) => return Check::Invalid(why),
            }
            // A handover proves itself. After a power cut this may be the only copy, and the next commit
            // may need a member that hears no newcomer without it. The log must have gone past it, which
            // shows that this batch is committed: a leader records no handover that it already knows.
            if let Op::Record(handovers) = &op
                && handovers.last().is_some_and(|last| {
                    last.item.committee == self.committee
                        && last.item.generation < self.raft.config().generation
                })
                && rule("core.handovers_are_learned_from_the_tail")
            {
                host.learn(handovers);
            }
        }
        Check::Valid(effects)
    }

    /// The next batch is now in the tips, whether this replica made it or checked it. `items` is None if this
    /// replica had some of its entries already, and so cannot sign for it or answer from it.
    pub(crate) fn accept_next(&mut self, growths: Vec<Growth>, items: Option<ItemTree>, host: &mut Host) {
        for section in &self.slots[self.checked].candidate.batch.header.sections {
            self.tell_of_old_uses(section.ns, host);
        }
        let slot = &mut self.slots[self.checked];
        (slot.growths, slot.heads) = (growths, None);
        self.checked += 1;
        let (term, index) = (slot.term, self.applied + self.checked as Index);
        self.raft.checked(host.now.elapsed, index);
        let Some(time) = slot.time() else { return };
        if let Some(came_at) = slot.came_at.filter(|_| slot.made_at.is_none()) {
            host.out.trace.ended(keelway_flow::Stage::MemberCheck, came_at, host.now.elapsed);
            host.link.strain.checked(host.now.elapsed.saturating_sub(came_at));
        }
        self.clock.set(time, host.now.elapsed);
        let Some(items) = items.map(Arc::new) else { return self.frontend.reset(host) };
        let config = self.raft.config_at(index);
        let generation = config.generation;
        let statement = Statement { committee: self.committee, generation, term, index, root: items.root() };
        self.certifier.checked(statement, &self.raft, host.now.elapsed);
        let signers = || charter(self.committee, config);
        slot.heads = self.certifier.heads.state((statement, signers), &items, &slot.candidate.batch, host);
        self.frontend.accept((statement, config), items, &slot.candidate.batch, &slot.growths, host);
    }

    /// As [`Self::accept_next`], for the batch that this node has just made.
    pub fn accept_own(&mut self, growths: Vec<Growth>, items: ItemTree, host: &mut Host) {
        self.slots[self.checked].made_at = Some(host.now.elapsed);
        self.accept_next(growths, Some(items), host);
    }

    /// Hands committed batches to the index. They need not be flushed here yet: an update waits for that.
    pub(super) fn apply(&mut self, host: &mut Host) {
        self.note_commit(host);
        while self.checked > 0 && self.applied < self.raft.commit() {
            let slot = self.slots.pop_front().expect("a checked slot");
            (self.applied, self.checked) = (self.applied + 1, self.checked - 1);
            self.ledger.time = slot.time().unwrap_or(self.ledger.time);
            if let Some(entry) = self.raft.entry(self.applied).filter(|entry| entry.config.is_some()) {
                self.keep_approvals(&entry.data, host);
            }
            self.clock.settle(self.ledger.time, host.now.elapsed);
            if self.raft.config_at(self.applied).is_joint()
                && !self.raft.config_at(self.applied - 1).is_joint()
            {
                self.ledger.joints = [self.ledger.joints[1], self.ledger.time];
            }
            let batch = slot.candidate.batch;
            // Its maker counts a batch even if it has stopped leading since, so that each is counted once.
            if let Some(made_at) = slot.made_at {
                let now = host.now.elapsed;
                host.hottest.committed(&batch.header.sections, now - made_at, now, &host.spaces);
            }
            let heads = slot.heads;
            if heads.is_none() && batch.header.sections.iter().any(|section| section.accepted.count > 0) {
                self.certifier.heads.missed(self.ledger.time, host.now.elapsed);
            }
            for growth in slot.growths {
                // A decree may have come since the batch was checked.
                if host.is_decreed_away(growth.ns, self.committee) {
                    continue;
                }
                let report_by = host.now.elapsed + host.tuning.pulse_every;
                self.frontend.watchers.grew(growth.ns, growth.tree.size(), report_by);
                host.apply(growth, &batch.data, slot.placed.body);
            }
            self.certifier.heads.applied(self.applied, heads, host);
            batch.header.ops.iter().for_each(|op| self.apply_op(op, host));
            for op in &batch.header.ops {
                match *op {
                    Op::Record(_) => {
                        host.upkeep.seek_strays_by(host.now.elapsed + host.tuning.repair.review_every)
                    }
                    Op::Trim { ns, floor, .. } => host.upkeep.retention.settle(ns, floor, &mut host.storage),
                    _ => {}
                }
            }
            // The cleaner frees nothing that the index has yet to pass.
            if batch.header.ops.iter().all(|op| matches!(op, Op::Ticket(_)))
                && !batch.data.is_empty()
                && !host.is_nearly_full()
            {
                host.storage.touch_lightly();
            } else {
                host.storage.touch();
            }
        }
        self.raft.compact(self.applied, host.tuning.log_window_bytes);
    }
}
