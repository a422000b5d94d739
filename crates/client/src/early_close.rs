//! Sends a setting of the close again, with the `close_at` that the leader names for it.
//!
//! Every try has the same ID, so at most one of them is ever saved. A try that adds a time names the reading
//! that it was checked against, so it overwrites no setting of the close that came meanwhile.

use crate::{Client, Pending};
use keelway_format::{Action, Change, NotYet, NsId, Reading, Refusal, SecretKey, Setting, Time, Write};
use keelway_log::{CLOSE_SLACK_MS, Eras, closing_at, may_move_close, saved_as};
use keelway_protocol::{Access, Command, Doubt, Draft, Outcome, ReadError, Written};

/// A try is lost to data that outruns it, and each has more slack than the last.
const TRIES: usize = 8;

pub(crate) fn sets_closing(action: &Action) -> bool {
    matches!(action, Action::Change(change) if change.sets_closing())
}

/// The time that a leader has named, with twice what that has grown by since its `first` answer.
fn with_slack(named: Time, first: &mut Option<Time>) -> Time {
    let grown_ms = named.0.saturating_sub(first.get_or_insert(named).0);
    named.plus_ms(grown_ms.saturating_mul(2).min(CLOSE_SLACK_MS))
}

impl Client {
    pub(crate) fn set_closing(&self, draft: Draft, done: impl FnOnce(Written) + Send + 'static) {
        let (client, number) = (self.clone(), self.open_changes().open());
        let finish = move |client: Client, written| {
            done(written);
            client.open_changes().settle(number);
        };
        let first = Command::Write { draft: draft.clone(), timeout: self.timeout };
        self.start_write(first, move |written| match written.outcome {
            Outcome::NotYet(NotYet::ClosesEarly { .. }) | Outcome::Refused(Refusal::Conflict { .. }) => {
                tokio::spawn(async move {
                    let written = client.move_close(draft, written).await;
                    finish(client, written);
                });
            }
            _ => finish(client, written),
        });
    }

    async fn move_close(&self, draft: Draft, mut written: Written) -> Written {
        let (ns, asked, access) = (draft.ns, &draft.action.changes()[0], Access::Key(draft.key.clone()));
        let (id, mut first) = (draft.id.clone().or(written.id().map(|id| id.to_string())), None);
        let mut last_reading = None;
        for _ in 0..TRIES {
            let was_planned = last_reading.take().is_some() && draft.reading.is_none();
            let change = match written.outcome {
                Outcome::NotYet(NotYet::ClosesEarly { close_at }) => {
                    let to = with_slack(close_at, &mut first);
                    match self.may_move_close(ns, access.clone(), asked, to).await {
                        Ok(Some(reading)) => {
                            last_reading = Some(reading);
                            closing_at(asked, to)
                        }
                        // The log may have changed since the leader answered.
                        Ok(None) => asked.clone(),
                        Err(_) => break,
                    }
                }
                // Its reading is out of date, so the leader is asked afresh.
                Outcome::NotYet(NotYet::NotEntitled) if was_planned => asked.clone(),
                Outcome::Refused(Refusal::Conflict { at }) => {
                    let doubt =
                        |why| Written { outcome: Outcome::Unknown(why), receipt: None, ..written.clone() };
                    match self.brief_policy(ns, access.clone()).await {
                        Ok(ref page) if let Some(saved) = saved_as(&page.entries, at, asked) => saved.clone(),
                        Err(ReadError::Timeout(why)) => return doubt(why),
                        Err(ReadError::Stopped) => return doubt(Doubt::Stopped),
                        _ => break,
                    }
                }
                _ => break,
            };
            let reading = draft.reading.or(last_reading);
            let draft = Draft { action: Action::change(change), id: id.clone(), reading, ..draft.clone() };
            let (pending, done) = Pending::new();
            self.start_write(Command::Write { draft, timeout: self.timeout }, done);
            written = pending.await;
        }
        written
    }

    /// As [`Client::submit`]. If the leader wants a later `close_at`, and the write leaves that field alone, `key`
    /// sets it first. That takes an admin. Otherwise the outcome names the time, and the write must be signed anew.
    pub async fn submit_moving_close(&self, write: Write, key: &SecretKey) -> Written {
        let (ns, mut written, mut first) = (write.body.ns, self.submit(write.clone()).await, None);
        let is_close_at = |setting: &Setting| matches!(setting, Setting::CloseAt(_));
        for _ in 0..TRIES {
            let (Outcome::NotYet(NotYet::ClosesEarly { close_at }), [asked], None) =
                (written.outcome, write.body.action.changes(), write.body.expect_seq)
            else {
                break;
            };
            let to = with_slack(close_at, &mut first);
            if asked.settings().iter().any(is_close_at) {
                break;
            }
            let Ok(reading) = self.may_move_close(ns, key.into(), asked, to).await else { break };
            let moved = Draft { reading, ..Draft::new(ns, key, Action::change(Change::CloseAt(Some(to)))) };
            let is_moved = reading.is_some() && self.send(moved).await.saved().is_ok();
            // Another admin may have moved the close meanwhile.
            let before = std::mem::replace(&mut written, self.submit(write.clone()).await);
            if !is_moved && written.outcome == before.outcome {
                break;
            }
        }
        written
    }

    /// The reading by which the close may move to `to`, if it may.
    async fn may_move_close(
        &self,
        ns: NsId,
        access: Access,
        asked: &Change,
        to: Time,
    ) -> Result<Option<Reading>, ReadError> {
        let policy = self.brief_policy(ns, access).await?;
        let head = &policy.head.item;
        let reading = Reading { era: Eras::of(&policy.entries).last(), seq: head.size };
        Ok(may_move_close(&policy.entries, (head.size, head.time), asked, to).then_some(reading))
    }
}
