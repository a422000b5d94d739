//! A TCP proxy in front of every node's peer port, which delays and holds traffic link by link.
//!
//! Each node dials from an address of its own, which tells the proxy a connection's source. A cut
//! link holds its bytes and reports nothing, as a real partition does, and delivers them when it heals.

use crate::workload::Network;
use anyhow::{Context, Result};
use bytes::{Bytes, BytesMut};
use keelway_devnet::DevNode;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

const READ_BYTES: usize = 64 << 10;
/// How many reads may be on their way over one link.
const READS_IN_FLIGHT: usize = 4096;
/// Timers are rounded up to a millisecond, so on average they are this late.
const TIMER_LAG: Duration = Duration::from_micros(500);

/// What happens to traffic from some nodes to others.
#[derive(Clone, Debug)]
pub struct Rule {
    pub from: HashSet<usize>,
    pub to: HashSet<usize>,
    pub one_way: bool,
    /// None cuts the link.
    pub delay: Option<Duration>,
}

struct Links {
    sources: HashMap<IpAddr, usize>,
    network: Network,
    /// By the fault that made them.
    rules: watch::Sender<BTreeMap<usize, Rule>>,
}

pub struct Proxy {
    links: Arc<Links>,
    _runtime: Runtime,
}

impl Proxy {
    pub fn start(nodes: &[DevNode], network: &Network) -> Result<Self> {
        Self::between(
            &nodes.iter().map(|node| (node.peer_advertised, node.peer_listen)).collect::<Vec<_>>(),
            network,
        )
    }

    /// Each node's advertised and real address.
    fn between(nodes: &[(SocketAddr, SocketAddr)], network: &Network) -> Result<Self> {
        let sources = nodes.iter().enumerate().map(|(at, node)| (node.1.ip(), at)).collect();
        let links = Arc::new(Links { sources, network: network.clone(), rules: watch::Sender::default() });
        let runtime = crate::runtime("proxy", usize::MAX)?;
        for (to, &(advertised, real)) in nodes.iter().enumerate() {
            let listener = runtime.block_on(TcpListener::bind(advertised)).context("starting the proxy")?;
            runtime.spawn(links.clone().serve(listener, to, real));
        }
        Ok(Self { links, _runtime: runtime })
    }

    pub fn set(&self, fault: usize, rule: Option<Rule>) {
        self.links.rules.send_modify(|rules| {
            rules.remove(&fault);
            rules.extend(rule.map(|rule| (fault, rule)));
        });
    }
}

impl Rule {
    fn covers(&self, from: usize, to: usize) -> bool {
        let goes = |from, to| self.from.contains(&from) && self.to.contains(&to);
        goes(from, to) || !self.one_way && goes(to, from)
    }
}

impl Links {
    async fn serve(self: Arc<Self>, listener: TcpListener, to: usize, real: SocketAddr) {
        loop {
            match listener.accept().await {
                Ok((socket, source)) => {
                    if let Some(&from) = self.sources.get(&source.ip()) {
                        tokio::spawn(self.clone().join(socket, from, to, real));
                    }
                }
                // Out of files, most likely. The node dials again.
                Err(_) => tokio::time::sleep(Duration::from_millis(50)).await,
            }
        }
    }

    async fn join(
        self: Arc<Self>,
        near: TcpStream,
        from: usize,
        to: usize,
        real: SocketAddr,
    ) -> std::io::Result<()> {
        self.open(from, to).await;
        self.open(to, from).await;
        tokio::time::sleep(self.delay(from, to) + self.delay(to, from)).await;
        let far = TcpStream::connect(real).await?;
        near.set_nodelay(true)?;
        far.set_nodelay(true)?;
        let (near, far) = (near.into_split(), far.into_split());
        tokio::join!(self.carry(near.0, far.1, from, to), self.carry(far.0, near.1, to, from));
        Ok(())
    }

    /// Carries one direction until it ends. The end takes as long to arrive as bytes do.
    async fn carry(&self, mut source: OwnedReadHalf, mut sink: OwnedWriteHalf, from: usize, to: usize) {
        let (wire, mut arrivals) = mpsc::channel::<(Option<Instant>, Bytes)>(READS_IN_FLIGHT);
        let send = async move {
            let mut buffer = BytesMut::new();
            loop {
                buffer.reserve(if buffer.capacity() < READ_BYTES / 8 { READ_BYTES } else { 0 });
                let ended = !matches!(source.read_buf(&mut buffer).await, Ok(1..));
                let due = self.delay(from, to).checked_sub(TIMER_LAG).map(|delay| Instant::now() + delay);
                if wire.send((due, buffer.split().freeze())).await.is_err() || ended {
                    return;
                }
            }
        };
        let deliver = async move {
            while let Some((due, bytes)) = arrivals.recv().await {
                if let Some(due) = due {
                    tokio::time::sleep_until(due).await;
                }
                self.open(from, to).await;
                if sink.write_all(&bytes).await.is_err() {
                    return;
                }
            }
        };
        tokio::join!(send, deliver);
    }

    /// Waits until no rule cuts a direction.
    async fn open(&self, from: usize, to: usize) {
        let is_open = |rules: &BTreeMap<_, Rule>| {
            !rules.values().any(|rule| rule.delay.is_none() && rule.covers(from, to))
        };
        if !is_open(&self.rules.borrow()) {
            drop(self.rules.subscribe().wait_for(is_open).await);
        }
    }

    /// One way, with a fresh draw of the jitter.
    fn delay(&self, from: usize, to: usize) -> Duration {
        let Network { sites, ref round_trips_ms, jitter_ms, .. } = self.network;
        let (low, high) = ((from % sites).min(to % sites), (from % sites).max(to % sites));
        let round_trip_ms = match round_trips_ms.len() {
            pairs if pairs == 0 || low == high => 0.0,
            pairs => {
                round_trips_ms[(high * (high - 1) / 2 + low) % pairs] + jitter_ms * rand::random::<f64>()
            }
        };
        let rules = self.rules.borrow();
        let added: Duration =
            rules.values().filter(|rule| rule.covers(from, to)).filter_map(|rule| rule.delay).sum();
        Duration::from_secs_f64(round_trip_ms / 2000.0) + added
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
        let proxy = Proxy::between(&nodes, &Network::default()).unwrap();
        runtime.block_on(async {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind((nodes[0].1.ip(), 0).into()).unwrap();
            let (mut a, mut b) =
                (socket.connect(nodes[1].0).await.unwrap(), real[1].accept().await.unwrap().0);
            proxy.set(7, Some(Rule { from: [0].into(), to: [1].into(), one_way: true, delay: None }));
            a.write_u8(1).await.unwrap();
            b.write_u8(2).await.unwrap();
            assert_eq!(a.read_u8().await.unwrap(), 2);
            assert!(tokio::time::timeout(Duration::from_millis(100), b.read_u8()).await.is_err());
            proxy.set(7, None);
            assert_eq!(b.read_u8().await.unwrap(), 1);
            drop(a);
            assert!(b.read_u8().await.is_err());
        });
    }
}
