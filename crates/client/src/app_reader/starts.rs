//! Where a consumer starts in each namespace, and whether it can go on from a place.
//!
//! A consumer begins once, and then gets a place in every namespace that is listed. So a missing place has one
//! meaning: the namespace came later, and all of it is owed.

use crate::client::Client;
use futures::{StreamExt, TryStreamExt, stream};
use keelway_format::{Certified, Entry, Era, Head, NsId, Retention, Seq, Time};
use keelway_log::Eras;
use keelway_protocol::{Access, Answer, Cursor, Lineage, Question, Read, ReadError, Recovery, Start};

/// How many namespaces are looked at at once.
pub(crate) const LOOKS_IN_FLIGHT: usize = 1024;
/// Looks share one budget. Callers number their groups of reads from 0, and readers of apps have the upper half.
const LOOKS_GROUP: u32 = u32::MAX / 2;
/// No namespace is longer. It is the largest number that JavaScript holds exactly.
pub(crate) const ANY_SIZE: Seq = (1 << 53) - 1;

/// How far a start may still move before its first entry is given.
#[derive(Clone, Copy)]
pub(crate) enum Leeway {
    /// Past trimmed entries up to this one, which are older than the consumer. A log that ages steadily needs that.
    Older(Seq),
    /// To where `Last` or `Next` was at this time, in a namespace that could not be read. Trimmed entries count as older,
    /// unless the search `is_late` and left to a later read.
    AsOf { time: Time, has_last: bool, is_late: bool },
}

/// The `Resume` of a group's own log, which may have lost commits.
#[derive(Clone, Copy, Default)]
pub(crate) struct Resumed {
    pub era: Era,
    /// A namespace that was created up to this time may replace one that was lost whole, with its place.
    pub time: u64,
}

impl Client {
    /// Where `read.from` is now in each of these. `now` is a log time from just before.
    ///
    /// A consumer that `has_run` under 0.5.0 stored no starts. It lacks a place in an older namespace only if all of that
    /// had aged out, so all of any other is owed.
    pub(crate) async fn starts(
        &self,
        read: &Read,
        namespaces: Vec<NsId>,
        now: Time,
        has_run: bool,
    ) -> Result<Vec<(Cursor, Leeway)>, ReadError> {
        let starts = stream::iter(namespaces).map(|ns| async move {
            let start = async {
                let (cursor, size) = self.start_of(Read { ns, ..read.clone() }).await?;
                let is_new =
                    has_run && cursor.seq < size && (cursor.seq == 0 || !self.has_aged(ns, read).await?);
                Ok(if is_new { (Cursor { seq: 0, ..cursor }, 0) } else { (cursor, size) })
            };
            let leeway = match start.await {
                Ok((cursor, size)) => return Ok((cursor, Leeway::Older(size))),
                Err(ReadError::Stopped) => return Err(ReadError::Stopped),
                Err(ReadError::Timeout(_) | ReadError::NotReader | ReadError::Frozen { .. })
                    if let (Start::Earliest, Some(Time(since @ 1..))) = (read.from, read.since) =>
                {
                    Leeway::AsOf { time: Time(since - 1), has_last: false, is_late: false }
                }
                Err(ReadError::Timeout(_)) if read.from != Start::Earliest => {
                    Leeway::AsOf { time: now, has_last: read.from != Start::Next, is_late: false }
                }
                // One that does not exist yet will all be new, and its read reports any other trouble.
                Err(_) => Leeway::Older(0),
            };
            Ok((Cursor::bare(ns, 0, 0), leeway))
        });
        starts.buffer_unordered(LOOKS_IN_FLIGHT).try_collect().await
    }

    /// Whether it has ever had a limit on age.
    async fn has_aged(&self, ns: NsId, read: &Read) -> Result<bool, ReadError> {
        let policy = self.brief_policy(ns, read.access.clone()).await?;
        let changes = policy.entries.iter().flat_map(|entry| entry.write.body.action.changes());
        Ok(changes
            .filter_map(|change| Retention::default().after(change))
            .any(|set| set.max_age_ms.is_some()))
    }

    /// The start, and the namespace's size.
    async fn start_of(&self, read: Read) -> Result<(Cursor, Seq), ReadError> {
        let (ns, mut trimmed) = (read.ns, 0);
        let mut head = match read.from {
            Start::Earliest => self.look(&read, Start::At(1)).await.map(|(head, _)| head),
            _ => self.head(ns, read.access.clone()).await,
        };
        if let Err(ReadError::Trimmed { floor }) = head {
            (trimmed, head) = (floor.saturating_sub(1), self.head(ns, read.access.clone()).await);
        }
        if let Err(ReadError::NotReader | ReadError::Frozen { .. }) = head
            && let Answer::Head(any) = self.ask(ns, Access::Public, Question::AnyHead).await?
        {
            head = Ok(any);
        }
        let head = head?;
        if read.from == Start::LastData || (read.from == Start::Earliest && read.since.is_some()) {
            match self
                .read(Read { follow: false, latest: None, group: Some(LOOKS_GROUP), ..read.clone() })
                .await
            {
                Ok(mut reader) => {
                    return Ok((Cursor { root: None, ..reader.cursor() }, reader.head().item.size));
                }
                Err(ReadError::NotReader | ReadError::Frozen { .. }) if read.from == Start::LastData => {}
                Err(error) => return Err(error),
            }
        }
        let (Head { size, root, .. }, era) = (head.item, head.certificate.statement.era());
        let cursor = match read.from {
            Start::Next if size > 0 => Cursor { root: Some(root), ..Cursor::bare(ns, size, era) },
            Start::Last | Start::LastData => Cursor::bare(ns, size.saturating_sub(1), era),
            _ => Cursor::bare(ns, trimmed.min(size), era),
        };
        Ok((cursor, size))
    }

    /// A head, and the first entry from a fixed start. A start that is trimmed or has diverged shows only with that.
    pub(crate) async fn look(
        &self,
        read: &Read,
        from: Start,
    ) -> Result<(Certified<Head>, Option<Entry>), ReadError> {
        let first = match from {
            Start::At(seq) => seq,
            Start::After(cursor) => cursor.seq.saturating_add(1),
            Start::Earliest | Start::Last | Start::LastData | Start::Next => {
                unreachable!("the start is fixed")
            }
        };
        let one = Read {
            access: read.access.clone(),
            timeout: read.timeout,
            group: Some(LOOKS_GROUP),
            ..Read::new(read.ns)
        };
        let mut reader = self.read(one.start(from).to(first)).await?;
        let batch = reader.next_batch().await.transpose()?;
        Ok((reader.head().clone(), batch.and_then(|batch| batch.entries.into_iter().next())))
    }

    /// Fails if a trim or a recovery has passed a read's start, without waiting for new entries.
    #[doc(hidden)]
    pub async fn check_start(&self, read: &Read) -> Result<(), ReadError> {
        if let Start::At(_) | Start::After(_) = read.from {
            self.look(read, read.from).await?;
        }
        Ok(())
    }

    /// How many entries a namespace had at a time. Trimmed ones count as that old.
    pub(super) async fn size_at(&self, read: &Read, time: Time) -> Result<Seq, ReadError> {
        let (mut least, mut most) = (0, self.head(read.ns, read.access.clone()).await?.item.size);
        while least < most {
            let middle = most - (most - least) / 2;
            match self.look(read, Start::At(middle)).await {
                Ok((_, Some(entry))) if entry.time <= time => least = middle,
                Err(ReadError::Trimmed { .. }) => least = middle,
                Ok(_) => most = middle - 1,
                Err(error) => return Err(error),
            }
        }
        Ok(least)
    }

    /// Fails if a recovery may have taken entries after this place together with the commits that passed them.
    /// Their numbers would then be given again, with other contents.
    pub(crate) async fn check_not_rewound(
        &self,
        read: &Read,
        place: Cursor,
        resumed: Resumed,
    ) -> Result<(), ReadError> {
        if place.era >= resumed.era {
            return Ok(());
        }
        let (head, _) = self.look(read, Start::After(place)).await?;
        if head.certificate.statement.era() <= place.era {
            return Ok(());
        }
        let policy = self.brief_policy(place.ns, read.access.clone()).await?;
        if policy.entries.first().is_some_and(|created| created.time.0 > resumed.time) {
            return Ok(());
        }
        let era = policy.head.certificate.statement.era();
        let cursor = Cursor { era, lineage: Lineage::of(&Eras::of(&policy.entries), place.seq), ..place };
        let recovery =
            self.trust().decree(era).map(|decree| Recovery { decree, kept: place.seq, cursor }.into());
        Err(ReadError::Diverged { at: place.seq, recovery })
    }
}
