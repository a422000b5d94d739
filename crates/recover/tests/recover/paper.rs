//! Namespaces with real signatures, disks that hold them, and nodes that answer a plan from those disks.

#![allow(dead_code, reason = "the fuzz targets use a part")]

use crate::support::{Quorum, decree, decreed, directory, key, node_key};
use keelway_format::recovery::{Answer, Call, Seat, SignedAnswer, Step, Survey};
use keelway_format::wire::Reply;
use keelway_format::*;
use keelway_log::Log;
use keelway_recover::backup::in_turn;
use keelway_recover::{
    Backup, Committed, Error, Findings, Network, Options, Plan, Range, Source, Stopped, Unapplied, holdings,
};
use keelway_store::{
    self as store, Cleaner, Disk, Extent, Growth, Journal, Pos, Removal, Update, memory::Memory,
};
use std::io::Cursor;

pub const OWNER: u8 = 1;
pub const STEWARD: u8 = 198;

/// One history of a namespace.
#[derive(Clone)]
pub struct History {
    pub log: Log,
    pub entries: Vec<Entry>,
    growths: Vec<Growth>,
    heads: Vec<Head>,
}

impl History {
    pub fn created(name: &str) -> Self {
        let first = FirstPolicy::plain(directory().network(), key(OWNER).public(), name);
        let log = Log::new(directory().network(), first.id());
        Self { log, entries: Vec::new(), growths: Vec::new(), heads: Vec::new() }
            .with(OWNER, Action::Create(first.into()))
    }

    pub fn ns(&self) -> NsId {
        self.log.ns()
    }

    /// Appends an entry, whether or not the policy allows it.
    pub fn with(self, signer: u8, action: Action) -> Self {
        let name = u128::from(self.log.size() + 1).to_le_bytes();
        self.with_id(signer, WriteId::Named { deadline: Time(u64::MAX), name }, action)
    }

    pub fn with_id(mut self, signer: u8, id: WriteId, action: Action) -> Self {
        let seq = self.log.size() + 1;
        let (write, time) = (Hashed::new(Body::new(self.ns(), id, action).sign(&key(signer))), Time(seq));
        let (policy, mut subtrees) = (self.log.policy_entry(&write, time).into_iter().collect(), Vec::new());
        self.log.append(&write, time, |subtree, hash| subtrees.push((subtree, *hash)));
        let extent = Extent::of(&Run { time, count: 1, writes: encode(&write.write).into() }, seq, Pos(0));
        let (ns, tree, ids) =
            (self.ns(), self.log.tree().clone(), vec![(write.id_key(), write.seen_at(seq))]);
        self.growths.push(Growth { ns, tree, extent, subtrees, ids, policy });
        self.heads.push(self.log.head(time));
        self.entries.push(Entry { seq, time, write: write.write });
        self
    }

    pub fn certified(&self) -> Certified<Head> {
        certify(self.heads.last().unwrap())
    }

    pub fn changed(self, change: Change) -> Self {
        self.with(OWNER, Action::change(change))
    }

    pub fn written(self, count: usize, payload: &[u8]) -> Self {
        (0..count).fold(self, |history, _| history.with(OWNER, Action::data(payload.to_vec())))
    }
}

fn certify(head: &Head) -> Certified<Head> {
    Quorum::new(directory().network(), 0, &[0, 1]).certify(head.size, *head)
}

pub struct Holder {
    pub memory: Memory,
    pub disk: Disk,
    pub unapplied: Unapplied,
    pub tickets: Vec<Ticket>,
    directory: Directory,
    journal: Journal,
    epoch: u64,
}

impl Holder {
    pub fn empty() -> Self {
        let memory = Memory::new();
        let disk = memory.disk();
        store::init(&disk, DiskId([1; 16])).unwrap();
        Self {
            journal: store::open(&disk, [2; 16]).unwrap().journal,
            memory,
            disk,
            unapplied: Unapplied::default(),
            tickets: Vec::default(),
            directory: directory(),
            epoch: 0,
        }
    }

    /// It has all of each history, and a certificate for all.
    pub fn of(histories: &[&History]) -> Self {
        let mut holder = Self::empty();
        histories.iter().for_each(|history| holder.take(history, history.log.size()));
        holder
    }

    /// Files the entries that it lacks, and a certified head at `certified` unless that is 0.
    pub fn take(&mut self, history: &History, certified: Seq) {
        let held = store::size(&self.disk, history.ns()).unwrap() as usize;
        let mut growths = history.growths[held..].to_vec();
        for (growth, entry) in growths.iter_mut().zip(&history.entries[held..]) {
            growth.extent.at = self.journal.append(b"", encode(&entry.write).into());
        }
        let heads = history.heads.iter().filter(|head| head.size == certified).map(certify).collect();
        self.update(Update { growths, heads, ..Update::default() });
    }

    /// Knows the entries from `first` on to be committed, as one batch each.
    pub fn commit(&mut self, history: &History, first: Seq) {
        for Entry { seq, time, write } in &history.entries[first as usize - 1..] {
            let run = Run { time: *time, count: 1, writes: encode(write).into() };
            self.unapplied.add(Committed { ns: history.ns(), first: *seq, run, old_through: 0 });
        }
    }

    pub fn learn_decree(&mut self) {
        let proof = decree(directory().network(), 1, vec![decreed(Prefix::default(), &[], &[0, 1, 2])]);
        self.directory.learn_decree(&proof).unwrap();
    }

    /// Changes the first byte of the first entry that has this payload.
    pub fn rot(&self, payload: &[u8]) {
        let files = &self.disk.files;
        let find = |(segment, len)| {
            let bytes = files.read(segment, 0, len).unwrap()?;
            Some((segment, bytes.windows(payload.len()).position(|bytes| bytes == payload)?))
        };
        let (segment, at) = files.list().unwrap().into_iter().find_map(find).unwrap();
        files.write(segment, at as u32, &[!payload[0]]).unwrap();
    }

    /// Changes the byte in the middle of the largest table.
    pub fn rot_index(&mut self) {
        self.update(Update { sync: true, ..Update::default() });
        let tables = self.memory.index_files().disk().files;
        let (table, len) = tables.list().unwrap().into_iter().max_by_key(|(_, len)| *len).unwrap();
        let byte = tables.read(table, len / 2, 1).unwrap().unwrap()[0];
        tables.write(table, len / 2, &[!byte]).unwrap();
    }

    pub fn trim(&mut self, ns: NsId, floor: Seq) {
        self.update(Update { removals: vec![Removal::Trim { ns, floor }], ..Update::default() });
        let mut cleaner = Cleaner::default();
        while cleaner.step(&self.disk, Pos(u64::MAX)).unwrap() {}
    }

    /// Trims, and forgets the automatic IDs of what is trimmed.
    pub fn trim_long_ago(&mut self, ns: NsId, floor: Seq) {
        self.update(Update { removals: vec![Removal::Trim { ns, floor }], ..Update::default() });
        for now in [Time(0), Time(1 << 50)] {
            let mut cleaner = Cleaner::default();
            cleaner.log_times.0.insert(Prefix::default(), now);
            while cleaner.step(&self.disk, Pos(u64::MAX)).unwrap() {}
        }
    }

    pub fn update(&mut self, update: Update) {
        while let Some(flush) = self.journal.take() {
            flush.run(&self.disk).unwrap();
        }
        self.epoch += 1;
        Update { epoch: self.epoch, replay_from: self.journal.end(), ..update }.run(&self.disk).unwrap();
    }

    pub fn begin(&self, range: Range) -> Backup {
        let (node, time) = (node_key(0).public(), Time(5));
        Backup::new(
            Source {
                notes: Vec::new(),
                node,
                time,
                directory: self.directory.clone(),
                tickets: self.tickets.clone(),
                unapplied: self.unapplied.clone(),
            },
            range,
        )
    }

    pub fn finish(&self, mut backup: Backup) -> Vec<u8> {
        std::iter::from_fn(|| backup.next(&self.disk).unwrap()).flatten().collect()
    }

    pub fn backup(&self) -> Vec<u8> {
        self.finish(self.begin(Range::new(Prefix::default(), &[])))
    }
}

/// The three founders. Each is silent if it has no holder, and none has a seat unless it leads.
pub struct Nodes {
    pub holders: [Option<Holder>; 3],
    pub leader: Option<usize>,
    /// Whether the others have other disks than the founding gave them.
    pub has_new_disks: bool,
}

pub struct Planned {
    pub plan: Plan,
    pub findings: Findings,
    pub seed: Vec<u8>,
}

pub fn options() -> Options<'static> {
    let (lost, urls, silent_urls, replace, earlier) = Default::default();
    let founding = directory().founding().clone();
    Options {
        heir: None,
        stewards: Vec::new(),
        founding,
        courier: key(77),
        lost,
        lost_silent: false,
        urls,
        silent_urls,
        awaited_url: None,
        now: Time(1000),
        replace,
        earlier,
        rulings: Default::default(),
        spread: &in_turn,
    }
}

impl Nodes {
    pub fn emptied() -> Self {
        Self { holders: [(); 3].map(|()| Some(Holder::empty())), leader: None, has_new_disks: false }
    }

    /// The backups are named by their positions.
    pub fn plan(&mut self, options: Options, backups: &[Vec<u8>]) -> Result<Planned, Error> {
        let (files, mut seed) =
            ((0..).map(|at| format!("{at}.kwb")).zip(backups.iter().map(Cursor::new)), Vec::new());
        let (plan, findings) = keelway_recover::plan(self, options, files.collect(), &mut seed)?;
        Ok(Planned { plan, findings, seed })
    }

    fn answer(&self, at: usize, step: &Step) -> Option<Answer> {
        let Holder { disk, unapplied, .. } = self.holders[at].as_ref()?;
        let (committee, member) = (Prefix::default(), crate::support::members(&[at as u32])[0]);
        let (is_gated, is_copy, has_leader, leads) = (false, false, true, true);
        let seat = Seat {
            committee,
            member,
            generation: 0,
            last_index: 9,
            unsettled_entries: 3,
            has_arrived: false,
            is_pinned: false,
            is_gated,
            is_copy,
            has_leader,
            leads,
            incoming: Vec::new(),
        };
        Some(match step {
            Step::Survey { .. } => {
                let (eras, rotations, next) = Default::default();
                let seats = Vec::from_iter((self.leader == Some(at)).then_some(seat));
                let is_new = self.has_new_disks && self.leader != Some(at);
                let (disk, start) = (if is_new { DiskId([9; 16]) } else { member.disk }, [at as u8; 16]);
                Answer::Survey(Box::new(Survey {
                    disk,
                    start,
                    eras,
                    rotations,
                    is_disk_full: false,
                    seats,
                    next,
                }))
            }
            Step::Charters { .. } => Answer::Charters(Vec::new()),
            Step::Lasting { .. } => Answer::Lasting(Vec::new()),
            Step::Decree { era: 0 } => Answer::Speaks(keelway_roster::version::LATEST),
            Step::Nodes { .. } => Answer::Nodes(Vec::new()),
            Step::Holdings { committee, keeps, from, digest } => {
                let (digest, next) = holdings(
                    (disk, unapplied),
                    Default::default(),
                    &Range::new(*committee, keeps),
                    *from,
                    *digest,
                )
                .unwrap();
                Answer::Holdings { digest, next }
            }
            step => panic!("{step:?} would change something"),
        })
    }
}

impl Network for Nodes {
    fn call(&mut self, calls: &[(&NodeInfo, Call)]) -> Result<Vec<Option<Reply>>, Stopped> {
        let reply = |(node, call): &(&NodeInfo, Call)| {
            let at = (0..3).find(|at| node_key(*at).public() == node.key)?;
            let answer = self.answer(at as usize, &call.step)?;
            let answer = SignedAnswer::new(call.digest(directory().network()), answer, &node_key(at));
            Some(Reply::Recovered { tag: 0, answer: Box::new(answer) })
        };
        Ok(calls.iter().map(reply).collect())
    }

    fn read_roster(&mut self, _: &[&NodeInfo]) -> Result<Option<Vec<Entry>>, Stopped> {
        Ok(None)
    }

    fn submit(&mut self, write: &Write, _: &[&NodeInfo]) -> Result<Option<Verdict>, Stopped> {
        panic!("{write:?} would change something")
    }

    fn pause(&mut self, failures: u32) -> Result<(), Stopped> {
        if failures < 5 { Ok(()) } else { Err(Stopped) }
    }

    fn nonce(&mut self) -> u64 {
        0
    }
}

/// The file cut short at each length, with one more byte, and with one bit flipped in each byte.
pub fn damaged(file: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let flipped = |at: usize| [&file[..at], &[file[at] ^ (1 << (at % 8))], &file[at + 1..]].concat();
    (0..file.len()).flat_map(move |at| [file[..at].to_vec(), flipped(at)]).chain([[file, &[0]].concat()])
}
