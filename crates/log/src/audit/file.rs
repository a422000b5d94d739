//! The container: [`MAGIC`], [`VERSION`], then records, each after its length.

use super::fork::Fork;
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{
    Certificate, Certified, DecreeProof, Directory, Entry, Era, FirstPolicy, Handover, Head, Page, Prefix,
    Receipt, Seq, Write, encode, limits,
};
use std::collections::BTreeSet;
use std::io::{self, Read};
use std::sync::Arc;

pub const MAGIC: [u8; 8] = *b"keelway\0";
pub const VERSION: u16 = 1;

/// The founding policy comes first, and each decree and handover before the first certificate that needs it.
/// A file has one subject: an `Export`, a `Range`, a `Receipt` or a `Fork`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Record {
    Founding(Arc<FirstPolicy>),
    Handover(Box<Handover>),
    /// `Policy` records follow with every policy entry below `first`, and then `Page`s with
    /// every entry from `first` to the head's size.
    Export {
        head: Certified<Head>,
        first: Seq,
    },
    Policy(Vec<Entry>),
    /// After a `Receipt`, one that holds its entry, and so its time.
    Page(Arc<Page>),
    Receipt {
        receipt: Certified<Receipt>,
        write: Option<Box<Write>>,
    },
    Fork(Box<Fork>),
    /// In an export, before its entries: the number of the last [old use](keelway_format::Expiry) of an invitation.
    OldThrough(Seq),
    Decree(Arc<DecreeProof>),
    /// As `Export`, but the pages end at `last`, and `Policy` records follow them with every later policy entry.
    Range {
        head: Certified<Head>,
        first: Seq,
        last: Seq,
    },
    /// After a `Receipt`, in place of a page: a head that has reached its entry, which is therefore no later.
    Reached(Certified<Head>),
}

pub(super) struct FileWriter<W> {
    pub out: W,
    /// The charters that the file proves so far.
    charters: BTreeSet<(Prefix, u64)>,
    eras: BTreeSet<Era>,
}

impl<W: io::Write> FileWriter<W> {
    pub fn new(mut out: W, directory: &Directory) -> io::Result<Self> {
        (MAGIC, VERSION).serialize(&mut out)?;
        let mut file = Self { out, charters: BTreeSet::new(), eras: BTreeSet::new() };
        file.put(&Record::Founding(directory.founding().clone()))?;
        Ok(file)
    }

    pub fn put(&mut self, record: &Record) -> io::Result<()> {
        encode(record).serialize(&mut self.out)
    }

    /// Writes the decree and handovers that lead to the certificate's signers, unless the file has them.
    pub fn introduce(&mut self, certificate: &Certificate, directory: &Directory) -> io::Result<()> {
        let signed = &certificate.statement;
        if let Some(known) = directory.decree(signed.era()).filter(|_| self.eras.insert(signed.era())) {
            self.put(&Record::Decree(known.proof.clone()))?;
        }
        if !self.charters.contains(&(signed.committee, signed.generation)) {
            for handover in directory.chain_in(&signed.committee, signed.era()) {
                if self.charters.insert((handover.item.committee, handover.item.generation)) {
                    self.put(&Record::Handover(Box::new(handover.clone())))?;
                }
            }
        }
        Ok(())
    }
}

/// A whole file with these records, of which the first is its subject.
pub(super) fn small_file(
    directory: &Directory,
    certificates: &[&Certificate],
    records: &[Record],
) -> Vec<u8> {
    let write = || {
        let mut file = FileWriter::new(Vec::new(), directory)?;
        certificates.iter().try_for_each(|certificate| file.introduce(certificate, directory))?;
        records.iter().try_for_each(|record| file.put(record)).map(|()| file.out)
    };
    write().expect("memory takes every write")
}

/// The next record's bytes, or None at the end of the file.
pub(super) fn read_record(file: &mut impl Read) -> io::Result<Option<Vec<u8>>> {
    let mut length = Vec::new();
    if file.take(4).read_to_end(&mut length)? == 0 {
        return Ok(None);
    }
    let length = u32::from_le_bytes(length.try_into().map_err(|_| io::ErrorKind::UnexpectedEof)?) as usize;
    if length > limits::MESSAGE_BYTES {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let mut record = vec![0; length];
    file.read_exact(&mut record)?;
    Ok(Some(record))
}
