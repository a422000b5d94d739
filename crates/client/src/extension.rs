//! A first extension that is set after the last data.
//!
//! A committee counts only later data. That cannot change, since logs have been judged by it and older clients work
//! it out for themselves. So the client that sets the extension moves `close_at` as far as that data would have.

use crate::Client;
use futures::TryStreamExt;
use keelway_format::{Action, Change, NsId, Refusal, SecretKey, Setting};
use keelway_log::ClosingBounds;
use keelway_protocol::{Access, Command, Doubt, Draft, Numbering, Outcome, Read, ReadError, Written};
use std::sync::Arc;

/// Each try is lost only to another change of policy, since new data settles the matter.
const TRIES: usize = 16;

pub(crate) fn extends(action: &Action) -> bool {
    matches!(action, Action::Change(change) if change.settings().iter().any(|one| matches!(one, Setting::Extend(Some(_)))))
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
                let written = match client.count_earlier_data(ns, key).await {
                    Ok(()) => written,
                    Err(doubt) => Written { outcome: Outcome::Unknown(doubt), receipt: None, ..written },
                };
                finish(client, written);
            });
        });
    }

    async fn count_earlier_data(&self, ns: NsId, key: Arc<SecretKey>) -> Result<(), Doubt> {
        let access = Access::Key(key.clone());
        for _ in 0..TRIES {
            let policy = match self.policy(ns, access.clone()).await {
                Ok(policy) => policy,
                Err(ReadError::Timeout(doubt)) => return Err(doubt),
                Err(ReadError::Stopped) => return Err(Doubt::Stopped),
                // This repeats an old call, and the key may no longer change anything.
                Err(_) => return Ok(()),
            };
            let (head, era) = (policy.head.item, policy.head.certificate.statement.era());
            let bounds = ClosingBounds::new(&policy.entries, &head, era);
            let Some((seq, latest)) = bounds.uncounted().filter(|(_, time)| bounds.owed_for(*time).is_some())
            else {
                return Ok(());
            };
            let read = Read { access: access.clone(), ..Read::new(ns).from(seq).to(seq) };
            let entry = async { self.read(read).await?.try_next().await }.await;
            let Some(owed) = bounds.owed_for(entry.ok().flatten().map_or(latest, |entry| entry.time)) else {
                return Ok(());
            };
            let draft = Draft::shared(ns, key.clone(), Action::change(Change::CloseAt(Some(owed))));
            let (moved, done) = crate::Pending::new();
            self.start_write(
                Command::Write {
                    draft: draft.expect_seq(head.size + 1).numbering(Numbering::Era(era)),
                    timeout: self.timeout,
                },
                done,
            );
            match moved.await.outcome {
                Outcome::Refused(Refusal::SeqPassed { .. } | Refusal::Expired { .. }) => {}
                Outcome::Saved(_) | Outcome::Refused(_) => return Ok(()),
                Outcome::NotYet(_) => return Err(Doubt::Busy),
                Outcome::Unknown(doubt) => return Err(doubt),
            }
        }
        Err(Doubt::Busy)
    }
}
