//! Turns a role into nodes, by asking the network who holds it now.

use super::Injector;
use crate::workload::Target;
use anyhow::{Context, Result};
use keelway_format::{NsId, Prefix};
use std::sync::atomic::Ordering;
use std::time::Duration;

/// After this a committee is taken to have no leader, and its last known seats are used.
const LOCATE_WITHIN: Duration = Duration::from_secs(3);

/// A committee's members, as positions among the network's nodes.
#[derive(Clone, Debug)]
pub struct Seats {
    pub committee: Prefix,
    /// The leader first.
    pub members: Vec<usize>,
    pub joint: bool,
}

impl Seats {
    pub fn leader(&self) -> usize {
        self.members[0]
    }
}

impl Injector<'_> {
    pub(super) fn seats(&self, ns: NsId) -> Result<Seats> {
        let located = self.runtime.block_on(self.net.control.with_timeout(LOCATE_WITHIN).locate(ns));
        let mut known = self.known.lock().expect("no fault panicked");
        let location = match located {
            Ok(location) => location,
            Err(error) => return known.get(&ns).cloned().ok_or(error).context("finding the committee"),
        };
        let charter = location.chain.last().map_or(self.founding.owner(ns), |handover| &handover.item);
        let mut keys: Vec<_> =
            charter.members.iter().map(|member| member.node).filter(|key| *key != location.leader).collect();
        keys.insert(0, location.leader);
        let members = keys
            .iter()
            .map(|key| self.cluster.devnet.index_of(key).context("a member is not one of this run's nodes"));
        let seats = Seats {
            committee: charter.committee,
            members: members.collect::<Result<_>>()?,
            joint: !charter.outgoing.is_empty(),
        };
        known.insert(ns, seats.clone());
        Ok(seats)
    }

    pub(super) fn aim(&self, target: Target, seats: &Seats) -> Result<Vec<usize>> {
        let (nodes, members) = (self.cluster.devnet.nodes(), &seats.members);
        let leader = &nodes[seats.leader()];
        let all_that =
            |holds: &dyn Fn(usize) -> bool| (0..nodes.len()).filter(|at| holds(*at)).collect::<Vec<_>>();
        let run_by = |operator: &str| all_that(&|at| nodes[at].operator == operator);
        Ok(match target {
            Target::Leader => vec![seats.leader()],
            Target::Follower => {
                let running = members[1..].iter().find(|at| self.cluster.devnet.pid(**at).is_some());
                vec![*running.context("no follower is running")?]
            }
            Target::NextFollower => {
                let turn = self.turns.fetch_add(1, Ordering::Relaxed);
                vec![*members[1..].iter().cycle().nth(turn).context("the committee has no follower")?]
            }
            Target::Minority => members[..(members.len() - 1) / 2].to_vec(),
            Target::Majority => members[..members.len() / 2 + 1].to_vec(),
            Target::Members => members.clone(),
            Target::Gateway => all_that(&|at| Some(&nodes[at].url) == self.gateway.as_ref()),
            Target::Operator => run_by(&leader.operator),
            Target::LargestOperator => {
                nodes.iter().map(|node| run_by(&node.operator)).max_by_key(Vec::len).unwrap_or_default()
            }
            Target::Site => all_that(&|at| nodes[at].site == leader.site),
            Target::RosterMajority => {
                let mut roster = self.seats(self.founding.network())?.members;
                roster.sort_by_key(|at| members.contains(at));
                roster[..roster.len() / 2 + 1].to_vec()
            }
            Target::All => all_that(&|_| true),
        })
    }

    /// The members once `leaving` are replaced by running nodes, from other operators where there are any.
    pub(super) fn after_move(&self, seats: &Seats, leaving: &[usize]) -> Result<Vec<usize>> {
        let (devnet, nodes) = (&self.cluster.devnet, self.cluster.devnet.nodes());
        let mut members: Vec<usize> =
            seats.members.iter().copied().filter(|at| !leaving.contains(at)).collect();
        while members.len() < seats.members.len() {
            let is_free = |at: &usize| {
                !seats.members.contains(at) && !members.contains(at) && devnet.pid(*at).is_some()
            };
            let alike = |at: &usize| {
                let others = || members.iter().map(|other| &nodes[*other]);
                let colleagues = others().filter(|other| other.operator == nodes[*at].operator).count();
                (colleagues, others().filter(|other| other.site == nodes[*at].site).count())
            };
            let newcomer = (0..nodes.len()).rev().filter(is_free).min_by_key(alike);
            members.push(newcomer.context("too few running nodes are not members: raise `nodes`")?);
        }
        Ok(members)
    }
}
