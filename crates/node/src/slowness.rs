//! Names the members that are slow, and the stage at which they are, from what each node says of its recent trace.
//!
//! A stage counts only if nothing but the node itself can hold it up. A leader's queue, say, also grows behind slow
//! followers. And a node is named only beside a fellow member that is far quicker, so a busy network blames nobody.

use crate::driver::Driver;
use crate::survey::Survey;
use keelway_flow::{Stage, Trace, Waits};
use keelway_format::PublicKey;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// A report covers between one and two of these.
const PERIOD: Duration = Duration::from_secs(10);
/// A shorter wait is no stall: any busy host has those.
const STALL: Duration = Duration::from_millis(8);
/// A node is slow if it stalls for this share of the time,
const STALLED_PERCENT: u64 = 5;
/// or if its batches take this long at a stage, over at least so many,
const SLOW_MEAN: Duration = Duration::from_millis(10);
const LEAST_BATCHES: u64 = 10;
/// and if that is so many times the figure of its quickest fellow.
const TIMES_SLOWER: u64 = 4;

struct Suspect {
    stage: Stage,
    /// Whether its waits follow one another, so that their sum is a share of the time.
    is_serial: bool,
    cause: &'static str,
}

/// A node that stands still is slow at every later stage too, so only the first that fits is named.
const SUSPECTS: [Suspect; 5] = [
    Suspect {
        stage: Stage::NodeLate,
        is_serial: true,
        cause: "its process is paused, throttled or short of processors",
    },
    Suspect { stage: Stage::NodeInbox, is_serial: true, cause: "its ordering thread is full" },
    Suspect { stage: Stage::MemberFlush, is_serial: false, cause: "its disk is slow" },
    Suspect {
        stage: Stage::MemberCheck,
        is_serial: false,
        cause: "it is short of processors for signatures, or reads its disk slowly",
    },
    Suspect {
        stage: Stage::LeaderCheck,
        is_serial: false,
        cause: "it is short of processors for signatures",
    },
];

/// What a node tells anybody of its last 10 to 20 s.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Recent {
    pub span_ms: u64,
    /// By the stages' names in the metrics.
    pub stages: BTreeMap<String, Figures>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Figures {
    pub count: u64,
    pub mean_us: u64,
    /// The sum of the waits that were stalls, as near as their buckets show it.
    pub stalled_ms: u64,
}

impl Figures {
    fn of(waits: &Waits) -> Self {
        let short = waits.counts.iter().enumerate().map_while(|(bucket, count)| {
            Some(Waits::bound(bucket).filter(|bound| *bound < 2 * STALL)?.mul_f64(*count as f64))
        });
        let stalled = waits.sum.saturating_sub(short.sum());
        Self {
            count: waits.count(),
            mean_us: waits.mean().as_micros() as u64,
            stalled_ms: stalled.as_millis() as u64,
        }
    }
}

/// Two earlier readings of this node's trace, the older first. A start is slow, so its first period is left out.
#[derive(Default)]
pub(crate) struct Readings(Mutex<VecDeque<(Instant, Trace)>>);

impl Readings {
    pub async fn keep(self: Arc<Self>, driver: Arc<Driver>) {
        loop {
            tokio::time::sleep(PERIOD).await;
            let latest = (Instant::now(), driver.trace());
            let mut readings = self.0.lock();
            readings.push_back(latest);
            if readings.len() > 2 {
                readings.pop_front();
            }
        }
    }

    pub fn recent(&self, trace: &Trace) -> Recent {
        let readings = self.0.lock();
        let Some((at, earlier)) = readings.front() else { return Recent::default() };
        let mut since = trace.since(earlier);
        let figures = |Suspect { stage, .. }: &Suspect| (stage.name().into(), Figures::of(since.of(*stage)));
        Recent { span_ms: at.elapsed().as_millis() as u64, stages: SUSPECTS.iter().map(figures).collect() }
    }
}

impl Suspect {
    /// A percentage of the time for a serial stage, and otherwise the mean in µs. None if the node shows too little.
    fn figure(&self, recent: &Recent) -> Option<u64> {
        let Figures { count, mean_us, stalled_ms } = *recent.stages.get(self.stage.name())?;
        match self.is_serial {
            // One stall is no share of a short span.
            true => Some(
                (stalled_ms.saturating_mul(100) / recent.span_ms.max(PERIOD.as_millis() as u64)).min(100),
            ),
            false => (count >= LEAST_BATCHES).then_some(mean_us),
        }
    }

    fn floor(&self) -> u64 {
        if self.is_serial { STALLED_PERCENT } else { SLOW_MEAN.as_micros() as u64 }
    }

    fn finding(&self, own: u64, quickest: Option<u64>) -> String {
        let ms = |us: u64| us as f64 / 1000.0;
        let (own, other) = match self.is_serial {
            true => (
                format!("it stands still for at least {own}% of the time"),
                quickest.map(|share| format!("{share}%")),
            ),
            false => (format!("it takes {:.1} ms", ms(own)), quickest.map(|us| format!("{:.1} ms", ms(us)))),
        };
        own + &other
            .map(|figure| format!(", against {figure} on its quickest fellow member"))
            .unwrap_or_default()
    }
}

#[derive(Debug, Serialize)]
pub struct Slow {
    #[serde(skip)]
    pub key: PublicKey,
    pub node: String,
    pub stage: &'static str,
    pub finding: String,
    pub cause: &'static str,
}

impl fmt::Display for Slow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { node, stage, finding, cause, .. } = self;
        write!(f, "{node} is slow at {stage}: {finding}. Probably {cause}")
    }
}

impl Survey {
    /// The slow members, by name.
    pub fn slow(&self) -> Vec<Slow> {
        let recent = |key: &PublicKey| Some(&self.nodes.get(key)?.seats.as_ref()?.recent);
        let judge = |key: &PublicKey| {
            SUSPECTS.iter().find_map(|suspect| {
                let own = suspect.figure(recent(key)?).filter(|own| *own >= suspect.floor())?;
                let shared =
                    self.committees.values().filter(|one| one.everyone().any(|member| member == key));
                let mut members = shared.flat_map(|one| one.everyone()).peekable();
                members.peek()?;
                let fellows = members.filter(|member| *member != key);
                let quickest = fellows.filter_map(|fellow| suspect.figure(recent(fellow)?)).min();
                quickest.is_none_or(|quickest| own / TIMES_SLOWER >= quickest).then(|| Slow {
                    key: *key,
                    node: self.name(key),
                    stage: suspect.stage.name(),
                    finding: suspect.finding(own, quickest),
                    cause: suspect.cause,
                })
            })
        };
        let mut slow = Vec::from_iter(self.nodes.keys().filter_map(judge));
        slow.sort_by(|a, b| (a.node.len(), &a.node).cmp(&(b.node.len(), &b.node)));
        slow
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_short_waits_are_no_stall_and_a_few_long_ones_are() {
        let (mut waits, ms) = (Waits::default(), Duration::from_millis);
        (0..5000).for_each(|_| waits.note(ms(1)));
        assert_eq!(Figures::of(&waits).stalled_ms, 0);
        (0..100).for_each(|_| waits.note(ms(30)));
        assert!((2800..=3000).contains(&Figures::of(&waits).stalled_ms));
    }
}
