//! Files for a dispute: receipts that show their time, and exports. [`audit::verify`] checks them offline.

use crate::{client::Client, reader::Reader};
use futures::future::OptionFuture;
use keelway_format::{
    Certified, Directory, Era, Hash, Head, NsId, Page, PolicyPage, Retention, Seq, Verdict, next_policy_hash,
};
use keelway_log::Log;
use keelway_log::audit::{self, Dating, ExportWriter};
use keelway_protocol::{Access, Answer, Question, Read, ReadError, Start, Written};
use std::{io, sync::Arc};

#[derive(Debug, thiserror::Error)]
pub enum ExportError {
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error("the range holds no entry that is kept: the namespace ends at {size}")]
    Empty { size: Seq },
    #[error("the committee certified two different policies")]
    TwoPolicies,
    /// Another try may work.
    #[error("{0}")]
    Unsettled(String),
}

impl From<io::Error> for ExportError {
    fn from(error: io::Error) -> Self {
        Self::Unsettled(error.to_string())
    }
}

/// An export that is under way. Its parts, one after another, are the file.
pub struct Export {
    pub first: Seq,
    pub last: Seq,
    /// The era in which they are read.
    pub era: Era,
    /// How many entries the parts so far hold.
    pub done: u64,
    client: Client,
    directory: Directory,
    reader: Option<Reader>,
    writer: Option<ExportWriter<Vec<u8>>>,
}

impl Export {
    pub async fn next_part(&mut self) -> Result<Option<Vec<u8>>, ExportError> {
        if let (Some(reader), Some(writer)) = (&mut self.reader, &mut self.writer)
            && let Some(batch) = reader.next_batch().await.transpose()?
        {
            let signers = batch.page.head.certificate.statement;
            if self.directory.charter(&signers.committee, signers.generation).is_none() {
                self.directory = self.client.directory();
            }
            writer.page(&batch.page, &self.directory)?;
            self.done += batch.entries.len() as u64;
            return Ok(Some(std::mem::take(writer.out())));
        }
        Ok(self.writer.take().map(ExportWriter::finish).transpose()?)
    }
}

impl Client {
    /// As [`Client::receipt_file`], with a proof of the entry's time. Without the right to read that entry, it proves
    /// only that the entry is no later than this call. If no node answers, it proves no time.
    pub async fn dated_receipt(&self, written: &Written, access: Access) -> Option<Vec<u8>> {
        let receipt = written.certified()?;
        // A gathered write's own number may be later than its batch's.
        if let (Ok(_), Verdict::Saved(seq)) = (written.saved(), receipt.item.verdict)
            && let Some(dating) = self.dating(receipt.item.ns, seq, access).await
            && dating.head().item.size >= seq
            && dating.head().certificate.statement.era() == receipt.certificate.statement.era()
        {
            return Some(audit::dated_receipt_file(
                &self.directory(),
                &receipt,
                written.write.as_ref(),
                &dating,
            ));
        }
        self.receipt_file(written)
    }

    async fn dating(&self, ns: NsId, seq: Seq, access: Access) -> Option<Dating> {
        let read = async {
            self.read(Read { access, ..Read::new(ns).from(seq).to(seq) })
                .await?
                .next_batch()
                .await
                .transpose()
        };
        match read.await {
            Ok(batch) => Some(Dating::Page(batch?.page)),
            Err(ReadError::Timeout(_)) => None,
            Err(_) => match self.ask(ns, Access::Public, Question::AnyHead).await {
                Ok(Answer::Head(head)) => Some(Dating::Head(head.into())),
                _ => None,
            },
        }
    }

    /// Exports the entries from `from` to `to`, with their proofs and every policy entry. Without either, the file
    /// also proves that it leaves out only what was trimmed. A range that ends inside an atomic batch runs to its end.
    pub async fn export(
        &self,
        ns: NsId,
        access: Access,
        from: Option<Seq>,
        to: Option<Seq>,
    ) -> Result<Export, ExportError> {
        let to =
            OptionFuture::from(to.map(|to| self.end_of_write(ns, access.clone(), to))).await.transpose()?;
        // The read is opened first. Its head then has every trim that moved its start, however long the policy takes.
        let read = Read { access: access.clone(), to, ..Read::new(ns) };
        let mut reader = match from {
            Some(from) => Some(self.read(read.from(from)).await?),
            None => self.open_at_floor(read).await?,
        };
        let policy = self.policy_at(ns, access, reader.as_ref().map(Reader::head)).await?;
        let (head, size, directory) = (&policy.head, policy.head.item.size, self.directory());
        let first = reader.as_mut().map_or(size, |reader| reader.cursor().seq.min(size)) + 1;
        let last = to.unwrap_or(size).min(size);
        let writer = if from.is_none() && to.is_none() {
            let log = Log::restore(self.network(), ns, Default::default(), policy.entries.clone());
            if !log.policy().ok_or(ReadError::NotFound)?.may_start_at(first) {
                return Err(ExportError::Unsettled(
                    "the node names a floor that the policy does not show: use another node. If a recovery lost \
                     the trim, the owners must first resume the namespace, or else trim it again"
                        .into(),
                ));
            }
            ExportWriter::new(Vec::new(), &directory, head, first, &policy.entries)?
        } else if first <= last {
            ExportWriter::of_range(Vec::new(), &directory, head, first..=last, &policy.entries)?
        } else {
            return Err(ExportError::Empty { size });
        };
        let era = head.certificate.statement.era();
        Ok(Export {
            first,
            last,
            era,
            done: 0,
            client: self.clone(),
            directory,
            reader,
            writer: Some(writer),
        })
    }

    /// `seq`, or the last number of the batch that this entry is in, be that atomic or gathered.
    async fn end_of_write(&self, ns: NsId, access: Access, seq: Seq) -> Result<Seq, ReadError> {
        let read = Read { access, ..Read::new(ns).from(seq).to(seq) };
        match async { self.read(read).await?.next_batch().await.transpose() }.await {
            Ok(found) => Ok(found.map_or(seq, |found| *found.entries[0].span().end())),
            Err(ReadError::Trimmed { .. } | ReadError::Deleted { .. }) => Ok(seq),
            Err(error) => Err(error),
        }
    }

    /// Exports consecutive pages that reads have yielded. Returns the file, and how many of its bytes are policy.
    pub async fn export_pages(
        &self,
        access: Access,
        pages: &[Arc<Page>],
    ) -> Result<(Vec<u8>, usize), ExportError> {
        let (first, last) = pages.first().zip(pages.last()).ok_or(ExportError::Empty { size: 0 })?;
        let policy = self.policy_at(last.head.item.ns, access, Some(&last.head)).await?.entries;
        let (directory, range) = (self.directory(), first.first()..=last.last());
        let mut writer = ExportWriter::of_range(Vec::new(), &directory, &last.head, range, &policy)?;
        pages.iter().try_for_each(|page| writer.page(page, &directory))?;
        Ok((writer.finish()?, policy.iter().map(|entry| entry.write.encoded_len()).sum()))
    }

    /// The policy as of a head that this client has seen, or else as of now.
    async fn policy_at(
        &self,
        ns: NsId,
        access: Access,
        head: Option<&Certified<Head>>,
    ) -> Result<PolicyPage, ExportError> {
        let mut policy = self.policy(ns, access).await?;
        if let Some(head) = head {
            if head.certificate.statement.era() != policy.head.certificate.statement.era() {
                return Err(ExportError::Unsettled(audit::RECOVERED_MEANWHILE.into()));
            }
            policy.head = head.clone();
            policy.entries.retain(|entry| entry.seq <= head.item.size);
        }
        let hash =
            policy.entries.iter().fold(Hash::default(), |hash, entry| next_policy_hash(&hash, &entry.leaf()));
        if hash == policy.head.item.policy_hash { Ok(policy) } else { Err(ExportError::TwoPolicies) }
    }

    /// A read of all that is kept, or none if the namespace is deleted. `Start::Earliest` would keep the head from
    /// before it had found the floor, which may lack the trim that explains it. A retention explains any floor, and
    /// only that start keeps up with one.
    async fn open_at_floor(&self, read: Read) -> Result<Option<Reader>, ExportError> {
        /// Each is lost only to a trim that lands within its one round trip.
        const TRIES: usize = 64;
        let mut first = 1;
        for tries in 0..TRIES {
            let is_ageing = tries == 2 && {
                let entries = self.brief_policy(read.ns, read.access.clone()).await?.entries;
                let log = Log::restore(self.network(), read.ns, Default::default(), entries);
                log.policy().is_some_and(|policy| policy.retention() != Retention::default())
            };
            match self
                .read(read.clone().start(if is_ageing { Start::Earliest } else { Start::At(first) }))
                .await
            {
                Err(ReadError::Trimmed { floor }) if floor > first => first = floor,
                Err(ReadError::Deleted { .. }) => return Ok(None),
                opened => return Ok(Some(opened?)),
            }
        }
        Err(ExportError::Unsettled(
            "the node names a higher floor at each try: pause the trims, or use a nearer node".into(),
        ))
    }

    fn directory(&self) -> Directory {
        self.trust().directory().expect("it has verified an answer")
    }
}
