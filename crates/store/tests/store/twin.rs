//! A naive twin of one namespace, which keeps everything in lists.

use bytes::Bytes;
use keelway_format::*;
use keelway_store::*;

#[derive(Clone)]
pub struct Twin {
    pub ns: NsId,
    pub entries: Vec<Entry>,
    pub ids: Vec<(IdKey, Seen)>,
    pub tree: Frontier,
    /// The highest floor that the store has been given.
    pub floor: Seq,
}

/// The store checks no signature, so these writes carry none that holds.
fn write(ns: NsId, seq: Seq, payload_bytes: usize) -> Write {
    let deadline = Time(seq * 20 + seq % 3 * 300);
    let id = match seq % 7 {
        0 => WriteId::Named { deadline, name: u128::from(seq).to_le_bytes() },
        _ => WriteId::Auto { deadline, nonce: seq },
    };
    let action = match seq % 11 {
        1 => Action::change(Change::SetPublic(seq.is_multiple_of(2))),
        _ => Action::data(vec![seq as u8; payload_bytes]),
    };
    Write { body: Body::new(ns, id, action), signers: Signers::Key(PublicKey([1; 32]), Signature([2; 64])) }
}

impl Twin {
    pub fn new(number: u8) -> Self {
        let ns = NsId([number.reverse_bits(); 32]);
        Self { ns, entries: Vec::new(), ids: Vec::new(), tree: Frontier::default(), floor: 1 }
    }

    pub fn size(&self) -> Seq {
        self.tree.size()
    }

    /// Appends one run to the twin and to the journal.
    pub fn grow(&mut self, journal: &mut Journal, count: u32, payload_bytes: usize) -> Growth {
        let (first, time) = (self.size() + 1, Time(self.size() + 1));
        let (mut writes, mut subtrees) = (Vec::new(), Vec::new());
        for seq in first..first + Seq::from(count) {
            let write = Hashed::new(write(self.ns, seq, payload_bytes));
            encode_into(&write.write, &mut writes);
            self.ids.push((write.id_key(), write.seen_at(seq)));
            self.tree.push_subtree(0, leaf_hash(seq, time, &write.hash), |subtree, hash| {
                subtrees.extend((subtree.level >= TILE_LEVEL).then_some((subtree, *hash)));
            });
            self.entries.push(Entry { seq, time, write: write.write });
        }
        let run = Run { time, count, writes: Bytes::from(writes) };
        let extent = Extent::of(&run, first, journal.append(b"run", run.writes.clone()).plus(3));
        let (ids, policy) = (self.ids[first as usize - 1..].to_vec(), self.policy(first, self.size()));
        Growth { ns: self.ns, tree: self.tree.clone(), extent, subtrees, ids, policy }
    }

    fn policy(&self, from: Seq, to: Seq) -> Vec<Entry> {
        let entries = &self.entries[from as usize - 1..to as usize];
        entries.iter().filter(|entry| entry.write.body.action.is_policy()).cloned().collect()
    }

    pub fn tree_at(&self, size: Seq) -> Frontier {
        let mut tree = Frontier::default();
        self.entries[..size as usize].iter().for_each(|entry| tree.push(entry.leaf()));
        tree
    }

    /// Checks one page's entries and proof, and returns how many entries it has.
    pub fn check_page(&self, disk: &Disk, from: Seq, limit: u32, head: &Frontier) -> Seq {
        let Slice { left: mut tree, runs, right } = read(disk, self.ns, from, limit, head).unwrap();
        assert_eq!(tree.size(), from - 1);
        for run in runs {
            for write in run.decode().unwrap() {
                let entry = Entry { seq: tree.size() + 1, time: run.time, write };
                assert_eq!(entry, self.entries[tree.size() as usize]);
                tree.push(entry.leaf());
            }
        }
        assert_eq!(tree.root_at(head.size(), &right), Some(head.root()));
        tree.size() + 1 - from
    }

    /// Compares all that the store says of the namespace. `pick` chooses where to look closely.
    pub fn check(&self, disk: &Disk, pick: u64) {
        let horizon = Bucket::of(Time(pick % (self.size() * 20 + 1)));
        let mut stored = load(disk, self.ns, horizon).unwrap();
        stored.recent.sort_by_key(|(_, seen)| seen.seq);
        let horizon = horizon.max(stored.horizon);
        let recent = self.ids.iter().filter(|(key, _)| key.bucket >= Some(horizon)).copied().collect();
        let is_trimmed = self.size() > 0 && read_runs(disk, self.ns, self.size(), self.size(), 1).is_err();
        let time = self.entries.last().filter(|_| !is_trimmed).map(|last| last.time);
        let last_data = self.entries.iter().rfind(|entry| entry.write.payload().is_some());
        let data_time = stored.data_time;
        assert!(last_data.is_none_or(|last| last.time == data_time));
        assert_eq!(
            stored,
            Stored {
                forgotten: Forgotten::default(),
                tree: self.tree.clone(),
                time,
                data_time,
                policy: self.policy(1, self.size()),
                horizon,
                recent
            }
        );
        assert_eq!(size(disk, self.ns), Ok(self.size()));

        let unused =
            (self.size() + 1..self.size() + 9).map(|seq| Hashed::new(write(self.ns, seq, 0)).id_key());
        let known = self.ids.iter().map(|(key, seen)| (*key, Some(*seen)));
        let (keys, expected): (Vec<_>, Vec<_>) = known.chain(unused.map(|key| (key, None))).unzip();
        assert_eq!(find_ids(disk, self.ns, &keys), Ok(expected));

        let readable = self.size() + 1 - self.floor;
        assert_eq!(self.check_page(disk, self.floor, u32::MAX, &self.tree) > 0, readable > 0);
        if readable > 0 {
            let from = self.floor + pick % readable;
            let head = self.tree_at(from + (pick >> 20) % (self.size() + 1 - from));
            let limit = (pick >> 40) as u32 % 100;
            assert_eq!(
                self.check_page(disk, from, limit, &head),
                Seq::from(limit).min(head.size() + 1 - from)
            );
            assert_eq!(
                read_policy(disk, self.ns, from, head.size()),
                Ok((self.policy(from, head.size()), false))
            );
        }
    }
}

/// Flushes the journal and files the growths.
pub fn file(disk: &Disk, journal: &mut Journal, update: Update) {
    if let Some(flush) = journal.take() {
        flush.run(disk).unwrap();
    }
    Update { replay_from: journal.end(), ..update }.run(disk).unwrap();
}

pub fn start(disk: &Disk) -> Journal {
    init(disk, DiskId([1; 16])).unwrap();
    open(disk, [2; 16]).unwrap().journal
}

pub fn clean(disk: &Disk) {
    let mut cleaner = Cleaner::default();
    assert!((0..100_000).any(|_| !cleaner.step(disk, Pos(u64::MAX)).unwrap()), "the cleaner comes to rest");
}
