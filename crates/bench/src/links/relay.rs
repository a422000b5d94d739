//! One proxy process: it listens at some nodes' advertised addresses, and relays to their real ones.
//!
//! Each node dials from an address of its own, which tells the proxy a connection's source. A cut
//! link holds its bytes and reports nothing, as a real partition does, and delivers them when it heals.

use super::meters::Meters;
use crate::workload::Network;
use anyhow::{Context, Result};
use bytes::{Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

const READ_BYTES: usize = 64 << 10;
/// How many reads may be on their way over one connection.
const READS_IN_FLIGHT: usize = 4096;
/// How many of them may be waiting for a full link. Later bytes gather into larger packets, as they do in TCP.
const READS_QUEUED: usize = 10;
/// Timers are rounded up to a millisecond, so on average they are this late.
const TIMER_LAG: Duration = Duration::from_micros(500);
const ACCEPT_AGAIN: Duration = Duration::from_millis(50);
const NODES_PER_THREAD: usize = 5;

/// What happens to traffic from some nodes to others.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rule {
    pub from: HashSet<usize>,
    pub to: HashSet<usize>,
    pub one_way: bool,
    /// None cuts the link.
    pub delay: Option<Duration>,
}

/// By the fault that made them.
pub type Rules = BTreeMap<usize, Rule>;

/// A node's advertised and real address for each port that is proxied.
#[derive(Clone, Serialize, Deserialize)]
pub struct Ends {
    pub peers: (SocketAddr, SocketAddr),
    pub clients: Option<(SocketAddr, SocketAddr)>,
}

#[derive(Serialize, Deserialize)]
pub struct Plan {
    /// Of every node.
    pub ends: Vec<Ends>,
    /// The nodes that this process stands in front of.
    pub served: Vec<usize>,
    pub network: Network,
    pub meters_file: PathBuf,
}

/// One direction of a connection. `None` is a client.
#[derive(Clone, Copy)]
struct Way {
    from: Option<usize>,
    to: Option<usize>,
}

struct Links {
    sources: HashMap<IpAddr, usize>,
    network: Network,
    meters: Meters,
    rules: watch::Sender<Rules>,
    failure: OnceLock<String>,
}

pub struct Relay {
    links: Arc<Links>,
    _runtime: Runtime,
}

impl Relay {
    pub fn start(Plan { ends, served, network, meters_file }: Plan) -> Result<Self> {
        let links = Arc::new(Links {
            sources: ends.iter().enumerate().map(|(at, ends)| (ends.peers.1.ip(), at)).collect(),
            meters: Meters::open(&meters_file, &network)?,
            network,
            rules: watch::Sender::default(),
            failure: OnceLock::new(),
        });
        let runtime = crate::runtime("proxy", served.len().div_ceil(NODES_PER_THREAD))?;
        for to in served {
            for (advertised, real) in std::iter::once(ends[to].peers).chain(ends[to].clients) {
                let listener =
                    runtime.block_on(TcpListener::bind(advertised)).context("starting the proxy")?;
                runtime.spawn(links.clone().serve(listener, to, real));
            }
        }
        Ok(Self { links, _runtime: runtime })
    }

    pub fn set(&self, rules: Rules) {
        self.links.rules.send_replace(rules);
    }

    /// The first connection that the proxy itself could not carry, as when it is out of files or ports.
    pub fn failure(&self) -> Option<&str> {
        self.links.failure.get().map(String::as_str)
    }
}

impl Way {
    fn back(self) -> Self {
        Self { from: self.to, to: self.from }
    }
}

impl Rule {
    fn covers(&self, way: Way) -> bool {
        let goes = |from, to| self.from.contains(&from) && self.to.contains(&to);
        way.from.zip(way.to).is_some_and(|(from, to)| goes(from, to) || !self.one_way && goes(to, from))
    }
}

impl Links {
    async fn serve(self: Arc<Self>, listener: TcpListener, to: usize, real: SocketAddr) {
        loop {
            match listener.accept().await {
                Ok((near, source)) => {
                    let way = Way { from: self.sources.get(&source.ip()).copied(), to: Some(to) };
                    let links = self.clone();
                    tokio::spawn(async move {
                        if let Err(error) = links.join(near, way, real).await {
                            links.note(&error);
                        }
                    });
                }
                Err(error) => {
                    self.note(&error);
                    tokio::time::sleep(ACCEPT_AGAIN).await;
                }
            }
        }
    }

    /// A node that is down or frozen is no failure of the proxy's.
    fn note(&self, error: &std::io::Error) {
        use ErrorKind::*;
        if !matches!(error.kind(), ConnectionRefused | ConnectionReset | ConnectionAborted | TimedOut) {
            self.failure.get_or_init(|| error.to_string());
        }
    }

    async fn join(&self, near: TcpStream, way: Way, real: SocketAddr) -> std::io::Result<()> {
        self.open(way).await;
        self.open(way.back()).await;
        tokio::time::sleep(self.delay(way) + self.delay(way.back())).await;
        let far = TcpStream::connect(real).await?;
        near.set_nodelay(true)?;
        far.set_nodelay(true)?;
        let (near, far) = (near.into_split(), far.into_split());
        tokio::join!(self.carry(near.0, far.1, way), self.carry(far.0, near.1, way.back()));
        Ok(())
    }

    /// Carries one direction until it ends. The end takes as long to arrive as bytes do.
    async fn carry(&self, mut source: OwnedReadHalf, mut sink: OwnedWriteHalf, way: Way) {
        let (wire, mut arrivals) = mpsc::channel::<(Instant, Bytes)>(READS_IN_FLIGHT);
        let send = async move {
            let (mut buffer, mut departures) = (BytesMut::new(), VecDeque::new());
            loop {
                buffer.reserve(if buffer.capacity() < READ_BYTES / 8 { READ_BYTES } else { 0 });
                let ended = !matches!(source.read_buf(&mut buffer).await, Ok(1..));
                let departure = Instant::now() + self.meters.queue(way.from, way.to, buffer.len());
                if wire.send((departure + self.delay(way), buffer.split().freeze())).await.is_err() || ended {
                    return;
                }
                departures.push_back(departure);
                if departures.len() == READS_QUEUED {
                    wait_until(departures.pop_front().expect("it is full")).await;
                }
            }
        };
        let deliver = async move {
            while let Some((due, bytes)) = arrivals.recv().await {
                wait_until(due).await;
                self.open(way).await;
                if sink.write_all(&bytes).await.is_err() {
                    return;
                }
            }
        };
        tokio::join!(send, deliver);
    }

    /// Waits until no rule cuts a direction.
    async fn open(&self, way: Way) {
        let is_open = |rules: &Rules| !rules.values().any(|rule| rule.delay.is_none() && rule.covers(way));
        if !is_open(&self.rules.borrow()) {
            drop(self.rules.subscribe().wait_for(is_open).await);
        }
    }

    /// One way, with a fresh draw of the jitter.
    fn delay(&self, way: Way) -> Duration {
        let Network { sites, ref round_trips_ms, client_round_trip_ms, jitter_ms, .. } = self.network;
        let round_trip_ms = match way.from.zip(way.to).map(|(from, to)| (from % sites, to % sites)) {
            None => Some(client_round_trip_ms),
            Some((a, b)) if a == b || round_trips_ms.is_empty() => None,
            Some((a, b)) => {
                let (low, high) = (a.min(b), a.max(b));
                Some(round_trips_ms[(high * (high - 1) / 2 + low) % round_trips_ms.len()])
            }
        };
        let round_trip_ms = round_trip_ms.map_or(0.0, |ms| ms + jitter_ms * rand::random::<f64>());
        let rules = self.rules.borrow();
        let added: Duration =
            rules.values().filter(|rule| rule.covers(way)).filter_map(|rule| rule.delay).sum();
        Duration::from_secs_f64(round_trip_ms / 2000.0) + added
    }
}

async fn wait_until(due: Instant) {
    if due > Instant::now() + TIMER_LAG {
        tokio::time::sleep_until(due - TIMER_LAG).await;
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use tokio::net::TcpSocket;

    #[test]
    fn a_one_way_cut_holds_one_direction_and_loses_nothing() {
        let runtime = Runtime::new().unwrap();
        let listen = |ip: &str| runtime.block_on(TcpListener::bind((ip, 0))).unwrap();
        let real = [listen("127.1.0.1"), listen("127.1.0.2")];
        let nodes = real
            .each_ref()
            .map(|real| (listen("127.0.0.1").local_addr().unwrap(), real.local_addr().unwrap()));
        let (file, network) = (tempfile::NamedTempFile::new().unwrap(), Network::default());
        let meters = Meters::create(file.path(), 2, &network).unwrap();
        let ends = nodes.map(|peers| Ends { peers, clients: None }).into();
        let relay = Relay::start(Plan { ends, served: vec![0, 1], network, meters_file: file.path().into() })
            .unwrap();
        runtime.block_on(async {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind((nodes[0].1.ip(), 0).into()).unwrap();
            let (mut a, mut b) =
                (socket.connect(nodes[1].0).await.unwrap(), real[1].accept().await.unwrap().0);
            relay.set([(7, Rule { from: [0].into(), to: [1].into(), one_way: true, delay: None })].into());
            a.write_u8(1).await.unwrap();
            b.write_u8(2).await.unwrap();
            assert_eq!(a.read_u8().await.unwrap(), 2);
            assert!(tokio::time::timeout(Duration::from_millis(100), b.read_u8()).await.is_err());
            relay.set(Rules::new());
            assert_eq!(b.read_u8().await.unwrap(), 1);
            drop(a);
            assert!(b.read_u8().await.is_err());
        });
        assert_eq!((meters.packets(0), relay.failure()), ((1, 1), None));
    }
}
