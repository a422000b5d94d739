//! Watching a namespace's closing time, and its close.

use crate::{Client, Reader};
use futures::TryStreamExt;
use keelway_format::{Entry, Head, NsId};
use keelway_log::{ClosingBounds, ClosingState};
use keelway_protocol::{Access, Read, ReadError};
use std::time::Duration;

/// The shortest pause between two questions whether the closing time has come.
const ASK_AFTER_MS: u64 = 20;

/// What is known of one namespace's close. All of it comes from certified entries and heads.
#[derive(Debug)]
pub struct ClosingWatch {
    client: Client,
    read: Read,
    bounds: ClosingBounds,
    follow: Option<Reader>,
}

impl Client {
    /// When a namespace closes, with the extensions so far, and whether it has.
    pub async fn closing(&self, ns: NsId, access: Access) -> Result<ClosingWatch, ReadError> {
        let policy = self.policy(ns, access.clone()).await?;
        self.closing_at(&policy.entries, &policy.head.item, access).await
    }

    /// As [`Client::closing`], as of a head whose policy entries the caller has.
    pub async fn closing_at(
        &self,
        policy: &[Entry],
        head: &Head,
        access: Access,
    ) -> Result<ClosingWatch, ReadError> {
        if head.size == 0 {
            return Err(ReadError::NotFound);
        }
        let (mut bounds, read) = (ClosingBounds::new(policy, head), Read { access, ..Read::new(head.ns) });
        if let Some(seq) = bounds.unread() {
            match async { self.read(read.clone().from(seq).to(seq)).await?.try_next().await }.await {
                Ok(Some(entry)) => bounds.learn(entry.time),
                Ok(None) | Err(ReadError::Trimmed { .. } | ReadError::Deleted { .. }) => {
                    bounds.learn_dropped(policy)
                }
                Err(error) => return Err(error),
            }
        }
        Ok(ClosingWatch { client: self.clone(), read, bounds, follow: None })
    }
}

impl ClosingWatch {
    pub fn state(&self) -> ClosingState {
        self.bounds.state()
    }

    /// Follows the namespace until its state changes. None if it had closed already.
    pub async fn changed(&mut self) -> Result<Option<ClosingState>, ReadError> {
        let Self { client, read, bounds, follow } = self;
        let before = bounds.state();
        if before.closed == Some(true) {
            *follow = None;
            return Ok(None);
        }
        let follow = match follow {
            Some(follow) => follow,
            None => follow.insert(client.read(read.clone().from(bounds.last_seq() + 1).follow()).await?),
        };
        while bounds.state() == before {
            let wait =
                bounds.wait_ms().map_or(Duration::MAX, |ms| Duration::from_millis(ms.max(ASK_AFTER_MS)));
            match tokio::time::timeout(wait, follow.next_batch()).await {
                Ok(batch) => {
                    batch.ok_or(ReadError::Stopped)??.entries.iter().for_each(|entry| bounds.see(entry))
                }
                // No entry marks the close. A later head with no new entry proves it.
                Err(_) => match client.head(read.ns, read.access.clone()).await {
                    Ok(head) if head.item.size == bounds.last_seq() => bounds.see_head(&head.item),
                    Ok(_) | Err(ReadError::Timeout(_)) => {}
                    Err(error) => return Err(error),
                },
            }
        }
        Ok(Some(bounds.state()))
    }
}
