//! A worker whose places are in PostgreSQL.
//!
//! After any doubt it leaves its group with the batch uncommitted, and connects and joins again. The new claim shuts
//! out its own statement that may still be under way, and goes on from what is stored.

use super::blame::{self, Blame, Doubt, Rejection};
use super::postgres::{Database, Session};
use crate::outage::{Outage, Patience};
use crate::{commands::feed::Feed, exit::Exit, signals};
use anyhow::{Result, anyhow};
use keelway_client::{Access, AppBatch, Client, Group, Read, Turn};
use keelway_format::{Entry, Seq};
use std::time::{Duration, Instant};
use tokio_util::sync::CancellationToken;

/// So many entries after a suspect, and so many before it, may be tried in its place to show that the table takes any.
const NEIGHBOURS: (Seq, Seq) = (64, 4);
/// No further one on that side is tried after this time.
const TRIALS_TIME: Duration = Duration::from_secs(1);
/// Each batch that is booked lets the next be larger by one part in this many.
const GROWTH: usize = 8;

struct Booking<'a> {
    client: &'a Client,
    database: &'a Database,
    group: Group,
    stop: CancellationToken,
    patience: &'a Patience,
    blame: Blame,
    /// The most writes in one statement. A batch's size alone can break a time-out or a connection, so it halves then.
    most_writes: usize,
    /// The last data that the table has taken, which is tried before the neighbours.
    witness: Option<Entry>,
}

pub async fn run(client: &Client, group: Group, database: &Database) -> Result<Exit> {
    let (stop, blame) = (signals::defer()?, Blame::new(blame::sieves(&group)));
    let patience = &Patience::new(group.follow, database.timeout, stop.clone());
    let group = Group { own_places: true, ..group };
    let mut booking =
        Booking { client, database, group, stop, patience, blame, most_writes: usize::MAX, witness: None };
    let step = async || {
        let ended = booking.work().await;
        // Only the next try, with more patience, can show whether that was an outage.
        if database.may_be_slow.take() {
            patience.renew();
        }
        ended
    };
    patience.outlast(step).await
}

impl Booking<'_> {
    async fn work(&mut self) -> Result<Exit> {
        let (client, database, stop) = (self.client, self.database, self.stop.clone());
        let open = async { anyhow::Ok((database.connect().await?, client.join(self.group.clone()).await?)) };
        let Some((mut session, worker)) = stop.run_until_cancelled(open).await.transpose()? else {
            return Ok(Exit::Done);
        };
        let mut feed = Feed::of_group(worker);
        let drained = tokio::select! {
            drained = self.drain(&mut feed, &mut session) => drained,
            () = async { stop.cancelled().await; tokio::time::sleep(database.timeout).await } => {
                Err(Outage::error("PostgreSQL: a batch was still being booked at the stop"))
            }
        };
        let ended = feed.end(drained).await;
        if ended.as_ref().is_err_and(anyhow::Error::is::<Outage>) {
            session.cancel().await;
        }
        ended
    }

    async fn drain(&mut self, feed: &mut Feed, session: &mut Session<'_>) -> Result<()> {
        let mut claim = None;
        while let Some(turn) =
            self.stop.run_until_cancelled(tokio::time::timeout(self.group.lease, feed.turn())).await
        {
            let Ok(turn) = turn else {
                // No batch may come to show that the database has gone back.
                if let Some(claim) = claim.filter(|claim| feed.holds(*claim)) {
                    session.check(claim).await?;
                    self.patience.renew();
                }
                continue;
            };
            match turn? {
                Some(Turn::Claimed(new)) => feed.resume(session.take_up(*claim.insert(new)).await?),
                Some(Turn::Entries(batch)) if blame::size(&batch) > self.most_writes => {
                    feed.reject(&anyhow!("the batch is too large"), false);
                }
                Some(Turn::Entries(batch)) => {
                    feed.spare();
                    let booked = self.book(session, &batch).await;
                    self.blame.settle(feed, &batch, booked)?;
                    self.patience.renew();
                }
                Some(Turn::Failed(..)) => {}
                None => break,
            }
        }
        Ok(())
    }

    async fn book(&mut self, session: &mut Session<'_>, batch: &AppBatch) -> Result<()> {
        let mut booked = session.book(batch).await;
        if let Some((suspect, said)) = self.blame.suspect(batch, &booked)
            && let Some(is_sound) = self.try_others(session, suspect, &said).await?
        {
            self.blame.note_trial(is_sound);
            // The set-up may have been mended just now.
            if is_sound {
                booked = session.book(batch).await;
            }
        }
        if let (Ok(()), Some(last)) = (&booked, batch.entries.iter().rfind(|entry| is_data(entry))) {
            self.witness = Some(last.clone());
        }
        self.most_writes = match &booked {
            Ok(()) => self.most_writes.saturating_add(self.most_writes / GROWTH + 1),
            Err(error) if error.downcast_ref().is_some_and(|why: &Rejection| why.doubt == Doubt::None) => {
                self.most_writes
            }
            Err(_) => blame::size(batch).div_ceil(2).max(1),
        };
        booked
    }

    /// Whether the table takes data in a suspect's place, which failed as `said`. A trial that fails in another way shows
    /// nothing, since a payload that is booked may be turned down as a repeat.
    async fn try_others(
        &mut self,
        session: &mut Session<'_>,
        suspect: &Entry,
        said: &str,
    ) -> Result<Option<bool>> {
        let mut is_sound = None;
        if let Some(witness) = &self.witness {
            match session.try_out(suspect, witness).await? {
                None => return Ok(Some(true)),
                Some(error) => is_sound = (error == said).then_some(false),
            }
        }
        let (first, last) = suspect.batch().map_or((suspect.seq, suspect.seq), |all| all.into_inner());
        let read = Read { access: Access::Key(self.group.key.clone()), ..Read::new(suspect.write.body.ns) };
        'sides: for (from, to) in
            [(last + 1, last + NEIGHBOURS.0), (first.saturating_sub(NEIGHBOURS.1).max(1), first - 1)]
        {
            // What cannot be read proves nothing.
            let Ok(mut reader) = self.client.read(read.clone().from(from).to(to)).await else { continue };
            let mut spent = Duration::ZERO;
            while let Some(Ok(batch)) = reader.next_batch().await {
                for other in batch.entries.into_iter().filter(is_data) {
                    let began = Instant::now();
                    if session.try_out(suspect, &other).await?.is_none() {
                        self.witness = Some(other);
                        return Ok(Some(true));
                    }
                    spent += began.elapsed();
                    if spent >= TRIALS_TIME {
                        continue 'sides;
                    }
                }
            }
        }
        Ok(is_sound)
    }
}

fn is_data(entry: &Entry) -> bool {
    entry.write.payload().is_some()
}
