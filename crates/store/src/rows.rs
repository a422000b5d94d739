//! The index's rows, and the one way to change them.
//!
//! A tiny namespace is one row, its summary, beside its certified head. Any other also has rows that are keyed by its [`Shelf`],
//! a short number that is never used twice. So forgetting a namespace is one deletion, and its other
//! rows can be swept away later.

use crate::annex::Annex;
use crate::erasure::{self, Stretch};
use crate::note::{Note, Synced};
use crate::{Changes, Disk, Extent, Pos, Result, Segment, StoreError, View};
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{DiskId, NsId, decode, encode_into};
use std::collections::BTreeMap;
use std::ops::ControlFlow::{self, Continue};
use std::ops::Range;
use std::sync::Arc;

/// No disk gets this far, and adding to a count up to here cannot overflow.
pub(crate) const MAX_COUNT: u64 = 1 << 62;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Shelf(pub u64);

/// The kinds of row on a shelf, each with the rest of its key and its value.
#[derive(Clone, Copy, PartialEq, Eq, BorshDeserialize)]
pub(crate) enum Kind {
    /// The last entry's number: a list of extents.
    Extents,
    /// A bucket and a serial number: the pages of a sorted list of automatic IDs, and its filter.
    Annexed,
    /// The last subtree's end and level: a list of subtrees' and leaves' hashes, in that order.
    Tiles,
    /// An entry's number: that policy entry.
    Policy,
    /// A bucket and a fingerprint: that automatic ID.
    Automatic,
    /// A fingerprint: that named ID.
    Named,
    /// Nothing: what it has [`crate::Forgotten`]. With a zero: see [`Key::census`].
    Forgotten,
    /// A [`crate::Slot`]: the label of that sum of its policy entries. With a side and an offset: a page of it.
    Folds,
}

impl Kind {
    pub fn holds_extents(self) -> bool {
        matches!(self, Self::Extents | Self::Annexed)
    }
}

/// Numbers in keys are big-endian, so that they sort.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Key(pub Vec<u8>);

impl Key {
    /// The length of [`Key::shelf`].
    pub const SHELF_BYTES: usize = 10;

    fn table(letter: u8) -> Self {
        let mut key = Vec::with_capacity(40);
        key.push(letter);
        Self(key)
    }

    pub fn state() -> Self {
        Self::table(b'a')
    }

    /// The segments that the cleaner's walk is emptying.
    pub fn walk_segments() -> Self {
        Self::table(b'b').bytes(&[0])
    }

    /// The most that is left in them, and the key at which the walk goes on.
    pub fn walk_place() -> Self {
        Self::table(b'b').bytes(&[1])
    }

    /// The segments that must be emptied once.
    pub fn unlisted() -> Self {
        Self::table(b'b').bytes(&[2])
    }

    /// It is there once the apps' bytes have been [counted afresh](crate::recount).
    pub fn recounted() -> Self {
        Self::table(b'b').bytes(&[3])
    }

    /// How many of a segment's bytes are in extents.
    pub fn live(segment: Segment) -> Self {
        Self::table(b'c').number(segment.0)
    }

    /// The floor of a trim that the cleaner has yet to carry out.
    pub fn trim(ns: NsId) -> Self {
        Self::table(b'd').bytes(&ns.0)
    }

    /// A forgotten namespace's shelf, which the cleaner has yet to empty. It may name the app to refund.
    pub fn junk(shelf: Shelf) -> Self {
        Self::table(b'e').number(shelf.0)
    }

    /// A sweep of the namespace's IDs, which is due in that period.
    pub fn sweep(period: u64, ns: NsId) -> Self {
        Self::table(b'f').number(period).bytes(&ns.0)
    }

    /// With a step's number after it: the stretches of the segment that this step let go of, until they are overwritten.
    pub fn dropped(segment: Segment) -> Self {
        Self::table(b'k').number(segment.0)
    }

    /// The bytes that trims have freed of this key's namespaces, and that the caller has not taken.
    pub fn refund(app: keelway_format::PublicKey) -> Self {
        Self::table(b'g').bytes(&app.0)
    }

    /// It is there if a release after 0.3.0 has migrated the index.
    pub fn migrated() -> Self {
        Self::table(b'h')
    }

    pub fn leave(ns: NsId) -> Self {
        Self::table(b'l').bytes(&ns.0)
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

    pub fn head(ns: NsId) -> Self {
        Self::table(b'p').bytes(&ns.0)
    }

    pub fn certificate(id: crate::heads::CertificateId) -> Self {
        Self::table(b'q').bytes(&id.0)
    }

    pub fn is_head(key: &[u8]) -> bool {
        key.first() == Some(&b'p')
    }

    pub fn is_summary(key: &[u8]) -> bool {
        key.first() == Some(&b'n')
    }

    pub fn shelf(shelf: Shelf, kind: Kind) -> Self {
        Self::table(b's').number(shelf.0).bytes(&[kind as u8])
    }

    /// The count of a shelf's named IDs. It has no kind of its own, so that 0.6.0 too removes it with the shelf.
    pub fn census(shelf: Shelf) -> Self {
        Self::shelf(shelf, Kind::Forgotten).bytes(&[0])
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

/// The rows of `keys`, which must be in order.
pub(crate) fn get_many(view: &dyn View, keys: &[Key]) -> Result<Vec<Option<Vec<u8>>>> {
    view.get_many(&keys.iter().map(|key| &key.0[..]).collect::<Vec<_>>())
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

    pub fn find(view: &dyn View) -> Result<Option<Self>> {
        match get::<Self>(view, Key::state())? {
            Some(state) if state.step.max(state.epoch).max(state.shelves) > MAX_COUNT => {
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
    /// Where each row is encoded, so that its own buffer is no longer than it.
    row: Vec<u8>,
    live_change: BTreeMap<Segment, i64>,
    dropped: BTreeMap<Segment, Vec<Stretch>>,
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

    pub fn new(disk: &'a Disk, view: Arc<dyn View + 'a>, state: State) -> Self {
        let (changes, row, live_change, dropped, annex) = Default::default();
        Self { disk, view, annex_from: state.annex_end, state, changes, row, live_change, dropped, annex }
    }

    pub fn put(&mut self, key: Key, value: &(impl BorshSerialize + ?Sized)) {
        self.row.clear();
        encode_into(value, &mut self.row);
        self.changes.insert(key.0, Some(self.row.clone()));
    }

    pub fn delete(&mut self, key: Key) {
        self.changes.insert(key.0, None);
    }

    pub fn new_shelf(&mut self) -> Shelf {
        self.state.shelves += 1;
        Shelf(self.state.shelves)
    }

    /// Counts the extent's bytes as in use.
    pub fn hold(&mut self, extent: &Extent) {
        *self.live_change.entry(extent.at.segment()).or_default() += i64::from(extent.len);
    }

    /// Counts the extent's bytes as unused, and has them overwritten.
    pub fn release(&mut self, extent: &Extent) {
        *self.live_change.entry(extent.at.segment()).or_default() -= i64::from(extent.len);
        self.erase(extent.at..extent.end());
    }

    /// Lists bytes of one segment that nothing points to, to be overwritten.
    pub fn erase(&mut self, Range { start, end }: Range<Pos>) {
        if start < end {
            let stretch = (start.offset(), start.offset() + (end.0 - start.0) as u32);
            self.dropped.entry(start.segment()).or_default().push(stretch);
        }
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

    /// Whether this step will leave such a row.
    pub fn has(&self, key: Key) -> Result<bool> {
        self.changes.get(&key.0).map_or_else(|| Ok(self.view.get(&key.0)?.is_some()), |row| Ok(row.is_some()))
    }

    pub fn commit(mut self, sync: bool) -> Result<()> {
        for (segment, change) in std::mem::take(&mut self.live_change) {
            match get::<i64>(&*self.view, Key::live(segment))?.unwrap_or(0).saturating_add(change) {
                0 => self.delete(Key::live(segment)),
                live => self.put(Key::live(segment), &live),
            }
        }
        self.state.step += 1;
        for (segment, stretches) in std::mem::take(&mut self.dropped) {
            self.put(Key::dropped(segment).number(self.state.step), &erasure::joined(stretches));
        }
        self.put(Key::state(), &self.state.clone());
        drop(self.view);
        self.annex.write(self.disk, self.annex_from)?;
        self.disk.index.write(self.changes, sync)?;
        if sync {
            Synced { step: self.state.step }.write(self.disk, self.state.disk)?;
        }
        Ok(())
    }

    /// Stores that the journal was flushed up to `to`. This counts as no step and writes no note, so the notes
    /// vouch for no more than they did.
    pub fn keep_proof(mut self, to: Pos) -> Result<()> {
        self.state.flushed = self.state.flushed.max(to);
        self.put(Key::state(), &self.state.clone());
        drop(self.view);
        self.disk.index.write(self.changes, true)
    }
}
