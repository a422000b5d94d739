//! The task behind a [`super::Worker`]: it keeps the lease, claims what is due, and hands out batches.
//!
//! It writes one record at a time and reads it back before it goes on, so the ledger alone says what it holds.
//! It changes its claim only between batches, so workers that stay alive never get the same entry.

use super::ledger::{Ledger, PLACES_PER_RECORD, Record};
use super::{Claim, Group, GroupError, Shares};
use crate::app_reader::{AppBatch, AppReader, Turn};
use crate::{client::Client, reader::Reader};
use keelway_format::{Change, Entry, Hash, NsId, Refusal, Seq, Time};
use keelway_protocol::{Batch, Cursor, Doubt, Draft, Outcome, Read, ReadError, Start, resumption};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

const RENEWALS_PER_LEASE: u32 = 3;
const LEAST_PAUSE: Duration = Duration::from_millis(50);
/// The log is cut back to a snapshot once it is this large and twice as large as that, and at most once in so many leases.
const SNAPSHOT_AFTER_BYTES: usize = 1 << 20;
const LEASES_PER_SNAPSHOT: u32 = 6;
/// About what an entry takes beside its payload, and a place within one.
const ENTRY_BYTES: usize = 200;
const PLACE_BYTES: usize = 140;

pub(super) enum Ask {
    Next,
    Resume(Vec<Cursor>),
    Commit(oneshot::Sender<()>),
}

/// A group's ledger, and the read that feeds it.
pub(super) struct Log {
    pub ledger: Ledger,
    /// The latest log time that it has seen.
    pub time: Time,
    reader: Reader,
    bytes_since_snapshot: usize,
}

fn record_of(entry: &Entry) -> Option<Record> {
    serde_json::from_slice(entry.write.payload()?).ok()
}

impl Log {
    /// Reads up to the present head.
    pub async fn open(client: &Client, read: Read) -> Result<Self, GroupError> {
        let mut last_floor = None;
        loop {
            let mut reader = client.read(read.clone().start(Start::Earliest)).await?;
            // A read's head can be older than the trim that moved its start, but not twice for one floor.
            let is_new_floor = last_floor.replace(reader.cursor().seq) != last_floor;
            match Self::read_kept(reader).await {
                Err(GroupError::Trimmed) if is_new_floor => {}
                Err(GroupError::Read(ReadError::Trimmed { .. })) => {}
                opened => return opened,
            }
        }
    }

    async fn read_kept(mut reader: Reader) -> Result<Self, GroupError> {
        let (trimmed, size) = (reader.cursor().seq, reader.head().item.size);
        let mut log = Self {
            ledger: Ledger::default(),
            time: reader.head().item.time,
            reader,
            bytes_since_snapshot: 0,
        };
        if trimmed > 0 {
            // The snapshot lies between the floor and the trim that set it.
            let (mut early, trim) =
                (Vec::new(), keelway_format::Action::change(Change::Trim { floor: trimmed + 1 }));
            let mut is_whole = trimmed >= size;
            while !is_whole {
                let entries = log.next_batch().await?.entries;
                is_whole = entries.iter().any(|entry| entry.seq >= size || entry.write.body.action == trim);
                early.extend(entries);
            }
            let records = Vec::from_iter(early.iter().filter_map(record_of));
            log.ledger = Ledger::restore(trimmed, records.iter()).ok_or(GroupError::Trimmed)?;
            log.take(&early);
        }
        while log.ledger.seq < size {
            let batch = log.next_batch().await?;
            log.take(&batch.entries);
        }
        Ok(log)
    }

    async fn next_batch(&mut self) -> Result<Batch, ReadError> {
        self.reader.next_batch().await.unwrap_or(Err(ReadError::Stopped))
    }

    fn take(&mut self, entries: &[Entry]) {
        for entry in entries {
            let record = record_of(entry);
            self.bytes_since_snapshot = match record {
                Some(Record::Snapshot { .. }) => 0,
                _ => {
                    self.bytes_since_snapshot
                        + ENTRY_BYTES
                        + entry.write.payload().map_or(0, |bytes| bytes.len())
                }
            };
            self.ledger.era = resumption(entry).map_or(self.ledger.era, |(era, _)| era);
            self.time = self.time.max(entry.time);
            self.ledger.take(entry.seq, entry.time, record);
        }
    }
}

/// How far the worker has come with a claim.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// The caller has yet to give its places.
    Claimed,
    Reading,
    /// Its reads have all ended.
    Done,
}

pub(super) struct Seat {
    client: Client,
    group: Group,
    ns: NsId,
    worker: String,
    log: Log,
    reader: AppReader,
    gives: mpsc::UnboundedSender<Result<Turn, GroupError>>,
    /// The claim that `reader` is set for.
    serving: Option<(Claim, Stage)>,
    /// Whether the caller waits for a turn. It then has no batch in hand.
    is_wanted: bool,
    /// The places after the batch that the caller has in hand.
    in_hand: Vec<Cursor>,
    /// The places that are committed, and not in the log yet.
    unsaved: BTreeMap<NsId, Cursor>,
    /// Its first claim's entry.
    joined: Option<Seq>,
    renew_at: Instant,
    snapshot_at: Instant,
}

impl Seat {
    pub fn new(
        client: Client,
        group: Group,
        log: Log,
        reader: AppReader,
        gives: mpsc::UnboundedSender<Result<Turn, GroupError>>,
    ) -> Self {
        Self {
            ns: group.id(&client),
            client,
            group,
            worker: format!("w{:.15}", Hash(crate::entropy())),
            log,
            reader,
            gives,
            serving: None,
            is_wanted: false,
            in_hand: Vec::new(),
            unsaved: BTreeMap::new(),
            joined: None,
            renew_at: Instant::now(),
            snapshot_at: Instant::now(),
        }
    }

    pub async fn run(mut self, mut asks: mpsc::UnboundedReceiver<Ask>) {
        let result = self.serve(&mut asks).await;
        // If these are not saved, its lease runs out instead.
        if !matches!(result, Err(GroupError::Write(_))) && self.log.ledger.claim(&self.worker).is_some() {
            self.group.follow = false;
            if self.unsaved.is_empty() || self.save().await.is_ok() {
                let _ = self.post(&Record::Leave { worker: self.worker.clone() }).await;
            }
        }
        result.err().into_iter().for_each(|error| drop(self.gives.send(Err(error))));
    }

    async fn serve(&mut self, asks: &mut mpsc::UnboundedReceiver<Ask>) -> Result<(), GroupError> {
        while !asks.is_closed() {
            let (ledger, claim) = (&self.log.ledger, self.log.ledger.claim(&self.worker));
            let stage = self.serving.filter(|(served, _)| Some(*served) == claim).map(|(_, stage)| stage);
            let due = ledger.due(&self.worker);
            let is_over = !self.group.follow && self.joined.is_some_and(|at| ledger.is_done_since(at));
            match (claim.filter(|claim| claim.shares == due), stage) {
                (_, Some(_)) if Instant::now() >= self.renew_at => self.save().await?,
                _ if !self.is_wanted => self.wait(asks, stage).await?,
                _ if is_over => break,
                (None, _) => self.claim(due).await?,
                (Some(claim), None | Some(Stage::Claimed)) => self.take_up(claim),
                _ => self.wait(asks, stage).await?,
            }
        }
        Ok(())
    }

    /// Waits for one event. A worker that was frozen past its renewal hands out nothing before it has renewed.
    async fn wait(
        &mut self,
        asks: &mut mpsc::UnboundedReceiver<Ask>,
        stage: Option<Stage>,
    ) -> Result<(), GroupError> {
        tokio::select! {
            biased;
            ask = asks.recv() => match ask {
                Some(Ask::Next) => {
                    self.commit().await?;
                    self.is_wanted = true;
                }
                Some(Ask::Commit(done)) => {
                    self.commit().await?;
                    let _ = done.send(());
                }
                Some(Ask::Resume(places)) => self.resume(places),
                None => {}
            },
            () = tokio::time::sleep_until(self.renew_at), if stage.is_some() => {}
            batch = self.log.next_batch() => self.hear(batch).await?,
            turn = self.reader.next(), if self.is_wanted && stage == Some(Stage::Reading) => match turn.transpose()? {
                Some(Turn::Entries(batch)) => {
                    self.in_hand.clone_from(&batch.cursors);
                    self.give(Turn::Entries(AppBatch { claim: self.serving.map(|(claim, _)| claim), ..batch }));
                }
                // With no others to go on with, that is the worker's end.
                Some(Turn::Failed(_, error)) if !self.group.is_app => return Err(error.into()),
                Some(turn) => self.give(turn),
                None => {
                    self.serving = self.serving.map(|(claim, _)| (claim, Stage::Done));
                    self.renew_at = Instant::now();
                }
            },
        }
        Ok(())
    }

    fn give(&mut self, turn: Turn) {
        self.is_wanted = false;
        drop(self.gives.send(Ok(turn)));
    }

    async fn hear(&mut self, batch: Result<Batch, ReadError>) -> Result<(), GroupError> {
        match batch {
            Err(ReadError::Trimmed { .. }) => {
                self.log = Log::open(&self.client, self.group.read(self.ns).follow()).await?
            }
            batch => self.log.take(&batch?.entries),
        }
        Ok(())
    }

    async fn claim(&mut self, shares: Shares) -> Result<(), GroupError> {
        if !self.unsaved.is_empty() {
            return self.save().await;
        }
        let lease_ms = self.group.lease.as_millis() as u32;
        let seq = self.post(&Record::Claim { worker: self.worker.clone(), lease_ms, shares }).await?;
        self.joined.get_or_insert(seq);
        Ok(())
    }

    fn take_up(&mut self, claim: Claim) {
        self.unsaved.clear();
        self.serving = Some((claim, Stage::Claimed));
        if self.group.own_places && claim.shares != Shares::NONE {
            self.give(Turn::Claimed(claim));
        } else {
            self.resume(self.log.ledger.places().collect());
        }
    }

    fn resume(&mut self, places: Vec<Cursor>) {
        if let Some((claim, stage @ Stage::Claimed)) = &mut self.serving {
            *stage = Stage::Reading;
            self.reader.seek(claim.shares, places);
            let differing =
                self.reader.cursors().filter(|cursor| self.log.ledger.place(cursor.ns) != Some(*cursor));
            self.unsaved = differing.map(|cursor| (cursor.ns, cursor)).collect();
        }
    }

    async fn commit(&mut self) -> Result<(), GroupError> {
        self.unsaved.extend(self.in_hand.drain(..).map(|cursor| (cursor.ns, cursor)));
        if self.group.own_places || self.unsaved.is_empty() { Ok(()) } else { self.save().await }
    }

    /// Renews the lease, with the places that have moved.
    async fn save(&mut self) -> Result<(), GroupError> {
        let Some((Claim { fence, .. }, stage)) = self.serving else { return Ok(()) };
        let mut unsaved = std::mem::take(&mut self.unsaved).into_values();
        loop {
            let places = unsaved.by_ref().take(PLACES_PER_RECORD).collect();
            let is_last = unsaved.len() == 0;
            let done = is_last && (self.group.follow || stage == Stage::Done);
            self.post(&Record::Save { worker: self.worker.clone(), fence, places, done }).await?;
            if is_last {
                self.shorten_log();
                return Ok(());
            }
        }
    }

    /// It runs beside the worker. If any of it fails, the log only stays longer.
    fn shorten_log(&mut self) {
        let ledger = &self.log.ledger;
        let is_long = self.log.bytes_since_snapshot
            >= SNAPSHOT_AFTER_BYTES.max(2 * PLACE_BYTES * ledger.places().len());
        if !(is_long && ledger.is_first(&self.worker) && Instant::now() >= self.snapshot_at) {
            return;
        }
        self.snapshot_at = Instant::now() + LEASES_PER_SNAPSHOT * self.group.lease;
        let (client, ns, key, parts, floor) =
            (self.client.clone(), self.ns, self.group.key.clone(), ledger.snapshot(), ledger.seq + 1);
        // Whoever waits for the worker to leave waits for this too.
        let gives = self.gives.clone();
        tokio::spawn(async move {
            let _gives = gives;
            for part in parts {
                client.send(Draft::shared(ns, key.clone(), part.action())).await.saved()?;
            }
            client.change(ns, &key, Change::Trim { floor }).await.saved()
        });
    }

    /// Saves a record, and reads the log up to it. A follow waits out any outage.
    async fn post(&mut self, record: &Record) -> Result<Seq, GroupError> {
        let pause = self.group.lease / RENEWALS_PER_LEASE;
        let (seq, sent_at) = loop {
            let sent_at = Instant::now();
            match self
                .client
                .send(Draft::shared(self.ns, self.group.key.clone(), record.action()))
                .await
                .outcome
            {
                Outcome::Saved(seq) => break (seq, sent_at),
                Outcome::Refused(Refusal::Expired { .. }) => {}
                Outcome::Unknown(doubt)
                    if self.group.follow && doubt != Doubt::Stopped && !self.gives.is_closed() =>
                {
                    tokio::time::sleep_until(sent_at + pause).await
                }
                other => return Err(other.into()),
            }
        };
        while self.log.ledger.seq < seq {
            let batch = self.log.next_batch().await;
            self.hear(batch).await?;
        }
        // On a slow link there must still be time for work between two renewals.
        self.renew_at = (sent_at + pause).max(Instant::now() + pause / 4);
        // Only an entry shows that a lease has ended.
        if let Some(end) = self.log.ledger.first_end_beside(&self.worker) {
            let wait = Duration::from_millis(end.0.saturating_sub(self.log.time.0)) + LEAST_PAUSE;
            self.renew_at = self.renew_at.min(Instant::now() + wait);
        }
        Ok(seq)
    }
}
