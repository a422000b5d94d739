//! The task behind a [`super::Worker`]: it keeps the lease, claims what is due, and hands out batches.
//!
//! It writes one record at a time and reads it back before it goes on, so the ledger alone says what it holds.
//! It changes its claim only between batches, so workers that stay alive never get the same entry.

use super::deaths::{self, Care, Trying};
use super::{Claim, Group, GroupError, Shares, Tries};
use super::{ledger::PLACES_PER_RECORD, log::Log, memos, record::Record, sieve::Sieve};
use crate::app::{History, Rank};
use crate::app_reader::{AppBatch, AppReader, DroppedData, Leeway, Piece, Rejection, Turn, can_pass};
use crate::client::Client;
use crate::places::Places;
use keelway_format::{Action, Change, Hash, NsId, Refusal, Seq};
use keelway_protocol::{Batch, Cursor, Doubt, Draft, Outcome, ReadError};
use std::collections::{BTreeMap, HashSet};
use std::time::Duration;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::Instant;

const RENEWALS_PER_LEASE: u32 = 3;
const LEAST_PAUSE: Duration = Duration::from_millis(50);
/// The log is cut back to a snapshot at most once in so many leases.
const LEASES_PER_SNAPSHOT: u32 = 6;
const UNKNOWN_ERROR: &str = "an earlier worker rejected it";

pub(super) enum Ask {
    Next,
    Resume(Vec<Cursor>),
    Commit,
    PutBack,
    Reject(Rejection),
    Spare,
    /// It is answered once the earlier ones are carried out.
    Flush(oneshot::Sender<()>),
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
    asks: mpsc::UnboundedReceiver<Ask>,
    gives: mpsc::UnboundedSender<Result<Turn, GroupError>>,
    held: watch::Sender<Option<Claim>>,
    /// The claim that `reader` is set for.
    serving: Option<(Claim, Stage)>,
    /// Whether the caller waits for a turn. It then has no batch in hand.
    is_wanted: bool,
    /// The places after the batch that the caller has in hand.
    in_hand: Vec<Cursor>,
    /// That batch, and those that have been read and come next.
    sieve: Sieve,
    /// Whether the caller has put a batch back. No start then moves past a trim, which may have taken that batch.
    has_put_back: bool,
    /// Whether the log names the last batch as one that this worker is trying.
    is_trying: bool,
    /// Whether the caller has taken any data under this claim.
    has_taken: bool,
    /// The places that are committed, and not in the log yet.
    unsaved: BTreeMap<NsId, Cursor>,
    /// Its first claim's entry.
    joined: Option<Seq>,
    /// Its last claim's.
    claimed_at: Seq,
    /// How many of the catalog's namespaces it knows the group to have places in.
    placed: usize,
    /// The same for the catalog's notes.
    noted: usize,
    renew_at: Instant,
    snapshot_at: Instant,
}

impl Seat {
    pub fn new(
        client: Client,
        group: Group,
        log: Log,
        reader: AppReader,
        asks: mpsc::UnboundedReceiver<Ask>,
        gives: mpsc::UnboundedSender<Result<Turn, GroupError>>,
    ) -> Self {
        Self {
            ns: group.id(&client),
            client,
            group,
            worker: format!("w{:.15}", Hash(crate::entropy())),
            log,
            reader,
            asks,
            gives,
            held: watch::Sender::new(None),
            serving: None,
            is_wanted: false,
            in_hand: Vec::new(),
            sieve: Sieve::default(),
            has_put_back: false,
            is_trying: false,
            has_taken: false,
            unsaved: BTreeMap::new(),
            joined: None,
            claimed_at: 0,
            placed: 0,
            noted: 0,
            renew_at: Instant::now(),
            snapshot_at: Instant::now(),
        }
    }

    /// The claim that the log last showed it to have.
    pub fn held(&self) -> watch::Receiver<Option<Claim>> {
        self.held.subscribe()
    }

    pub async fn run(mut self) {
        let mut result = self.serve().await;
        // The caller may have finished its batch while a record was on its way.
        while let Ok(ask) = self.asks.try_recv() {
            match ask {
                Ask::Next | Ask::Commit => self.take_back(),
                Ask::PutBack | Ask::Reject(_) => self.in_hand.clear(),
                Ask::Resume(_) | Ask::Spare | Ask::Flush(_) => {}
            }
        }
        // A record whose fate is unknown must be the last.
        if !matches!(result, Err(GroupError::Write(_))) && self.log.ledger.claim(&self.worker).is_some() {
            self.group.follow = false;
            let saved = if self.unsaved.is_empty() { Ok(()) } else { self.save().await };
            if saved.is_ok() {
                // If this is not saved, its lease runs out instead.
                let _ = self.post(&Record::Leave { worker: self.worker.clone() }).await;
            }
            result = result.and(saved);
        }
        result.err().into_iter().for_each(|error| drop(self.gives.send(Err(error))));
    }

    async fn serve(&mut self) -> Result<(), GroupError> {
        while !self.asks.is_closed() {
            let (ledger, claim) = (&self.log.ledger, self.log.ledger.claim(&self.worker));
            self.held.send_replace(claim);
            let stage = self.serving.filter(|(served, _)| Some(*served) == claim).map(|(_, stage)| stage);
            let due = ledger.due(&self.worker);
            let is_over = !self.group.follow && self.joined.is_some_and(|at| ledger.is_done_since(at));
            // A newcomer waits for all that there was when it came, which earlier reads may end before.
            let is_outdated = !self.group.follow && self.claimed_at < ledger.last_join;
            match (claim.filter(|claim| claim.shares == due && !is_outdated), stage) {
                (_, Some(_)) if Instant::now() >= self.renew_at => self.save().await?,
                _ if !self.is_wanted => self.wait(stage).await?,
                _ if is_over => break,
                (None, _) => self.claim(due).await?,
                (Some(claim), None | Some(Stage::Claimed)) => self.take_up(claim),
                _ => self.wait(stage).await?,
            }
        }
        Ok(())
    }

    /// Waits for one event. A worker that was frozen past its renewal hands out nothing before it has renewed.
    async fn wait(&mut self, stage: Option<Stage>) -> Result<(), GroupError> {
        let may_give = self.is_wanted && stage == Some(Stage::Reading);
        tokio::select! {
            biased;
            ask = self.asks.recv() => match ask {
                Some(Ask::Next) => {
                    self.commit().await?;
                    self.is_wanted = true;
                }
                Some(Ask::Commit) => self.commit().await?,
                Some(Ask::PutBack) => self.put_back().await,
                Some(Ask::Reject(rejection)) => self.reject(rejection).await?,
                Some(Ask::Spare) => self.spare().await,
                Some(Ask::Flush(done)) => _ = done.send(()),
                Some(Ask::Resume(own)) => self.resume(self.log.ledger.with_own(own, &self.reader.catalog)),
                None => {}
            },
            () = tokio::time::sleep_until(self.renew_at), if stage.is_some() => {}
            batch = self.log.next_batch() => self.hear(batch).await?,
            () = std::future::ready(()), if may_give && self.sieve.has_next() => self.hand_out().await?,
            given = self.reader.next_pieces(), if may_give => match given.transpose() {
                Err(ReadError::Trimmed { .. }) => self.pass_catalogs_trim().await?,
                Err(error) => return Err(error.into()),
                Ok(Some(Ok(pieces))) => self.take_in(pieces),
                // With no others to go on with, that is the worker's end.
                Ok(Some(Err((_, error)))) if !(self.group.is_app || self.group.follow && can_pass(&error)) => {
                    return Err(error.into());
                }
                Ok(Some(Err((ns, error)))) => self.give(Turn::Failed(ns, error)),
                Ok(None) => {
                    self.serving = self.serving.map(|(claim, _)| (claim, Stage::Done));
                    self.renew_at = Instant::now();
                }
            },
        }
        Ok(())
    }

    async fn hand_out(&mut self) -> Result<(), GroupError> {
        let batch = self.sieve.next();
        self.in_hand.clone_from(&batch.cursors);
        // One with nothing to give only moves starts.
        if batch.entries.is_empty() && batch.notices.is_empty() {
            return self.commit().await;
        }
        let care = || self.log.deaths.care(&self.worker, self.sieve.in_hand(), self.log.time, self.has_taken);
        match self.group.dead_letter.map_or(Care::None, |_| care()) {
            Care::None => self.is_trying = false,
            Care::Announce(trying) => {
                self.jot(&trying).await;
                self.is_trying = true;
            }
            Care::Withhold => {
                self.in_hand.clear();
                let Some(piece) = self.sieve.reject() else { return Ok(()) };
                let piece = Piece { tries: piece.tries.max(self.group.tries - 1), ..piece };
                return self.hold(piece, Rejection { error: deaths::ERROR.into(), is_sure: true }).await;
            }
        }
        self.give(Turn::Entries(AppBatch { claim: self.serving.map(|(claim, _)| claim), ..batch }));
        Ok(())
    }

    /// Says that the worker has outlived its batch, which the group has not gone past.
    async fn spare(&mut self) {
        if std::mem::take(&mut self.is_trying) {
            self.jot(&Trying::nothing(&self.worker)).await;
        }
    }

    /// Writes a hint for the worker's successors, who can do without it.
    async fn jot(&mut self, hint: &impl serde::Serialize) {
        let hint = Action::data(serde_json::to_vec(hint).expect("a hint is JSON"));
        let _ = self.client.send(Draft::shared(self.ns, self.group.key.clone(), hint)).await;
    }

    /// Goes on as a worker that starts after that trim does, once the group has the listings that came before it.
    async fn pass_catalogs_trim(&mut self) -> Result<(), GroupError> {
        self.save().await?;
        let mut tries = self.tries();
        while let Err(error) = self.reader.catalog.read_from_floor(&self.client).await {
            self.pause(&mut tries, error.into()).await?;
        }
        self.serving = self.serving.map(|(claim, _)| (claim, Stage::Claimed));
        Ok(())
    }

    fn give(&mut self, turn: Turn) {
        self.is_wanted = false;
        drop(self.gives.send(Ok(turn)));
    }

    async fn hear(&mut self, batch: Result<Batch, ReadError>) -> Result<(), GroupError> {
        match batch {
            Err(ReadError::Trimmed { .. }) => {
                let mut tries = self.tries();
                self.log = loop {
                    match Log::open(&self.client, self.group.read(self.ns).follow()).await {
                        Ok(log) => break log,
                        Err(error) => self.pause(&mut tries, error).await?,
                    }
                };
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
        let (worker, own_places) = (self.worker.clone(), self.group.own_places);
        self.claimed_at = self.post(&Record::Claim { worker, lease_ms, shares, own_places }).await?;
        self.joined.get_or_insert(self.claimed_at);
        Ok(self.reader.catalog.read_on(&self.client).await?)
    }

    fn take_up(&mut self, claim: Claim) {
        self.unsaved.clear();
        self.serving = Some((claim, Stage::Claimed));
        if self.group.own_places && claim.shares != Shares::NONE {
            self.give(Turn::Claimed(claim));
        } else {
            self.resume(self.log.ledger.kept());
        }
    }

    fn resume(&mut self, places: Places) {
        if let Some((claim, stage @ Stage::Claimed)) = &mut self.serving {
            (*stage, self.sieve, self.has_taken) = (Stage::Reading, Sieve::default(), false);
            let ledger = &self.log.ledger;
            self.reader.catalog.listers.recall(ledger.places());
            let older = ledger.older().iter().filter(|_| !self.has_put_back);
            let leeways = older.map(|(ns, size)| (*ns, Leeway::Older(*size))).collect();
            let places_with_closes = ledger.places().filter(|place| self.group.closes && !place.is_mark());
            let dropped =
                places_with_closes.filter_map(|place| Some((place.ns, ledger.dropped_data(place.ns)?)));
            *self.reader.dropped_data() = DroppedData { known: dropped.collect(), unsaved: Vec::new() };
            self.reader.seek(claim.shares, places, leeways, ledger.doubted());
            // A caller may keep other groups' places with its own.
            self.reader.open_unlisted(|ns| ledger.place(ns).is_some());
            // A recovery may have taken the group's copy of a place, together with the listing and the entries.
            let catalog = &self.reader.catalog;
            let may_be_lost = |own: &Cursor| {
                ledger.era > own.era
                    && ledger.place(own.ns).is_none()
                    && !catalog.lists(own.ns)
                    && catalog.covers(own)
            };
            self.reader.check(self.reader.places().filter(may_be_lost).collect());
            let differs = |own: &Cursor| {
                ledger.place(own.ns).map_or(self.reader.catalog.lists(own.ns), |copy| copy != *own)
            };
            let differing = self.reader.places().filter(differs);
            self.unsaved = differing.map(|cursor| (cursor.ns, cursor)).collect();
        }
    }

    /// Reads again from the places that are kept, here or by the caller.
    async fn put_back(&mut self) {
        if !std::mem::take(&mut self.in_hand).is_empty() {
            self.spare().await;
            self.serving = self.serving.map(|(claim, _)| (claim, Stage::Claimed));
            self.has_put_back = true;
        }
    }

    async fn reject(&mut self, rejection: Rejection) -> Result<(), GroupError> {
        // Its entry has a letter, so the group goes on without it. A caller's own places have not moved.
        if self.sieve.holds_spent_notice(self.group.tries) {
            self.in_hand.retain(|_| !self.group.own_places);
            return self.commit().await;
        } else if std::mem::take(&mut self.in_hand).is_empty() {
            return Ok(());
        }
        self.has_put_back = true;
        self.spare().await;
        let Some(piece) = self.sieve.reject() else { return Ok(()) };
        self.hold(piece, rejection).await
    }

    /// Has a namespace wait at what is to blame there. Its last try is noted first.
    async fn hold(&mut self, piece: Piece, rejection: Rejection) -> Result<(), GroupError> {
        let is_last_try =
            rejection.is_sure && self.group.dead_letter.is_some() && piece.tries + 1 >= self.group.tries;
        if let Some(note) = memos::giving_up(&piece).filter(|_| is_last_try) {
            self.jot(&memos::Cause { ns: piece.ns().to_string(), error: rejection.error.clone() }).await;
            self.unsaved.insert(note.ns, note);
            self.save().await?;
            // Its claim has ended, and another worker may have given the entry to its sink.
            if self.log.ledger.claim(&self.worker) != self.serving.map(|(claim, _)| claim) {
                return Ok(());
            }
        }
        self.reader.hold(piece, rejection);
        Ok(())
    }

    /// What the group has given up goes back for its dead letter, and is given to no caller.
    fn take_in(&mut self, pieces: Vec<Piece>) {
        let (mut held, mut rest) = (HashSet::new(), Vec::new());
        for mut piece in pieces {
            if held.contains(&piece.ns()) {
                continue;
            } else if self.group.dead_letter.is_some() && self.log.ledger.has_given_up(&piece) {
                held.insert(piece.ns());
                piece.cuts().first().inspect(|cut| drop(piece.split_off(**cut)));
                piece.tries = piece.tries.max(self.group.tries - 1);
                let error = self.log.causes.get(&piece.ns()).map_or(UNKNOWN_ERROR, String::as_str);
                self.reader.hold(piece, Rejection { error: error.into(), is_sure: true });
            } else {
                rest.push(piece);
            }
        }
        let (dire, rest) = rest.into_iter().partition(|piece| self.log.deaths.is_dire(piece.ns()));
        self.sieve.push(rest);
        self.sieve.push(dire);
    }

    fn take_back(&mut self) {
        let mut entries = self.sieve.in_hand().iter().flat_map(|piece| &piece.entries);
        self.has_taken |= entries.any(|entry| entry.write.payload().is_some());
        self.sieve.accept();
        self.unsaved.extend(self.in_hand.drain(..).map(|cursor| (cursor.ns, cursor)));
    }

    async fn commit(&mut self) -> Result<(), GroupError> {
        self.take_back();
        if self.group.own_places || self.unsaved.is_empty() { Ok(()) } else { self.save().await }
    }

    /// Renews the lease, with the places that have moved.
    async fn save(&mut self) -> Result<(), GroupError> {
        let Some((Claim { fence, shares }, stage)) = self.serving else { return Ok(()) };
        self.store_listed(shares.covers(self.group.source)).await?;
        let as_of = if self.group.follow { 0 } else { self.claimed_at };
        let mut unsaved = self.take_unsaved().into_iter();
        loop {
            let places = unsaved.by_ref().take(PLACES_PER_RECORD).collect();
            let is_last = unsaved.len() == 0;
            let done = is_last && (self.group.follow || stage == Stage::Done);
            self.post(&Record::Save { worker: self.worker.clone(), fence, places, done, as_of }).await?;
            if is_last {
                self.shorten_log();
                return Ok(());
            }
        }
    }

    /// The places that have moved, with the worker's own notes.
    fn take_unsaved(&mut self) -> Vec<Cursor> {
        let (moved, mut all) = (std::mem::take(&mut self.unsaved), Vec::new());
        for place in moved.values().filter(|place| self.group.dead_letter.is_some() && !place.is_mark()) {
            if let Some(note) =
                self.log.ledger.going_on(place, false).filter(|note| !moved.contains_key(&note.ns))
            {
                self.log.causes.remove(&place.ns);
                all.push(note);
            }
        }
        let dropped = std::mem::take(&mut self.reader.dropped_data().unsaved);
        let dropped = dropped.into_iter().flat_map(|(ns, stamp)| memos::dropped(ns, stamp));
        // A place goes before the end of its note, in case only the first record is saved.
        moved.into_values().chain(all).chain(dropped).collect()
    }

    /// Gives the group the notes of new listings. The worker that `moves_mark` also gives it a place in each of those
    /// namespaces, which a trim of the catalog then cannot hide.
    async fn store_listed(&mut self, moves_mark: bool) -> Result<(), GroupError> {
        let (catalog, ledger) = (&self.reader.catalog, &self.log.ledger);
        let held = self.unsaved.get(&self.group.source).copied().or(ledger.place(self.group.source));
        let mark = catalog.next_mark(held).ok().flatten().filter(|_| moves_mark);
        let is_new = |place: &Cursor| ledger.place(place.ns).is_none();
        let mut new = Vec::from_iter(catalog.notes(self.noted).filter(is_new));
        self.noted += catalog.notes(self.noted).len();
        if mark.is_some() {
            new.extend(
                catalog.listed()[self.placed..].iter().map(|ns| Cursor::bare(*ns, 0, 0)).filter(is_new),
            );
            self.placed = catalog.listed().len();
        }
        for places in new.chunks(PLACES_PER_RECORD) {
            self.post(&Record::Begin { places: places.into(), sizes: BTreeMap::new(), forget: Vec::new() })
                .await?;
        }
        self.unsaved.extend(mark.map(|mark| (mark.ns, mark)));
        Ok(())
    }

    /// It runs beside the worker. If any of it fails, the log only stays longer.
    fn shorten_log(&mut self) {
        let ledger = &self.log.ledger;
        if !(self.log.is_long_for(&self.worker) && Instant::now() >= self.snapshot_at) {
            return;
        }
        self.snapshot_at = Instant::now() + LEASES_PER_SNAPSHOT * self.group.lease;
        let (client, ns, group, parts, floor) =
            (self.client.clone(), self.ns, self.group.clone(), ledger.snapshot(), ledger.seq + 1);
        let trim = Draft::new(ns, &group.key, Action::change(Change::Trim { floor }));
        let trim = trim.in_era(ledger.era);
        // Whoever waits for the worker to leave waits for this too.
        let gives = self.gives.clone();
        tokio::spawn(async move {
            let _gives = gives;
            let policy = client.brief_policy(ns, group.read(ns).access).await?;
            if History::new(policy.entries).is_none_or(|log| log.rank(&group.key.public()) < Rank::Admin) {
                (group.on_trouble)(&GroupError::Usage(
                    "the group's log is long, and only a worker whose key is its owner or admin can trim it",
                ));
                return Ok(());
            }
            for part in parts {
                client.send(group.draft(&client, &part)).await.saved()?;
            }
            client.send(trim).await.saved()?;
            Ok::<_, GroupError>(())
        });
    }

    fn tries(&self) -> Tries {
        Tries::new(self.group.follow, self.client.timeout)
    }

    /// Waits for the next try, or fails. A worker that has been told to stop gets one more.
    async fn pause(&mut self, tries: &mut Tries, error: GroupError) -> Result<(), GroupError> {
        error.wait_out(&self.group, tries).await?;
        if self.asks.is_closed() {
            tries.end();
        }
        Ok(())
    }

    /// Sends the same bytes until they have a verdict, since a second copy could land after later records.
    /// Returns their number, and when they were first sent.
    async fn write(&mut self, record: &Record) -> Result<(Seq, Instant), GroupError> {
        let mut tries = self.tries();
        loop {
            let sent_at = Instant::now();
            let written = self.client.send(self.group.draft(&self.client, record)).await;
            let mut outcome = written.outcome;
            loop {
                match outcome {
                    Outcome::Saved(seq) => return Ok((seq, sent_at)),
                    Outcome::Refused(Refusal::Expired { .. }) => break,
                    other => self.pause(&mut tries, other.into()).await?,
                }
                let Some(write) = &written.write else { break };
                outcome = self.client.submit(write.clone()).await.outcome;
            }
        }
    }

    /// Saves a record, and reads the log up to it.
    async fn post(&mut self, record: &Record) -> Result<Seq, GroupError> {
        let (seq, sent_at) = self.write(record).await?;
        while self.log.ledger.seq < seq {
            let mut tries = self.tries();
            let batch = loop {
                match tokio::time::timeout(self.client.timeout, self.log.next_batch()).await {
                    Ok(batch) => break batch,
                    Err(_) => self.pause(&mut tries, ReadError::Timeout(Doubt::NoAnswer).into()).await?,
                }
            };
            self.hear(batch).await?;
        }
        let pause = self.group.lease / RENEWALS_PER_LEASE;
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
