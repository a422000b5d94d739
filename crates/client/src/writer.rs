//! The ordered writer.

use crate::client::{Client, Pending};
use bytes::Bytes;
use keelway_format::{Action, Change, NsId, Payload, SecretKey, limits};
use keelway_protocol::{Command, Id, Written};
use std::sync::Arc;
use tokio::sync::Semaphore;

/// What one writer's open writes may weigh. That is about 20,000 small ones: enough to hide a round
/// trip of 200 ms at 100,000 writes a second.
const WINDOW_BYTES: usize = 16 << 20;
const OVERHEAD_BYTES: usize = 768;

/// Writes one key's entries to one namespace, many at a time and in order.
///
/// The log gets a prefix of what is written here, with others' entries between. Once one write is not
/// saved, every later one fails too; open a new writer to go on. Dropping a writer cancels nothing.
#[derive(Debug)]
pub struct Writer {
    client: Client,
    id: Id,
    window: Arc<Semaphore>,
}

impl Writer {
    pub(crate) fn open(client: Client, ns: NsId, key: &SecretKey) -> Self {
        let id = client.id();
        client.command(id, Command::OpenWriter { ns, key: Arc::new(key.clone()) }, None);
        Self { client, id, window: Arc::new(Semaphore::new(WINDOW_BYTES)) }
    }

    /// Waits for room in the window, not for the outcome.
    pub async fn write(&self, payload: impl Into<Bytes>) -> Pending {
        self.append(Action::data(payload)).await
    }

    /// As [`Writer::write`], for data with an invitation or a change of policy. A namespace is
    /// created with [`Client::create`], before its writer starts.
    pub async fn append(&self, action: Action) -> Pending {
        let (pending, done) = Pending::new();
        self.append_with(action, done).await;
        pending
    }

    /// As [`Writer::append`]. `done` runs once, on the connection's task, and must not block.
    /// Outcomes may come out of order.
    pub async fn append_with(&self, action: Action, done: impl FnOnce(Written) + Send + 'static) {
        let room = self.window.clone().acquire_many_owned(weight(&action)).await;
        let command = Command::Append { writer: self.id, action, timeout: self.client.timeout };
        self.client.start_write(command, move |written| {
            done(written);
            drop(room);
        });
    }

    /// Waits until every write so far has its outcome.
    pub async fn flush(&self) {
        drop(self.window.acquire_many(WINDOW_BYTES as u32).await);
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.client.command(self.id, Command::Cancel, None);
    }
}

fn weight(action: &Action) -> u32 {
    let bytes = match action {
        Action::Data { payload: Payload::Bytes(bytes), .. } => bytes.len(),
        Action::Change(change) => match &**change {
            Change::Grant { keys, .. } | Change::Revoke { keys, .. } => size_of_val(&keys[..]),
            _ => 0,
        },
        _ => 0,
    };
    (bytes.min(limits::WRITE_BYTES) + OVERHEAD_BYTES) as u32
}
