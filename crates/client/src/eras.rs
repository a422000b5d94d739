//! Going on after a recovery. A recovered namespace is frozen until its owners resume it, and so is a new one.

use crate::{Changes, client::Client};
use keelway_format::{Action, Change, Era, NotYet, NsId, Refusal, SecretKey, Seq};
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
    /// and their numbers given again. Unless it is `open`, it admits only its owners until it is resumed again, and
    /// of what was lost this repeats only a recovery commitment and an end of public reading.
    /// Before it opens, this repeats what a recovery found and had to leave out: the trim for its floor, its settings, a
    /// change of owners, revocations and a deletion. It ends as `frozen` if this key is no owner after that change, and
    /// as `deleted` after a deletion. After a lost close, or a change that no backup proves, it leaves the namespace
    /// shut and fails with [`ReadError::Undecided`].
    ///
    /// It is safe to repeat: nothing is written, and None is returned, if the namespace is already as asked.
    pub async fn resume(
        &self,
        ns: NsId,
        owner: &SecretKey,
        open: bool,
    ) -> Result<Option<Written>, ReadError> {
        Ok(match self.begin_resumption(ns, owner, open).await? {
            Ok((_, steps)) if steps.is_empty() => None,
            Ok((era, steps)) => Some(self.take_steps(ns, owner, era, steps).await),
            Err(unsaved) => Some(unsaved),
        })
    }

    async fn take_steps(&self, ns: NsId, owner: &SecretKey, era: Era, steps: Vec<Change>) -> Written {
        self.change_all(ns, &owner.clone().into(), &Changes::new(steps).in_era(era)).await
    }

    /// As [`Client::resumption`], but its steps end as asked. If something is undecided it first takes those that come
    /// before, since the withheld entries may decide that. The inner error is a step that was not saved.
    pub async fn begin_resumption(
        &self,
        ns: NsId,
        owner: &SecretKey,
        open: bool,
    ) -> Result<Result<(Era, Vec<Change>), Written>, ReadError> {
        loop {
            let (era, steps) = self.resumption(ns, owner.into(), open).await?;
            if steps.last().is_none_or(|last| *last == Change::Resume { era, open }) {
                return Ok(Ok((era, steps)));
            }
            let written = self.take_steps(ns, owner, era, steps).await;
            if written.saved().is_err() {
                return Ok(Err(written));
            }
        }
    }

    /// The answer that a resumption or a takeover in `era` gets unless it names what the recovery has kept, if it must.
    /// It needs no right.
    pub async fn withheld(&self, ns: NsId, change: Change, era: Era) -> Option<NotYet> {
        let question =
            Draft::new(ns, &crate::new_key(), Action::change(change)).in_era(era).expect_seq(Seq::MAX);
        match self.send(question).await.outcome {
            Outcome::NotYet(why @ NotYet::Withheld { .. }) => Some(why),
            _ => None,
        }
    }

    /// Learns the decree that a namespace is under, if there is one. That needs no right to read it.
    pub async fn learn_era(&self, ns: NsId) -> Result<(), ReadError> {
        self.ask(ns, Access::Public, Question::AnyHead).await.map(drop)
    }

    /// The era that a namespace is in, and whether it lacks a `Resume` for that era which is as `open` as asked.
    pub async fn resumable(&self, ns: NsId, access: Access, open: bool) -> Result<(Era, bool), ReadError> {
        match self.resumption(ns, access, open).await {
            Err(ReadError::Undecided { era, .. }) => Ok((era, true)),
            other => other.map(|(era, steps)| (era, !steps.is_empty())),
        }
    }

    /// That era, and the changes that [`Client::resume`] would send, in order. While something is undecided, they stop
    /// short of opening the namespace.
    pub async fn resumption(
        &self,
        ns: NsId,
        access: Access,
        open: bool,
    ) -> Result<(Era, Vec<Change>), ReadError> {
        let policy = match self.ask(ns, access, Question::BriefPolicy).await {
            Ok(Answer::Policy(policy)) => policy,
            Ok(_) => unreachable!("the policy was asked for"),
            // Only the withheld entries may name this key as an owner.
            Err(ReadError::Frozen { era })
                if let shut = (Change::Resume { era, open: false })
                    && self.withheld(ns, shut.clone(), era).await.is_some() =>
            {
                return Ok((era, vec![shut]));
            }
            Err(error) => return Err(error),
        };
        let resumption @ Resumption { era, .. } = Resumption::new(&policy, open);
        let lost = if resumption.heeds_losses() {
            self.lost_writes(era, &policy.entries).await?
        } else {
            Vec::new()
        };
        match (resumption.steps(&lost), resumption.undecided(&lost)) {
            (steps, lost) if steps.is_empty() && !lost.is_empty() => Err(ReadError::Undecided { era, lost }),
            (steps, _) => Ok((era, steps)),
        }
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
                    Outcome::Saved(_)
                    | Outcome::Refused(Refusal::SeqPassed { .. })
                    | Outcome::NotYet(NotYet::Withheld { .. }) => finish(client, created),
                    _ => finish(client, resumed),
                }
            });
        });
    }
}
