//! Retrying, under its printed ID, a write that an ordered writer gathered into a batch.
//!
//! The batch's ID is saved by the batch, by its first payload alone, or not at all. The entry shows which, and so does
//! the committee for a key that cannot read it. If the batch can no longer land, each later payload has an ID of its own.
//!
//! The committee does not know a batch's single payloads. So a retry is `saved` only once it has been compared with
//! the entry, or with this client's own copy of the batch.

use crate::client::Client;
use keelway_format::{Action, Entry, NotYet, NsId, Refusal, SecretKey, Seq, Write, WriteId};
use keelway_protocol::{Access, Command, Doubt, Draft, GatheredId, Outcome, Read, ReadError, Start, Written};
use std::{collections::VecDeque, sync::Arc};

/// A client keeps this much of what its writers have gathered, which is as much as one of them can have open.
const RECENT_BYTES: usize = 16 << 20;
/// About what a batch takes beside its payloads.
const OVERHEAD_BYTES: usize = 1024;

/// The batches that a client's writers have gathered last, with their sizes.
#[derive(Debug, Default)]
pub(crate) struct Recent {
    batches: VecDeque<(Write, usize)>,
    bytes: usize,
}

impl Recent {
    pub fn add(&mut self, batch: Write) {
        let bytes = OVERHEAD_BYTES + batch.body.action.payloads().map(|one| one.len() + 4).sum::<usize>();
        self.bytes += bytes;
        self.batches.push_back((batch, bytes));
        while self.bytes > RECENT_BYTES
            && let Some((_, bytes)) = self.batches.pop_front()
        {
            self.bytes -= bytes;
        }
    }

    /// Whether the write that was gathered under `id` had this draft's payload, if its batch is here.
    fn is_same(&self, draft: &Draft, id: GatheredId) -> Option<bool> {
        let is_it = |batch: &Write| batch.body.id == id.batch && batch.body.ns == draft.ns;
        let (batch, _) = self.batches.iter().rfind(|(batch, _)| is_it(batch))?;
        Some(draft.action.payloads().eq(batch.body.action.payloads().nth(id.place as usize)))
    }
}

/// A saved write, as far as one key can find out.
struct Found {
    last: Seq,
    /// The first of its entries that is kept, or else why the key cannot read one.
    entry: Result<Entry, NotYet>,
}

impl Client {
    /// The last number of the write that is saved under `id` from entry `first` on. Its `author` finds that out with no
    /// right to read, and after a trim. The error is the outcome of a question that failed.
    pub async fn last_of_write(
        &self,
        ns: NsId,
        access: Access,
        author: Option<&Arc<SecretKey>>,
        (id, first): (WriteId, Seq),
    ) -> Result<Seq, Outcome> {
        Ok(self.find_write(ns, access, author, (id, first)).await?.last)
    }

    async fn find_write(
        &self,
        ns: NsId,
        access: Access,
        author: Option<&Arc<SecretKey>>,
        (id, first): (WriteId, Seq),
    ) -> Result<Found, Outcome> {
        let read = Read { access, ..Read::new(ns) };
        let looked = match self.look(&read, Start::At(first)).await {
            Err(ReadError::Trimmed { floor }) => self.look(&read, Start::At(floor)).await,
            looked => looked,
        };
        let is_it = |entry: &Entry| entry.write.body.id == id && *entry.span().start() == first;
        let unread = match looked {
            Ok((_, Some(entry))) if is_it(&entry) => {
                return Ok(Found { last: *entry.span().end(), entry: Ok(entry) });
            }
            Ok((_, Some(entry))) if entry.seq > first => NotYet::Forgotten,
            Err(ReadError::Trimmed { .. } | ReadError::Deleted { .. }) => NotYet::Forgotten,
            Err(ReadError::NotReader) => NotYet::NotEntitled,
            Err(ReadError::Frozen { era }) => NotYet::Frozen { era },
            _ => return Err(Outcome::Unknown(Doubt::NoAnswer)),
        };
        let author = author.ok_or(Outcome::NotYet(unread))?.clone();
        let question = Draft::shared(ns, author, Action::SPAN_QUESTION).id(id.to_string()).question();
        match self.send(question).await.outcome {
            Outcome::Saved(at) | Outcome::Refused(Refusal::Conflict { at }) => {
                Ok(Found { last: at.max(first), entry: Err(unread) })
            }
            // A deletion takes the IDs with it.
            Outcome::Refused(Refusal::Deleted { .. }) => Err(Outcome::NotYet(NotYet::Forgotten)),
            Outcome::Refused(_) => Ok(Found { last: first, entry: Err(unread) }),
            other => Err(other),
        }
    }

    /// Every answer has the ID that was given, unless the write has gone under one of its own.
    pub(crate) fn retry_gathered(&self, draft: Draft, id: GatheredId, done: Box<dyn FnOnce(Written) + Send>) {
        let (client, number) = (self.clone(), self.open_changes().open());
        // Only the first payload may take the batch's ID. The others ask about it.
        let first = match id.place {
            0 => draft.clone(),
            _ => Draft::shared(draft.ns, draft.key.clone(), Action::data("")).expect_seq(Seq::MAX),
        };
        let command = Command::Write { draft: first.id(id.batch.to_string()), timeout: self.timeout };
        self.start_write(command, move |written| {
            let finish = move |client: Client, written| {
                done(written);
                client.open_changes().settle(number);
            };
            let at = match (written.outcome, id.place) {
                (Outcome::Refused(Refusal::Conflict { at }), _) | (Outcome::Saved(at), 1..) => at,
                (_, 0) => return finish(client, Written { gathered: Some(id), ..written }),
                (Outcome::NotYet(NotYet::SeqAhead { .. }), _) => {
                    return finish(client, told(id, Outcome::NotYet(NotYet::PredecessorMissing)));
                }
                (other, _) => return finish(client, told(id, other)),
            };
            tokio::spawn(async move {
                let written = client.settle_gathered(draft, id, at, written).await;
                finish(client, written);
            });
        });
    }

    /// The committee has said, in `taken`, that entry `at` has the batch's ID.
    async fn settle_gathered(&self, draft: Draft, id: GatheredId, at: Seq, taken: Written) -> Written {
        let (access, seq) = (Access::Key(draft.key.clone()), at + Seq::from(id.place));
        let Found { last, entry } =
            match self.find_write(draft.ns, access, Some(&draft.key), (id.batch, at)).await {
                // A recovery may have given that number again.
                Ok(_) if self.trust().era(draft.ns) != taken.era() => {
                    return told(id, Outcome::Unknown(Doubt::NoAnswer));
                }
                Ok(found) => found,
                Err(outcome) => return told(id, outcome),
            };
        if last == at && id.place > 0 {
            return self.send(draft.id(id.alone().to_string())).await;
        }
        let kept = entry.as_ref().ok().and_then(|entry| {
            entry.write.body.action.payloads().nth(seq.checked_sub(entry.seq)?.try_into().ok()?)
        });
        let is_same = kept.map(|kept| draft.action.payloads().eq([kept]));
        let is_same = is_same.or_else(|| self.recent().is_same(&draft, id));
        if last == at || last < seq || is_same == Some(false) {
            return told(id, Outcome::Refused(Refusal::Conflict { at }));
        } else if is_same.is_none() {
            return told(id, Outcome::NotYet(entry.err().unwrap_or(NotYet::Forgotten)));
        }
        match entry.ok().filter(|entry| entry.seq == at) {
            // The same bytes get a receipt.
            Some(Entry { write, .. }) => {
                let written = self.submit(write).await;
                let outcome = written.saved().map(|at| Outcome::Saved(at + Seq::from(id.place)));
                Written { outcome: outcome.unwrap_or_else(|other| other), gathered: Some(id), ..written }
            }
            None => Written { receipt: taken.receipt, ..told(id, Outcome::Saved(seq)) },
        }
    }
}

fn told(id: GatheredId, outcome: Outcome) -> Written {
    Written { gathered: Some(id), ..Written::bare(outcome) }
}
