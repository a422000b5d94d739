//! Gives `keelway-recover` real sockets and a clock.

use futures::future::join_all;
use keelway_client::{Client, Line, Outcome, Read, ReadError};
use keelway_format::recovery::Call;
use keelway_format::wire::Reply;
use keelway_format::{Entry, NodeInfo, Verdict, Write};
use keelway_recover::{Network, Stopped};
use std::collections::HashMap;
use std::time::{Duration, Instant};
use tokio::runtime::Handle;

const PAUSE: Duration = Duration::from_millis(100);
/// A recovery waits this many time-outs for a node or a committee that it needs.
const TIMEOUTS: u32 = 3;

/// Its methods block, so call them inside [`tokio::task::block_in_place`].
pub struct Sockets {
    client: Client,
    timeout: Duration,
    runtime: Handle,
    /// Those that answered the last calls, by URL.
    lines: HashMap<String, Line>,
    failing_since: Instant,
}

impl Sockets {
    /// `client` reaches the roster. `timeout` is for each answer.
    pub fn new(client: Client, timeout: Duration) -> Self {
        Self {
            client,
            timeout,
            runtime: Handle::current(),
            lines: HashMap::new(),
            failing_since: Instant::now(),
        }
    }
}

/// The keys of the nodes that greet at these URLs, as text, each with its URL, and then the URLs at which none does.
/// They may be unknown to an old roster.
pub async fn contacts(
    urls: impl Iterator<Item = &String>,
    timeout: Duration,
) -> (Vec<(String, String)>, Vec<String>) {
    let greet = async |url: &String| (tokio::time::timeout(timeout, Line::to(url).node()).await, url.clone());
    let (mut greeted, mut silent) = (Vec::new(), Vec::new());
    for (greeting, url) in join_all(urls.map(greet)).await {
        match greeting {
            Ok(Ok(node)) => greeted.push((hex::encode(node.0), url)),
            _ => silent.push(url),
        }
    }
    (greeted, silent)
}

impl Network for Sockets {
    fn call(&mut self, calls: &[(&NodeInfo, Call)]) -> Result<Vec<Option<Reply>>, Stopped> {
        let (mut open, timeout) = (std::mem::take(&mut self.lines), self.timeout);
        let asking = calls.iter().map(|(node, call)| {
            let mut line = open.remove(&node.url).unwrap_or_else(|| Line::to(&node.url));
            async move {
                let reply = tokio::time::timeout(timeout, line.recover(call.clone())).await.ok()?.ok()?;
                Some((node.url.clone(), line, reply))
            }
        });
        let keep = |(url, line, reply)| {
            self.lines.insert(url, line);
            reply
        };
        let answered = self.runtime.block_on(join_all(asking));
        Ok(answered.into_iter().scan(keep, |keep, one| Some(one.map(keep))).collect())
    }

    fn read_roster(&mut self) -> Result<Option<Vec<Entry>>, Stopped> {
        let read = async {
            let (mut reader, mut entries) =
                (self.client.read(Read::new(self.client.network())).await?, Vec::new());
            while let Some(batch) = reader.next_batch().await {
                entries.extend(batch?.entries);
            }
            Ok(entries)
        };
        Ok(match self.runtime.block_on(read) {
            Err(ReadError::NotFound) => Some(Vec::new()),
            read => read.ok(),
        })
    }

    fn submit(&mut self, write: &Write) -> Result<Option<Verdict>, Stopped> {
        Ok(match self.runtime.block_on(self.client.submit(write.clone())).outcome {
            Outcome::Saved(seq) => Some(Verdict::Saved(seq)),
            Outcome::Refused(why) => Some(Verdict::Refused(why)),
            Outcome::NotYet(_) | Outcome::Unknown(_) => None,
        })
    }

    fn pause(&mut self, failures: u32) -> Result<(), Stopped> {
        if failures <= 1 {
            self.failing_since = Instant::now();
        }
        std::thread::sleep(PAUSE);
        if self.failing_since.elapsed() > self.timeout.saturating_mul(TIMEOUTS) && failures > 1 {
            Err(Stopped)
        } else {
            Ok(())
        }
    }

    fn nonce(&mut self) -> u64 {
        rand::random()
    }
}
