//! Retrying, under its printed ID, a write that an ordered writer gathered into a batch.
//!
//! The batch's ID is saved by the batch, by its first payload alone, or not at all. Only that entry shows which. If the
//! batch can no longer land, each later payload has an ID of its own.

use crate::client::Client;
use keelway_format::{Action, Entry, NotYet, NsId, Refusal, SecretKey, Seq, Write};
use keelway_protocol::{Access, Command, Doubt, Draft, GatheredId, Outcome, Read, ReadError, Written};
use std::sync::Arc;

/// What has become of the batch that a write was gathered into.
enum BatchFate {
    /// It is in the log from this number on.
    Saved(Seq, Box<Write>),
    /// Its first payload was saved alone, so the batch never will be.
    Replaced,
    /// It is not saved, or this key cannot find out.
    Other(Outcome),
}

impl Client {
    /// Asks without writing. It needs the right to read, if anything is saved under the batch's ID.
    async fn batch_fate(&self, ns: NsId, key: &Arc<SecretKey>, id: GatheredId) -> BatchFate {
        let question = Draft::shared(ns, key.clone(), Action::data("")).id(id.batch.to_string());
        let at = match self.send(question.expect_seq(Seq::MAX)).await.outcome {
            Outcome::Saved(at) | Outcome::Refused(Refusal::Conflict { at }) => at,
            Outcome::NotYet(NotYet::SeqAhead { .. }) => {
                return BatchFate::Other(Outcome::NotYet(NotYet::PredecessorMissing));
            }
            other => return BatchFate::Other(other),
        };
        let read = Read { access: Access::Key(key.clone()), ..Read::new(ns).from(at).to(at) };
        let found = async { self.read(read).await?.next_batch().await.transpose() }.await;
        BatchFate::Other(match found.map(|batch| batch?.entries.pop()) {
            Ok(Some(Entry { write, .. })) if write.body.id == id.batch => {
                let is_batch = write.body.action.atomic().is_some();
                return if is_batch { BatchFate::Saved(at, write.into()) } else { BatchFate::Replaced };
            }
            Err(ReadError::NotReader) => Outcome::NotYet(NotYet::NotEntitled),
            Err(ReadError::Trimmed { .. } | ReadError::Deleted { .. }) => Outcome::NotYet(NotYet::Forgotten),
            _ => Outcome::Unknown(Doubt::NoAnswer),
        })
    }

    pub(crate) fn retry_gathered(&self, draft: Draft, id: GatheredId, done: Box<dyn FnOnce(Written) + Send>) {
        let (client, number) = (self.clone(), self.open_changes().open());
        let first = Draft::shared(draft.ns, draft.key.clone(), Action::data("")).id(id.batch.to_string());
        // Only the first payload may take the batch's ID. The others ask about it.
        let first = if id.place == 0 { draft.clone().id(id.batch.to_string()) } else { first.question() };
        self.start_write(Command::Write { draft: first, timeout: self.timeout }, move |written| {
            let is_taken = matches!(written.outcome, Outcome::Refused(Refusal::Conflict { .. }));
            let is_told = (id.place == 0 && !is_taken) || matches!(written.outcome, Outcome::Unknown(_));
            let finish = move |client: Client, written| {
                done(written);
                client.open_changes().settle(number);
            };
            if is_told {
                return finish(client, if id.place == 0 { written } else { Written::bare(written.outcome) });
            }
            tokio::spawn(async move {
                let written = client.settle_gathered(draft, id).await;
                finish(client, written);
            });
        });
    }

    async fn settle_gathered(&self, draft: Draft, id: GatheredId) -> Written {
        match self.batch_fate(draft.ns, &draft.key, id).await {
            BatchFate::Saved(at, batch) => {
                let saved = batch.body.action.payloads().nth(id.place as usize);
                if saved.is_none() || !draft.action.payloads().eq(saved) {
                    return Written::bare(Outcome::Refused(Refusal::Conflict { at }));
                }
                let written = self.submit(*batch).await;
                let outcome =
                    written.saved().map_or_else(|other| other, |at| Outcome::Saved(at + Seq::from(id.place)));
                Written { outcome, place: Some(id.place), ..written }
            }
            BatchFate::Replaced => self.send(draft.id(id.alone().to_string())).await,
            BatchFate::Other(outcome) => Written::bare(outcome),
        }
    }
}
