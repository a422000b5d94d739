//! What a group's log adds up to: who holds which shares, and each namespace's place.
//!
//! It depends only on the entries and their times, so every worker gets the same answer. `Record` has the rules.

use super::record::{Record, Snapshot};
use super::{Claim, Shares};
use crate::app_reader::{ANY_SIZE, Catalog, Resumed};
use crate::places::Places;
use keelway_format::{Era, NsId, Seq, Time};
use keelway_protocol::Cursor;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// This many cursors fit one payload, and so do as many starts with their sizes.
pub(super) const PLACES_PER_RECORD: usize = 2048;
/// In a snapshot each may have a start too.
const PLACES_PER_PART: usize = PLACES_PER_RECORD / 2;
/// A fence has its era above this many bits.
const SEQ_BITS: u32 = 40;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Member {
    fence: u64,
    shares: Shares,
    lease_ms: u32,
    /// The log time at which its lease ends.
    until: u64,
    /// Whether it has called its shares done only because it follows them.
    #[serde(default)]
    follows: bool,
}

impl Member {
    fn claim(&self) -> Claim {
        Claim { fence: self.fence, shares: self.shares }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Ledger {
    /// The last entry that it has taken.
    pub seq: Seq,
    /// That of the last `Resume`.
    pub era: Era,
    /// The time of the first seek since, and `ANY_SIZE` until then. It is 0 if the log had no record to lose.
    doubts_until: u64,
    /// The last claim of a worker that had none.
    pub last_join: Seq,
    /// Whether the last worker to claim keeps its own places, of which these are then only copies.
    pub has_own_places: bool,
    workers: BTreeMap<String, Member>,
    /// For each share, the entry as of which it was last called done.
    done_at: [Seq; Shares::COUNT as usize],
    places: Places,
    /// Where the group began or was last moved to, or nothing for entry 0. No worker's copy of a place is one.
    starts: Places,
    /// For each start that may still move past a trim, the last entry from before the group.
    older: BTreeMap<NsId, Seq>,
}

impl Default for Ledger {
    fn default() -> Self {
        let (seq, era, doubts_until, last_join, has_own_places, workers, places, older) = Default::default();
        Self {
            seq,
            era,
            doubts_until,
            last_join,
            has_own_places,
            workers,
            done_at: [0; _],
            places,
            starts: Places::default(),
            older,
        }
    }
}

impl Ledger {
    pub fn take(&mut self, seq: Seq, time: Time, record: Option<Record>) {
        self.seq = seq;
        self.drop_workers(|_, member| member.until <= time.0);
        match record {
            Some(Record::Begin { places, sizes, forget }) => {
                for copy in forget {
                    if self.place(copy.ns) == Some(copy) {
                        self.places.remove(copy.ns);
                        self.starts.remove(copy.ns);
                    }
                }
                for start in places {
                    if self.place(start.ns).is_none() {
                        self.older.extend(sizes.get(&start.ns.to_string()).map(|size| (start.ns, *size)));
                        self.starts.extend((start.seq > 0 && !start.is_mark()).then_some(start));
                        self.places.insert(start);
                    }
                }
            }
            Some(Record::Claim { worker, lease_ms, shares, own_places }) => {
                match self.workers.remove(&worker) {
                    Some(member) => self.end_claim(member),
                    None => self.last_join = seq,
                }
                self.has_own_places = own_places;
                let (shares, fence) = (self.unheld(shares), (u64::from(self.era) << SEQ_BITS) + seq);
                self.workers.insert(
                    worker,
                    Member {
                        fence,
                        shares,
                        lease_ms,
                        until: time.plus_ms(lease_ms.into()).0,
                        follows: false,
                    },
                );
            }
            Some(Record::Save { worker, fence, places, done, as_of }) => {
                let Some(member) = self.workers.get_mut(&worker).filter(|member| member.fence == fence)
                else {
                    return;
                };
                member.until = time.plus_ms(member.lease_ms.into()).0;
                member.follows |= done && as_of == 0;
                let shares = member.shares;
                let places = places.into_iter().filter(|cursor| shares.covers(cursor.ns));
                let passes_trim =
                    |place: &Cursor| place.root.is_none() && self.older.get(&place.ns) >= Some(&place.seq);
                self.starts.extend(places.clone().filter(passes_trim));
                self.set_places(places);
                // Those that it owes to a newcomer are for that one to finish, from its own places.
                let (due, at) = (self.due(&worker), if as_of > 0 { as_of } else { seq });
                shares
                    .iter()
                    .filter(|share| done && due.iter().any(|kept| kept == *share))
                    .for_each(|share| self.done_at[usize::from(share)] = at);
            }
            Some(Record::Leave { worker }) => self.drop_workers(|one, _| *one == worker),
            Some(Record::Seek { places }) => {
                self.drop_workers(|_, _| true);
                self.done_at.fill(0);
                self.doubts_until = self.doubts_until.min(time.0);
                self.starts.extend(places.iter().copied());
                self.set_places(places);
            }
            Some(Record::Snapshot(_)) | None => {}
        }
    }

    fn set_places(&mut self, places: impl IntoIterator<Item = Cursor>) {
        for cursor in places {
            self.places.insert(cursor);
            self.older.remove(&cursor.ns);
        }
    }

    /// One that goes may have failed with a first batch in hand, so no start moves after that.
    fn drop_workers(&mut self, goes: impl Fn(&String, &mut Member) -> bool) {
        for (_, member) in Vec::from_iter(self.workers.extract_if(.., goes)) {
            self.end_claim(member);
            self.older.clear();
        }
    }

    fn end_claim(&mut self, member: Member) {
        if member.follows {
            member.shares.iter().for_each(|share| self.done_at[usize::from(share)] = 0);
        }
    }

    /// Takes a `Resume`. A new group has one as its second entry, and has lost nothing.
    pub fn resume(&mut self, seq: Seq, era: Era) {
        if era > self.era {
            (self.era, self.doubts_until) = (era, if seq > 2 { ANY_SIZE } else { 0 });
            self.older.clear();
        }
    }

    /// The recovery that may have taken commits with it. Places that are kept elsewhere did not go back.
    pub fn doubted(&self) -> Resumed {
        let may_have_lost = self.doubts_until > 0 && !self.has_own_places;
        if may_have_lost { Resumed { era: self.era, time: self.doubts_until } } else { Resumed::default() }
    }

    pub fn older(&self) -> &BTreeMap<NsId, Seq> {
        &self.older
    }

    fn unheld(&self, shares: Shares) -> Shares {
        self.workers.values().fold(shares, |shares, member| shares.without(member.shares))
    }

    pub fn claim(&self, worker: &str) -> Option<Claim> {
        self.workers.get(worker).map(Member::claim)
    }

    pub fn claims_at(&self, time: Time) -> Vec<(String, Claim)> {
        let living = self.workers.iter().filter(|(_, member)| member.until > time.0);
        living.map(|(worker, member)| (worker.clone(), member.claim())).collect()
    }

    /// The workers whose leases an entry of this time ends.
    pub fn lapsed_by(&self, time: Time) -> impl Iterator<Item = &String> {
        self.workers.iter().filter(move |(_, member)| member.until <= time.0).map(|(worker, _)| worker)
    }

    /// When the first of the other workers' leases ends.
    pub fn first_end_beside(&self, worker: &str) -> Option<Time> {
        self.workers.iter().filter(|(other, _)| *other != worker).map(|(_, member)| Time(member.until)).min()
    }

    pub fn place(&self, ns: NsId) -> Option<Cursor> {
        self.places.get(ns)
    }

    pub fn places(&self) -> impl ExactSizeIterator<Item = Cursor> {
        self.places.iter()
    }

    /// Where a worker goes on that keeps no places of its own.
    pub fn kept(&self) -> Places {
        self.places.clone()
    }

    /// Where a worker goes on that has these places of its own. They are only those that batches have moved, so the
    /// starts and the catalog's mark come from here.
    pub fn with_own(&self, own: Vec<Cursor>, catalog: &Catalog) -> Places {
        let start = |copy: Cursor| match self.starts.get(copy.ns) {
            _ if catalog.is_mark(&copy) => copy,
            Some(start) => start,
            None => Cursor::bare(copy.ns, 0, 0),
        };
        let copies = self.places().filter(|copy| !catalog.is_note(copy));
        // The note of a close that is older than the group may come in no batch, so the caller may lack it.
        let older = self.places().filter(|copy| catalog.is_note(copy) && copy.seq == 0);
        let mut places = Places::from_iter(copies.map(start).chain(older));
        for place in own {
            let place = match self.place(place.ns) {
                Some(mark) if catalog.is_mark(&mark) => catalog.moved_by_hand(mark, Some(&place)),
                // A bare number was put there by hand, since the copy was made.
                Some(copy) if place.root.is_none() && place.era == 0 => Cursor { era: copy.era, ..place },
                _ => place,
            };
            places.insert(place);
        }
        places
    }

    /// Whether this worker is the one that keeps the log short.
    pub fn is_first(&self, worker: &str) -> bool {
        self.workers.keys().next().is_some_and(|first| first == worker)
    }

    /// Whether every share has been called done as of entry `seq`.
    pub fn is_done_since(&self, seq: Seq) -> bool {
        self.done_at.iter().all(|at| *at >= seq)
    }

    /// What a worker should hold now. Each keeps its shares up to an even part, and they fill up from the free ones
    /// in the order of their IDs, so no two ask for the same.
    pub fn due(&self, worker: &str) -> Shares {
        let mut held = BTreeMap::from([(worker, Shares::NONE)]);
        held.extend(self.workers.iter().map(|(worker, member)| (worker.as_str(), member.shares)));
        let (mut free, count, all) =
            (self.unheld(Shares::ALL).iter(), held.len(), usize::from(Shares::COUNT));
        let mut parts = held.into_iter().enumerate().map(|(rank, (one, shares))| {
            let part = all / count + usize::from(rank < all % count);
            (one, Shares::collect(shares.iter().chain(&mut free).take(part)))
        });
        parts.find(|(one, _)| *one == worker).expect("it is among them").1
    }

    pub fn snapshot(&self) -> Vec<Record> {
        let (mut places, parts) = (self.places.sorted(), self.places().len() / PLACES_PER_PART + 1);
        let part = |part| {
            let (workers, done_at) = (self.workers.clone(), self.done_at.into());
            let places = Vec::from_iter(places.by_ref().take(PLACES_PER_PART));
            let starts = places.iter().filter_map(|place| self.starts.get(place.ns)).collect();
            let Self { seq: at, era, doubts_until, last_join, has_own_places: own_places, .. } = *self;
            Record::Snapshot(Snapshot {
                at,
                part,
                parts,
                workers,
                done_at,
                era,
                doubts_until,
                last_join,
                own_places,
                places,
                starts,
            })
        };
        (0..parts).map(part).collect()
    }

    /// The ledger after entry `seq`, if these records hold its whole snapshot.
    pub fn restore<'a>(seq: Seq, records: impl Iterator<Item = &'a Record>) -> Option<Self> {
        let (mut ledger, mut found) = (Self { seq, ..Self::default() }, std::collections::BTreeSet::new());
        for record in records {
            if let Record::Snapshot(one) = record
                && one.at == seq
                && found.insert(one.part)
            {
                (ledger.workers, ledger.done_at, ledger.era) =
                    (one.workers.clone(), one.done_at[..].try_into().ok()?, one.era);
                (ledger.doubts_until, ledger.last_join, ledger.has_own_places) =
                    (one.doubts_until, one.last_join, one.own_places);
                ledger.set_places(one.places.iter().copied());
                ledger.starts.extend(one.starts.iter().copied());
                if found.len() == one.parts {
                    return Some(ledger);
                }
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    fn cursor(number: u16, seq: Seq) -> Cursor {
        let mut ns = NsId::default();
        ns.0[30..].copy_from_slice(&number.to_be_bytes());
        Cursor::bare(ns, seq, 0)
    }

    fn claim(ledger: &mut Ledger, worker: &str, shares: Shares, time: u64) -> Claim {
        ledger.take(
            ledger.seq + 1,
            Time(time),
            Some(Record::Claim { worker: worker.into(), lease_ms: 100, shares, own_places: false }),
        );
        ledger.claim(worker).unwrap()
    }

    fn save(ledger: &mut Ledger, worker: &str, claim: Claim, places: Vec<Cursor>, time: u64) {
        let record =
            Record::Save { worker: worker.into(), fence: claim.fence, places, done: false, as_of: 0 };
        ledger.take(ledger.seq + 1, Time(time), Some(record));
    }

    #[test]
    fn the_vectors_add_up_to_their_states() {
        use serde_json::{Value, json};
        let cases: Vec<Value> =
            serde_json::from_str(include_str!("../../../../vectors/groups.json")).unwrap();
        for case in cases {
            let mut ledger = Ledger::default();
            for (seq, entry) in (1..).zip(case["entries"].as_array().unwrap()) {
                let time = Time(entry["time"].as_u64().unwrap());
                if let Some(era) = entry["resume"].as_u64() {
                    ledger.resume(seq, era as Era);
                }
                ledger.take(
                    seq,
                    time,
                    entry["payload"].as_str().and_then(|text| Record::parse(text.as_bytes())),
                );
            }
            let state = json!({
                "fences": BTreeMap::from_iter(ledger.workers.iter().map(|(worker, member)| (worker, member.fence))),
                "places": Vec::from_iter(ledger.places.sorted()),
                "older": ledger.older,
                "last_join": ledger.last_join,
                "done_at": ledger.done_at[1],
                "doubted_era": ledger.doubted().era,
            });
            assert_eq!(state, case["state"], "{}", case["name"]);
        }
    }

    #[test]
    fn a_worker_past_its_lease_moves_no_place() {
        let mut ledger = Ledger::default();
        let old = claim(&mut ledger, "a", Shares::ALL, 0);
        save(&mut ledger, "a", old, vec![cursor(1, 5)], 50);
        assert_eq!(claim(&mut ledger, "b", Shares::ALL, 149).shares, Shares::NONE);
        let new = claim(&mut ledger, "b", Shares::collect([1]), 150);
        save(&mut ledger, "a", old, vec![cursor(1, 9)], 151);
        save(&mut ledger, "b", new, vec![cursor(2, 9)], 152);
        assert!(new.fence > old.fence && ledger.claim("a").is_none());
        assert_eq!(Vec::from_iter(ledger.places()), [cursor(1, 5)]);
    }

    #[test]
    fn no_share_is_held_twice_and_the_workers_come_to_even_parts() {
        for seed in 0..200 {
            let (mut dice, mut ledger) = (StdRng::seed_from_u64(seed), Ledger::default());
            let workers = Vec::from_iter((0..dice.random_range(1..70)).map(|number| number.to_string()));
            let (mut views, mut time) = (vec![ledger.clone()], 0);
            for _ in 0..100 {
                // It acts on a view of any age.
                let worker = &workers[dice.random_range(0..workers.len())];
                time += dice.random_range(0..20);
                claim(&mut ledger, worker, views[dice.random_range(0..views.len())].due(worker), time);
                let held: usize = ledger.workers.values().map(|member| member.shares.iter().count()).sum();
                assert_eq!(held + ledger.unheld(Shares::ALL).iter().count(), 64, "seed {seed}");
                views.push(ledger.clone());
            }
            for worker in workers.iter().cycle().take(3 * workers.len()) {
                let due = ledger.due(worker);
                claim(&mut ledger, worker, due, time);
            }
            assert_eq!(ledger.unheld(Shares::ALL), Shares::NONE, "seed {seed}");
            for worker in &workers {
                let shares = ledger.claim(worker).unwrap().shares;
                assert_eq!(shares, ledger.due(worker), "seed {seed}");
                assert!(shares.iter().count().abs_diff(64 / workers.len()) <= 1, "seed {seed}");
            }
        }
    }

    #[test]
    fn only_a_whole_snapshot_restores_the_ledger() {
        for count in [0, 4096, 9000] {
            let mut ledger = Ledger { era: 2, ..Ledger::default() };
            let all = claim(&mut ledger, "a", Shares::ALL, 0);
            let longest =
                |number| Cursor { root: Some(Default::default()), era: 1 << 20, ..cursor(number, 1 << 52) };
            save(&mut ledger, "a", all, (0..count).map(longest).collect(), 1);
            let sent = |record: &Record| {
                let payload = serde_json::to_vec(record).unwrap();
                assert!(payload.len() <= keelway_format::limits::PAYLOAD_BYTES);
                Record::parse(&payload).unwrap()
            };
            let parts: Vec<Record> = ledger.snapshot().iter().map(sent).collect();
            assert_eq!(Ledger::restore(2, parts.iter().rev()), Some(ledger));
            assert_eq!(
                (Ledger::restore(2, parts[1..].iter()), Ledger::restore(1, parts.iter())),
                (None, None)
            );
        }
    }

    #[test]
    fn a_worker_does_not_call_done_the_shares_that_it_owes_a_newcomer() {
        let mut ledger = Ledger::default();
        for (seq, worker, shares) in [(1, "a", Shares::ALL), (2, "b", Shares::NONE)] {
            ledger.take(
                seq,
                Time(0),
                Some(Record::Claim { worker: worker.into(), lease_ms: 1000, shares, own_places: false }),
            );
        }
        let save = Record::Save { worker: "a".into(), fence: 1, places: Vec::new(), done: true, as_of: 0 };
        ledger.take(3, Time(0), Some(save));
        assert_eq!(ledger.done_at.iter().filter(|at| **at == 3).count(), 32);
    }
}
