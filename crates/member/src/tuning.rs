//! Limits and waits. None but `listen` bears on safety, and the simulator shrinks them to prove it.

use keelway_flow::Rate;
use keelway_raft::Timing;
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Tuning {
    /// The highest version that this node speaks. Only a test that stands in for another release changes it.
    pub version: u16,
    pub repair: Repair,
    /// The first wait after a failure to read or write the roster. It doubles with each failure.
    pub roster_retry: Duration,
    pub raft: Timing,
    /// How long a new network's committees wait for their first members to lead, which spreads the
    /// leaders evenly however the nodes start.
    pub head_start: Duration,
    /// How long a cold committee that holds the roster listens for later charters, if it has no outsider to ask.
    pub listen: Duration,
    /// Signature jobs that may run at once, for requests and again for each committee's batches.
    pub workers: usize,
    /// A batch with more signatures than this is shared among workers.
    pub signatures_per_job: usize,
    /// The most requests that one job checks. More would hold up all behind them, and with fewer, late threads would cap the rate.
    pub requests_per_job: usize,
    /// Requests that wait for a signature check. As much again of a herd's writes may be deferred.
    pub intake_bytes: usize,
    /// One client connection's open requests.
    pub session_bytes: usize,
    /// All client connections' open requests.
    pub gateway_bytes: usize,
    /// Requests that wait for a batch, in one committee.
    pub committee_queue_bytes: usize,
    /// Requests that wait for a batch, in one namespace.
    pub namespace_queue_bytes: usize,
    /// The size at which a namespace's policy takes no more grants, as [`keelway_log::Policy::items`] counts it.
    pub policy_items: u64,
    /// The writes that a gateway may have outstanding at a committee whose leader has no standing queue, at the least.
    pub first_credit_bytes: usize,
    /// A write of this size is large. Large writes wait for each other, so that small ones need not.
    pub large_write_bytes: usize,
    /// The large writes that a gateway has out to one committee.
    pub large_out_bytes: usize,
    /// Large writes, and a herd that has neighbours, in a committee's batches in flight, if its members are close together.
    pub bulk_flight_bytes: usize,
    /// What a leader certifies beside new entries. Each term starts with a whole burst, so the retries after
    /// a failover all pass.
    pub duplicates: Rate,
    pub refusals: Rate,
    pub restated_heads: Rate,
    /// How many gateways get a namespace's pages from one member, and relay them to the rest. At least 2.
    pub fan_out: usize,
    /// Once all copies of a namespace's pages come to this, fewer gateways do.
    pub heavy_bytes_per_s: usize,
    /// How long relays have to pass a page on.
    pub pulse_every: Duration,
    /// How long a member may take to check a batch that a majority has signed, before its gateways go to others.
    pub member_lag: Duration,
    /// The requests that a follower may have on their way to its leader.
    pub forward_bytes: usize,
    /// A committee with more writes than this is busy: gateways send them through their nearest members, at a pace.
    pub busy_writes: Rate,
    /// The longest that a gateway or a follower holds a request back in order to send it with others.
    pub senders_pace: Duration,
    /// The longest that a node's leaders wait between their rounds of batches.
    pub longest_beat: Duration,
    pub batch_bytes: usize,
    /// Batches that wait for their certificates, in one committee.
    pub batches_in_flight: usize,
    /// A batch that would be less than half full waits until fewer than so many do.
    pub small_batches_in_flight: usize,
    /// While a batch is in flight, the next waits for most of the time that certificates have lately
    /// taken, but no longer than this unless distance would use up the batches in flight.
    pub pace: Duration,
    /// How much of their Raft logs all of a node's replicas together hold for members that lag. Past it they catch up by namespace.
    pub log_window_bytes: usize,
    /// How long applied batches may wait to be indexed.
    pub index_every: Duration,
    /// Entries that may wait to be indexed before the node takes no more.
    pub index_backlog_entries: usize,
    /// How long a small namespace stays in memory unused.
    pub sleep_after: Duration,
    /// With more than this in memory, as during bulk creation, a tiny namespace leaves as soon as it is indexed.
    pub awake_namespaces: usize,
    /// How many may stay longer because they are written every few seconds.
    pub lively_namespaces: usize,
    /// The automatic write IDs that stay in memory. Past that, older ones are looked up in the index.
    pub recent_ids: usize,
    /// An offer to catch up that would be longer leaves out the committee's children, which are then fetched.
    pub offer_bytes: usize,
    /// Of a chain of handovers that is longer, a message carries only the end.
    pub chain_bytes: usize,
    /// Namespaces that one step of catch-up lists.
    pub catch_up_namespaces: usize,
    /// Entries that one step of catch-up carries.
    pub catch_up_bytes: usize,
    /// The steps that all of a node's catch-ups may have out, beyond one each.
    pub catch_up_steps_ahead: usize,
    pub catch_up_bytes_per_s: u64,
    /// How long a leader may be silent before it is pinged, after recent traffic.
    pub ping_busy: Duration,
    /// The same, when there has been none. It outlasts a review, whose question then makes the ping needless.
    pub ping_idle: Duration,
    /// How long a ping may go unanswered, on top of one round trip. It always gets four round trips.
    pub ping_timeout: Duration,
    /// In a network with more nodes than this, gateways steer a busy committee's writers to hubs.
    pub most_gateways: usize,
    /// In a network with more nodes than this, gateways spread waves out. A smaller one has few committees, whose
    /// batches fill by themselves.
    pub wave_nodes: usize,
    /// A gateway passes on the first writes to so many namespaces at once. More are a wave. At least 1.
    pub wakings_at_once: u64,
    /// A hub takes no more of them than this.
    pub most_visitors: usize,
    /// The receipts a second that a hub is meant to get.
    pub hubs_load: usize,
    /// In a network of so many nodes, gateways dial sparingly.
    pub crowd_nodes: usize,
    /// How long a gateway waits for any answer from a committee before it declines its requests.
    pub give_up: Duration,
    /// With less disk free than this a node turns data away. With half of it, it stores no data that a
    /// committee can commit without it, and keeps the rest for votes, reads, revocations and trims.
    pub reserve_bytes: u64,
    /// Once a namespace has so many bytes of policy entries past their stored sums, those are brought up to date.
    pub unfolded_bytes: u64,
    /// The pause between the steps of cleaning the disk.
    pub chore_gap: Duration,
    /// How often retention is enforced.
    pub retain_every: Duration,
    /// When a node first checks all its data for rot. It does so daily from then on.
    pub first_scrub: Duration,
}

impl Tuning {
    /// How many jobs should share so many signatures. Each costs less in a larger job, so the jobs grow with their number.
    pub fn jobs_for(&self, signatures: usize) -> usize {
        signatures.div_ceil(self.signatures_per_job).checked_sub(1).map_or(0, |more| more.isqrt() + 1)
    }

    /// All gateways together get no more than a leader can take in, or a follower forward.
    pub fn credit(&self) -> keelway_flow::Bounds {
        keelway_flow::Bounds { first_bytes: self.first_credit_bytes, most_bytes: self.intake_bytes / 2 }
    }

    pub fn gateway(&self) -> keelway_gateway::Limits {
        let Self {
            session_bytes,
            gateway_bytes,
            first_credit_bytes,
            large_write_bytes,
            large_out_bytes,
            give_up,
            crowd_nodes,
            ..
        } = *self;
        keelway_gateway::Limits {
            session_bytes,
            gateway_bytes,
            first_credit_bytes,
            large_write_bytes,
            large_out_bytes,
            give_up,
            crowd_nodes,
        }
    }
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            version: keelway_roster::version::LATEST,
            repair: Repair::default(),
            roster_retry: Duration::from_millis(250),
            raft: Timing::default(),
            head_start: Duration::from_secs(10),
            listen: Duration::from_secs(3),
            workers: 4,
            signatures_per_job: 64,
            requests_per_job: 2048,
            intake_bytes: 64 << 20,
            session_bytes: 32 << 20,
            gateway_bytes: 256 << 20,
            most_gateways: 32,
            wave_nodes: 32,
            wakings_at_once: 8,
            most_visitors: 8000,
            hubs_load: 6000,
            committee_queue_bytes: 64 << 20,
            namespace_queue_bytes: 32 << 20,
            policy_items: 1 << 21,
            first_credit_bytes: 96 << 10,
            large_write_bytes: 32 << 10,
            large_out_bytes: 2 << 20,
            bulk_flight_bytes: 1 << 20,
            duplicates: Rate::new(50_000, 500_000),
            refusals: Rate::new(10_000, 40_000),
            restated_heads: Rate::new(50_000, 200_000),
            fan_out: 16,
            heavy_bytes_per_s: 16_000_000,
            pulse_every: Duration::from_millis(500),
            member_lag: Duration::from_millis(100),
            forward_bytes: 16 << 20,
            busy_writes: Rate::new(2000, 256),
            senders_pace: Duration::from_millis(2),
            longest_beat: Duration::from_millis(4),
            batch_bytes: 1 << 20,
            batches_in_flight: 48,
            small_batches_in_flight: 16,
            pace: Duration::from_millis(4),
            log_window_bytes: 128 << 20,
            index_every: Duration::from_millis(250),
            index_backlog_entries: 1 << 20,
            sleep_after: Duration::from_secs(1),
            offer_bytes: 7 << 20,
            chain_bytes: keelway_format::limits::CHAIN_BYTES,
            awake_namespaces: 4096,
            lively_namespaces: 32_768,
            recent_ids: 1 << 21,
            catch_up_namespaces: 1024,
            catch_up_bytes: 512 << 10,
            catch_up_steps_ahead: 16,
            catch_up_bytes_per_s: 150 << 20,
            ping_busy: Duration::from_millis(75),
            ping_idle: Duration::from_secs(15),
            ping_timeout: Duration::from_millis(250),
            crowd_nodes: 50,
            give_up: Duration::from_secs(3),
            reserve_bytes: 512 << 20,
            unfolded_bytes: 256 << 10,
            chore_gap: Duration::from_millis(25),
            retain_every: Duration::from_secs(5),
            first_scrub: Duration::from_secs(3600),
        }
    }
}

/// How a node looks after the committees that it leads.
#[derive(Clone, Copy, Debug)]
pub struct Repair {
    /// How often members are asked how they are, and load is measured.
    pub review_every: Duration,
    /// How long a member may be silent before it is replaced.
    pub dead_after: Duration,
    /// Whether to split, carve out and move for the sake of load alone.
    pub balance: bool,
    /// How long crowding, or writers at another site, must last before anything is done about it.
    pub lasting: Duration,
    /// A committee in which one namespace has this many writes is not disturbed for evenness.
    pub busy_writes_per_s: u32,
    /// How much later than at best a hot namespace's neighbours must be answered to count as crowded.
    pub crowding_delay: Duration,
}

impl Repair {
    /// The gap between reviews while there is work.
    pub fn soon(&self) -> Duration {
        self.review_every / 16
    }
}

impl Default for Repair {
    fn default() -> Self {
        Self {
            review_every: Duration::from_secs(10),
            dead_after: Duration::from_secs(300),
            balance: true,
            lasting: Duration::from_secs(30),
            busy_writes_per_s: 1000,
            crowding_delay: Duration::from_millis(50),
        }
    }
}
