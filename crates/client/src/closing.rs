//! Watching a namespace's closing time, and its close.

use crate::{Client, Reader};
use keelway_format::{Entry, Era, Head, NsId, Seq, Time};
use keelway_log::{ClosingBounds, ClosingState, Eras, PolicyTrail};
use keelway_protocol::{Access, Cursor, Lineage, Read, ReadError, Start};
use std::time::{Duration, UNIX_EPOCH};
use tokio::time::Instant;

/// The shortest and the longest pause between two questions whether the closing time has come.
const ASK_AFTER_MS: (u64, u64) = (20, 5_000);
/// The pause after a question that got no head.
const RETRY_MS: u64 = 500;

/// What is known of one namespace's close. All of it comes from certified entries and heads.
#[derive(Debug)]
pub struct ClosingWatch {
    client: Client,
    /// It starts after the first head.
    read: Read,
    bounds: ClosingBounds,
    follow: Option<Reader>,
    /// A time that the log had reached at some moment.
    reached: (Time, Instant),
    ask_from: Instant,
    /// Its last data as of its first head, if the time of that counts.
    last_data: Option<Stamp>,
}

/// What is known of a data entry's time. It outlasts the entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Stamp {
    pub seq: Seq,
    /// That in which it was read.
    pub era: Era,
    /// The entry is stamped no later than this.
    pub time: Time,
    pub is_exact: bool,
}

impl Client {
    /// When a namespace closes, with the extensions so far, and whether it has.
    pub async fn closing(&self, ns: NsId, access: Access) -> Result<ClosingWatch, ReadError> {
        self.closing_with(ns, access, None).await
    }

    /// As [`Client::closing`], for a caller that has seen some data.
    pub(crate) async fn closing_with(
        &self,
        ns: NsId,
        access: Access,
        known: Option<Stamp>,
    ) -> Result<ClosingWatch, ReadError> {
        let policy = self.brief_policy(ns, access.clone()).await?;
        let era = policy.head.certificate.statement.era();
        self.survey(&policy.entries, policy.head.item, era, access, known).await
    }

    /// As [`Client::closing`], as of a trail's head.
    pub async fn closing_at(&self, trail: &PolicyTrail, access: Access) -> Result<ClosingWatch, ReadError> {
        let head = trail.head().filter(|head| head.size > 0).ok_or(ReadError::NotFound)?;
        self.survey(trail.entries(), head, trail.era(), access, None).await
    }

    async fn survey(
        &self,
        policy: &[Entry],
        head: Head,
        era: Era,
        access: Access,
        known: Option<Stamp>,
    ) -> Result<ClosingWatch, ReadError> {
        let (mut bounds, began) = (ClosingBounds::new(policy, &head, era), Instant::now());
        let read = Read { access, ..Read::new(head.ns) };
        let mut last_data = bounds.unread().map(|seq| {
            let known = known.filter(|known| (known.seq, known.era) == (seq, era));
            known.unwrap_or(Stamp { seq, era, time: head.time, is_exact: false })
        });
        if let Some(Stamp { time, is_exact: true, .. }) = last_data {
            bounds.learn(time, era);
        } else if let Some(Stamp { seq, time, is_exact, .. }) = &mut last_data {
            let seq = *seq;
            match async { self.read(read.clone().from(seq).to(seq)).await?.next_batch().await.transpose() }
                .await
            {
                Ok(Some(batch)) => {
                    bounds.learn(batch.entries[0].time, batch.page.head.certificate.statement.era());
                    if bounds.unread().is_none() {
                        (*time, *is_exact) = (batch.entries[0].time, true);
                    }
                }
                Ok(None) | Err(ReadError::Trimmed { .. } | ReadError::Deleted { .. }) => {
                    let later = self.head(head.ns, read.access.clone()).await?;
                    bounds.learn_dropped(&later.item, later.certificate.statement.era());
                    bounds.learn_before(*time);
                }
                Err(error) => return Err(error),
            }
        }
        let lineage = Lineage::of(&Eras::of(policy), head.size);
        let cursor = Cursor { ns: head.ns, seq: head.size, root: Some(head.root), era, lineage };
        let (read, reached) = (read.start(Start::After(cursor)).follow(), (head.time, began));
        Ok(ClosingWatch {
            client: self.clone(),
            read,
            bounds,
            follow: None,
            reached,
            ask_from: began,
            last_data,
        })
    }
}

impl ClosingWatch {
    pub fn state(&self) -> ClosingState {
        self.bounds.state()
    }

    /// The last entry of its first head, and how long after that the namespace is surely closed if no other comes.
    pub(crate) fn outlook(&self) -> (Seq, Option<u64>) {
        let Start::After(first) = self.read.from else { unreachable!("it starts after a head") };
        (first.seq, self.bounds.left_ms(self.bounds.now()))
    }

    pub(crate) fn last_data(&self) -> Option<Stamp> {
        self.last_data
    }

    pub(crate) fn had_closed(&self, time: Time) -> bool {
        self.bounds.had_closed(time)
    }

    /// Follows the namespace until its state changes. None if it had closed already.
    pub async fn changed(&mut self) -> Result<Option<ClosingState>, ReadError> {
        let before = self.state();
        if before.closed == Some(true) {
            self.follow = None;
            return Ok(None);
        }
        while self.state() == before {
            match self.step().await {
                // A watch that has begun waits through an outage, and for the owners.
                Err(error @ (ReadError::Timeout(_) | ReadError::Frozen { .. })) => {
                    if let ReadError::Frozen { era } = error {
                        self.bounds.see_era(era);
                    }
                    self.pause(RETRY_MS);
                }
                // The policy still has the entry that explains it.
                Err(ReadError::Trimmed { .. } | ReadError::Deleted { .. }) => {
                    self.follow = None;
                    *self = self.client.closing(self.read.ns, self.read.access.clone()).await?;
                    self.pause(RETRY_MS);
                }
                result => result?,
            }
        }
        Ok(Some(self.state()))
    }

    /// Takes in the next entries, or a head if the closing time may have come.
    async fn step(&mut self) -> Result<(), ReadError> {
        let left_ms = self.bounds.left_ms(self.reckoned_time().max(local_time())).unwrap_or(u64::MAX);
        let Some(follow) = &mut self.follow else {
            tokio::time::sleep_until(self.ask_from).await;
            self.follow = Some(self.client.read(self.read.clone()).await?);
            return Ok(());
        };
        // It looks at the clocks again now and then, since timers stand still while the machine sleeps.
        let until = Instant::now() + Duration::from_millis(left_ms.min(ASK_AFTER_MS.1));
        if let Ok(batch) = tokio::time::timeout_at(until.max(self.ask_from), follow.next_batch()).await {
            let batch = batch.unwrap_or(Err(ReadError::Stopped)).inspect_err(|_| self.follow = None)?;
            batch.entries.iter().for_each(|entry| self.bounds.see(entry));
            self.bounds.see_era(batch.page.head.certificate.statement.era());
        } else if left_ms <= ASK_AFTER_MS.1 {
            // No entry marks the close. A later head with no new entry proves it.
            let head = self.client.head(self.read.ns, self.read.access.clone()).await?;
            self.bounds.see_head(&head.item, head.certificate.statement.era());
            self.pause(self.bounds.left_ms(head.item.time).filter(|ms| *ms > 0).unwrap_or(RETRY_MS));
        }
        if self.bounds.now() > self.reckoned_time() {
            self.reached = (self.bounds.now(), Instant::now());
        }
        Ok(())
    }

    fn reckoned_time(&self) -> Time {
        self.reached.0.plus_ms(self.reached.1.elapsed().as_millis() as u64)
    }

    fn pause(&mut self, ms: u64) {
        self.ask_from = Instant::now() + Duration::from_millis(ms.clamp(ASK_AFTER_MS.0, ASK_AFTER_MS.1));
    }
}

/// It only says when to ask.
fn local_time() -> Time {
    Time(UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64)
}
