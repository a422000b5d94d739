//! The shape of a cluster, the speed of its parts and its limits.

use crate::dice::{Dice, ms, us};
use keelway_core::{Rate, Repair, Tuning};
use std::collections::BTreeMap;
use std::time::Duration;

/// A reserve that is, like the real one, far larger than what a node writes between two looks at its disk.
pub(crate) const ROOMY_RESERVE_BYTES: u64 = 8 << 20;

#[derive(Clone, Debug)]
pub struct Plan {
    pub nodes: usize,
    /// The nodes of each founding committee. There are 1, 2 or 4, which share the IDs equally.
    pub committees: Vec<Vec<usize>>,
    /// The nodes take these in turn.
    pub sites: usize,
    /// Nodes that are in another node's site instead, each with that node.
    pub neighbours: BTreeMap<usize, usize>,
    /// Nodes that an earlier node's operator runs, each with that node.
    pub colleagues: BTreeMap<usize, usize>,
    /// The nodes that run the version before the latest. If there are any, the network is founded at that version.
    pub old_nodes: Vec<usize>,
    /// The nodes that are not among the founders, and wait for [`crate::World::join`]. They come after all that have seats.
    pub latecomers: Vec<usize>,
    pub own_committees: bool,
    pub tickets: bool,
    pub tuning: Tuning,
    pub client: keelway_protocol::Tuning,
    pub segment_bytes: u32,
    pub link_delay: Duration,
    /// Whether a connection over a cut link ends by itself.
    pub has_time_outs: bool,
    /// The usual times of jobs, by lane.
    pub flush: Duration,
    pub index: Duration,
    pub read: Duration,
    pub cpu: Duration,
    /// How long inputs may gather before a poll.
    pub busy: Duration,
    /// The chance that a packet or a job takes far longer than usual.
    pub stray: f64,
}

impl Plan {
    /// A healthy network with the default limits, for scripts.
    pub fn calm(nodes: usize, committees: &[&[usize]]) -> Self {
        Self {
            nodes,
            committees: committees.iter().map(|seats| seats.to_vec()).collect(),
            sites: usize::MAX,
            neighbours: BTreeMap::new(),
            colleagues: BTreeMap::new(),
            old_nodes: Vec::new(),
            latecomers: Vec::new(),
            own_committees: false,
            tickets: false,
            tuning: Tuning {
                head_start: ms(20),
                repair: Repair { balance: false, ..Repair::default() },
                ..Tuning::default()
            },
            client: keelway_protocol::Tuning::default(),
            segment_bytes: 64 << 10,
            link_delay: us(500),
            has_time_outs: false,
            flush: ms(1),
            index: ms(1),
            read: us(100),
            cpu: us(50),
            busy: Duration::ZERO,
            stray: 0.0,
        }
    }

    pub(crate) fn random(dice: &mut Dice) -> Self {
        let members = dice.weighted(&[(1, 1), (3, 28), (5, 10), (7, 1)]);
        let nodes = members + dice.weighted(&[(0, 6), (1, 6), (2, 6), (3, 6), (6, 1)]);
        let operators = dice.pick(&[nodes, nodes, nodes, 2, 3]);
        let committees = 0..dice.weighted(&[(1, 3), (2, 2), (4, 1)]);
        let mut plan = Self {
            nodes,
            committees: committees.map(|_| dice.shuffled(0..nodes)[..members].to_vec()).collect(),
            sites: dice.pick(&[usize::MAX, usize::MAX, 1, 3]),
            neighbours: BTreeMap::new(),
            colleagues: (operators..nodes).map(|node| (node, node % operators)).collect(),
            old_nodes: dice.shuffled(0..nodes)[..dice.pick(&[0, 0, 0, nodes / 2])].to_vec(),
            latecomers: Vec::new(),
            own_committees: dice.chance(0.1),
            tickets: dice.chance(0.15),
            tuning: node_limits(dice),
            client: client_limits(dice),
            segment_bytes: dice.pick(&[2 << 10, 16 << 10, 1 << 20]),
            link_delay: dice.scale(us(50), ms(10)),
            has_time_outs: dice.chance(0.7),
            flush: dice.scale(us(100), ms(10)),
            index: dice.scale(us(100), ms(30)),
            read: dice.scale(us(20), ms(5)),
            cpu: dice.scale(us(10), ms(1)),
            busy: dice.pick(&[us(0), us(50), ms(1)]),
            stray: dice.pick(&[0.0, 0.002, 0.02]),
        };
        // Half the upgrades are the one before, so that the features of each version have something to wait for.
        plan.tuning.version -= u16::from(!plan.old_nodes.is_empty() && dice.chance(0.5));
        plan
    }

    /// Puts `gateways` in the site of `member`, which they then prefer to any other.
    pub fn near(mut self, member: usize, gateways: impl IntoIterator<Item = usize>) -> Self {
        self.neighbours.extend(gateways.into_iter().map(|gateway| (gateway, member)));
        self
    }

    pub fn site_of(&self, node: usize) -> usize {
        self.neighbours.get(&node).unwrap_or(&node) % self.sites
    }

    pub fn members(&self) -> usize {
        self.committees[0].len()
    }
}

/// Each limit keeps its default or, with this chance, takes one of the small values.
macro_rules! shrink {
    ($dice:ident, $limits:ident: $($field:ident: $values:expr,)*) => {
        let chance = $dice.pick(&[0.1, 0.4, 0.8]);
        $(if $dice.chance(chance) {
            $limits.$field = $dice.pick(&$values);
        })*
    };
}

fn node_limits(dice: &mut Dice) -> Tuning {
    let mut limits = Tuning { head_start: ms(dice.pick(&[0, 20, 300])), ..Tuning::default() };
    shrink! { dice, limits:
        listen: [ms(0), ms(200)],
        workers: [1, 2],
        catch_up_steps_ahead: [0, 2],
        chain_bytes: [0, 2 << 10],
        signatures_per_job: [1, 3],
        requests_per_job: [1, 4],
        intake_bytes: [4 << 10, 16 << 10],
        session_bytes: [4 << 10, 16 << 10],
        gateway_bytes: [8 << 10, 32 << 10],
        committee_queue_bytes: [4 << 10, 16 << 10],
        namespace_queue_bytes: [2 << 10, 8 << 10],
        first_credit_bytes: [1, 2 << 10],
        large_write_bytes: [520, 1 << 10],
        large_out_bytes: [1, 4 << 10],
        bulk_flight_bytes: [1, 2 << 10],
        duplicates: [Rate::new(50, 2)],
        refusals: [Rate::new(50, 1)],
        restated_heads: [Rate::new(200, 4)],
        fan_out: [2],
        pulse_every: [ms(5), ms(100)],
        member_lag: [ms(1), ms(10)],
        forward_bytes: [1, 4 << 10],
        batch_bytes: [1, 2 << 10, 8 << 10],
        batches_in_flight: [1, 2, 4],
        pace: [us(0), ms(5)],
        index_every: [ms(1), ms(20), ms(2000)],
        index_backlog_entries: [4, 32],
        sleep_after: [ms(2), ms(50)],
        awake_namespaces: [0, 2],
        recent_ids: [0, 8],
        lively_namespaces: [0, 1],
        catch_up_namespaces: [1, 2],
        catch_up_bytes: [1, 2 << 10],
        catch_up_bytes_per_s: [100 << 10, 1 << 20],
        ping_busy: [ms(20)],
        ping_idle: [ms(300)],
        ping_timeout: [ms(100)],
        give_up: [ms(500)],
        chore_gap: [us(0), ms(1), ms(2)],
        retain_every: [ms(50), ms(200), ms(500)],
        first_scrub: [ms(0), ms(300), ms(1000)],
    }
    if limits.workers == 1 {
        limits.heavy_bytes_per_s = 1;
    }
    if limits.chore_gap < Tuning::default().chore_gap {
        limits.unfolded_bytes = 1;
    }
    if limits.catch_up_steps_ahead == 2 || limits.requests_per_job == 4 {
        limits.crowd_nodes = 0;
    }
    if limits.signatures_per_job == 1 {
        (limits.wave_nodes, limits.wakings_at_once) = (0, 1);
    }
    // With the default, no run has enough writes to send them through followers.
    if dice.chance(0.5) {
        limits.busy_writes = dice.pick(&[Rate::new(1, 1), Rate::new(20, 2)]);
        // Gateways then steer their writers to hubs, as in a large network.
        if dice.chance(0.5) {
            (limits.most_gateways, limits.most_visitors) = (2, dice.pick(&[1, limits.most_visitors]));
        }
    }
    limits.offer_bytes = limits.offer_bytes.min(limits.catch_up_bytes);
    limits.reserve_bytes = dice.pick(&[0, 4 << 10, 32 << 10, ROOMY_RESERVE_BYTES]);
    let repair = &mut limits.repair;
    shrink! { dice, repair:
        review_every: [ms(300), ms(1000)],
        dead_after: [ms(500), ms(2000)],
        lasting: [ms(1)],
        busy_writes_per_s: [5],
        crowding_delay: [us(0)],
    }
    let raft = &mut limits.raft;
    shrink! { dice, raft:
        in_flight_bytes: [512, 8 << 10],
    }
    limits.log_window_bytes = dice.pick(&[0, 1 << 10, 8 << 10, limits.log_window_bytes]);
    limits
}

fn client_limits(dice: &mut Dice) -> keelway_protocol::Tuning {
    let mut limits = keelway_protocol::Tuning::default();
    shrink! { dice, limits:
        ping_after: [ms(50)],
        answer_within: [ms(150)],
        patience: [ms(500)],
        audit_every: [ms(1000)],
        poll_every: [ms(100)],
        open_write_bytes: [32 << 10],
        read_ahead_bytes: [1, 16 << 10],
        page_entries: [3, 16],
    }
    limits
}
