//! Holding a group's places against its namespaces: the lag, and seeks.

use super::ledger::{Ledger, PLACES_PER_RECORD};
use super::{Claim, Group, GroupError, log::Log, record::Record};
use crate::app_reader::{ANY_SIZE, Catalog, LOOKS_IN_FLIGHT, has_left};
use crate::client::Client;
use futures::{StreamExt, TryStreamExt, stream};
use keelway_format::{NsId, Seq};
use keelway_protocol::{Cursor, ReadError, Start};
use std::collections::BTreeSet;

/// How far a group is behind.
#[derive(Clone, Debug)]
pub struct Lag {
    /// The workers whose leases run, by their IDs.
    pub workers: Vec<(String, Claim)>,
    /// Each namespace's last committed entry, and its last entry or why the group cannot go on there.
    pub namespaces: Vec<(NsId, Seq, Result<Seq, ReadError>)>,
    /// The entries that the group has yet to commit, with those behind a place that a trim or a recovery has passed.
    pub total: u64,
}

impl Client {
    /// Compares a group's places with its namespaces' logs. Workers that keep their own places copy them to the
    /// group three times in a lease.
    pub async fn lag(&self, group: &Group) -> Result<Lag, GroupError> {
        let Log { ledger, time, .. } = Log::open(self, group.read(group.id(self))).await?;
        let catalog = Catalog::open(self, &group.read(group.source), group.is_app).await?;
        catalog.listers.recall(ledger.places());
        let placed = ledger.places().filter(|place| catalog.covers(place)).map(|place| place.ns);
        let all: BTreeSet<_> = placed.chain(catalog.listed().iter().copied()).collect();
        let mut lag = Lag { workers: ledger.claims_at(time), namespaces: Vec::new(), total: 0 };
        let mut each =
            stream::iter(all).map(|ns| self.lag_in(group, &catalog, &ledger, ns)).buffered(LOOKS_IN_FLIGHT);
        while let Some((namespace, count)) = each.next().await {
            if !matches!(&namespace, (ns, _, Err(error)) if has_left(error, catalog.lists(*ns))) {
                lag.namespaces.push(namespace);
                lag.total += count;
            }
        }
        if let Some(mark) = ledger.place(group.source)
            && let Err(error) = catalog.next_mark(Some(mark))
        {
            lag.namespaces.push((mark.ns, mark.seq, Err(error)));
        }
        Ok(lag)
    }

    /// One namespace's item, and how many entries wait there.
    async fn lag_in(
        &self,
        group: &Group,
        catalog: &Catalog,
        ledger: &Ledger,
        ns: NsId,
    ) -> ((NsId, Seq, Result<Seq, ReadError>), u64) {
        let (read, place) = (group.read(ns), ledger.place(ns).unwrap_or(Cursor::bare(ns, 0, 0)));
        let has_start = ledger.place(ns).or(ledger.place(group.source)).is_some();
        let older = if has_start { ledger.older().get(&ns).copied().unwrap_or(0) } else { ANY_SIZE };
        let looked = async {
            catalog.listers.admit(self, place, catalog.lists(ns), &read.access).await?;
            self.check_not_rewound(&read, place, ledger.doubted()).await?;
            self.look(&read, Start::After(place)).await
        };
        let (seq, error) = match looked.await {
            Ok((head, _)) => {
                return ((ns, place.seq, Ok(head.item.size)), head.item.size.saturating_sub(place.seq));
            }
            Err(ReadError::NotFound) => return ((ns, place.seq, Ok(0)), 0),
            Err(ReadError::Trimmed { floor }) if floor <= older + 1 => (floor.saturating_sub(1), None),
            Err(error @ (ReadError::Trimmed { .. } | ReadError::Diverged { .. })) => (place.seq, Some(error)),
            Err(error) => return ((ns, place.seq, Err(error)), 0),
        };
        let kept = match &error {
            Some(ReadError::Diverged { recovery: Some(recovery), .. }) => recovery.cursor.seq,
            _ => seq,
        };
        let last = self.head(ns, read.access).await.map(|head| head.item.size);
        let count = last.as_ref().map_or(0, |last| last.saturating_sub(kept));
        ((ns, seq, error.map_or(last, Err)), count)
    }

    /// Moves a group's places, as it must after a trim or a recovery has passed one. Every worker claims anew.
    /// Nothing moves unless the group can go on from each place. A number without an era is one of era 0.
    pub async fn seek(&self, group: &Group, places: &[Cursor]) -> Result<(), GroupError> {
        let catalog = Catalog::open(self, &group.read(group.source), group.is_app).await?;
        let checked = stream::iter(places.to_vec()).map(|place| self.checked(group, &catalog, place));
        let checked: Vec<_> = checked.buffered(LOOKS_IN_FLIGHT).try_collect().await?;
        group.create(self).await?;
        let Log { ledger, .. } = Log::open(self, group.read(group.id(self))).await?;
        let is_read = |ns| ns == group.source || catalog.lists(ns) || ledger.place(ns).is_some();
        if let Some(&Cursor { ns, .. }) = places.iter().find(|place| !is_read(place.ns)) {
            return Err(GroupError::Place { ns, why: "the group does not read it".into() });
        } else if ledger.has_own_places {
            return Err(GroupError::Usage(
                "this group's workers keep their own places: change them there, in PostgreSQL's keelway_places for \
                 `pipe`, and start the workers again",
            ));
        }
        let with_note = |place| ledger.going_on(&place, true).into_iter().chain([place]);
        for places in
            Vec::from_iter(checked.into_iter().flatten().flat_map(with_note)).chunks(PLACES_PER_RECORD)
        {
            self.send(group.draft(self, &Record::Seek { places: places.into() })).await.saved()?;
        }
        Ok(())
    }

    /// The place as a seek stores it, or None in a namespace that has left the app.
    async fn checked(
        &self,
        group: &Group,
        catalog: &Catalog,
        place: Cursor,
    ) -> Result<Option<Cursor>, GroupError> {
        let (ns, read) = (place.ns, group.read(place.ns));
        let refusal = |why: String| GroupError::Place { ns, why };
        let checked = async {
            let head = self.head(ns, read.access.clone()).await?;
            let (size, era) = (head.item.size, head.certificate.statement.era());
            if place.seq > size {
                return Ok(Err(refusal(format!("its log ends at entry {size}"))));
            } else if place.era > era {
                return Ok(Err(refusal(format!("it is in era {era}, and has had no era {}", place.era))));
            }
            let place = if place.is_ahead() { Cursor::bare(ns, place.seq, place.era) } else { place };
            if size > 0
                && let (_, Some(next)) = self.look(&read, Start::After(place)).await?
                && let Some(why) = self.why_not_from(&read, &next).await?
            {
                return Ok(Err(refusal(why)));
            }
            Ok(Ok(Cursor { era, ..place }))
        };
        match checked.await {
            Ok(place) => place.map(Some),
            Err(error) if has_left(&error, catalog.lists(ns)) => Ok(None),
            Err(ReadError::Trimmed { floor }) => {
                let trimmed = Cursor::bare(ns, floor.saturating_sub(1), self.trust().era(ns));
                Err(refusal(format!("it is trimmed up to {trimmed}")))
            }
            Err(error @ ReadError::Diverged { .. }) if place.root.is_none() => {
                let present = Cursor::bare(ns, place.seq, self.trust().era(ns));
                Err(refusal(format!("{error}. If the number is of the present log, give {present}")))
            }
            Err(error @ ReadError::Diverged { .. }) => Err(refusal(error.to_string())),
            Err(error) => Err(error.into()),
        }
    }
}
