//! Links to other nodes.
//!
//! A link is everything that joins this node to one peer for a while: a connection for each
//! [`Channel`], used both ways, and a second only if two dials crossed. It ends as a whole, when any
//! of its connections fails, and the core then gets one `PeerDown`, after the link's last message
//! and before the next link's first. Until then each channel delivers in order, but for its [`asides`]. Each such connection is a
//! [`braid`], which may use several sockets and outlasts the loss of all but one.
//!
//! Each end draws a random ID for its link and opens every connection with it. That tells a crossed
//! dial, which joins the link, from a peer that has started afresh, which replaces it.

mod asides;
mod braid;
mod connection;
mod gather;
mod letter;
mod pulse;
mod strangers;
mod tls;
mod twin;
mod wire;

pub use connection::{call, serve};
pub use pulse::keep_pulses;
pub use strangers::introduce;
pub use twin::give_way_to_twin;

use crate::driver::Driver;
use crate::inbox::Inbox;
use crate::outbox::{Outbox, Writer};
use crate::sockets::Sockets;
use crate::{Config, tcp};
use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use futures::FutureExt;
use futures::future::{Either, select, select_ok};
use keelway_core::{Input, PeerMessage};
use keelway_format::{NodeInfo, NsId, PublicKey, SecretKey};
use keelway_roster::version::{self, Version};
use letter::Letter;
use parking_lot::{Mutex, RwLock};
use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use std::time::{Duration, Instant};
use tokio::sync::{Notify, watch};
use tokio_util::sync::CancellationToken;

/// The wait before a dial doubles, between these, with each link in a row that ends early.
const MIN_BACKOFF: Duration = Duration::from_millis(5);
const MAX_BACKOFF: Duration = Duration::from_millis(500);
/// A link that lasts this long resets the back-off.
const STEADY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
enum Channel {
    Main,
    /// Catch-up, which must not stand in front of votes and batches.
    Bulk,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct LinkId(u64);

pub struct Peers {
    /// The process's, of which links may take the last.
    pub sockets: Arc<Sockets>,
    me: PublicKey,
    /// Drawn at each start, to tell this process from another that has the same key.
    pub process: u64,
    /// Set once it has looked for such a process and found none.
    seems_alone: tokio::sync::SetOnce<()>,
    /// Tells it to look again, since there is a sign of such a process.
    suspects_twin: Notify,
    /// Where a peer last said that its roster has this node, if this node's own does not agree.
    rumoured_address: Mutex<Option<String>>,
    tls: tls::Tls,
    dial_from: Option<IpAddr>,
    /// This node's address by its own settings, which the roster may not have yet.
    pub advertised: Option<String>,
    /// What the `join` nodes say of their own addresses. A wrong one costs a dial, since the handshake checks the key.
    hints: watch::Sender<Hints>,
    /// Those that a restore has taken from the roster. They are tried likewise.
    pub lost_addresses: RwLock<HashMap<PublicKey, String>>,
    /// Who may talk as a peer, and where to dial them.
    book: RwLock<HashMap<PublicKey, Arc<NodeInfo>>>,
    table: Mutex<Table>,
    pub gatherer: gather::Gatherer,
    /// When the log last named a node of another version.
    mismatch_logged_at: Mutex<Option<Instant>>,
}

#[derive(Default)]
struct Hints {
    addresses: HashMap<PublicKey, String>,
    /// Whether the `join` nodes are being asked for the first time.
    are_coming: bool,
}

#[derive(Default)]
struct Table {
    links: HashMap<PublicKey, Arc<Link>>,
    /// The last wait, and when it is over.
    backoffs: HashMap<PublicKey, (Duration, Instant)>,
    /// Which of its name's addresses to dial first.
    turns: HashMap<PublicKey, usize>,
}

struct Link {
    peer: PublicKey,
    id: LinkId,
    peers_id: OnceLock<LinkId>,
    began: Instant,
    /// By [`Channel`].
    ways: [Way; 2],
    asides: asides::Asides,
    /// One for each of its connections that is a braid.
    doors: Mutex<Vec<wire::Door>>,
    /// Has the main channel ask the peer to dial the bulk one.
    wants_bulk: Notify,
    /// Held to hand the core this link's messages, and to end the link.
    delivering: Mutex<()>,
    /// The address that the peer's connections have.
    host: OnceLock<IpAddr>,
    /// When the peer last brought a parcel, as a hub.
    carried_at: Mutex<Duration>,
    /// It may be locked under `delivering`.
    gathered: Mutex<Option<Box<gather::Gathered>>>,
    ended: CancellationToken,
}

#[derive(Default)]
struct Way {
    outbox: Arc<Outbox<Letter>>,
    dialled: AtomicBool,
    accepted: AtomicBool,
    /// Set by the one connection that sends for this channel.
    claimed: AtomicBool,
    pulse: pulse::Pulse,
}

impl Link {
    fn way(&self, channel: Channel) -> &Way {
        &self.ways[channel as usize]
    }

    /// Whether the peer's end is the one that this link has known.
    fn meets(&self, peers_id: LinkId) -> bool {
        *self.peers_id.get_or_init(|| peers_id) == peers_id
    }
}

/// Fails unless `node` proves its key at its address. The caller needs no key that the network knows.
pub async fn check_peer(node: &NodeInfo, network: NsId) -> Result<()> {
    let stream = tcp::connect_in_turn(&node.address, None, 0).await?;
    tls::Tls::new(&keelway_client::new_key(), network, version::on_links(version::LATEST))?
        .connect(stream, node.key)
        .await
        .map(drop)
}

impl Peers {
    pub fn new(
        key: &SecretKey,
        (network, spoken): (NsId, Version),
        config: &Config,
        sockets: Arc<Sockets>,
    ) -> Result<Self> {
        Ok(Self {
            sockets,
            me: key.public(),
            process: rand::random(),
            seems_alone: Default::default(),
            suspects_twin: Notify::new(),
            rumoured_address: Mutex::default(),
            tls: tls::Tls::new(key, network, version::on_links(spoken))?,
            dial_from: config.peers.dial_from,
            advertised: config.address().ok(),
            hints: watch::Sender::new(Hints { are_coming: !config.join.is_empty(), ..Hints::default() }),
            lost_addresses: RwLock::default(),
            book: RwLock::default(),
            table: Mutex::default(),
            gatherer: gather::Gatherer::new(config.peers.most_gateways),
            mismatch_logged_at: Mutex::default(),
        })
    }

    /// Queues a message and dials if need be. Returns the writer to wake.
    pub fn send(&self, driver: &Arc<Driver>, peer: PublicKey, message: PeerMessage) -> Option<Writer> {
        let link = self.table.lock().link(peer);
        // A disk is faster than a link, and readers must not be able to break one.
        let channel = |message: &PeerMessage| if message.is_bulk() { Channel::Bulk } else { Channel::Main };
        let outbox = &link.way(channel(&message)).outbox;
        if link.asides.takes(&message, || outbox.is_behind()) {
            return link.asides.push(message);
        }
        let letter = match message.busy_instead() {
            Some(busy) if outbox.is_crowded() => Letter::free(busy),
            // Only catch-up is turned down on the bulk channel, and clients must not be able to stop that.
            Some(busy) if !busy.is_bulk() => Letter::answer(message, busy, outbox, &driver.sessions.budget),
            _ => Letter::free(message),
        };
        let (channel, letter) = (channel(&letter.message), letter.framed());
        let writer = match (channel, link.gathered.lock().as_mut()) {
            (Channel::Main, Some(gathered)) => {
                let now = letter.queued_at - driver.clock.origin;
                gathered.send(&link, letter, now)
            }
            _ => link.way(channel).outbox.push(letter),
        };
        self.open(driver, link, channel);
        writer
    }

    fn link(&self, peer: PublicKey) -> Option<Arc<Link>> {
        self.table.lock().links.get(&peer).cloned()
    }

    /// The link to `peer`, which is dialled if need be. None unless it is another node in the address book.
    fn reach(&self, driver: &Arc<Driver>, peer: PublicKey) -> Option<Arc<Link>> {
        self.node(peer).filter(|_| peer != self.me)?;
        let link = self.table.lock().link(peer);
        self.open(driver, link.clone(), Channel::Main);
        Some(link)
    }

    /// Dials a channel, unless it has a connection or is being dialled.
    fn open(&self, driver: &Arc<Driver>, link: Arc<Link>, channel: Channel) {
        let way = link.way(channel);
        if !way.claimed.load(Relaxed) && !way.dialled.swap(true, Relaxed) {
            let not_before = self.table.lock().backoffs.get(&link.peer).map(|backoff| backoff.1);
            driver.threads.spawn(connection::dial(driver.clone(), link, channel, not_before));
        }
    }

    /// Replaces the address book, and ends the links of those who have left it.
    pub fn set_book(&self, inbox: &Inbox, nodes: Vec<NodeInfo>) {
        let book: HashMap<_, _> = nodes.into_iter().map(|node| (node.key, Arc::new(node))).collect();
        let mut table = self.table.lock();
        let gone: Vec<_> =
            table.links.values().filter(|link| !book.contains_key(&link.peer)).cloned().collect();
        gone.iter().for_each(|link| _ = table.end(inbox, link));
        table.backoffs.retain(|peer, _| book.contains_key(peer));
        table.turns.retain(|peer, _| book.contains_key(peer));
        *self.book.write() = book;
    }

    pub fn node(&self, key: PublicKey) -> Option<Arc<NodeInfo>> {
        self.book.read().get(&key).cloned()
    }

    pub fn nodes(&self) -> Vec<Arc<NodeInfo>> {
        self.book.read().values().cloned().collect()
    }

    /// Has `node` dialled at `address` as well as at the address in the roster.
    pub fn hint(&self, node: PublicKey, address: String) {
        if self.node(node).is_some() {
            self.hints.send_modify(|hints| _ = hints.addresses.insert(node, address));
        }
    }

    /// Until this is called no dial fails, so a node that starts gives up on no peer that has only moved.
    pub fn first_hints_are_in(&self) {
        self.hints.send_modify(|hints| hints.are_coming = false);
    }

    /// The first of the node's addresses at which it proves its key.
    async fn connect(&self, node: PublicKey, address: &str) -> Result<tls::Stream> {
        let lost = self.lost_addresses.read().get(&node).cloned();
        let addresses: BTreeSet<String> = lost.into_iter().chain([address.into()]).collect();
        // Something else may accept connections at one of a name's addresses, so a turn is kept only if it works.
        let turn = self.table.lock().turns.insert(node, rand::random::<u16>().into()).unwrap_or(0);
        let attempt = async |address: String| {
            let stream = tcp::connect_in_turn(&address, self.dial_from, turn).await;
            self.tls.connect(stream.with_context(|| address.clone())?, node).await.context(address)
        };
        let listed = select_ok(addresses.iter().map(|address| attempt(address.clone()).boxed()));
        let hinted = async {
            let mut hints = self.hints.subscribe();
            let is_settled = |hints: &Hints| !hints.are_coming || hints.addresses.contains_key(&node);
            let hint = hints.wait_for(is_settled).await.ok()?.addresses.get(&node).cloned();
            attempt(hint.filter(|hint| !addresses.contains(hint))?).await.ok()
        };
        let stream = match select(listed, std::pin::pin!(hinted)).await {
            Either::Left((Ok((stream, _)), _)) | Either::Right((Some(stream), _)) => stream,
            Either::Left((Err(error), hinted)) => hinted.await.ok_or(error)?,
            Either::Right((None, listed)) => listed.await?.0,
        };
        self.table.lock().turns.insert(node, turn);
        Ok(stream)
    }

    pub fn link_count(&self) -> usize {
        self.table.lock().links.len()
    }

    /// The link that an accepted connection belongs to, if its peer is in the address book.
    fn join(&self, inbox: &Inbox, peer: PublicKey, peers_id: LinkId, channel: Channel) -> Option<Arc<Link>> {
        let mut table = self.table.lock();
        self.node(peer)?;
        loop {
            let link = table.link(peer);
            if link.meets(peers_id) && !link.way(channel).accepted.swap(true, Relaxed) {
                return Some(link);
            }
            table.end(inbox, &link);
        }
    }
}

impl Table {
    fn link(&mut self, peer: PublicKey) -> Arc<Link> {
        let begin = || Link {
            peer,
            id: LinkId(rand::random_range(2..=u64::MAX)),
            peers_id: OnceLock::new(),
            began: Instant::now(),
            ways: Default::default(),
            asides: Default::default(),
            doors: Mutex::default(),
            wants_bulk: Notify::new(),
            delivering: Mutex::new(()),
            host: OnceLock::new(),
            carried_at: Mutex::default(),
            gathered: Mutex::default(),
            ended: CancellationToken::new(),
        };
        self.links.entry(peer).or_insert_with(|| Arc::new(begin())).clone()
    }

    /// Returns whether the link had not ended before. The caller sees that the core is run.
    fn end(&mut self, inbox: &Inbox, link: &Link) -> bool {
        let _delivering = link.delivering.lock();
        if link.ended.is_cancelled() {
            return false;
        }
        link.ended.cancel();
        inbox.push(Input::PeerDown(link.peer));
        self.links.remove(&link.peer);
        let last = self.backoffs.remove(&link.peer);
        if link.began.elapsed() < STEADY {
            let wait = last.map_or(MIN_BACKOFF, |(wait, _)| MAX_BACKOFF.min(2 * wait));
            self.backoffs.insert(link.peer, (wait, Instant::now() + wait));
        }
        true
    }
}
