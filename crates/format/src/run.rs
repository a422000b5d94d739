//! Entries as they are stored and sent, and the one place that cuts them.

use crate::codec::DecodeError;
use crate::ids::{Hash, Seq, Time};
use crate::limits::LEAST_ENTRY_BYTES;
use crate::merkle::Leaves;
use crate::plain::Plain;
use crate::write::Write;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

/// Consecutive entries with one time stamp. The writes stay encoded, back to back, so the same
/// bytes go from the leader's batch to the journal and on to readers.
///
/// It may start inside an [atomic batch](crate::AtomicBatch), and never ends inside one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Run {
    pub time: Time,
    /// Of its entries, which an atomic batch makes more than its writes.
    pub count: u32,
    pub writes: Bytes,
}

fn miscounted() -> DecodeError {
    DecodeError("a run's count does not match its writes".into())
}

/// Takes the first write off `rest`, and returns how many entries it has.
fn pass(rest: &mut &[u8]) -> Result<u32, DecodeError> {
    match Plain::take(rest) {
        Some(_) => Ok(1),
        None => Ok(Write::deserialize(rest)?.body.action.entries()),
    }
}

impl Run {
    /// The run of these entries, as [`Run::decode`] gives them. The last one's batch is taken to its end.
    pub fn of<'a>(time: Time, entries: impl IntoIterator<Item = &'a Write>) -> Self {
        let (mut count, mut bytes) = (0, Vec::new());
        for write in entries {
            if count == 0 || write.body.action.index() == 0 {
                write.put(&mut bytes);
                count += write.body.action.entries();
            }
        }
        Self { time, count, writes: bytes.into() }
    }

    /// Its length, or what its entries count for if they are shorter than that on average. A bound on this bounds both.
    pub fn weight(&self) -> usize {
        self.writes.len().max(self.count as usize * LEAST_ENTRY_BYTES)
    }

    pub fn write_count(&self) -> Result<u32, DecodeError> {
        let (mut count, mut rest) = (0, &self.writes[..]);
        while !rest.is_empty() {
            count += pass(&mut rest).map(|_| 1)?;
        }
        Ok(count)
    }

    /// Its writes, of which an atomic batch is one.
    pub fn writes(&self) -> Result<Vec<Write>, DecodeError> {
        let (mut writes, mut rest, mut left) = (Vec::new(), &self.writes[..], self.count);
        while !rest.is_empty() {
            let write = Write::deserialize(&mut rest)?;
            if write.body.action.atomic().is_some() && write.is_stripped() {
                return Err(DecodeError("a batch lacks its payloads".into()));
            }
            left = left.checked_sub(write.body.action.entries()).ok_or_else(miscounted)?;
            writes.push(write);
        }
        if left == 0 { Ok(writes) } else { Err(miscounted()) }
    }

    /// Each entry's write. For an entry of an atomic batch, that is the batch from there on.
    pub fn decode(&self) -> Result<Vec<Write>, DecodeError> {
        let writes = self.writes()?;
        if writes.len() == self.count as usize {
            return Ok(writes);
        }
        let mut entries = Vec::with_capacity(self.count as usize);
        writes.into_iter().for_each(|write| write.for_each_entry(|write| entries.push(write)));
        Ok(entries)
    }

    /// Each entry's leaf, if the first is numbered `first`.
    pub fn leaves(&self, first: Seq) -> Result<Vec<Hash>, DecodeError> {
        let mut leaves = Leaves::default();
        self.writes()?.iter().for_each(|write| leaves.push(write, write.hash()));
        Ok(leaves.hashes(first, self.time))
    }

    /// The run without its first `count` entries. It shares this one's bytes, unless it starts inside an atomic batch.
    pub fn skip(&self, count: u64) -> Result<Self, DecodeError> {
        let (cut, rest) = self.skip_apart(count)?;
        Ok(match cut {
            Some(cut) => Self {
                count: cut.count + rest.count,
                writes: [cut.writes, rest.writes].concat().into(),
                ..rest
            },
            None => rest,
        })
    }

    /// [`Run::skip`] in two parts: what is left of a batch that it cuts, in new bytes, and then the end of this run's own.
    pub fn skip_apart(&self, count: u64) -> Result<(Option<Self>, Self), DecodeError> {
        let (passed, last_at, bytes) = self.measure(count, usize::MAX)?;
        let rest = Self { time: self.time, count: self.count - passed, writes: self.writes.slice(bytes..) };
        let Some(left) = u64::from(passed).checked_sub(count).filter(|left| *left > 0) else {
            return Ok((None, rest));
        };
        let cut: Write = crate::decode(&self.writes[last_at..bytes])?;
        let cut = cut.skip(cut.body.action.entries() - left as u32);
        Ok((Some(Self::of(self.time, [&cut])), rest))
    }

    /// The writes that hold the run's first `count` entries, or fewer: it ends with the one that reaches `max_bytes`.
    pub fn take(&self, count: u64, max_bytes: usize) -> Result<Self, DecodeError> {
        let (count, _, bytes) = self.measure(count, max_bytes)?;
        Ok(Self { time: self.time, count, writes: self.writes.slice(..bytes) })
    }

    /// The entries of those writes, where the last starts if it is cut, and where it ends.
    fn measure(&self, count: u64, max_bytes: usize) -> Result<(u32, usize, usize), DecodeError> {
        let len = self.writes.len();
        if count >= self.count.into() && max_bytes >= len {
            return Ok((self.count, len, len));
        }
        let (mut taken, mut last_at, mut rest) = (0u32, 0, &self.writes[..]);
        while u64::from(taken) < count && !rest.is_empty() && len - rest.len() < max_bytes {
            last_at = len - rest.len();
            taken = taken
                .checked_add(pass(&mut rest)?)
                .filter(|sum| *sum <= self.count)
                .ok_or_else(miscounted)?;
        }
        Ok((taken, last_at, len - rest.len()))
    }

    /// Whether some write in it is one that `is_wanted`, which is not asked of plain data.
    pub(crate) fn has(&self, is_wanted: impl Fn(&Write) -> bool) -> bool {
        let mut rest = &self.writes[..];
        loop {
            while Plain::take(&mut rest).is_some() {}
            match Write::deserialize(&mut rest) {
                Ok(write) if is_wanted(&write) => return true,
                Ok(_) => {}
                Err(_) => return false,
            }
        }
    }
}
