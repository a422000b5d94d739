//! A namespace's own row.
//!
//! A tiny namespace has no other: its summary lists its extents and IDs, and its policy is read from its
//! entries. Any other keeps all of those on its shelf, so that a write rewrites only a short summary.

use crate::rows::{self, Key, Kind, MAX_COUNT, Shelf, Step};
use crate::varint::Varint;
use crate::{Disk, Extent, Growth, Result, StoreError, View, extent};
use borsh::io::{self, Read, Write};
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{Bucket, Change, Entry, Frontier, Hash, IdKey, NsId, PublicKey, Seen, Seq, Time};

pub(crate) const TINY_BYTES: u64 = 1024;
pub(crate) const TINY_ENTRIES: u64 = 4;
/// So many policy entries are fetched by their numbers, which the index's filters make cheaper than a scan.
const LISTED_POLICY: usize = 6;

#[derive(Default)]
pub(crate) struct Summary {
    /// Of the last entry.
    pub time: Time,
    /// [`crate::Stored::data_time`]. The row ends with how far it is before `time`, unless that is 0.
    pub data_time: Time,
    pub tree: Frontier,
    /// The tree of the entries that have been trimmed.
    pub trimmed: Frontier,
    /// The bytes in all its extents.
    pub bytes: u64,
    /// None while it is tiny.
    pub shelf: Option<Shelf>,
    /// Every automatic ID on the shelf is in an earlier bucket,
    pub shelved_until: Bucket,
    /// and every one in the annex is in an earlier one than this.
    pub annexed_until: Bucket,
    /// The numbers of the policy entries on the shelf, in order. One more than [`LISTED_POLICY`] stands for many.
    pub policy: Vec<Seq>,
    /// These follow any on the shelf.
    pub extents: Vec<Extent>,
    pub ids: Vec<(IdKey, Seen)>,
}

impl Summary {
    /// An absent namespace's is empty.
    pub fn read(view: &dyn View, ns: NsId) -> Result<Self> {
        Ok(rows::get(view, Key::summary(ns))?.unwrap_or_default())
    }

    /// The time and the size, without decoding the rest.
    pub fn peek(mut row: &[u8]) -> Result<(Time, Seq)> {
        let start = Varint::take(&mut row).map(Time).zip(Varint::take(&mut row));
        start.ok_or_else(|| StoreError::Damaged("a row is too short".into()))
    }

    /// Whether it is still tiny after these. Only the accept function can tell which writes make
    /// redemptions, so a policy that has one cannot be read from the entries.
    pub fn stays_tiny(&self, growths: &[Growth]) -> bool {
        let sum = |of: fn(&Extent) -> u32| growths.iter().map(|one| u64::from(of(&one.extent))).sum::<u64>();
        self.shelf.is_none()
            && self.bytes + sum(|extent| extent.len) <= TINY_BYTES
            && self.tree.size() + sum(|extent| extent.count) <= TINY_ENTRIES
            && !growths
                .iter()
                .flat_map(|growth| &growth.policy)
                .any(|entry| entry.write.redemption().is_some())
    }

    /// The numbers of all the policy entries on the shelf, unless they are many.
    pub fn listed_policy(&self) -> Option<&[Seq]> {
        (self.policy.len() <= LISTED_POLICY).then_some(&self.policy)
    }

    /// The policy entries of a tiny namespace. A redemption would have ended its being tiny. So a use of an invitation
    /// has changed nothing if a grant names its guest, and is otherwise an old use that 0.3.0 migrated.
    pub fn tiny_policy(&self, disk: &Disk) -> Result<Vec<Entry>> {
        let mut policy = self.old_tiny_policy(disk)?;
        let mut granted = Vec::<PublicKey>::new();
        policy.retain(|Entry { write, .. }| {
            granted.extend(write.body.action.changes().iter().flat_map(Change::granted_keys));
            write.redemption().is_none() || write.signatures().all(|(guest, _)| !granted.contains(&guest))
        });
        Ok(policy)
    }

    /// The same as 0.2.0 and earlier saw it.
    pub fn old_tiny_policy(&self, disk: &Disk) -> Result<Vec<Entry>> {
        let mut policy = Vec::new();
        for (extent, run) in self.extents.iter().zip(extent::read_all(disk, &self.extents)?) {
            let writes =
                (extent.first..).zip(run.decode()?).filter(|(_, write)| write.body.action.is_policy());
            policy.extend(writes.map(|(seq, write)| Entry { seq, time: run.time, write: write.stripped() }));
        }
        Ok(policy)
    }

    /// The namespace's shelf. A tiny one is given a shelf, with its policy entries on it.
    pub fn shelve(&mut self, step: &mut Step) -> Result<Shelf> {
        if let Some(shelf) = self.shelf {
            return Ok(shelf);
        }
        let (policy, shelf) = (self.tiny_policy(step.disk)?, *self.shelf.insert(step.new_shelf()));
        self.shelve_policy(step, shelf, policy);
        Ok(shelf)
    }

    /// They may come in any order, and more than once.
    pub fn shelve_policy(&mut self, step: &mut Step, shelf: Shelf, entries: Vec<Entry>) {
        for entry in entries {
            self.list_policy(entry.seq);
            step.put(Key::shelf(shelf, Kind::Policy).number(entry.seq), &entry);
        }
    }

    /// Notes a policy entry on the shelf, and returns whether they are still few.
    pub fn list_policy(&mut self, seq: Seq) -> bool {
        if let (Some(_), Err(at)) = (self.listed_policy(), self.policy.binary_search(&seq)) {
            self.policy.insert(at, seq);
        }
        self.listed_policy().is_some()
    }
}

impl BorshSerialize for Summary {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let shelf = self.shelf.map_or(0, |shelf| shelf.0);
        let sizes = [self.time.0, self.tree.size(), self.trimmed.size(), self.bytes, shelf];
        let buckets = [self.shelved_until.0, self.annexed_until.0];
        let lens = [self.policy.len(), self.extents.len(), self.ids.len()].map(|len| len as u64);
        let numbers = sizes.into_iter().chain(buckets).chain(lens).chain(self.policy.iter().copied());
        numbers.into_iter().try_for_each(|number| Varint(number).serialize(writer))?;
        self.tree.hashes().iter().chain(self.trimmed.hashes()).try_for_each(|hash| hash.serialize(writer))?;
        self.extents.iter().try_for_each(|extent| extent.serialize(writer))?;
        self.ids.iter().try_for_each(|id| id.serialize(writer))?;
        match self.time.0.saturating_sub(self.data_time.0) {
            0 => Ok(()),
            since_data_ms => Varint(since_data_ms).serialize(writer),
        }
    }
}

impl BorshDeserialize for Summary {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        fn list<T: BorshDeserialize>(reader: &mut impl Read, len: u64) -> io::Result<Vec<T>> {
            (0..len).map(|_| T::deserialize_reader(reader)).collect()
        }
        fn tree(reader: &mut impl Read, size: u64) -> io::Result<Frontier> {
            let hashes = list::<Hash>(reader, size.count_ones().into())?;
            Frontier::new(size, hashes).ok_or_else(|| io::ErrorKind::InvalidData.into())
        }
        fn last_number(reader: &mut impl Read) -> io::Result<u64> {
            let mut first = [0];
            if reader.read(&mut first)? == 0 { Ok(0) } else { Varint::read(&mut first.chain(reader)) }
        }
        let [time, size, trimmed, bytes, shelf, shelved_until, annexed_until, policy, extents, ids] =
            <[Varint; 10]>::deserialize_reader(reader)?.map(|number| number.0);
        let summary = Self {
            time: Time(time),
            bytes,
            shelf: (shelf > 0).then_some(Shelf(shelf)),
            shelved_until: Bucket(shelved_until),
            annexed_until: Bucket(annexed_until),
            policy: (0..policy).map(|_| Varint::read(reader)).collect::<Result<_, _>>()?,
            tree: tree(reader, size)?,
            trimmed: tree(reader, trimmed)?,
            extents: list(reader, extents)?,
            ids: list(reader, ids)?,
            data_time: Time(time.saturating_sub(last_number(reader)?)),
        };
        let is_possible = size.max(bytes).max(shelf) <= MAX_COUNT
            && trimmed <= size
            && summary.policy.is_sorted()
            && summary.extents.iter().all(|extent| extent.first <= MAX_COUNT);
        if is_possible { Ok(summary) } else { Err(io::ErrorKind::InvalidData.into()) }
    }
}
