//! What recoveries have left out and owners must repeat, which the stewards have put in the roster.

use crate::client::Client;
use keelway_format::{Author, Decree, DecreeProof, Entry, Era, Hash, LostRevocation, Write, decode};
use keelway_protocol::{Doubt, Read, ReadError, Start};
use keelway_roster::Record;
use std::collections::BTreeMap;
use tokio::{sync::Mutex, time::timeout};

type ByLabel = BTreeMap<Hash, Vec<LostRevocation>>;

/// As they were read for an era, so that an app's namespaces share one reading of the roster.
#[derive(Debug, Default)]
pub(crate) struct LostRevocations(Mutex<(Era, ByLabel)>);

impl Client {
    /// Whether the roster holds any for the namespaces of `era`.
    pub(crate) fn has_losses(&self, era: Era) -> bool {
        let deadline =
            self.trust().directory().and_then(|all| Some(all.decree(era)?.proof.write.body.id.deadline()));
        deadline == Some(DecreeProof::AFTER_LOSSES)
    }

    /// Those of the namespace in `era` that has these policy entries.
    pub(crate) async fn lost_writes(&self, era: Era, entries: &[Entry]) -> Result<Vec<Write>, ReadError> {
        let Some(Entry { write: creation, .. }) = entries.first().filter(|_| self.has_losses(era)) else {
            return Ok(Vec::new());
        };
        let mut known = self.lost_revocations.0.lock().await;
        if known.0 < era {
            *known = (era, self.read_lost_revocations(era).await?);
        }
        let sealed = known.1.get(&LostRevocation::label_of(creation)).into_iter().flatten();
        Ok(sealed.filter_map(|lost| lost.open(creation)).collect())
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
