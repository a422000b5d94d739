//! Makes a backup from a disk that may be in use, in steps that each take bounded memory.
//!
//! Damage costs only what is damaged, since this may be the last copy of all the rest.

use super::gaps::runs;
use super::{BACKUP, Claim, Drops, Entries, Gap, Note, Origin, Overhang, Record};
use crate::frames::FrameWriter;
use crate::holdings::{Holding, Local, Range};
use crate::unapplied::Unapplied;
use keelway_format::{Directory, Entry, NsId, Prefix, PublicKey, Seq, Statement, Ticket, Time, limits};
use keelway_log::Folded;
use keelway_marks::mark;
use keelway_store::{self as store, Disk, Folding, Remains, RemainsCursor, StoreError};
use std::collections::{BTreeSet, VecDeque};

/// How often one namespace may start again. Each try is lost only to a trim that passes the entry being read.
const TRIES: u32 = 64;
/// A longer log's policy is read in steps.
const ENTRIES_PER_STEP: Seq = 1024;
/// So many make a record of a few hundred kibibytes.
const USES_PER_RECORD: usize = 1024;

/// What a backup holds beside the namespaces in the index.
pub struct Source {
    pub node: PublicKey,
    pub time: Time,
    pub directory: Directory,
    pub tickets: Vec<Ticket>,
    pub notes: Vec<Note>,
    pub unapplied: Unapplied,
}

/// A backup in the making.
pub struct Backup {
    file: FrameWriter,
    network: NsId,
    directory: Directory,
    range: Range,
    unapplied: Unapplied,
    /// The records that come before the namespaces.
    preface: VecDeque<Record>,
    listed: VecDeque<NsId>,
    list_from: Option<NsId>,
    /// How far the first of the listed namespaces is written.
    stage: Stage,
    /// How many of its entries the index holds, and the records of the rest.
    indexed: Seq,
    later: VecDeque<Record>,
    /// How many of its entries the remains in the file stand for.
    trimmed: Seq,
    tries: u32,
    /// Its policy, as far as it has been read, if that may take long.
    policy: Option<Folding<Folded>>,
    /// Whether to hand over what it has before it goes on.
    has_paused: bool,
    has_ended: bool,
}

enum Stage {
    Claim,
    /// The same, for a namespace whose remains are damaged.
    ClaimWithoutRemains,
    Remains(RemainsCursor),
    /// With the next one's number.
    Entries(Seq),
    /// The same, for one run at a time, since the next page has damage.
    Runs(Seq),
    Done,
}

impl Backup {
    pub fn new(source: Source, range: Range) -> Self {
        let Source { node, time, directory, tickets, notes, unapplied } = source;
        let (network, prefix) = (directory.network(), range.prefix);
        let start = Record::Start {
            founding: directory.founding().clone(),
            origin: Origin { node, time, prefix, ending: None },
        };
        let mut preface = vec![start];
        preface.extend(directory.decrees().map(|known| Record::Decree(known.proof.clone())));
        preface.extend(directory.handovers().map(|handover| Record::Handover(Box::new(handover.clone()))));
        let tickets = tickets.into_iter().chain(unapplied.tickets.iter().copied());
        preface.extend(tickets.map(|ticket| Record::Ticket(Box::new(ticket))));
        let notes = notes.into_iter().chain(unapplied.doubted.iter().cloned().map(Note::Doubted));
        let notes = notes.chain(unapplied.unsettled.iter().cloned().map(Note::Unsettled));
        preface.extend(notes.map(|note| Record::Note(Box::new(note))));
        let has_roster = range.holds(network);
        Self {
            file: FrameWriter::new(BACKUP),
            network,
            directory,
            range,
            unapplied,
            preface: preface.into(),
            listed: has_roster.then_some(network).into_iter().collect(),
            list_from: Some(*prefix.ids().start()),
            stage: Stage::Claim,
            indexed: 0,
            later: VecDeque::new(),
            trimmed: 0,
            tries: 0,
            policy: None,
            has_paused: false,
            has_ended: false,
        }
    }

    /// Has the file say that it is of a stopped folder. This comes before its first bytes.
    pub fn note_ending(&mut self, ending: store::Ending) {
        self.preface.push_back(Record::Stopped(ending));
    }

    /// The namespace that it is reading, if a trim has overtaken it there. The node should hold its further trims.
    pub fn overtaken(&self) -> Option<NsId> {
        self.listed.front().copied().filter(|_| self.tries > 0)
    }

    /// The file's next bytes, or None once it is whole. They are about a mebibyte, or fewer if a trim has just
    /// overtaken it or it is reading a long policy. It blocks while it reads.
    pub fn next(&mut self, disk: &Disk) -> Result<Option<Vec<u8>>, StoreError> {
        while !self.has_ended && !self.file.is_full() {
            if let Some(record) = self.preface.pop_front() {
                self.file.put(&record);
            } else if let Some(&ns) = self.listed.front() {
                let tries = self.tries;
                self.go_on(&self.unapplied.disk_for(ns, disk), ns)?;
                if std::mem::take(&mut self.has_paused) || tries < self.tries {
                    return Ok(Some(self.file.take()));
                }
            } else if let Some(from) = self.list_from {
                self.list(disk, from)?;
            } else {
                self.file.put(&Record::End);
                self.has_ended = true;
            }
        }
        Ok(Some(self.file.take()).filter(|bytes| !bytes.is_empty()))
    }

    fn list(&mut self, disk: &Disk, from: NsId) -> Result<(), StoreError> {
        let node = (disk, &self.unapplied);
        let one = |from| self.range.list_up_to(1, node, from);
        match self.range.list(node, from).or_else(|_| one(from)) {
            Err(StoreError::Damaged(_)) => {
                mark("recover.namespaces_are_unreadable");
                self.list_from = first_after(from, *self.range.prefix.ids().end(), |id| one(id).is_ok());
                // Nothing tells which namespaces these were, so the first ID stands for them.
                let ns = if from == self.network {
                    first_after(from, NsId([0xff; 32]), |_| true)
                } else {
                    Some(from)
                };
                let is_skipped = |ns: &NsId| self.list_from.is_none_or(|next| *ns < next);
                let in_journal =
                    self.unapplied.within(from..).map(|entries| entries.ns).take_while(is_skipped);
                let in_journal = BTreeSet::from_iter(in_journal.filter(|ns| self.range.holds(*ns)));
                if let Some(ns) = ns.filter(|ns| !in_journal.contains(ns)) {
                    self.put_unreadable(ns);
                }
                self.listed = in_journal.into_iter().filter(|ns| *ns != self.network).collect();
            }
            listed => {
                let (listed, next) = listed?;
                (self.listed, self.list_from) =
                    (listed.into_iter().filter(|ns| *ns != self.network).collect(), next);
            }
        }
        Ok(())
    }

    fn go_on(&mut self, disk: &Disk, ns: NsId) -> Result<(), StoreError> {
        let stage = match std::mem::replace(&mut self.stage, Stage::Claim) {
            Stage::Claim => self.claim(disk, ns, true),
            Stage::ClaimWithoutRemains => match self.claim(disk, ns, false) {
                Err(StoreError::Damaged(_)) => {
                    self.put_unreadable(ns);
                    Ok(Stage::Done)
                }
                stage => stage,
            },
            Stage::Remains(cursor) => store::read_remains(disk, ns, self.trimmed + 1, Some(cursor))
                .map(|part| self.put_remains(part)),
            Stage::Entries(next) if next <= self.indexed => match self.put_page(disk, ns, next, self.indexed)
            {
                Err(StoreError::Damaged(_)) => Ok(Stage::Runs(next)),
                next => next.map(Stage::Entries),
            },
            Stage::Runs(next) if next <= self.indexed => self.put_run(disk, ns, next),
            stage @ (Stage::Entries(_) | Stage::Runs(_)) if let Some(record) = self.later.pop_front() => {
                self.file.put(&record);
                Ok(stage)
            }
            _ => {
                (_, self.trimmed, self.tries, self.policy) = (self.listed.pop_front(), 0, 0, None);
                Ok(Stage::Claim)
            }
        };
        match stage {
            Ok(stage) => self.stage = stage,
            Err(StoreError::Absent(_)) if self.tries < TRIES => {
                (self.trimmed, self.tries) = (0, self.tries + 1)
            }
            Err(StoreError::Trimmed { .. }) if self.tries < TRIES => {
                mark("recover.trim_overtook_backup");
                self.tries += 1;
            }
            Err(StoreError::Damaged(_)) => (self.stage, self.trimmed) = (Stage::ClaimWithoutRemains, 0),
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Reads what may only grow in the order of its size: the trimmed entries and the head before the tree.
    fn claim(&mut self, disk: &Disk, ns: NsId, has_remains: bool) -> Result<Stage, StoreError> {
        let mut read = Folding::new(ns);
        if self.tries > 0 || store::size(disk, ns)? > ENTRIES_PER_STEP {
            let kept = self.policy.get_or_insert(read);
            if unless_damaged(kept.go_on(disk, &mut store::step_bytes(disk)).map(Some))? == Some(false) {
                // The caller must hear something, or it gives up. A later claim of the namespace replaces this one.
                if self.trimmed == 0 {
                    self.file.put(&Record::Namespace(Box::new(Claim::unusable(ns, 0))));
                }
                self.has_paused = true;
                return Ok(if has_remains { Stage::Claim } else { Stage::ClaimWithoutRemains });
            }
            read = kept.clone();
        }
        let first = match store::read_runs(disk, ns, 1, 0, 1) {
            Err(StoreError::Trimmed { floor }) => floor,
            other => other.map(|_| 1)?,
        };
        let remains =
            (first > 1 && has_remains).then(|| store::read_remains(disk, ns, self.trimmed + 1, None));
        let remains = remains.transpose()?;
        if self.trimmed > remains.as_ref().map_or(0, |part| part.tree.size()) {
            return Err(StoreError::Absent(format!("that copy of namespace {ns} any more")));
        }
        let floor = store::trim_floor(disk, ns)?;
        let head = unless_damaged(store::certified_head(disk, ns))?;
        let local = Local::of((disk, &self.unapplied), ns, read)?;
        let (Holding { size, root, resumed, .. }, policy) = (local.holding(), local.log.policy());
        let floor = floor.min(size + 1);
        let is_damaged = local.is_damaged || !has_remains;
        let needs_leave = policy.is_some_and(|policy| !policy.may_start_at(floor));
        // A retention allows any floor, but only the leave shows that a deletion took all the entries.
        let wants_leave = needs_leave || floor > size;
        let leave = unless_damaged(wants_leave.then(|| store::kept_leave(disk, ns)).transpose())?;
        let leave = leave.filter(|leave| crate::leave::allows(ns, leave, floor));
        let is_usable = !is_damaged && policy.is_some() && (!needs_leave || leave.is_some());
        let agreed = self.unapplied.floors.get(&ns).copied().filter(|agreed| *agreed > floor);
        let drops = Drops { leave: leave.unwrap_or_default(), agreed };
        let is_retained = policy.is_some_and(|policy| policy.floor() < floor);
        let heads = head.into_iter().chain(local.unfiled_head).filter(|head| head.item.size <= size);
        // A node can store a head a moment before the charter of its signers.
        let is_provable = |Statement { committee, generation, .. }| {
            self.directory.charter(&committee, generation).is_some()
        };
        let head = heads.max_by_key(|head| (is_provable(head.certificate.statement), head.item.size));
        let claim = Claim { ns, size, root, resumed, floor, is_retained, head, is_usable, drops };
        let has_data = policy.is_some() || is_damaged || !local.overhang.is_empty();
        if self.trimmed > 0 && has_data {
            self.file.put(&Record::Overtaken);
        }
        self.file.put(&Record::claiming(claim));
        (self.indexed, self.later) = (local.indexed, local.later.into_iter().map(Record::Entries).collect());
        if let Some(last) = local.overhang.last().map(Entries::last) {
            let may_be_resumed = resumed != self.directory.era_at(&Prefix::whole(ns));
            self.later.push_back(Record::Overhang(Overhang { last, may_be_resumed }));
            let heads = self.unapplied.heads.within(ns, size + 1..=last).filter(|_| may_be_resumed);
            self.later.extend(heads.map(|head| Record::Root(head.item.size, head.item.root)));
            self.later.extend(with_gaps(local.overhang, Gap { first: size + 1, last }));
        }
        if first > 1 && !has_remains {
            self.file.put(&Record::Gap(Gap { first: 1, last: first - 1 }));
        }
        Ok(match remains {
            _ if !has_data => Stage::Done,
            Some(remains) => self.put_remains(remains),
            None => Stage::Entries(first),
        })
    }

    /// Notes that not even the size of a namespace can be read.
    fn put_unreadable(&mut self, ns: NsId) {
        self.file.put(&Record::Namespace(Box::new(Claim::unusable(ns, 1))));
        self.file.put(&Record::Gap(Gap { first: 1, last: 1 }));
    }

    fn put_remains(&mut self, part: Remains) -> Stage {
        let stage = part.next.clone().map_or(Stage::Entries(part.tree.size() + 1), Stage::Remains);
        if part.next.is_none() {
            self.trimmed = part.tree.size();
        }
        self.file.put(&Record::Remains(Box::new(part)));
        stage
    }

    /// Returns the next entry's number.
    fn put_page(&mut self, disk: &Disk, ns: NsId, first: Seq, last: Seq) -> Result<Seq, StoreError> {
        let runs = store::read_runs(disk, ns, first, last, limits::PAGE_BYTES)?;
        let next = first + runs.iter().map(|run| Seq::from(run.count)).sum::<Seq>();
        let old_through = unless_damaged(store::last_old_use(disk, ns, first..=next - 1))?;
        self.file.put(&Record::Entries(Entries { first, runs, old_through }));
        Ok(next)
    }

    fn put_run(&mut self, disk: &Disk, ns: NsId, first: Seq) -> Result<Stage, StoreError> {
        let last = store::run_end(disk, ns, first).map_or(self.indexed, |end| end.clamp(first, self.indexed));
        match self.put_page(disk, ns, first, last) {
            Err(StoreError::Damaged(_)) => {
                mark("recover.entries_are_unreadable");
                // The index has only the larger subtrees, and the others may need the damaged entries.
                let mut sizes = (0..=first.ilog2()).map(|level| (first - 1) >> level << level);
                if let Some(tree) = sizes.find_map(|size| store::tree_at(disk, ns, size).ok()) {
                    self.file.put(&Record::Root(tree.size(), tree.root()));
                }
                // The index has a copy of each change, and the grant that each invitation's first use made.
                let (uses, changes): (Vec<_>, Vec<_>) = policy_within(disk, ns, first, last)
                    .into_iter()
                    .partition(|entry| entry.write.body.action.invitation().is_some());
                uses.chunks(USES_PER_RECORD).for_each(|uses| self.file.put(&Record::Uses(uses.to_vec())));
                let changes = changes.chunks(1).map(|one| Entries {
                    first: one[0].seq,
                    runs: runs(one),
                    old_through: None,
                });
                with_gaps(changes, Gap { first, last }).iter().for_each(|record| self.file.put(record));
                Ok(Stage::Entries(last + 1))
            }
            next => next.map(Stage::Runs),
        }
    }
}

impl Claim {
    fn unusable(ns: NsId, size: Seq) -> Self {
        let (root, resumed, drops) = Default::default();
        Self { ns, size, root, resumed, floor: 1, is_retained: false, head: None, is_usable: false, drops }
    }
}

/// The policy entries from `first` to `last`, as far as the index can be read.
fn policy_within(disk: &Disk, ns: NsId, first: Seq, last: Seq) -> Vec<Entry> {
    let (mut all, mut from) = (Vec::new(), Some(first));
    while let Some((entries, more)) = from.and_then(|from| store::read_policy(disk, ns, from, last).ok()) {
        from = entries.last().filter(|_| more).map(|entry| entry.seq + 1);
        all.extend(entries);
    }
    all
}

/// The records of the entries in `all`, of which only the `found` ones can be read.
fn with_gaps(found: impl IntoIterator<Item = Entries>, all: Gap) -> Vec<Record> {
    let gap = |first, last| (first <= last).then_some(Record::Gap(Gap { first, last }));
    let (mut records, mut next) = (Vec::new(), all.first);
    for entries in found {
        records.extend(gap(next, entries.first - 1));
        next = entries.last() + 1;
        records.push(Record::Entries(entries));
    }
    records.extend(gap(next, all.last));
    records
}

fn unless_damaged<T>(read: Result<Option<T>, StoreError>) -> Result<Option<T>, StoreError> {
    if let Err(StoreError::Damaged(_)) = read { Ok(None) } else { read }
}

/// Bisects for the first ID in `low..=high`, but for `low`, from which on `passes` holds.
fn first_after(low: NsId, high: NsId, passes: impl Fn(NsId) -> bool) -> Option<NsId> {
    let mut found = NsId([0xff; 32]);
    for bit in 0..256 {
        let mut lower = found;
        lower.0[bit / 8] ^= 0x80 >> (bit % 8);
        if lower > low && (lower > high || passes(lower)) {
            found = lower;
        }
    }
    (low < found && found <= high && passes(found)).then_some(found)
}
