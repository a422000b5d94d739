//! How often leaders changed, and why, by the nodes' own counts.

use keelway_devnet::Devnet;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

type Causes = BTreeMap<String, u64>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Changes {
    pub elections: Causes,
    pub handovers: Causes,
    /// How far the terms rose in all. That takes in failed elections, and what a node counted before it was killed.
    #[serde(default)]
    pub terms: u64,
}

/// The counts at one instant.
#[derive(Default)]
pub struct Census {
    /// By process, since a node that restarts counts from zero.
    nodes: BTreeMap<u32, Changes>,
    /// Each committee's highest.
    terms: BTreeMap<String, u64>,
}

impl Census {
    pub fn take(devnet: &Devnet) -> Self {
        let ask = |at| Some((devnet.pid(at)?, devnet.status(at).ok()?));
        let mut census = Self::default();
        for (pid, status) in (0..devnet.nodes().len()).into_par_iter().filter_map(ask).collect::<Vec<_>>() {
            census
                .nodes
                .extend(Changes::deserialize(&status["leader_changes"]).map(|changes| (pid, changes)));
            for replica in status["replicas"].as_array().into_iter().flatten() {
                let highest = census.terms.entry(replica["committee"].to_string()).or_default();
                *highest = replica["term"].as_u64().unwrap_or(0).max(*highest);
            }
        }
        census
    }

    pub fn since(&self, earlier: &Self) -> Changes {
        let rise = |(committee, term): (_, &u64)| term.checked_sub(*earlier.terms.get(committee)?);
        let mut changes = Changes { terms: self.terms.iter().filter_map(rise).sum(), ..Changes::default() };
        for (pid, now) in &self.nodes {
            let then = earlier.nodes.get(pid).cloned().unwrap_or_default();
            add_rise(&mut changes.elections, &now.elections, &then.elections);
            add_rise(&mut changes.handovers, &now.handovers, &then.handovers);
        }
        changes
    }
}

fn add_rise(total: &mut Causes, now: &Causes, then: &Causes) {
    for (cause, count) in now {
        let rise = count.saturating_sub(then.get(cause).copied().unwrap_or(0));
        if rise > 0 {
            *total.entry(cause.clone()).or_default() += rise;
        }
    }
}

impl Display for Changes {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let list = |causes: &Causes| {
            let each: Vec<_> =
                causes.iter().map(|(cause, count)| format!("{count} because {cause}")).collect();
            if each.is_empty() { "none".to_owned() } else { each.join(", ") }
        };
        write!(f, "elections: {}; handovers: {}", list(&self.elections), list(&self.handovers))
    }
}
