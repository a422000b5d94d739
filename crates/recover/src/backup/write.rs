//! Makes a backup from a disk that may be in use, in steps that each take bounded memory.

use super::{BACKUP, Claim, Entries, Origin, Record};
use crate::frames::FrameWriter;
use crate::holdings::{Holding, Range};
use keelway_format::{Directory, NsId, PublicKey, Seq, Ticket, Time, limits};
use keelway_log::Log;
use keelway_marks::mark;
use keelway_store::{self as store, Disk, Remains, RemainsCursor, StoreError};
use std::collections::VecDeque;

/// How often one namespace may start again. Each try is lost only to a trim that passes the entry being read.
const TRIES: u32 = 64;

/// What a backup holds beside namespaces.
pub struct Source {
    pub node: PublicKey,
    pub time: Time,
    pub directory: Directory,
    pub tickets: Vec<Ticket>,
}

/// A backup in the making.
pub struct Backup {
    file: FrameWriter,
    network: NsId,
    range: Range,
    /// The records that come before the namespaces.
    preface: std::vec::IntoIter<Record>,
    listed: VecDeque<NsId>,
    list_from: Option<NsId>,
    /// How far the first of the listed namespaces is written.
    stage: Stage,
    tries: u32,
    has_ended: bool,
}

enum Stage {
    Claim,
    Remains { cursor: RemainsCursor, size: Seq },
    Entries { next: Seq, size: Seq },
}

impl Backup {
    pub fn new(source: Source, range: Range) -> Self {
        let Source { node, time, directory, tickets } = source;
        let (network, prefix) = (directory.network(), range.prefix);
        let start =
            Record::Start { founding: directory.founding().clone(), origin: Origin { node, time, prefix } };
        let mut preface = vec![start];
        preface.extend(directory.decrees().map(|known| Record::Decree(known.proof.clone())));
        preface.extend(directory.handovers().map(|handover| Record::Handover(Box::new(handover.clone()))));
        preface.extend(tickets.into_iter().map(|ticket| Record::Ticket(Box::new(ticket))));
        let has_roster = range.holds(network);
        Self {
            file: FrameWriter::new(BACKUP),
            network,
            range,
            preface: preface.into_iter(),
            listed: has_roster.then_some(network).into_iter().collect(),
            list_from: Some(*prefix.ids().start()),
            stage: Stage::Claim,
            tries: 0,
            has_ended: false,
        }
    }

    /// The file's next bytes, about a mebibyte of them, or None once it is whole. It blocks while it reads.
    pub fn next(&mut self, disk: &Disk) -> Result<Option<Vec<u8>>, StoreError> {
        while !self.has_ended && !self.file.is_full() {
            if let Some(record) = self.preface.next() {
                self.file.put(&record);
            } else if let Some(&ns) = self.listed.front() {
                self.go_on(disk, ns)?;
            } else if let Some(from) = self.list_from {
                let (listed, next) = self.range.list(disk, from)?;
                (self.listed, self.list_from) =
                    (listed.into_iter().filter(|ns| *ns != self.network).collect(), next);
            } else {
                self.file.put(&Record::End);
                self.has_ended = true;
            }
        }
        Ok(Some(self.file.take()).filter(|bytes| !bytes.is_empty()))
    }

    fn go_on(&mut self, disk: &Disk, ns: NsId) -> Result<(), StoreError> {
        let stage = match std::mem::replace(&mut self.stage, Stage::Claim) {
            Stage::Claim => self.claim(disk, ns),
            Stage::Remains { cursor, size } => {
                store::read_remains(disk, ns, 1, Some(cursor)).map(|part| self.put_remains(part, size))
            }
            Stage::Entries { next, size } => self.put_entries(disk, ns, next, size),
        };
        match stage {
            Ok(Stage::Entries { next, size }) if next > size => {
                (_, self.tries) = (self.listed.pop_front(), 0)
            }
            Ok(stage) => self.stage = stage,
            Err(StoreError::Trimmed { .. } | StoreError::Absent(_)) if self.tries < TRIES => {
                mark("recover.trim_overtook_backup");
                self.tries += 1;
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Reads what may only grow in the order of its size: the trimmed entries and the head before the tree.
    fn claim(&mut self, disk: &Disk, ns: NsId) -> Result<Stage, StoreError> {
        let remains = match store::read_runs(disk, ns, 1, 0, 1) {
            Err(StoreError::Trimmed { .. }) => Some(store::read_remains(disk, ns, 1, None)?),
            other => other.map(|_| None)?,
        };
        let (floor, head) = (store::trim_floor(disk, ns)?, store::certified_head(disk, ns)?);
        let stored = store::load(disk, ns, Default::default())?;
        let Holding { size, root, resumed, .. } = Holding::of(ns, &stored);
        let log = Log::restore(self.network, ns, stored.tree, stored.policy);
        let floor = floor.min(size + 1);
        let is_usable = log.policy().is_some_and(|policy| policy.may_start_at(floor));
        let is_retained = log.policy().is_some_and(|policy| policy.floor() < floor);
        let head = head.filter(|head| head.item.size <= size);
        self.file.put(&Record::Namespace(Box::new(Claim {
            ns,
            size,
            root,
            resumed,
            floor,
            is_retained,
            head,
            is_usable,
        })));
        Ok(match remains {
            _ if !is_usable => Stage::Entries { next: size + 1, size },
            Some(remains) => self.put_remains(remains, size),
            None => Stage::Entries { next: 1, size },
        })
    }

    fn put_remains(&mut self, part: Remains, size: Seq) -> Stage {
        let stage = match part.next.clone() {
            Some(cursor) => Stage::Remains { cursor, size },
            None => Stage::Entries { next: part.tree.size() + 1, size },
        };
        self.file.put(&Record::Remains(Box::new(part)));
        stage
    }

    fn put_entries(&mut self, disk: &Disk, ns: NsId, first: Seq, size: Seq) -> Result<Stage, StoreError> {
        let runs = store::read_runs(disk, ns, first, size, limits::PAGE_BYTES)?;
        let next = first + runs.iter().map(|run| Seq::from(run.count)).sum::<Seq>();
        let old_through = store::last_old_use(disk, ns, first..=next - 1)?;
        self.file.put(&Record::Entries(Entries { first, runs, old_through }));
        Ok(Stage::Entries { next, size })
    }
}
