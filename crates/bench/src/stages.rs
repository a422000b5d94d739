//! Where the nodes' own traces say that the load waited, by role.

use keelway_node::{Stage, Trace};
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::time::Duration;

/// A node that has made or checked fewer batches than the busiest one, over this, does not have that role.
const ROLE_DIVISOR: u64 = 4;

/// One node's totals.
#[derive(Clone, Debug, Default)]
pub struct Traced {
    trace: Trace,
    core_s: f64,
    sockets_s: f64,
}

impl Traced {
    /// `values` are those of a page of metrics, by name and labels.
    pub fn read(values: &BTreeMap<&str, &str>) -> Self {
        let value = |name: &str| values.get(name).and_then(|value| value.parse().ok()).unwrap_or(0.0);
        let mut trace = Trace::default();
        for stage in Stage::ALL {
            let (waits, name, mut below) = (trace.of(*stage), stage.name(), 0);
            waits.sum =
                Duration::from_secs_f64(value(&format!("keelway_stage_seconds_sum{{stage=\"{name}\"}}")));
            let start = format!("keelway_stage_seconds_bucket{{stage=\"{name}\",le=\"");
            let bucket = |(key, all): (&&str, &&str)| {
                Some((key.strip_prefix(&start)?.strip_suffix("\"}")?.parse().ok()?, all.parse().ok()?))
            };
            let mut buckets: Vec<(f64, u64)> = values.iter().filter_map(bucket).collect();
            buckets.sort_by(|a, b| a.0.total_cmp(&b.0));
            for (count, (_, all)) in waits.counts.iter_mut().zip(buckets) {
                *count = all.saturating_sub(std::mem::replace(&mut below, all));
            }
        }
        let sockets_s = value("keelway_socket_thread_seconds_total");
        Self { trace, core_s: value("keelway_turn_seconds_sum"), sockets_s }
    }

    pub fn since(&self, earlier: &Self) -> Self {
        let (core_s, sockets_s) = (self.core_s - earlier.core_s, self.sockets_s - earlier.sockets_s);
        Self { trace: self.trace.since(&earlier.trace), core_s, sockets_s }
    }

    fn count(&self, wanted: Stage) -> u64 {
        self.trace.stages().find(|(stage, _)| *stage == wanted).map_or(0, |(_, waits)| waits.count())
    }
}

/// The nodes that have one role, taken together.
#[derive(Clone, Debug, Serialize)]
pub struct Role {
    pub role: &'static str,
    pub nodes: usize,
    /// The share of the time for which the busiest of them ran its core, and its socket thread.
    pub core_busy: f64,
    pub socket_thread_busy: f64,
    pub stages: Vec<Waited>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Waited {
    pub stage: &'static str,
    pub count: u64,
    pub mean_ms: f64,
    /// It is known only to within a factor of two.
    pub p99_ms: f64,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Roles(Vec<Role>);

impl Roles {
    /// `nodes` hold what was traced in so many `seconds`.
    pub fn of(nodes: &[&Traced], seconds: f64) -> Self {
        let most = |stage| nodes.iter().map(|node| node.count(stage)).max().unwrap_or(0);
        let marks = [
            ("leaders", Stage::LeaderFlight, most(Stage::LeaderFlight) / ROLE_DIVISOR),
            ("followers", Stage::MemberCheck, most(Stage::MemberCheck) / ROLE_DIVISOR),
            ("gateways", Stage::GatewayAsked, 0),
        ];
        let role_of = |node: &Traced| {
            let mark = marks.iter().find(|(_, stage, least)| node.count(*stage) > *least);
            mark.map_or("others", |(role, ..)| *role)
        };
        let summarise = |role| {
            let nodes = Vec::from_iter(nodes.iter().filter(|node| role_of(node) == role));
            let mut trace = Trace::default();
            nodes.iter().for_each(|node| trace.add(&node.trace));
            let ms = |wait: Duration| wait.as_secs_f64() * 1e3;
            let stages = trace.stages().map(|(stage, waits)| Waited {
                stage: stage.name(),
                count: waits.count(),
                mean_ms: ms(waits.mean()),
                p99_ms: ms(waits.quantile(0.99)),
            });
            let busiest =
                |of: fn(&Traced) -> f64| nodes.iter().map(|node| of(node) / seconds).fold(0.0, f64::max);
            let (core_busy, socket_thread_busy) =
                (busiest(|node| node.core_s), busiest(|node| node.sockets_s));
            Role { role, nodes: nodes.len(), core_busy, socket_thread_busy, stages: stages.collect() }
        };
        let roles = ["gateways", "followers", "leaders", "others"].map(summarise);
        Self(roles.into_iter().filter(|role| role.nodes > 0).collect())
    }
}

impl Display for Roles {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let mut row = |name: &str, cell: &dyn Fn(&Role) -> Option<String>| {
            let cells = Vec::from_iter(self.0.iter().map(cell));
            if cells.iter().all(Option::is_none) {
                return Ok(());
            }
            let cells =
                String::from_iter(cells.into_iter().map(|cell| format!("{:>16}", cell.unwrap_or_default())));
            writeln!(f, "{name:24}{}", cells.trim_end())
        };
        row("stages, mean/p99 in ms", &|role| Some(format!("{} {}", role.nodes, role.role)))?;
        for stage in Stage::ALL.iter().map(|stage| stage.name()) {
            row(stage, &|role| {
                let waited = role.stages.iter().find(|waited| waited.stage == stage)?;
                Some(format!("{:.2}/{:.1}", waited.mean_ms, waited.p99_ms))
            })?;
        }
        row("busiest core/sockets", &|role| {
            Some(format!("{:.0}%/{:.0}%", 100.0 * role.core_busy, 100.0 * role.socket_thread_busy))
        })
    }
}
