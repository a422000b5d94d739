//! The changes of rights that recoveries have left out, which the stewards have put in the roster.

use crate::client::Client;
use keelway_format::{Author, Change, Decree, DecreeProof, Entry, Era, Hash, LostRevocation, decode};
use keelway_protocol::{Doubt, Read, ReadError, Start};
use keelway_roster::Record;
use std::collections::BTreeMap;
use tokio::{sync::Mutex, time::timeout};

type ByLabel = BTreeMap<Hash, Vec<LostRevocation>>;

/// As they were read for an era, so that an app's namespaces share one reading of the roster.
#[derive(Debug, Default)]
pub(crate) struct LostRevocations(Mutex<(Era, ByLabel)>);

impl Client {
    /// What a namespace in `era` with these policy entries must repeat of them.
    pub(crate) async fn lacking_revocations(
        &self,
        era: Era,
        entries: &[Entry],
    ) -> Result<Vec<Change>, ReadError> {
        let deadline =
            self.trust().directory().and_then(|all| Some(all.decree(era)?.proof.write.body.id.deadline()));
        let (Some(DecreeProof::AFTER_LOSSES), [Entry { write: creation, .. }, ..]) = (deadline, entries)
        else {
            return Ok(Vec::new());
        };
        let mut known = self.lost_revocations.0.lock().await;
        if known.0 < era {
            *known = (era, self.read_lost_revocations(era).await?);
        }
        let sealed = known.1.get(&LostRevocation::label_of(creation)).into_iter().flatten();
        Ok(keelway_log::repeats(&Vec::from_iter(sealed.filter_map(|lost| lost.open(creation))), entries))
    }

    /// They come before the decree of `era`, which an interrupted recovery may have yet to record.
    async fn read_lost_revocations(&self, era: Era) -> Result<ByLabel, ReadError> {
        let (mut reader, mut all) =
            (self.read(Read::new(self.network()).start(Start::Earliest).follow()).await?, ByLabel::new());
        loop {
            let batch = timeout(self.timeout, reader.next_batch()).await;
            let batch =
                batch.map_err(|_| ReadError::Timeout(Doubt::NoAnswer))?.ok_or(ReadError::Stopped)??;
            for Entry { write, .. } in
                batch.entries.iter().filter(|entry| entry.write.author() == Author::Owners)
            {
                if Decree::of(write).is_some_and(|decree| decree.era >= era) {
                    return Ok(all);
                } else if let Some(Ok(Record::Revocations(lost))) =
                    write.payload().map(|payload| decode(payload))
                {
                    for one in lost {
                        let same = all.entry(one.label).or_default();
                        same.extend((!same.contains(&one)).then_some(one));
                    }
                }
            }
        }
    }
}
