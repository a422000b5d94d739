//! Writes exports and receipts. Nothing is checked here but the order: [`super::verify`] does that.

use super::file::{FileWriter, Record, small_file};
use keelway_format::{
    Certified, Directory, Entry, Era, Head, Page, Receipt, Seq, Write, limits, wire::Query,
};
use std::{io, sync::Arc};

/// A write's receipt as a file. With the write in it, the file also shows who wrote what.
pub fn receipt_file(directory: &Directory, receipt: &Certified<Receipt>, write: Option<&Write>) -> Vec<u8> {
    let record = Record::Receipt { receipt: receipt.clone(), write: write.cloned().map(Box::new) };
    small_file(directory, &[&receipt.certificate], &record)
}

/// Streams one namespace, up to one head, into a file.
pub struct ExportWriter<W> {
    file: FileWriter<W>,
    next: Seq,
    size: Seq,
    era: Era,
}

impl<W: io::Write> ExportWriter<W> {
    /// Starts an export of the entries from `first` to `head`: from 1, unless some were trimmed.
    ///
    /// `policy_entries` must hold every policy entry up to the head. The file gets those below `first`.
    /// A `first` past the head gives an export of policy entries alone.
    pub fn new(
        out: W,
        directory: &Directory,
        head: &Certified<Head>,
        first: Seq,
        policy_entries: &[Entry],
    ) -> io::Result<Self> {
        let size = head.item.size;
        let first = first.clamp(1, size.saturating_add(1));
        let mut file = FileWriter::new(out, directory)?;
        file.introduce(&head.certificate, directory)?;
        file.put(&Record::Export { head: head.clone(), first })?;
        if let Some(last) = policy_entries.iter().rfind(|entry| entry.write.is_old_use()) {
            file.put(&Record::OldThrough(last.seq))?;
        }
        let mut below = policy_entries.iter().take_while(|entry| entry.seq < first).peekable();
        while below.peek().is_some() {
            let (mut entries, mut bytes) = (Vec::new(), 0);
            while let Some(entry) = below.next_if(|_| bytes < limits::PAGE_BYTES) {
                bytes += entry.write.encoded_len();
                entries.push(entry.clone());
            }
            file.put(&Record::Policy(entries))?;
        }
        Ok(Self { file, next: first, size, era: head.certificate.statement.era() })
    }

    /// The read that yields the next page, or None when the export is whole.
    pub fn query(&self) -> Option<Query> {
        let left = self.size.checked_sub(self.next)? + 1;
        Some(Query::Read { from: self.next, limit: u32::try_from(left).unwrap_or(u32::MAX) })
    }

    /// Adds the answer to [`ExportWriter::query`]. `directory` must know the page's signers.
    pub fn page(&mut self, page: &Arc<Page>, directory: &Directory) -> io::Result<()> {
        if page.head.certificate.statement.era() != self.era {
            return Err(io::Error::other("the namespace was recovered during the export: start it again"));
        } else if page.first() != self.next || page.last() > self.size {
            let (first, last, next, size) = (page.first(), page.last(), self.next, self.size);
            return Err(io::Error::other(format!(
                "the export needs entries {next} to {size}, not {first} to {last}"
            )));
        }
        self.file.introduce(&page.head.certificate, directory)?;
        self.file.put(&Record::Page(page.clone()))?;
        self.next = page.last() + 1;
        Ok(())
    }

    pub fn finish(mut self) -> io::Result<W> {
        if self.query().is_some() {
            return Err(io::Error::other(format!("the export lacks entries {} to {}", self.next, self.size)));
        }
        self.file.out.flush().map(|()| self.file.out)
    }
}
