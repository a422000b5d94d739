//! Copies a namespace into its archive. It fetches one part while it stores the last, and trims behind both.

use crate::trims::{Keep, Trims, other_history};
use crate::{Error, Part, Store, store::Starts, walk::Walk};
use bytes::Bytes;
use keelway_client::format::{Era, Page, Seq};
use keelway_client::{Access, Client, Cursor, Export, ExportError, Read, ReadError, Reader, Start};
use std::{ops::RangeInclusive, sync::Arc, time::Duration};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

/// Each part repeats the policy. For each step of this size in it, a part may wait once more as long.
const POLICY_STEP_BYTES: u64 = 1 << 20;
/// A follow that has reached the log's end lets entries gather for this long, so that they come in full pages.
const REST: Duration = Duration::from_millis(500);

#[derive(Clone, Debug)]
pub struct Archiver {
    pub client: Client,
    pub access: Access,
    pub store: Store,
    pub follow: bool,
    /// A part is stored once it holds this much, or twice the policy if that is more.
    pub part_bytes: u64,
    /// In a follow, a smaller part is stored once it is this old.
    pub part_age: Duration,
    pub keep: Option<Keep>,
}

#[derive(Clone, Copy, Debug)]
pub enum Event {
    /// The archive was found to reach this entry, or begins after it.
    Opened(Seq),
    Stored(Part),
    Trimmed {
        floor: Seq,
    },
}

/// The entries of the next part.
#[derive(Default)]
struct Gathered {
    pages: Vec<Arc<Page>>,
    bytes: u64,
    since: Option<Instant>,
    /// As of the last part.
    policy_bytes: u64,
}

/// Where a run goes on.
struct Opening {
    cursor: Cursor,
    /// The read from there, if that is the floor. In a log that ages steadily, no later read could begin there.
    reader: Option<Reader>,
    trims: Trims,
    /// Whether this era's row has its start.
    has_start: bool,
}

/// The entries from `from` on that a row lacks, though it has later ones.
fn holes(parts: &[Part], from: Seq) -> Vec<RangeInclusive<Seq>> {
    let (mut parts, mut next, mut holes) = (parts.to_vec(), from, Vec::new());
    parts.sort_unstable_by_key(|part| part.first);
    for part in parts {
        holes.extend((part.first > next).then(|| next..=part.first - 1));
        next = next.max(part.last.saturating_add(1));
    }
    holes
}

impl Archiver {
    /// Goes on from wherever the archive ends. After an error that [may pass](Error::may_pass), call it again.
    pub async fn run(&self, report: impl Fn(Event)) -> Result<(), Error> {
        loop {
            match (Self { store: self.store.pinned()?, ..self.clone() }).run_once(&report).await {
                // Another archiver may have stored those entries, which the next start finds out.
                Err(Error::Live(ExportError::Read(ReadError::Trimmed { .. }))) => sleep(REST).await,
                Err(
                    Error::Recovered
                    | Error::Live(ExportError::Read(ReadError::Diverged { recovery: Some(_), .. })),
                ) => {}
                ended => return ended,
            }
        }
    }

    async fn run_once(&self, report: impl Fn(Event)) -> Result<(), Error> {
        let Opening { cursor, reader, mut trims, mut has_start } = self.open(&report).await?;
        report(Event::Opened(cursor.seq));
        let ((cut, mut to_store), (stored, mut to_trim)) =
            (mpsc::channel::<(Part, Bytes)>(1), mpsc::unbounded_channel());
        let report = &report;
        let storing = async move {
            while let Some((part, file)) = to_store.recv().await {
                self.store.put(part, file).await?;
                if !std::mem::replace(&mut has_start, true) {
                    self.store.put_start(part.era, part.first).await?;
                }
                report(Event::Stored(part));
                _ = stored.send(part);
            }
            Ok::<_, Error>(())
        };
        let trimming = async move {
            let Some(keep) = &self.keep else { return Ok(()) };
            loop {
                if let Some(floor) = trims.trim(self, keep).await? {
                    report(Event::Trimmed { floor });
                }
                if self.follow && !trims.parts.is_empty() {
                    trims.claim(self, keep).await?;
                }
                if to_trim.recv_many(&mut trims.parts, usize::MAX).await == 0 {
                    return trims.claim(self, keep).await;
                }
            }
        };
        // What was fetched before a read failed is still stored.
        tokio::try_join!(async { Ok(self.fetch(cursor, reader, cut).await) }, storing, trimming)?.0
    }

    pub(crate) fn read(&self) -> Read {
        Read { access: self.access.clone(), ..Read::new(self.store.ns) }
    }

    /// All that the live log keeps. An export holds the node's word for the floor against the policy.
    async fn kept(&self) -> Result<Export, Error> {
        Ok(self.client.export(self.store.ns, self.access.clone(), None, None).await?)
    }

    async fn open(&self, report: impl Fn(Event)) -> Result<Opening, Error> {
        let (claim, is_unclaimed) = self.claim().await?;
        let Export { era, first: mut floor, last: mut size, .. } = self.kept().await?;
        let starts = self.store.starts().await?;
        if starts.latest_era() > Some(era) {
            let why = "the archive is of a later era than the node's log: use another node";
            return Err(ExportError::Unsettled(why.into()).into());
        }
        let mut first = starts.of(era);
        let mut parts = self.store.parts_from(era, first.map_or(0, |_| floor - 1)).await?;
        let mut reader = None;
        if parts.is_empty() && first.is_none() {
            let live = reader.insert(self.client.read(self.read().start(Start::Earliest)).await?);
            let start = live.cursor();
            if start.era != era {
                return Err(Error::Recovered);
            } else if start.seq >= floor && start.seq >= self.kept().await?.first {
                let why = "the node names a floor that the policy does not show: use another node";
                return Err(ExportError::Unsettled(why.into()).into());
            }
            (floor, size) = (start.seq + 1, live.head().item.size);
        }
        if parts.is_empty() && first.is_none_or(|first| first < floor) {
            self.check_reaches(&starts, era, floor, reader.as_mut().map(Reader::cursor)).await?;
        }
        if first.is_none() {
            // An earlier run stopped just after its first part, or there is nothing to store yet.
            first = parts.iter().map(|part| part.first).min().or((floor > size).then_some(floor));
            if let Some(first) = first {
                self.store.put_start(era, first).await?;
            }
        }
        let (first_owed, has_start) = (first.unwrap_or(floor), first.is_some());
        let fillable = holes(&parts, floor.max(first_owed));
        for hole in &fillable {
            parts.extend(self.fill(hole.clone(), era, floor, &report).await?);
        }
        let is_cut_at_floor = floor > first_owed && parts.iter().all(|part| part.first >= floor);
        if !fillable.is_empty() || (is_cut_at_floor && self.keep.is_some()) {
            // The oldest parts may have been moved away, but a hole after one that remains is a loss.
            let is_loss = |hole: &RangeInclusive<Seq>| match fillable.first() {
                Some(filled) => hole.end() + 1 >= *filled.start(),
                None => hole.end() + 1 == floor && *hole.start() > first_owed,
            };
            let left = holes(&self.store.parts_from(era, 0).await?, first_owed);
            if let Some(hole) = left.into_iter().find(is_loss) {
                return Err(Error::Overtaken { first: *hole.start(), last: *hole.end() });
            }
        }
        parts.sort_unstable();
        // No era gives a number twice, so the last part need not be fetched. It may be in cold storage.
        let cursor = Cursor::bare(self.store.ns, parts.last().map_or(floor - 1, |part| part.last), era);
        parts.retain(|part| part.last >= floor);
        Ok(Opening { cursor, reader, trims: Trims { era, floor, parts, claim, is_unclaimed }, has_start })
    }

    /// Stores what the live log still has of a hole, and returns those parts.
    async fn fill(
        &self,
        hole: RangeInclusive<Seq>,
        era: Era,
        floor: Seq,
        report: impl Fn(Event),
    ) -> Result<Vec<Part>, Error> {
        let mut cursor = Cursor::bare(self.store.ns, hole.start() - 1, era);
        let from = if *hole.start() == floor { Start::Earliest } else { Start::After(cursor) };
        let reader = self.client.read(self.read().start(from).to(*hole.end())).await?;
        let ((cut, mut to_store), mut stored) = (mpsc::channel::<(Part, Bytes)>(1), Vec::new());
        let fetching = async move {
            let mut gathered = Gathered::default();
            let ended = self.fetch_to_end(&mut cursor, Some(reader), &mut gathered, &cut).await?;
            self.cut(&mut gathered, &cut).await.map(|()| ended)
        };
        let storing = async {
            while let Some((part, file)) = to_store.recv().await {
                self.store.put(part, file).await?;
                report(Event::Stored(part));
                stored.push(part);
            }
            Ok(())
        };
        tokio::try_join!(fetching, storing)?.0?;
        Ok(stored)
    }

    /// Checks that the archive has the live log's own entries up to its `floor`, though no part of this `era` does.
    /// `live` is the place there, if a read has begun at it.
    async fn check_reaches(
        &self,
        starts: &Starts,
        era: Era,
        floor: Seq,
        live: Option<Cursor>,
    ) -> Result<(), Error> {
        let last = floor - 1;
        let Some((row, _)) = starts.row_of(last) else { return Ok(()) };
        let parts = self.store.parts_from(row, last).await?;
        if row == era || parts.is_empty() {
            let archived = self.store.parts_from(row, 0).await?;
            let first =
                archived.last().map_or(starts.of(row).unwrap_or(1), |part| part.last.saturating_add(1));
            // Another archiver may have stored them since.
            let trimmed = || ReadError::Trimmed { floor }.into();
            return Err(if first > last { trimmed() } else { Error::Overtaken { first, last } });
        }
        let cursor = Walk::after(&self.store, last, parts).await?;
        if let Some(root) = live.and_then(|live| live.root) {
            return if cursor.root == Some(root) { Ok(()) } else { Err(Error::OtherHistory { last }) };
        }
        let compare = async {
            let mut live = self.client.read(self.read().start(Start::After(cursor)).to(floor)).await?;
            Ok(live.next_batch().await.transpose().map(drop)?)
        };
        compare.await.map_err(other_history(last))
    }

    async fn fetch(
        &self,
        mut cursor: Cursor,
        mut reader: Option<Reader>,
        cut: mpsc::Sender<(Part, Bytes)>,
    ) -> Result<(), Error> {
        let mut gathered = Gathered::default();
        let ended = loop {
            match self.fetch_to_end(&mut cursor, reader.take(), &mut gathered, &cut).await? {
                Ok(()) if self.follow => {}
                ended => break ended,
            }
            let steps = u32::try_from(gathered.policy_bytes / POLICY_STEP_BYTES).unwrap_or(u32::MAX);
            let age = self.part_age.saturating_mul(steps.saturating_add(1));
            let left = gathered.since.map_or(Duration::MAX, |since| age.saturating_sub(since.elapsed()));
            if timeout(left, self.await_more(cursor)).await.is_err() {
                self.cut(&mut gathered, &cut).await?;
            }
        };
        match ended {
            Ok(()) => self.cut(&mut gathered, &cut).await,
            // These may be the last copies of the entries in hand.
            Err(error @ (ReadError::Trimmed { .. } | ReadError::Deleted { .. })) => {
                self.cut(&mut gathered, &cut).await.and(Err(error.into()))
            }
            Err(error) => Err(error.into()),
        }
    }

    /// The inner error is the read's.
    async fn fetch_to_end(
        &self,
        cursor: &mut Cursor,
        opened: Option<Reader>,
        gathered: &mut Gathered,
        cut: &mpsc::Sender<(Part, Bytes)>,
    ) -> Result<Result<(), ReadError>, Error> {
        let opened = match opened {
            Some(reader) => Ok(reader),
            None => self.client.read(self.read().start(Start::After(*cursor))).await,
        };
        let mut reader = match opened {
            Ok(reader) => reader,
            Err(error) => return Ok(Err(error)),
        };
        if reader.head().certificate.statement.era() != cursor.era {
            return Err(Error::Recovered);
        }
        let ended = loop {
            let page = match reader.next_batch().await.transpose() {
                Ok(Some(batch)) => batch.page,
                ended => break ended.map(drop),
            };
            if page.head.certificate.statement.era() != cursor.era {
                return Err(Error::Recovered);
            }
            gathered.since.get_or_insert_with(Instant::now);
            gathered.bytes += page.payload_bytes() as u64;
            gathered.pages.push(page);
            if gathered.bytes >= self.part_bytes.max(2 * gathered.policy_bytes) {
                self.cut(gathered, cut).await?;
            }
        };
        *cursor = Cursor { era: cursor.era, ..reader.cursor() };
        Ok(ended)
    }

    /// Returns once a read from `cursor` would give entries, or an error.
    async fn await_more(&self, cursor: Cursor) {
        sleep(REST).await;
        if let Ok(mut follow) =
            self.client.read(self.read().start(Start::After(cursor)).to(cursor.seq + 1).follow()).await
        {
            follow.next_batch().await;
        }
    }

    async fn cut(&self, gathered: &mut Gathered, cut: &mpsc::Sender<(Part, Bytes)>) -> Result<(), Error> {
        let Some(part) = Part::of(&gathered.pages) else { return Ok(()) };
        let (file, policy_bytes) = self.client.export_pages(self.access.clone(), &gathered.pages).await?;
        *gathered = Gathered { policy_bytes: policy_bytes as u64, ..Gathered::default() };
        // The receiver ends only with an error that ends this too.
        _ = cut.send((part, file.into())).await;
        Ok(())
    }
}
