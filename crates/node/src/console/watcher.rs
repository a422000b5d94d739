//! Asks every node for its seats, for as long as somebody is looking.
//!
//! All who look share one overview, so the calls that this node makes depend on the network's size and not
//! on theirs. With nobody looking it makes none, and keeps only the plots' seconds. No round waits for a slow node.

use super::{history::History, laggards::Laggards, overview, unseen::Unseen};
use crate::http::Api;
use crate::seats::{LISTED_SEATS, Seats};
use crate::silence::Silence;
use crate::{Http, contain};
use bytes::Bytes;
use keelway_format::{NodeInfo, PublicKey};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::task::JoinSet;
use tokio::time::{self, MissedTickBehavior};

pub const ROUND: Duration = Duration::from_secs(1);
/// How long a round gathers answers. Later ones count in the next.
const GATHER: Duration = Duration::from_millis(300);
const UNWATCHED_ROUNDS: usize = 10;
/// A larger network is asked in turns, though the leaders of the hottest namespaces are asked every round.
pub const CALLS_PER_ROUND: usize = 128;
/// Each call holds a file while it lasts.
const CALLS_AT_ONCE: usize = 24;
const PATIENCE: Duration = Duration::from_secs(2);
/// The seats that are kept in all, shared out among the nodes.
pub const SEATS: usize = 32_768;
/// The most that an answer may take for each seat, and beyond its seats.
pub const SEAT_BYTES: usize = 2 << 10;
const OTHER_BYTES: usize = 1 << 20;

/// Each node's latest answer, or why it gave none. One that has not been asked yet is left out.
pub type Answers = BTreeMap<PublicKey, Result<Seats, Silence>>;

#[derive(Clone)]
pub struct Watcher {
    wanted: Arc<Notify>,
    latest: watch::Receiver<Option<Bytes>>,
}

impl Watcher {
    pub fn start(api: Arc<Api>) -> Self {
        let ((publish, latest), wanted) = (watch::channel(None), Arc::new(Notify::new()));
        let watcher = Self { wanted: wanted.clone(), latest };
        tokio::spawn(async move {
            let mut history = History::default();
            loop {
                wanted.notified().await;
                contain(watch(&api, &wanted, &publish, &mut history)).await;
                publish.send_replace(None);
            }
        });
        watcher
    }

    /// The latest overview, as JSON.
    pub async fn overview(mut self) -> Bytes {
        self.wanted.notify_one();
        let latest = self.latest.wait_for(Option::is_some).await.expect("the watcher's task never ends");
        latest.clone().unwrap_or_default()
    }
}

/// Returns once nobody has asked for a while.
async fn watch(
    api: &Arc<Api>,
    wanted: &Notify,
    publish: &watch::Sender<Option<Bytes>>,
    history: &mut History,
) {
    let http = Http::new(PATIENCE);
    let turns = Arc::new(Semaphore::new(CALLS_AT_ONCE));
    let (mut answers, mut calls, mut calling) = (Answers::new(), JoinSet::new(), BTreeSet::new());
    let (mut rounds, mut last_wanted, mut hot) = (time::interval(ROUND), 0, BTreeSet::new());
    let (mut unseen, laggards) = (Unseen::default(), Arc::new(Mutex::new(Laggards::default())));
    rounds.set_missed_tick_behavior(MissedTickBehavior::Delay);
    for round in 0.. {
        rounds.tick().await;
        if futures::poll!(std::pin::pin!(wanted.notified())).is_ready() {
            last_wanted = round;
        } else if round > last_wanted + UNWATCHED_ROUNDS {
            return;
        }
        let mut book = api.driver.peers.nodes();
        book.sort_unstable_by_key(|node| node.key);
        answers.retain(|key, _| book.binary_search_by_key(key, |node| node.key).is_ok());
        let period = book.len().div_ceil(CALLS_PER_ROUND);
        let seats = (SEATS / book.len().max(1)).min(LISTED_SEATS);
        for (at, node) in book.iter().enumerate() {
            let is_hot = hot.contains(&node.key);
            let is_due = is_hot || at % period == round % period || !answers.contains_key(&node.key);
            if is_due && calling.insert(node.key) {
                let (api, http, node, turns) = (api.clone(), http.clone(), node.clone(), turns.clone());
                calls.spawn(async move {
                    let _turn = if is_hot { None } else { turns.acquire().await.ok() };
                    (
                        node.key,
                        contain(ask(&api, http, &node, seats)).await.unwrap_or(Err(Silence::OtherAnswer)),
                    )
                });
            }
        }
        let until = time::Instant::now() + GATHER;
        while let Ok(Some(Ok((key, mut answer)))) = time::timeout_at(until, calls.join_next()).await {
            calling.remove(&key);
            if let Ok(Seats { traffic, .. }) = &mut answer {
                history.hear(key, traffic, api.driver.clock.now().wall.0 / 1000);
                traffic.seconds.clear();
            }
            answers.insert(key, answer);
        }
        hot = overview::hottest(&answers).into_iter().map(|(leader, _)| leader).collect();
        let leaders = answers.values().flatten().filter(|one| one.leads > 0).map(|one| one.node).collect();
        let series = serde_json::json!(history.hottest(&leaders));
        let (node, said, children) = (api.clone(), answers.clone(), unseen.latest());
        let laggards = laggards.clone();
        let (overview, parents) =
            blocking(move || overview::render(&node, &book, said, series, &children, &mut laggards.lock()))
                .await;
        publish.send_replace(Some(overview));
        unseen.seek(api, &http, parents, &answers);
    }
}

/// Also has the node ping its fellow members. This node is not called, since it may be unable to reach its own public address.
async fn ask(api: &Api, http: Http, node: &NodeInfo, limit: usize) -> Result<Seats, Silence> {
    if node.key == api.node {
        _ = api.driver.command(keelway_core::Command::PingColleagues);
        return Ok(api.glance().seats.page(None, limit));
    }
    let http = http.reading_at_most(OTHER_BYTES + limit * SEAT_BYTES);
    let answer = http.get(&node.url, &format!("/v1/seats?limit={limit}&ping=true")).await;
    Silence::judge(node.key, answer).map(|seats| seats.page(None, limit))
}

async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    crate::http::compute(false, work).await
}
