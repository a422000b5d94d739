//! Gives `keelway-recover` real sockets and a clock.

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt, future::join_all};
use keelway_client::{Client, Line, Options, Outcome, Read, ReadError};
use keelway_format::recovery::Call;
use keelway_format::wire::Reply;
use keelway_format::{Entry, NodeInfo, Verdict, Write};
use keelway_node::seats::Seats;
use keelway_recover::{Endurance, Network, Plan, Stopped, backup::Origin};
use std::collections::HashMap;
use std::time::{Duration, Instant};
use tokio::runtime::Handle;

const PAUSE: Duration = Duration::from_millis(100);

/// Its methods block, so call them inside [`tokio::task::block_in_place`].
pub struct Sockets {
    client: Client,
    /// One that knows only these URLs.
    narrow: Option<(Vec<String>, Client)>,
    timeout: Duration,
    runtime: Handle,
    /// Those that answered the last calls, by URL.
    lines: HashMap<String, Line>,
    started: Instant,
    endurance: Endurance,
}

impl Sockets {
    /// `client` reaches the roster. `timeout` is for each answer.
    pub fn new(client: Client, timeout: Duration) -> Self {
        Self {
            client,
            narrow: None,
            timeout,
            runtime: Handle::current(),
            lines: HashMap::new(),
            started: Instant::now(),
            endurance: Endurance::default(),
        }
    }

    /// A client of these nodes alone, or else the usual one.
    fn client_of(&mut self, nodes: &[&NodeInfo]) -> Client {
        let urls = Vec::from_iter(nodes.iter().map(|node| node.url.clone()));
        if urls.is_empty() {
            return self.client.clone();
        }
        if self.narrow.as_ref().is_none_or(|(known, _)| *known != urls) {
            let options = Options::with_trust(urls.clone(), self.client.trust().clone());
            let options =
                Options { timeout: self.timeout, believe_founders: true, discover: false, ..options };
            self.narrow = Client::start(options).ok().map(|client| (urls, client));
        }
        self.narrow.as_ref().map_or(&self.client, |(_, client)| client).clone()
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

/// Fails if one of the plan's nodes has set data aside that none of these backups holds. One bad byte is reason enough
/// for a new disk, so that may be the last copy of all the rest.
pub async fn check_set_aside(plan: &Plan, backups: &[Origin], timeout: Duration) -> anyhow::Result<()> {
    let http = crate::Http::new(timeout);
    let is_held = |ending: &String| {
        let own = || backups.iter().filter(|one| one.ending.is_some_and(|own| own.to_string() == *ending));
        let mut lost = plan.decree().committees.iter().map(|new| new.committee);
        lost.all(|lost| own().any(|one| one.prefix == lost || one.prefix.is_above(&lost)))
    };
    let ask = async |node: &NodeInfo| {
        let seats = http.get::<Seats>(&node.url, "/v1/seats?limit=0").await;
        let mut folders =
            seats.with_context(|| format!("no answer from {}: plan again", node.name))?.set_aside;
        folders.retain(|_, ending| !is_held(ending));
        anyhow::Ok(Vec::from_iter(folders.keys().map(|folder| format!("{} in {folder:.40?}", node.name))))
    };
    let asked = futures::stream::iter(plan.nodes()).map(ask).buffered(crate::survey::CALLS_AT_ONCE);
    let unheard = asked.try_concat().await?;
    ensure!(
        unheard.is_empty(),
        "no backup holds what is on {}, which --new-disk set aside. Save each such folder with `keelway node backup FILE \
         --config node.toml --data DATA/FOLDER`, and add the files. One that cannot be read must be moved out of DATA",
        unheard.join(", ")
    );
    Ok(())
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

    fn read_roster(&mut self, via: &[&NodeInfo]) -> Result<Option<Vec<Entry>>, Stopped> {
        let client = self.client_of(via);
        let read = async {
            let (mut reader, mut entries) = (client.read(Read::new(client.network())).await?, Vec::new());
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

    fn submit(&mut self, write: &Write, via: &[&NodeInfo]) -> Result<Option<Verdict>, Stopped> {
        let client = self.client_of(via);
        Ok(match self.runtime.block_on(client.submit(write.clone())).outcome {
            Outcome::Saved(seq) => Some(Verdict::Saved(seq)),
            Outcome::Refused(why) => Some(Verdict::Refused(why)),
            Outcome::NotYet(_) | Outcome::Unknown(_) => None,
        })
    }

    fn pause(&mut self, failures: u32) -> Result<(), Stopped> {
        std::thread::sleep(PAUSE);
        self.endurance.check(failures, self.started.elapsed(), self.timeout)
    }

    fn nonce(&mut self) -> u64 {
        rand::random()
    }
}
