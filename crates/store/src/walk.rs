//! Visiting every extent in the index, a bounded step at a time.
//!
//! Summaries come before shelves, and extents move only from summary to shelf. So a walk meets every
//! extent that is there throughout, whatever updates run between its steps.

use crate::rows::{self, Budget, Key, Kind, Shelf};
use crate::summary::Summary;
use crate::{Extent, Result, View};
use borsh::io::{self, Read, Write};
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{NsId, decode, encode};
use std::ops::ControlFlow::{Break, Continue};

/// A row that holds extents.
pub(crate) enum Holder {
    Summary(Box<Summary>),
    List(Listed),
}

/// A shelf's row of extents. If they hold IDs, the rest of the row is their filter.
#[derive(Default)]
pub(crate) struct Listed {
    pub extents: Vec<Extent>,
    pub filter: Vec<u8>,
}

impl BorshSerialize for Listed {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.extents.serialize(writer)?;
        writer.write_all(&self.filter)
    }
}

impl BorshDeserialize for Listed {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut listed = Self { extents: Vec::deserialize_reader(reader)?, filter: Vec::new() };
        reader.read_to_end(&mut listed.filter)?;
        Ok(listed)
    }
}

impl Holder {
    pub fn extents(&mut self) -> &mut [Extent] {
        match self {
            Self::Summary(summary) => &mut summary.extents,
            Self::List(listed) => &mut listed.extents,
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        match self {
            Self::Summary(summary) => encode(summary),
            Self::List(listed) => encode(listed),
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum OtherRows {
    Read,
    Skip,
}

pub(crate) fn start() -> Key {
    Key::summary(NsId::default())
}

/// Visits rows from `from` on until the budget is spent, and returns where to go on. `visit`
/// returns how many bytes it read.
pub(crate) fn walk(
    view: &dyn View,
    from: Key,
    others: OtherRows,
    budget: &mut Budget,
    mut visit: impl FnMut(&[u8], Holder) -> Result<usize>,
) -> Result<Option<Key>> {
    let mut next = Some(from);
    while let Some(from) = next.take_if(|_| budget.is_left()) {
        rows::scan(view, from, Key::shelf(Shelf(u64::MAX), Kind::Named), |key, row| {
            if !budget.is_left() {
                next = Some(Key(key.into()));
                return Ok(Break(()));
            }
            let read_bytes = match Key::on_shelf(key) {
                None if Key::is_summary(key) => visit(key, Holder::Summary(Box::new(decode(row)?)))?,
                // Certified heads lie between the summaries and the shelves.
                None if others == OtherRows::Skip => {
                    next = Some(Key::shelf(Shelf(0), Kind::Extents)).filter(|first| key < &first.0[..]);
                    0
                }
                Some((_, kind)) if kind.holds_extents() => visit(key, Holder::List(decode(row)?))?,
                Some((shelf, _)) if others == OtherRows::Skip => {
                    next = shelf.0.checked_add(1).map(|shelf| Key::shelf(Shelf(shelf), Kind::Extents));
                    0
                }
                _ => 0,
            };
            _ = budget.spend(row.len() + read_bytes);
            Ok(if next.is_some() { Break(()) } else { Continue(()) })
        })?;
    }
    Ok(next)
}
