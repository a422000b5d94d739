//! Writes exports and receipts. Nothing is checked here but the order: [`super::verify`] does that.

use super::file::{FileWriter, Record, small_file};
use keelway_format::{
    Certified, Directory, Entry, Era, Head, Page, Receipt, Seq, Write, limits, wire::Query,
};
use std::{io, ops::RangeInclusive, sync::Arc};

/// Why an export cannot go on.
pub const RECOVERED_MEANWHILE: &str = "the namespace was recovered during the export: start it again";

/// A write's receipt as a file. With the write in it, the file also shows who wrote what.
pub fn receipt_file(directory: &Directory, receipt: &Certified<Receipt>, write: Option<&Write>) -> Vec<u8> {
    small_file(directory, &[&receipt.certificate], &[receipt_record(receipt, write)])
}

fn receipt_record(receipt: &Certified<Receipt>, write: Option<&Write>) -> Record {
    Record::Receipt { receipt: receipt.clone(), write: write.cloned().map(Box::new) }
}

/// What shows the time of a saved write.
#[derive(Clone, Debug)]
pub enum Dating {
    /// A page that holds its entry.
    Page(Arc<Page>),
    /// A head that has reached it. A writer that may not read can get this.
    Head(Box<Certified<Head>>),
}

impl Dating {
    pub fn head(&self) -> &Certified<Head> {
        match self {
            Self::Page(page) => &page.head,
            Self::Head(head) => head,
        }
    }
}

/// As [`receipt_file`], for a receipt that also shows its time.
pub fn dated_receipt_file(
    directory: &Directory,
    receipt: &Certified<Receipt>,
    write: Option<&Write>,
    dating: &Dating,
) -> Vec<u8> {
    let record = match dating {
        Dating::Page(page) => Record::Page(page.clone()),
        Dating::Head(_) => Record::Reached(dating.head().clone()),
    };
    small_file(
        directory,
        &[&receipt.certificate, &dating.head().certificate],
        &[receipt_record(receipt, write), record],
    )
}

/// Streams one namespace, up to one head, into a file.
pub struct ExportWriter<W> {
    file: FileWriter<W>,
    next: Seq,
    size: Seq,
    era: Era,
    /// The policy entries after a range.
    later: Vec<Entry>,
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
        let first = first.clamp(1, head.item.size.saturating_add(1));
        let subject = Record::Export { head: head.clone(), first };
        Self::start(out, directory, head, &subject, first..=head.item.size, policy_entries)
    }

    /// Starts an export of just these entries, which are at least one and within the head. The file gets all the
    /// policy entries outside them, so that it still shows who could write.
    pub fn of_range(
        out: W,
        directory: &Directory,
        head: &Certified<Head>,
        range: RangeInclusive<Seq>,
        policy_entries: &[Entry],
    ) -> io::Result<Self> {
        let subject = Record::Range { head: head.clone(), first: *range.start(), last: *range.end() };
        Self::start(out, directory, head, &subject, range, policy_entries)
    }

    fn start(
        out: W,
        directory: &Directory,
        head: &Certified<Head>,
        subject: &Record,
        range: RangeInclusive<Seq>,
        policy_entries: &[Entry],
    ) -> io::Result<Self> {
        let (mut file, (first, last)) = (FileWriter::new(out, directory)?, range.into_inner());
        file.introduce(&head.certificate, directory)?;
        file.put(subject)?;
        if let Some(last) = policy_entries.iter().rfind(|entry| entry.write.is_old_use()) {
            file.put(&Record::OldThrough(last.seq))?;
        }
        let later = policy_entries
            .iter()
            .filter(|entry| last < entry.seq && entry.seq <= head.item.size)
            .cloned()
            .collect();
        let mut export = Self { file, next: first, size: last, era: head.certificate.statement.era(), later };
        export.put_policy(policy_entries.iter().take_while(|entry| entry.seq < first).cloned())?;
        Ok(export)
    }

    fn put_policy(&mut self, entries: impl Iterator<Item = Entry>) -> io::Result<()> {
        let mut rest = entries.peekable();
        while rest.peek().is_some() {
            let (mut entries, mut bytes) = (Vec::new(), 0);
            while let Some(entry) = rest.next_if(|_| bytes < limits::PAGE_BYTES) {
                bytes += entry.write.encoded_len();
                entries.push(entry);
            }
            self.file.put(&Record::Policy(entries))?;
        }
        Ok(())
    }

    /// What it writes to.
    pub fn out(&mut self) -> &mut W {
        &mut self.file.out
    }

    /// The read that yields the next page, or None when the export is whole.
    pub fn query(&self) -> Option<Query> {
        let left = self.size.checked_sub(self.next)? + 1;
        Some(Query::Read { from: self.next, limit: u32::try_from(left).unwrap_or(u32::MAX) })
    }

    /// Adds the answer to [`ExportWriter::query`]. `directory` must know the page's signers.
    pub fn page(&mut self, page: &Arc<Page>, directory: &Directory) -> io::Result<()> {
        if page.head.certificate.statement.era() != self.era {
            return Err(io::Error::other(RECOVERED_MEANWHILE));
        } else if page.first() != self.next || self.is_passed_by(page) {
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

    /// Whether the page has more than the range and the rest of an atomic batch that this ends in.
    fn is_passed_by(&self, page: &Page) -> bool {
        let last_write = || page.runs.last()?.writes().ok()?.pop();
        page.last() > self.size
            && last_write().is_none_or(|write| page.last() - self.size >= write.body.action.entries().into())
    }

    pub fn finish(mut self) -> io::Result<W> {
        if self.query().is_some() {
            return Err(io::Error::other(format!("the export lacks entries {} to {}", self.next, self.size)));
        }
        let later = std::mem::take(&mut self.later);
        self.put_policy(later.into_iter())?;
        self.file.out.flush().map(|()| self.file.out)
    }
}
