//! The index's rows, and the one way to change them.
//!
//! A quiet namespace is one row, its [`Summary`]. What outgrows the summary spills into rows that
//! are keyed by the namespace's [`Shelf`], a short number that is never used twice. So forgetting a
//! namespace is one deletion, and its other rows can be swept away later.

use crate::annex::Annex;
use crate::note::{Note, Synced};
use crate::{Changes, Disk, Extent, Pos, Result, Segment, StoreError, View, extent};
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{Bucket, DiskId, Entry, Frontier, IdKey, NsId, Seen, Seq, Time, decode, encode_into};
use keelway_marks::rule;
use std::collections::BTreeMap;
use std::ops::ControlFlow::{self, Continue};
use std::sync::Arc;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Shelf(pub u64);

/// The kinds of row on a shelf, each with the rest of its key and its value.
#[derive(Clone, Copy, PartialEq, Eq, BorshDeserialize)]
pub(crate) enum Kind {
    /// The last entry's number: a list of extents.
    Extents,
    /// A bucket and a serial number: a list of one extent, which holds automatic IDs, sorted.
    Annexed,
    /// The last subtree's end and level: a list of subtrees' and leaves' hashes, in that order.
    Tiles,
    /// An entry's number: that policy entry.
    Policy,
    /// A bucket and a serial number: automatic IDs, sorted.
    Automatic,
    /// A fingerprint: that named ID.
    Named,
}

impl Kind {
    pub fn holds_extents(self) -> bool {
        matches!(self, Self::Extents | Self::Annexed)
    }
}

/// Numbers in keys are big-endian, so that they sort.
#[derive(Clone, Debug)]
pub(crate) struct Key(pub Vec<u8>);

impl Key {
    /// The length of [`Key::shelf`].
    pub const SHELF_BYTES: usize = 10;

    fn table(letter: u8) -> Self {
        let mut key = Vec::with_capacity(40);
        key.push(letter);
        Self(key)
    }

    fn state() -> Self {
        Self::table(b'a')
    }

    /// Each step puts its own link and deletes the one before.
    fn link(step: u64) -> Self {
        Self::table(b'b').number(step)
    }

    /// How many of a segment's bytes are in extents.
    pub fn live(segment: Segment) -> Self {
        Self::table(b'c').number(segment.0)
    }

    /// The floor of a trim that the cleaner has yet to carry out.
    pub fn trim(ns: NsId) -> Self {
        Self::table(b'd').bytes(&ns.0)
    }

    /// A forgotten namespace's shelf, which the cleaner has yet to empty.
    pub fn junk(shelf: Shelf) -> Self {
        Self::table(b'e').number(shelf.0)
    }

    pub fn meta(key: &[u8]) -> Self {
        Self::table(b'm').bytes(key)
    }

    pub fn after_meta() -> Self {
        Self::table(b'n')
    }

    pub fn summary(ns: NsId) -> Self {
        Self::table(b'n').bytes(&ns.0)
    }

    pub fn shelf(shelf: Shelf, kind: Kind) -> Self {
        Self::table(b's').number(shelf.0).bytes(&[kind as u8])
    }

    /// The shelf and the kind of a shelf's row, or None for any other key.
    pub fn on_shelf(key: &[u8]) -> Option<(Shelf, Kind)> {
        let (table, shelf, kind): (u8, [u8; 8], Kind) = decode(key.get(..Self::SHELF_BYTES)?).ok()?;
        (table == b's').then_some((Shelf(u64::from_be_bytes(shelf)), kind))
    }

    /// The number in the key of a row that has a table's letter and a number.
    pub fn number_in(key: &[u8]) -> Result<u64> {
        Ok(u64::from_be_bytes(decode::<(u8, [u8; 8])>(key)?.1))
    }

    /// The ID in the key of a row that has a table's letter and an ID.
    pub fn ns_in(key: &[u8]) -> Result<NsId> {
        Ok(decode::<(u8, NsId)>(key)?.1)
    }

    pub fn number(self, number: u64) -> Self {
        self.bytes(&number.to_be_bytes())
    }

    pub fn bytes(mut self, bytes: &[u8]) -> Self {
        self.0.extend(bytes);
        self
    }

    /// A key above all those of the store's own that start with this one.
    pub fn last(self) -> Self {
        self.bytes(&[u8::MAX; 33])
    }
}

pub(crate) fn get<T: BorshDeserialize>(view: &dyn View, key: Key) -> Result<Option<T>> {
    Ok(view.get(&key.0)?.map(|value| decode(&value)).transpose()?)
}

pub(crate) fn scan(
    view: &dyn View,
    first: Key,
    last: Key,
    mut visit: impl FnMut(&[u8], &[u8]) -> Result<ControlFlow<()>>,
) -> Result<()> {
    if first.0 > last.0 { Ok(()) } else { view.scan(&first.0[..]..=&last.0[..], &mut visit) }
}

pub(crate) fn go_on_if(more: bool) -> ControlFlow<()> {
    if more { Continue(()) } else { ControlFlow::Break(()) }
}

/// A namespace's own row. Its lists hold the newest items, which follow any on its shelf.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Summary {
    /// Of the last entry.
    pub time: Time,
    pub tree: Frontier,
    /// The tree of the entries that have been trimmed.
    pub trimmed: Frontier,
    /// The bytes in all its extents.
    pub bytes: u64,
    /// Given with the first row that spills.
    pub shelf: Option<Shelf>,
    pub has_shelved_policy: bool,
    pub last_shelved_bucket: Option<Bucket>,
    pub extents: Vec<Extent>,
    pub ids: Vec<(IdKey, Seen)>,
    /// Empty in the row of a tiny namespace, until [`Summary::fill_policy`].
    pub policy: Vec<Entry>,
}

impl Summary {
    const TINY_BYTES: u64 = 1024;

    /// An absent namespace's is empty.
    pub fn read(view: &dyn View, ns: NsId) -> Result<Self> {
        Ok(get(view, Key::summary(ns))?.unwrap_or_default())
    }

    /// Whether the whole log is so short that reading it is cheaper than storing its policy twice.
    /// Only the accept function can tell which writes make redemptions, so a policy that has one is stored.
    pub fn is_tiny(&self) -> bool {
        self.shelf.is_none()
            && self.trimmed.size() == 0
            && self.bytes <= Self::TINY_BYTES
            && !self.policy.iter().any(|entry| entry.write.is_redemption())
    }

    pub fn fill_policy(&mut self, disk: &Disk) -> Result<()> {
        if self.is_tiny() {
            self.policy.clear();
            for (extent, run) in self.extents.iter().zip(extent::read_all(disk, &self.extents)?) {
                let writes =
                    (extent.first..).zip(run.decode()?).filter(|(_, write)| write.body.action.is_policy());
                self.policy.extend(writes.map(|(seq, write)| Entry {
                    seq,
                    time: run.time,
                    write: write.stripped(),
                }));
            }
        }
        Ok(())
    }

    /// The time and the size, without decoding the rest.
    pub fn peek(mut row: &[u8]) -> Result<(Time, Seq)> {
        BorshDeserialize::deserialize(&mut row).map_err(|_| StoreError::Damaged("a row is too short".into()))
    }
}

/// The index's own row.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct State {
    pub disk: DiskId,
    /// Counts every write to the index.
    pub step: u64,
    pub epoch: u64,
    pub replay_from: Pos,
    /// The end of the last extent. The journal was flushed at least this far.
    pub flushed: Pos,
    pub shelves: u64,
    /// Where the annex's next bytes go.
    pub annex_end: Option<Pos>,
}

/// A step of the cleaner or the scrubber does about this much, counted in bytes read.
pub(crate) struct Budget(usize);

impl Budget {
    /// What a row or a call costs, beside its bytes.
    const ITEM_BYTES: usize = 1024;

    /// A sixteenth of a segment, so that tests with small segments take many steps.
    pub fn new(disk: &Disk) -> Self {
        Self(disk.files.segment_bytes() as usize / 16 + 1)
    }

    pub fn spend(&mut self, bytes: usize) -> ControlFlow<()> {
        self.0 = self.0.saturating_sub(bytes + Self::ITEM_BYTES);
        go_on_if(self.is_left())
    }

    pub fn is_left(&self) -> bool {
        self.0 > 0
    }
}

impl State {
    pub const FIRST_STEP: u64 = 1;
    /// No disk gets this far, and adding to a count up to here cannot overflow.
    const MAX_COUNT: u64 = 1 << 62;

    pub fn find(view: &dyn View) -> Result<Option<Self>> {
        match get::<Self>(view, Key::state())? {
            Some(state) if state.step.max(state.epoch).max(state.shelves) > Self::MAX_COUNT => {
                Err(StoreError::Damaged("the index's own row has an impossible count".into()))
            }
            state => Ok(state),
        }
    }
}

/// One atomic change to the index. Reads through `view` do not see it.
pub(crate) struct Step<'a> {
    pub disk: &'a Disk,
    pub view: Arc<dyn View + 'a>,
    pub state: State,
    pub changes: Changes,
    live_change: BTreeMap<Segment, i64>,
    annex: Annex,
    annex_from: Option<Pos>,
}

impl<'a> Step<'a> {
    pub fn first(disk: &'a Disk, id: DiskId) -> Result<Self> {
        Ok(Self::new(disk, disk.index.view()?, State { disk: id, ..State::default() }))
    }

    pub fn next(disk: &'a Disk) -> Result<Self> {
        let view = disk.index.view()?;
        let state = State::find(&*view)?.ok_or(StoreError::Empty)?;
        Ok(Self::new(disk, view, state))
    }

    fn new(disk: &'a Disk, view: Arc<dyn View + 'a>, state: State) -> Self {
        let (changes, live_change, annex) = Default::default();
        Self { disk, view, annex_from: state.annex_end, state, changes, live_change, annex }
    }

    /// An index may drop damaged writes from the middle of its own log without a word. The link
    /// that the first of them should have deleted is then still there.
    pub fn check_no_hole(&self) -> Result<()> {
        let mut links = 0;
        scan(&*self.view, Key::link(0), Key::link(u64::MAX), |_, _| {
            links += 1;
            Ok(Continue(()))
        })?;
        if links == 1 || !rule("store.index_has_no_hole") {
            Ok(())
        } else {
            Err(StoreError::Damaged("the index has lost an update and kept later ones".into()))
        }
    }

    pub fn put(&mut self, key: Key, value: &(impl BorshSerialize + ?Sized)) {
        let mut row = Vec::with_capacity(256);
        encode_into(value, &mut row);
        self.changes.insert(key.0, Some(row));
    }

    pub fn delete(&mut self, key: Key) {
        self.changes.insert(key.0, None);
    }

    /// The start of the keys of one kind on the namespace's shelf, which it is given if it has none.
    pub fn shelf_key(&mut self, summary: &mut Summary, kind: Kind) -> Key {
        let shelf = summary.shelf.get_or_insert_with(|| {
            self.state.shelves += 1;
            Shelf(self.state.shelves)
        });
        Key::shelf(*shelf, kind)
    }

    /// Counts the extent's bytes as in use.
    pub fn hold(&mut self, extent: &Extent) {
        *self.live_change.entry(extent.at.segment()).or_default() += i64::from(extent.len);
    }

    pub fn release(&mut self, extent: &Extent) {
        *self.live_change.entry(extent.at.segment()).or_default() -= i64::from(extent.len);
    }

    /// Gives the extent a place in the annex for its `bytes`, and holds it.
    pub fn annex(&mut self, extent: &mut Extent, bytes: &[u8]) {
        extent.at = self.annex.append(self.disk, &mut self.state, bytes);
        self.hold(extent);
    }

    /// A row as this step will leave it.
    pub fn get<T: BorshDeserialize>(&self, key: Key) -> Result<Option<T>> {
        match self.changes.get(&key.0) {
            Some(changed) => Ok(changed.as_deref().map(decode).transpose()?),
            None => get(&*self.view, key),
        }
    }

    pub fn commit(mut self, sync: bool) -> Result<()> {
        for (segment, change) in std::mem::take(&mut self.live_change) {
            match get::<i64>(&*self.view, Key::live(segment))?.unwrap_or(0) + change {
                0 => self.delete(Key::live(segment)),
                live => self.put(Key::live(segment), &live),
            }
        }
        self.delete(Key::link(self.state.step));
        self.state.step += 1;
        self.put(Key::link(self.state.step), &());
        self.put(Key::state(), &self.state.clone());
        drop(self.view);
        self.annex.write(self.disk, self.annex_from)?;
        self.disk.index.write(self.changes, sync)?;
        if sync {
            Synced { step: self.state.step }.write(self.disk, self.state.disk)?;
        }
        Ok(())
    }
}
