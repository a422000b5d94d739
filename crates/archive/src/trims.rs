//! Trims the live log behind its archive.

use crate::{Archiver, Error, Part, claims::Claim, walk::Walk};
use keelway_client::format::{Action, Change, Era, NotYet, SecretKey, Seq};
use keelway_client::{Draft, Outcome};
use std::sync::Arc;

/// A trim is a policy entry, which stays for ever. So a follow trims only once it can drop this share of what it keeps.
const SLACK_DIVISOR: u64 = 4;

#[derive(Clone, Debug)]
pub struct Keep {
    /// The live log keeps at least this much of its newest writes.
    pub bytes: u64,
    pub owner: Arc<SecretKey>,
}

/// The archived parts that the live log still holds.
pub(crate) struct Trims {
    pub era: Era,
    pub floor: Seq,
    pub parts: Vec<Part>,
    pub claim: Claim,
    /// Whether no trim names that claim yet.
    pub is_unclaimed: bool,
}

impl Trims {
    /// Reads back and audits all that is due to go, and then trims it. Returns the new floor, if it raised it.
    pub async fn trim(&mut self, archiver: &Archiver, keep: &Keep) -> Result<Option<Seq>, Error> {
        let slack = if archiver.follow { keep.bytes / SLACK_DIVISOR } else { 0 };
        let (Some(last), Some(_)) =
            (self.last_due(keep.bytes), self.last_due(keep.bytes.saturating_add(slack)))
        else {
            return Ok(None);
        };
        let Archiver { client, store, .. } = archiver;
        let (mut walk, mut has_data) =
            (Walk::new(store, Walk::before(store, self.floor), self.parts.clone()), false);
        while let Some(batch) = walk.next(last).await.map_err(other_history(last))? {
            has_data |= batch.entries.iter().any(|entry| entry.write.payload().is_some());
        }
        (self.floor, _) = (last + 1, self.parts.retain(|part| part.last > last));
        // Otherwise each trim would be archived, and then be the cause of another.
        if !has_data {
            return Ok(None);
        }
        let mut live = client.read(archiver.read().from(last).to(last)).await?;
        live.next_batch().await.transpose()?;
        if live.cursor().era != self.era {
            return Err(Error::Recovered);
        } else if live.cursor().root != walk.cursor.root {
            return Err(Error::OtherHistory { last });
        }
        match self.send(archiver, keep, last + 1).await {
            Ok(_) => Ok(Some(last + 1)),
            Err(Outcome::NotYet(NotYet::OtherEra)) => Err(Error::Recovered),
            Err(outcome) => Err(Error::Trim(outcome)),
        }
    }

    /// Tells the log of this archive, unless a trim has. A log that has no room for that hears of it with the first trim.
    pub async fn claim(&mut self, archiver: &Archiver, keep: &Keep) -> Result<(), Error> {
        if self.is_unclaimed
            && let Err(outcome @ Outcome::Unknown(_)) = self.send(archiver, keep, 1).await
        {
            return Err(Error::Trim(outcome));
        }
        Ok(())
    }

    async fn send(&mut self, archiver: &Archiver, keep: &Keep, floor: Seq) -> Result<Seq, Outcome> {
        self.is_unclaimed = false;
        // The trim may arrive after a recovery, which gives these numbers to other entries.
        let trim = Draft::new(archiver.store.ns, &keep.owner, Action::change(Change::Trim { floor }));
        archiver.client.send(trim.id(self.claim.trim_id(floor)).in_era(self.era)).await.saved()
    }

    /// The end of the latest untrimmed part that has `keep` bytes of parts after it.
    fn last_due(&self, keep: u64) -> Option<Seq> {
        let (mut after, mut counted_from) = (0u64, Seq::MAX);
        let due = self.parts.iter().rev().find(|part| {
            let is_due = after >= keep && part.last < counted_from;
            if part.last < counted_from {
                (after, counted_from) = (after.saturating_add(part.bytes), part.first);
            }
            is_due
        });
        due.map(|part| part.last).filter(|last| *last >= self.floor)
    }
}

/// For a root that the next entries do not go on from.
pub(crate) fn other_history(last: Seq) -> impl Fn(Error) -> Error {
    move |error| if error.is_divergence() { Error::OtherHistory { last } } else { error }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_two_parts_both_hold_is_counted_once() {
        let parts = [(1, 10), (11, 20), (11, 25), (21, 30)].map(|(first, last)| Part {
            era: 0,
            first,
            last,
            bytes: last - first + 1,
        });
        let trims =
            Trims { era: 0, floor: 1, parts: parts.into(), claim: Claim::default(), is_unclaimed: false };
        assert_eq!(
            [0, 10, 11, 20, 21].map(|keep| trims.last_due(keep)),
            [Some(30), Some(20), Some(10), Some(10), None]
        );
        assert_eq!(Trims { floor: 11, ..trims }.last_due(20), None);
    }
}
