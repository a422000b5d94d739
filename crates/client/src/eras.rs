//! Going on after a recovery. A recovered namespace is frozen until its owners resume it, and so is a new one.

use crate::{Changes, client::Client};
use keelway_format::{Change, Era, NsId, Refusal, SecretKey};
use keelway_log::Resumption;
use keelway_protocol::{Access, Answer, Command, Doubt, Draft, Outcome, Question, ReadError, Written};

impl Client {
    /// A handle on the same connection with another [`crate::Options::accept_era`].
    #[must_use]
    pub fn with_accept_era(&self, accept_era: Era) -> Self {
        let mut client = self.clone();
        client.accept_era = accept_era;
        client
    }

    /// As its owner, lets a recovered namespace go on from the entries that it has, though later ones may be lost
    /// and their numbers given again. Unless it is `open`, it admits only its owners until it is resumed again.
    /// Before it opens, this repeats what a recovery found and had to leave out: the trim for its floor, its privacy, a change of
    /// owners, revocations and a deletion. It ends as `frozen` if this key is no owner after that change, and as
    /// `deleted` after a deletion.
    ///
    /// It is safe to repeat: nothing is written, and None is returned, if the namespace is already as asked.
    pub async fn resume(
        &self,
        ns: NsId,
        owner: &SecretKey,
        open: bool,
    ) -> Result<Option<Written>, ReadError> {
        let (era, steps) = self.resumption(ns, owner.into(), open).await?;
        Ok(match &steps[..] {
            [] => None,
            [only] => Some(self.change(ns, owner, only.clone()).await),
            _ => Some(self.change_all(ns, &owner.clone().into(), &Changes::new(steps).in_era(era)).await),
        })
    }

    /// Learns the decree that a namespace is under, if there is one. That needs no right to read it.
    pub async fn learn_era(&self, ns: NsId) -> Result<(), ReadError> {
        self.ask(ns, Access::Public, Question::AnyHead).await.map(drop)
    }

    /// The era that a namespace is in, and whether it lacks a `Resume` for that era which is as `open` as asked.
    pub async fn resumable(&self, ns: NsId, access: Access, open: bool) -> Result<(Era, bool), ReadError> {
        self.resumption(ns, access, open).await.map(|(era, steps)| (era, !steps.is_empty()))
    }

    /// That era, and the changes that [`Client::resume`] would send, in order.
    pub async fn resumption(
        &self,
        ns: NsId,
        access: Access,
        open: bool,
    ) -> Result<(Era, Vec<Change>), ReadError> {
        let Answer::Policy(policy) = self.ask(ns, access, Question::Policy).await? else {
            unreachable!("the policy was asked for")
        };
        let resumption @ Resumption { era, .. } = Resumption::new(&policy, open);
        let opens = open && !resumption.is_done();
        let lost = if opens { self.lost_writes(era, &policy.entries).await? } else { Vec::new() };
        Ok((era, resumption.steps(&lost)))
    }

    /// The resumption expects number 2, so it never thaws or opens a namespace that has a history.
    pub(crate) fn create_and_resume(&self, draft: Draft, done: impl FnOnce(Written) + Send + 'static) {
        let (client, number) = (self.clone(), self.open_changes().open());
        let (ns, key) = (draft.ns, draft.key.clone());
        self.start_write(Command::Write { draft, timeout: self.timeout }, move |created| {
            let receipt = created.receipt.as_ref().filter(|_| created.saved().is_ok());
            let era = receipt.map_or(0, |receipt| receipt.certificate().statement.era());
            let finish = move |client: Client, written| {
                done(written);
                client.open_changes().settle(number);
            };
            if !(1..=client.accept_era).contains(&era) {
                return finish(client, created);
            }
            let unknown = |created, why| Written { outcome: Outcome::Unknown(why), receipt: None, ..created };
            tokio::spawn(async move {
                let (era, steps) = match client.has_losses(era) {
                    false => (era, vec![Change::Resume { era, open: true }]),
                    true => match client.resumption(ns, Access::Key(key.clone()), true).await {
                        Ok((era, steps)) if !steps.is_empty() => (era, steps),
                        Err(ReadError::Timeout(why)) => return finish(client, unknown(created, why)),
                        Err(ReadError::Stopped) => return finish(client, unknown(created, Doubt::Stopped)),
                        _ => return finish(client, created),
                    },
                };
                let changes = Changes::new(steps).in_era(era).expecting(Some(2));
                let resumed = client.change_all(ns, &key, &changes).await;
                match resumed.outcome {
                    Outcome::Saved(_) | Outcome::Refused(Refusal::SeqPassed { .. }) => {
                        finish(client, created)
                    }
                    _ => finish(client, resumed),
                }
            });
        });
    }
}
