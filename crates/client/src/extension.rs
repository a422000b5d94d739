//! A first extension that is set after the last data.
//!
//! A committee counts only later data. That cannot change, since logs have been judged by it and older clients work
//! it out for themselves. So after each change of the extension or of `close_at`, the client adjusts `close_at` to
//! where that data would have moved it.

use crate::Client;
use futures::TryStreamExt;
use keelway_format::{Action, Change, NsId, Refusal, Setting, Time};
use keelway_log::ClosingBounds;
use keelway_protocol::{Access, Command, Doubt, Draft, Outcome, Read, ReadError, Written};

/// A try is lost if another entry takes its number.
const TRIES: usize = 16;

pub(crate) fn needs_adjustment(action: &Action) -> bool {
    matches!(action, Action::Change(change) if change.settings().iter().any(|one| matches!(one, Setting::Extend(_) | Setting::CloseAt(_))))
}

impl Client {
    /// The outcome is `Unknown` if `close_at` may still have to move. Repeating the call then moves it.
    pub(crate) fn extend(&self, draft: Draft, done: impl FnOnce(Written) + Send + 'static) {
        let (client, number) = (self.clone(), self.open_changes().open());
        let (ns, key) = (draft.ns, draft.key.clone());
        let finish = move |client: Client, written| {
            done(written);
            client.open_changes().settle(number);
        };
        self.start_write(Command::Write { draft, timeout: self.timeout }, move |written| {
            if written.saved().is_err() {
                return finish(client, written);
            }
            tokio::spawn(async move {
                let written = match client.adjust_closing(ns, Access::Key(key)).await {
                    Ok(None) => written,
                    unsettled => {
                        let outcome = Outcome::Unknown(unsettled.err().unwrap_or(Doubt::Busy));
                        Written { outcome, receipt: None, ..written }
                    }
                };
                finish(client, written);
            });
        });
    }

    /// Makes data from before the first extension count. Call it after submitting a change of the extension or of
    /// `close_at` that was signed elsewhere. It returns the `close_at` that is needed, if this key could not set it.
    pub async fn adjust_closing(&self, ns: NsId, access: Access) -> Result<Option<Time>, Doubt> {
        for _ in 0..TRIES {
            let policy = match self.policy(ns, access.clone()).await {
                Ok(policy) => policy,
                Err(ReadError::Timeout(doubt)) => return Err(doubt),
                Err(ReadError::Stopped) => return Err(Doubt::Stopped),
                // A key that may not read may not change anything either.
                Err(_) => return Ok(None),
            };
            let (head, era) = (policy.head.item, policy.head.certificate.statement.era());
            let bounds = ClosingBounds::new(&policy.entries, &head, era);
            let mut time = bounds.uncounted().map(|(_, latest)| latest);
            if let Some((seq, _)) =
                bounds.uncounted().filter(|_| bounds.owed_for(time) != bounds.owed_for(None))
            {
                let read = Read { access: access.clone(), ..Read::new(ns).from(seq).to(seq) };
                let entry = async { self.read(read).await?.try_next().await }.await;
                time = entry.ok().flatten().map(|entry| entry.time).or(time);
            }
            let (owed @ Some(_), Access::Key(key)) = (bounds.owed_for(time), &access) else {
                return Ok(bounds.owed_for(time));
            };
            let draft = Draft::shared(ns, key.clone(), Action::change(Change::CloseAt(owed)));
            // With no uncounted data it only restores the time that was asked for, and bids must not crowd it out.
            let draft = match time {
                Some(_) => draft.id(ClosingBounds::adjustment_id(head.size + 1)).expect_seq(head.size + 1),
                None => draft,
            };
            let (moved, done) = crate::Pending::new();
            self.start_write(Command::Write { draft: draft.in_era(era), timeout: self.timeout }, done);
            match moved.await.outcome {
                Outcome::Refused(
                    Refusal::SeqPassed { .. } | Refusal::Expired { .. } | Refusal::Conflict { .. },
                ) => {}
                Outcome::Saved(_) | Outcome::Refused(_) => return Ok(None),
                Outcome::NotYet(_) => return Ok(owed),
                Outcome::Unknown(doubt) => return Err(doubt),
            }
        }
        Err(Doubt::Busy)
    }
}
