//! The network under load, as clients see it: who the gateways are, and connections to them.

use crate::cast::Seed;
use crate::tally::Verdict;
use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use keelway_check::Promise;
use keelway_client::{Client, ConnectError, Options, Trust};
use keelway_format::{Directory, NsId, Time};
use rand::seq::SliceRandom;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Mutex, mpsc};
use std::time::{Duration, SystemTime};

/// How many other nodes a client can turn to when its own fails.
const SPARE_NODES: usize = 7;
const DIALS_AT_ONCE: usize = 128;
/// Longer than a write's deadline, so that a write that can't land is certified as expired.
pub const PATIENCE: Duration = Duration::from_secs(35);

/// The nodes that some clients enter by.
#[derive(Clone, Debug)]
pub struct Entrance {
    /// The first `width` are used in turn, and the rest are spares.
    urls: Vec<String>,
    width: usize,
    /// The namespace whose leader the clients follow, if they use no gateway.
    leader_of: Option<NsId>,
}

impl Entrance {
    pub fn url(&self, nth: usize) -> &str {
        &self.urls[nth % self.width]
    }
}

pub struct Net {
    pub trust: Trust,
    /// Shuffled.
    urls: Vec<String>,
    /// How many gateways have been handed out, so that the next clients get other nodes.
    handed_out: AtomicUsize,
    /// For questions that are no part of the load.
    pub control: Client,
    /// What every client's options start from.
    options: Options,
    lies: Mutex<mpsc::Receiver<ConnectError>>,
}

impl Net {
    pub async fn new(mut urls: Vec<String>, trust: Trust, seed: Seed, stay: bool) -> Result<Self> {
        urls.shuffle(&mut seed.rng("gateways", ""));
        let (tell, lies) = mpsc::channel();
        let options = Options::with_trust(Vec::<String>::new(), trust.clone());
        let options = Options { timeout: PATIENCE, lies: Some(tell), stay, ..options };
        let control = Client::connect_with(Options { urls: urls.clone(), ..options.clone() }).await?;
        Ok(Self { trust, urls, handed_out: AtomicUsize::new(0), control, options, lies: Mutex::new(lies) })
    }

    /// A client hides a false answer, such as a head that goes backward, by asking another node. Each is a violation.
    pub fn lies(&self) -> Verdict {
        let mut verdict = Verdict::default();
        for lie in self.lies.lock().expect("no holder panics").try_iter() {
            verdict.add(Verdict::alarm(Promise::OneSequence, format!("a client {lie}")));
        }
        verdict
    }

    /// The first committees, which are the same for every load process.
    pub fn founding(&self) -> Result<Directory> {
        let known = self.trust.directory().context("no node has sent the network's founding policy")?;
        Ok(Directory::new(known.founding().clone())?)
    }

    pub fn node_count(&self) -> usize {
        self.urls.len()
    }

    /// Any `gateways` nodes.
    pub fn anywhere(&self, gateways: usize) -> Entrance {
        Entrance { urls: self.urls.clone(), width: gateways.min(self.urls.len()), leader_of: None }
    }

    /// `gateways` nodes that are not members of `ns`'s committee and not yet in use, as far as
    /// there are such. With 0 it is the leader.
    pub async fn entrance(&self, ns: NsId, gateways: usize) -> Result<Entrance> {
        let location = self.control.locate(ns).await.context("finding a namespace's committee")?;
        let mut members = location.members;
        members.sort_by_key(|member| member.key != location.leader);
        let members: Vec<String> = members.into_iter().map(|member| member.url).collect();
        if gateways == 0 {
            return Ok(Entrance { urls: members, width: 1, leader_of: Some(ns) });
        }
        let mut urls: Vec<String> = self.urls.iter().filter(|url| !members.contains(url)).cloned().collect();
        let used = self.handed_out.fetch_add(gateways, Ordering::Relaxed) % urls.len().max(1);
        urls.rotate_left(used);
        urls.extend(members.into_iter().rev().filter(|url| self.urls.contains(url)));
        Ok(Entrance { width: gateways.min(urls.len()), urls, leader_of: None })
    }

    /// For the `nth` client that enters by `entrance`.
    pub fn options(&self, entrance: &Entrance, nth: usize) -> Options {
        let in_turn = entrance.urls.iter().cycle().skip(nth % entrance.width);
        let urls = in_turn.take(entrance.urls.len().min(1 + SPARE_NODES)).cloned().collect();
        Options { urls, discover: entrance.leader_of.is_some() || !self.options.stay, ..self.options.clone() }
    }

    /// One client with one connection for each of `numbers`. They run on the caller's runtime.
    pub async fn connect(
        &self,
        entrance: &Entrance,
        numbers: impl Iterator<Item = usize>,
        timeout: Duration,
    ) -> Result<Vec<Client>> {
        let connect = async |nth: usize| {
            let options = self.options(entrance, nth);
            let client =
                Client::connect_with(options).await.with_context(|| format!("opening connection {nth}"))?;
            if let Some(ns) = entrance.leader_of {
                client.dial_leader(ns).await.context("dialling the leader")?;
            }
            Ok(client.with_timeout(timeout))
        };
        stream::iter(numbers).map(connect).buffered(DIALS_AT_ONCE).try_collect().await
    }
}

pub fn since_epoch() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

pub fn wall_time() -> Time {
    Time(since_epoch().as_millis() as u64)
}
