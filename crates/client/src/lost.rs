//! The revocations that recoveries have left out, which the stewards have put in the roster.

use crate::client::Client;
use keelway_format::{Author, Change, Entry, Era, Hash, Hashed, LostRevocation, check_writes, decode};
use keelway_log::Policy;
use keelway_protocol::{Read, ReadError, Start};
use keelway_roster::Record;
use std::collections::BTreeMap;
use tokio::sync::Mutex;

type ByLabel = BTreeMap<Hash, Vec<LostRevocation>>;

/// As they were read for an era, so that an app's namespaces share one reading of the roster.
#[derive(Debug, Default)]
pub(crate) struct LostRevocations(Mutex<(Era, ByLabel)>);

impl Client {
    /// Those that a namespace in `era` with these policy entries lacks, and whose signers have the right there.
    pub(crate) async fn lacking_revocations(
        &self,
        era: Era,
        entries: &[Entry],
    ) -> Result<Vec<Change>, ReadError> {
        let mut known = self.lost_revocations.0.lock().await;
        if known.0 < era {
            *known = (era, self.read_lost_revocations().await?);
        }
        // A shut namespace would entitle only its owners.
        let (mut policy, rights) = (
            None,
            entries
                .iter()
                .filter(|entry| !matches!(entry.write.body.action.changes(), [Change::Resume { .. }])),
        );
        rights.for_each(|entry| Policy::fold(&mut policy, &entry.write, entry.seq));
        let (Some(policy), [Entry { write: creation, .. }, ..]) = (policy, entries) else {
            return Ok(Vec::new());
        };
        let repeat = |lost: &LostRevocation| {
            let lost = Hashed::new(lost.open(creation)?);
            let [change @ Change::Revoke { keys, .. }] = lost.write.body.action.changes() else {
                return None;
            };
            let is_due = lost.write.body.ns == creation.body.ns
                && keys.iter().any(|key| policy.revoked_at(key).is_none())
                && policy.entitles(&lost.write)
                && check_writes([&lost].into_iter()) == [Ok(())];
            is_due.then(|| change.clone())
        };
        Ok(known
            .1
            .get(&LostRevocation::label_of(creation))
            .into_iter()
            .flatten()
            .filter_map(repeat)
            .collect())
    }

    async fn read_lost_revocations(&self) -> Result<ByLabel, ReadError> {
        let (mut reader, mut all) =
            (self.read(Read::new(self.network()).start(Start::Earliest)).await?, ByLabel::new());
        while let Some(batch) = reader.next_batch().await {
            for Entry { write, .. } in
                batch?.entries.iter().filter(|entry| entry.write.author() == Author::Owners)
            {
                if let Some(Ok(Record::Revocations(lost))) = write.payload().map(|payload| decode(payload)) {
                    for one in lost {
                        let same = all.entry(one.label).or_default();
                        same.extend((!same.contains(&one)).then_some(one));
                    }
                }
            }
        }
        Ok(all)
    }
}
