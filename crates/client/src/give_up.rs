//! Data whose caller may stop waiting for it, and still needs each write's ID and bytes.

use crate::client::{Client, Pending};
use crate::driver::{Callback, Listener};
use futures::future::{Either, join_all, select};
use keelway_protocol::{Command, Draft, GatheredId, Written};
use std::pin::pin;

impl Client {
    /// Sends drafts of data, in no order. Once `stop` resolves, those that are still open are `Unknown`.
    pub async fn send_until(&self, drafts: Vec<Draft>, stop: impl Future<Output = ()>) -> Vec<Written> {
        let start = |draft: Draft| {
            if draft.id.as_deref().and_then(GatheredId::from_text).is_some() {
                return (self.id(), self.send(draft));
            }
            let (id, (pending, done)) = (self.id(), Pending::new());
            let command = Command::Write { draft, timeout: self.timeout };
            self.command(id, command, Some(Listener::Write(Callback::new(done))));
            (id, pending)
        };
        let (ids, pending): (_, Vec<_>) = drafts.into_iter().map(start).unzip();
        match select(join_all(pending), pin!(stop)).await {
            Either::Left((outcomes, _)) => outcomes,
            Either::Right(((), outcomes)) => {
                self.command(self.id(), Command::GiveUp(ids), None);
                outcomes.await
            }
        }
    }
}
