//! A worker whose places are in PostgreSQL.
//!
//! After any doubt it leaves its group with the batch uncommitted, and connects and joins again. The new claim shuts
//! out its own statement that may still be under way, and goes on from what is stored.

use super::postgres::{Database, Session};
use super::{Rejection, sieves};
use crate::outage::{Outage, Patience};
use crate::{commands::feed::Feed, exit::Exit, signals};
use anyhow::Result;
use keelway_client::{Client, Group, Turn};
use tokio_util::sync::CancellationToken;

struct Booking {
    group: Group,
    stop: CancellationToken,
    patience: Patience,
}

pub async fn run(client: &Client, group: Group, database: Database) -> Result<Exit> {
    let stop = signals::defer()?;
    let patience = Patience::new(group.follow, database.timeout, stop.clone());
    let booking = Booking { group: Group { own_places: true, ..group }, stop, patience };
    let step = async || {
        let ended = booking.work(client, &database).await;
        // Only the next try, with more patience, can show whether that was an outage.
        if database.may_be_slow.take() {
            booking.patience.renew();
        }
        ended
    };
    booking.patience.outlast(step).await
}

impl Booking {
    async fn work(&self, client: &Client, database: &Database) -> Result<Exit> {
        let open = async { anyhow::Ok((database.connect().await?, client.join(self.group.clone()).await?)) };
        let Some((mut session, worker)) = self.stop.run_until_cancelled(open).await.transpose()? else {
            return Ok(Exit::Done);
        };
        let mut feed = Feed::of_group(worker);
        let stop = self.stop.clone();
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

    async fn drain(&self, feed: &mut Feed, session: &mut Session<'_>) -> Result<()> {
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
                Some(Turn::Entries(batch)) => {
                    match session.book(&batch).await {
                        Err(error) if sieves(&self.group) && error.is::<Rejection>() => feed.reject(&error),
                        booked => booked?,
                    }
                    self.patience.renew();
                }
                Some(Turn::Failed(..)) => {}
                None => break,
            }
        }
        Ok(())
    }
}
