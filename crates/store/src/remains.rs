//! Copying what is left of trimmed entries to a node that never had them.
//!
//! Their IDs and policy entries come in parts of about a page. The receiver files each part at
//! once, but they count only when the last has moved the namespace's size past them. So a copy may
//! be abandoned at any point, and begun again from any node.

use crate::census::Census;
use crate::rows::{self, Key, Kind, Shelf, Step, go_on_if};
use crate::summary::Summary;
use crate::{Disk, Forgotten, ID_BYTES, Removal, Result, StoreError, View, extent, ids, refunds, removal};
use borsh::{BorshDeserialize, BorshSerialize, io};
use keelway_format::limits::{DEADLINE_AHEAD_MS, PAGE_BYTES};
use keelway_format::{Bucket, Entry, Fingerprint, Frontier, IdKey, NsId, Seen, Seq, Time, decode, encode};
use keelway_marks::{mark, rule};
use std::ops::RangeInclusive;

/// A part reads up to this many pages of IDs that are not asked for.
const READ_PER_SENT: usize = 32;
/// The encoded length of an ID in a part.
const SENT_ID_BYTES: usize = ids::PACKED_BYTES + 9;

/// One part of a copy.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Remains {
    pub ns: NsId,
    /// The tree of the trimmed entries. The same in every part of a copy.
    pub tree: Frontier,
    /// No earlier than the last of them.
    pub time: Time,
    /// The source's [`crate::Stored::data_time`].
    pub data_time: Time,
    /// In order, and after those of earlier parts.
    pub policy: Vec<Entry>,
    pub ids: Vec<(IdKey, Seen)>,
    /// None in the last part.
    pub next: Option<RemainsCursor>,
    /// In the last part, the IDs that the copy may lack.
    pub forgotten: Forgotten,
}

/// How a part ends. Backups of earlier releases hold the first two.
#[derive(BorshSerialize, BorshDeserialize)]
enum Onward {
    Last,
    Next(RemainsCursor),
    LastOfFewer(Forgotten),
}

impl BorshSerialize for Remains {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { ns, tree, time, data_time, policy, ids, next, forgotten } = self;
        let onward = match next {
            Some(cursor) => Onward::Next(cursor.clone()),
            None if forgotten.through == 0 => Onward::Last,
            None => Onward::LastOfFewer(*forgotten),
        };
        (ns, tree, time, data_time, policy, ids, onward).serialize(writer)
    }
}

impl BorshDeserialize for Remains {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (ns, tree, time, data_time, policy, ids, onward) = BorshDeserialize::deserialize_reader(reader)?;
        let (next, forgotten) = match onward {
            Onward::Last => (None, Forgotten::default()),
            Onward::Next(cursor) => (Some(cursor), Forgotten::default()),
            Onward::LastOfFewer(Forgotten { through: 0, .. }) => {
                return Err(io::ErrorKind::InvalidData.into());
            }
            Onward::LastOfFewer(forgotten) => (None, forgotten),
        };
        Ok(Self { ns, tree, time, data_time, policy, ids, next, forgotten })
    }
}

/// Where a copy goes on. It means something only to the node that gave it out.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RemainsCursor {
    tree: Frontier,
    shelf: Shelf,
    /// In a copy for another member it starts with [`COUNTED`], and with the named IDs that have yet to be found.
    key: Vec<u8>,
}

/// No row's key starts so.
const COUNTED: u8 = b'#';

impl RemainsCursor {
    fn at(tree: Frontier, shelf: Shelf, key: &[u8], census: Option<Census>) -> Self {
        Self { tree, shelf, key: census.map_or_else(|| key.into(), |census| encode(&(COUNTED, census, key))) }
    }

    fn place(&self) -> (Vec<u8>, Option<Census>) {
        match decode(&self.key) {
            Ok((COUNTED, census, key)) => (key, Some(census)),
            _ => (self.key.clone(), None),
        }
    }
}

/// What a part goes on from.
#[derive(Clone)]
enum Start {
    Cursor(RemainsCursor),
    /// With whether the copy is to fail if the index has lost a named ID. A backup takes what there is.
    First(bool),
}

/// A part of the remains of the entries from `from` on. Call it when a read has answered
/// [`StoreError::Trimmed`], and again with each part's `next`.
pub fn read_remains(disk: &Disk, ns: NsId, from: Seq, cursor: Option<RemainsCursor>) -> Result<Remains> {
    let start = cursor.map_or(Start::First(false), Start::Cursor);
    extent::with_view(disk, |view| read_part(disk, view, ns, from, start.clone(), &mut 0))
}

/// Reads the first parts of several namespaces' remains for no more work than one part takes.
#[derive(Default)]
pub struct FirstParts {
    spent: usize,
}

impl FirstParts {
    /// As [`read_remains`] with no cursor, for another member. The copy's last part fails if a named ID is lost.
    pub fn read(&mut self, disk: &Disk, ns: NsId, from: Seq) -> Result<Remains> {
        let (part, spent) = extent::with_view(disk, |view| {
            let mut spent = self.spent;
            read_part(disk, view, ns, from, Start::First(true), &mut spent).map(|part| (part, spent))
        })?;
        self.spent = spent;
        Ok(part)
    }
}

fn read_part(
    disk: &Disk,
    view: &dyn View,
    ns: NsId,
    from: Seq,
    start: Start,
    bytes: &mut usize,
) -> Result<Remains> {
    let summary = Summary::read(view, ns)?;
    let forgotten = Forgotten::read(view, &summary)?;
    let Summary { time, data_time, trimmed, shelf, ids, shelved_until, .. } = summary;
    let mut part = Remains {
        ns,
        tree: trimmed,
        time,
        data_time,
        policy: Vec::new(),
        ids,
        next: None,
        forgotten: Forgotten::default(),
    };
    let (mut resume, mut census) = (Vec::new(), None);
    if let (Start::First(true), Some(shelf)) = (&start, shelf) {
        census = Some(Census::read(view, shelf)?);
    } else if let Start::Cursor(cursor) = start {
        if Some(cursor.shelf) != shelf || cursor.tree.size() > part.tree.size() {
            return Err(StoreError::Absent(format!("that copy of namespace {ns} any more")));
        }
        // The summary's own IDs went with the first part.
        ((resume, census), part.ids, part.tree) = (cursor.place(), Vec::new(), cursor.tree);
    }
    if let Some(shelf) = shelf {
        let page_bytes = PAGE_BYTES.min(disk.files.segment_bytes() as usize);
        let seqs = from..=part.tree.size();
        for kind in [Kind::Annexed, Kind::Policy, Kind::Automatic, Kind::Named] {
            let all = Key::shelf(shelf, kind);
            let last =
                if kind == Kind::Policy { all.clone().number(*seqs.end()) } else { all.clone().last() };
            let first = match kind {
                _ if part.next.is_some() || resume > last.0 => continue,
                _ if resume > all.0 => Key(resume.clone()),
                Kind::Named if !rule("store.remains_keep_named_ids") => continue,
                Kind::Named => all,
                Kind::Policy => all.number(from),
                _ => all.number(first_bucket(disk, view, (shelf, kind), from, shelved_until)?.0),
            };
            rows::scan(view, first, last, |key, row| {
                if *bytes >= page_bytes * READ_PER_SENT {
                    part.next = Some(RemainsCursor::at(part.tree.clone(), shelf, key, census));
                    return Ok(go_on_if(false));
                }
                if kind == Kind::Policy {
                    *bytes += (key.len() + row.len()) * READ_PER_SENT;
                    part.policy.push(decode(row)?);
                    return Ok(go_on_if(true));
                }
                for id in ids::in_row(disk, kind, key, row)? {
                    census.iter_mut().filter(|_| kind == Kind::Named).for_each(|left| left.tick_off(&id.1));
                    let is_wanted = id.1.bears_on(&seqs);
                    *bytes += SENT_ID_BYTES * if is_wanted { READ_PER_SENT } else { 1 };
                    part.ids.extend(is_wanted.then_some(id));
                }
                Ok(go_on_if(true))
            })?;
        }
        census.filter(|_| part.next.is_none()).map_or(Ok(()), |left| left.settle(view, shelf))?;
    }
    if part.next.is_none() && forgotten.through > 0 {
        part.forgotten = Forgotten { through: forgotten.through.min(part.tree.size()), ..forgotten };
    }
    part.keep_from(from);
    Ok(part)
}

/// Some of one namespace's named IDs. Every member can go on from another's part.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NamedIds {
    pub ns: NsId,
    ids: Vec<(Fingerprint, Seen)>,
    /// None in the last part.
    pub last_read: Option<Fingerprint>,
}

impl NamedIds {
    /// Its IDs, if it has any, as an earlier part of the copy that ends with `last`.
    pub fn before(self, last: &Remains) -> Option<Remains> {
        let ids = Vec::from_iter(
            self.ids.into_iter().map(|(fingerprint, seen)| (IdKey { bucket: None, fingerprint }, seen)),
        );
        let (tree, policy) = (Frontier::default(), Vec::new());
        let mut part = Remains { ids, tree, policy, next: None, ..*last };
        part.put_before(last);
        (!part.ids.is_empty()).then_some(part)
    }
}

/// The named IDs of these entries, in order, until it has read about `max_bytes`. The first span's begin `after` that ID.
pub fn read_named_ids(
    disk: &Disk,
    spans: &[(NsId, RangeInclusive<Seq>)],
    after: Option<Fingerprint>,
    max_bytes: usize,
) -> Result<Vec<NamedIds>> {
    extent::with_view(disk, |view| {
        let (mut parts, mut bytes, mut after) = (Vec::new(), 0, after);
        for (ns, seqs) in spans {
            let (summary, after) = (Summary::read(view, *ns)?, after.take());
            // IDs go from the summary to the shelf at any time, so every part has those of the summary.
            let (mut ids, mut last_read) = (summary.ids, None);
            if let Some(shelf) = summary.shelf {
                let all = Key::shelf(shelf, Kind::Named);
                let first = after.map_or(all.clone(), |after| all.clone().bytes(&after.0).bytes(&[0]));
                rows::scan(view, first, all.last(), |key, row| {
                    ids.extend(ids::in_row(disk, Kind::Named, key, row)?);
                    bytes += SENT_ID_BYTES;
                    last_read = ids.last().filter(|_| bytes >= max_bytes).map(|(id, _)| id.fingerprint);
                    Ok(go_on_if(last_read.is_none()))
                })?;
            }
            ids.retain(|(id, seen)| id.bucket.is_none() && seen.bears_on(seqs));
            bytes += SENT_ID_BYTES * (1 + ids.len());
            let ids = ids.into_iter().map(|(id, seen)| (id.fingerprint, seen)).collect();
            parts.push(NamedIds { ns: *ns, ids, last_read });
            if bytes >= max_bytes {
                break;
            }
        }
        Ok(parts)
    })
}

/// A bucket that is no later than that of any automatic ID from entry `from` on.
///
/// A deadline is at most [`DEADLINE_AHEAD_MS`] after its entry's time, and no earlier than that. So the ID of any
/// earlier entry gives such a bucket, and a binary search finds a late one.
fn first_bucket(
    disk: &Disk,
    view: &dyn View,
    (shelf, kind): (Shelf, Kind),
    from: Seq,
    end: Bucket,
) -> Result<Bucket> {
    let span = Bucket::of(Time(DEADLINE_AHEAD_MS)).0 + 1;
    let (mut low, mut high, all) = (0, end.0, Key::shelf(shelf, kind));
    while high.saturating_sub(low) > span / 8 && rule("store.remains_pass_over_old_ids") {
        let (middle, mut sample) = (low.midpoint(high), None);
        rows::scan(view, all.clone().number(middle), all.clone().number(high), |key, row| {
            sample = ids::in_row(disk, kind, key, row)?.pop();
            Ok(go_on_if(false))
        })?;
        match sample {
            Some((IdKey { bucket: Some(bucket), .. }, seen)) if seen.seq < from => low = bucket.0,
            _ => high = middle,
        }
    }
    Ok(Bucket(low.saturating_sub(span)))
}

impl Remains {
    pub fn encoded_len(&self) -> usize {
        borsh::object_length(self).expect("a part has a length")
    }

    /// Makes this a part of the same copy as `later`, which was read after a further trim, from where this copy ends.
    pub fn put_before(&mut self, later: &Self) {
        (self.tree, self.time, self.data_time) = (later.tree.clone(), later.time, later.data_time);
        self.forgotten = Forgotten::default();
        self.next = Some(RemainsCursor { tree: later.tree.clone(), shelf: Shelf(0), key: Vec::new() });
    }

    fn keep_from(&mut self, from: Seq) {
        let seqs = from..=self.tree.size();
        self.policy.retain(|entry| seqs.contains(&entry.seq));
        self.ids.retain(|(_, seen)| seen.bears_on(&seqs));
    }

    /// Adds what lies above `size`, and returns the new size.
    pub(crate) fn file(
        mut self,
        step: &mut Step,
        summary: &mut Summary,
        size: Seq,
        notes_refunds: bool,
    ) -> Result<Seq> {
        if self.tree.size() <= size {
            return Ok(size);
        }
        self.keep_from(size + 1);
        // On the shelf, a repeat does no harm, and order does not matter.
        let shelf = summary.shelve(step)?;
        summary.shelve_policy(step, shelf, self.policy);
        if notes_refunds {
            let mut bytes = 0;
            for (id, _) in self.ids.iter().filter(|(id, _)| id.bucket.is_none()) {
                bytes -= i64::from(!step.has(ids::row_key(shelf, id))?) * ID_BYTES.cast_signed();
            }
            refunds::note(step, shelf, bytes)?;
        }
        summary.ids.extend(self.ids);
        ids::shelve(step, summary, shelf)?;
        if self.next.is_some() {
            return Ok(size);
        }
        mark("store.remains_filed");
        self.forgotten.file(step, shelf)?;
        removal::apply(step, Removal::Trim { ns: self.ns, floor: self.tree.size() + 1 })?;
        (summary.time, summary.trimmed, summary.tree) = (self.time, self.tree.clone(), self.tree);
        summary.data_time = self.data_time;
        Ok(summary.tree.size())
    }
}
