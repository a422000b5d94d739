//! The schedule and the statistics, shared by all peers.
//!
//! Message i is due at i / rate, and its latency runs from then, not from when it left.
//! A message that is refused or never answered is not retried and counts as infinitely slow.

use bytes::Bytes;
use serde_json::{Value, json};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

/// Bounds a run's memory and the servers' disk use.
const MAX_MESSAGES: u64 = 20_000_000;
const NS: u64 = 1_000_000_000;
const NEVER: u64 = u64::MAX;

/// One connection: send it a message's index and it writes that message without
/// waiting for earlier ones, then calls `Run::answer`.
pub type Lane = tokio::sync::mpsc::UnboundedSender<usize>;

#[derive(clap::Args)]
pub struct Plan {
    /// Messages a second.
    #[arg(long)]
    pub rate: u64,
    #[arg(long, default_value_t = 10)]
    secs: u64,
    /// Seconds of load before `secs`, left out of all but `refused`.
    #[arg(long, default_value_t = 2)]
    warmup: u64,
    #[arg(long, default_value_t = 256)]
    size: usize,
    #[arg(long, default_value_t = 4)]
    pub conns: usize,
    /// Hold messages and send them together this often. The wait counts as latency.
    #[arg(long, default_value_t = 0)]
    linger_ms: u64,
}

pub struct Run {
    pub plan: Plan,
    pub payload: Bytes,
    start: OnceLock<Instant>,
    acked_at: Vec<AtomicU64>,
    answers: AtomicU64,
    refused: AtomicU64,
}

impl Run {
    pub fn new(plan: Plan) -> anyhow::Result<Arc<Self>> {
        let total = plan.rate * (plan.warmup + plan.secs);
        anyhow::ensure!(plan.rate > 0 && plan.secs > 0 && plan.conns > 0, "empty plan");
        anyhow::ensure!(total <= MAX_MESSAGES, "more than {MAX_MESSAGES} messages");
        Ok(Arc::new(Self {
            payload: (0..plan.size).map(|i| (i * 167 + 13) as u8).collect(),
            start: OnceLock::new(),
            acked_at: (0..total).map(|_| AtomicU64::new(NEVER)).collect(),
            answers: AtomicU64::new(0),
            refused: AtomicU64::new(0),
            plan,
        }))
    }

    /// Whether no later message will be given to this one's lane.
    pub fn ends_its_lane(&self, index: usize) -> bool {
        index + self.plan.conns >= self.acked_at.len()
    }

    pub fn answer(&self, index: usize, acked: bool) {
        if acked {
            self.acked_at[index].store(self.now(), Relaxed);
        } else {
            self.refused.fetch_add(1, Relaxed);
        }
        self.answers.fetch_add(1, Relaxed);
    }

    fn now(&self) -> u64 {
        self.start.get_or_init(Instant::now).elapsed().as_nanos() as u64
    }

    fn due(&self, index: usize) -> u64 {
        index as u64 * NS / self.plan.rate
    }

    /// Runs the schedule (spinning on one core), waits up to 2 s for stragglers, and reports.
    pub fn drive(&self, lanes: &[Lane]) -> Value {
        println!("started");
        let total = self.acked_at.len();
        let tick = (self.plan.linger_ms * 1_000_000).max(1);
        for index in 0..total {
            let send_at = self.due(index).next_multiple_of(tick);
            while self.now() < send_at {
                std::hint::spin_loop();
            }
            let _ = lanes[index % lanes.len()].send(index);
        }
        let give_up = self.now() + 2 * NS;
        while self.answers.load(Relaxed) < total as u64 && self.now() < give_up {
            std::thread::sleep(Duration::from_millis(5));
        }
        self.report()
    }

    fn report(&self) -> Value {
        let at: Vec<u64> = self.acked_at.iter().map(|t| t.load(Relaxed)).collect();
        let first = (self.plan.rate * self.plan.warmup) as usize;
        let (from, to) = (self.due(first), self.due(at.len()));

        let mut latency: Vec<u64> = (first..at.len())
            .map(|i| if at[i] == NEVER { NEVER } else { at[i].saturating_sub(self.due(i)) })
            .collect();
        latency.sort_unstable();
        let ms = |ns: u64| (ns != NEVER).then(|| (ns / 1000) as f64 / 1000.0);
        let quantile = |q: f64| ms(latency[(q * latency.len() as f64).ceil() as usize - 1]);

        let mut times: Vec<u64> = at.iter().copied().filter(|t| (from..to).contains(t)).collect();
        let acks_per_s = times.len() as u64 / self.plan.secs;
        times.extend([from, to]);
        times.sort_unstable();
        let (gap, gap_end) = times.windows(2).map(|w| (w[1] - w[0], w[1])).max().unwrap();

        json!({
            "rate": self.plan.rate, "secs": self.plan.secs, "conns": self.plan.conns,
            "linger_ms": self.plan.linger_ms,
            "sent": at.len() - first, "acked": at[first..].iter().filter(|&&t| t != NEVER).count(),
            "refused": self.refused.load(Relaxed), "acks_per_s": acks_per_s,
            "p50_ms": quantile(0.5), "p99_ms": quantile(0.99), "p999_ms": quantile(0.999),
            "max_ms": quantile(1.0), "longest_gap_ms": ms(gap), "gap_ran_to_end": gap_end == to,
        })
    }
}
