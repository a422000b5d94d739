//! A real node on a disk in memory, whose inputs are the fuzzer's.
//!
//! A node is deterministic, so the inputs that it got in an honest run take it through that run
//! again. The fuzzer starts from those, and alters them.

use crate::messages::published_writes;
use crate::support::{directory, key, node_key};
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_core::{Config, Input, Node, Now, Output, PeerMessage, Session, StoreError, Tuning};
use keelway_format::wire::{Query, Reply, Request};
use keelway_format::{DiskId, FirstPolicy, PublicKey, Time, Token};
use keelway_store::{Disk, memory::Memory};
use std::collections::VecDeque;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

const NODES: usize = 3;
/// The time at which the published writes were made.
pub const START: Time = Time(1_800_000_000_000);

static FOUNDING: LazyLock<Arc<FirstPolicy>> = LazyLock::new(|| directory().founding().clone());
static KEYS: LazyLock<[PublicKey; NODES]> =
    LazyLock::new(|| std::array::from_fn(|at| node_key(at as u32).public()));

/// One input. A peer is named by its number.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Step {
    Peer(u8, PeerMessage),
    Request(Request),
    WaitMs(u16),
    PeerDown(u8),
    Closed,
}

pub struct Host {
    pub disk: Disk,
    /// Every step that the node has taken.
    pub script: Vec<Step>,
    node: Node,
    now: Now,
    session: Session,
    verdicts: usize,
}

pub fn new_disk(number: usize) -> Disk {
    let disk = Memory::new().disk();
    keelway_store::init(&disk, DiskId([number as u8; 16])).unwrap();
    disk
}

impl Host {
    pub fn open(number: usize, disk: Disk) -> Result<Self, StoreError> {
        let config = Config {
            key: node_key(number as u32),
            founding: FOUNDING.clone(),
            tuning: Tuning::default(),
            provenance: keelway_core::Provenance::Original,
            flushed: Default::default(),
        };
        let now = Now { elapsed: Duration::ZERO, wall: START };
        let node = Node::open(config, &disk, [number as u8; 32], now)?;
        Ok(Self { disk, script: Vec::new(), node, now, session: Session(0), verdicts: 0 })
    }

    /// Takes the step, runs every job that follows from it, and returns what is sent to peers.
    pub fn take(&mut self, step: Step) -> Vec<(PublicKey, PeerMessage)> {
        self.script.push(step.clone());
        let peer = |number: u8| KEYS[usize::from(number) % NODES];
        match step {
            Step::Peer(from, message) => self.node.handle(self.now, Input::Peer(peer(from), message)),
            Step::PeerDown(number) => self.node.handle(self.now, Input::PeerDown(peer(number))),
            Step::Request(request) => self.node.handle(self.now, Input::Request(self.session, request)),
            Step::Closed => {
                self.node.handle(self.now, Input::Closed(self.session));
                self.session.0 += 1;
            }
            Step::WaitMs(ms) => {
                self.now.elapsed += Duration::from_millis(ms.into());
                self.now.wall = self.now.wall.plus_ms(ms.into());
            }
        }
        let (mut sent, mut outputs) = (Vec::new(), Vec::new());
        loop {
            self.node.poll(self.now, &mut outputs);
            if outputs.is_empty() {
                return sent;
            }
            for output in outputs.drain(..) {
                match output {
                    Output::Job(job) => self.node.handle(self.now, Input::Done(job.run(&self.disk))),
                    Output::Peer(to, message) => sent.push((to, message)),
                    Output::Reply(_, Reply::Verdicts(judged)) => self.verdicts += judged.verdicts.len(),
                    _ => {}
                }
            }
        }
    }
}

/// A node's number, then its steps for as long as they decode.
pub fn node(bytes: &[u8]) {
    let Some((number, mut script)) = bytes.split_first() else { return };
    let number = usize::from(*number) % NODES;
    let mut host = Host::open(number, new_disk(number)).unwrap();
    while let Ok(step) = Step::deserialize(&mut script) {
        // A node has no link to itself.
        if !matches!(step, Step::Peer(peer, _) | Step::PeerDown(peer) if usize::from(peer) % NODES == number)
        {
            host.take(step);
        }
    }
}

/// One query of each kind, by the owner of the published namespace.
pub fn queries() -> impl Iterator<Item = Step> {
    static TOKEN: LazyLock<(keelway_format::NsId, Token)> = LazyLock::new(|| {
        let ns = published_writes()[0].body.ns;
        (ns, Token::sign(&key(1), ns, START.plus_ms(600_000)))
    });
    let queries =
        [Query::Follow, Query::Read { from: 2, limit: 9 }, Query::Policy { from: 1 }, Query::Locate];
    let request = |(query, tag)| Request::Query { tag, ns: TOKEN.0, token: Some(TOKEN.1), query };
    queries.into_iter().zip(100..).map(request).map(Step::Request)
}

/// Three nodes elect a leader, and take writes and queries through a follower.
pub fn honest_run() -> Vec<Host> {
    let mut hosts: Vec<Host> =
        (0..NODES).map(|number| Host::open(number, new_disk(number)).unwrap()).collect();
    let writes = || {
        published_writes()
            .into_iter()
            .zip(0..)
            .map(|(write, tag)| Step::Request(Request::Write { tag, write }))
    };
    let asked = writes().take(7).chain([Step::WaitMs(300)]).chain(queries()).chain(writes().skip(7).take(4));
    for step in [Step::WaitMs(1)].into_iter().chain(asked) {
        let wait = if let Step::WaitMs(ms) = step { ms } else { 2 };
        let waits = (0..NODES).map(|number| (number, Step::WaitMs(wait)));
        let mut due: VecDeque<(usize, Step)> =
            waits.chain(matches!(step, Step::Request(_)).then_some((1, step))).collect();
        while let Some((number, step)) = due.pop_front() {
            for (to, message) in hosts[number].take(step) {
                due.push_back((
                    KEYS.iter().position(|key| *key == to).unwrap(),
                    Step::Peer(number as u8, message),
                ));
            }
        }
    }
    assert_eq!(hosts[1].verdicts, 11, "the honest run settles its writes");
    hosts
}
