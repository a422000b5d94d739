//! The entries of each second, as the nodes that certified them have reported. A second is one of the log's time, so it
//! means the same whichever node leads, and however late its answer comes.

use keelway_core::{Hot, Traffic};
use keelway_format::PublicKey;
use serde::Serialize;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

const SPAN_S: u64 = 120;
/// The most reports that are kept of one second.
const ROWS: usize = 256;
const PLOTTED: usize = 5;

#[derive(Default)]
struct Second {
    /// The nodes that have reported it, each with whether it had no other namespace than those in `rows`.
    heard: BTreeMap<PublicKey, bool>,
    rows: Vec<(PublicKey, Hot)>,
}

#[derive(Default)]
pub struct History(BTreeMap<u64, Second>);

#[derive(Serialize)]
pub struct Series<'a> {
    id: &'a str,
    name: Option<&'a str>,
    /// Each known second, with its entries, and their p99 if there were any.
    points: Vec<(u64, u64, Option<u32>)>,
}

impl History {
    /// A later report of a second replaces the earlier, since a batch can be certified late.
    pub fn hear(&mut self, node: PublicKey, traffic: &Traffic, now_s: u64) {
        let span = now_s.saturating_sub(SPAN_S)..=now_s + SPAN_S;
        self.0.retain(|at, _| span.contains(at));
        for said in traffic.seconds.iter().filter(|said| span.contains(&said.at)) {
            let Second { heard, rows } = self.0.entry(said.at).or_default();
            let listed: u64 = said.hottest.iter().map(|hot| u64::from(hot.writes_per_s)).sum();
            heard.insert(node, listed == said.writes);
            rows.retain(|(leader, _)| *leader != node);
            rows.extend(said.hottest.iter().map(|hot| (node, hot.clone())));
            rows.sort_by_key(|(_, hot)| Reverse(hot.writes_per_s));
            heard.extend(rows.drain(ROWS.min(rows.len())..).map(|(leader, _)| (leader, false)));
        }
    }

    /// Gives all the rows of a namespace that was made private or public the form of its latest.
    fn rename(&mut self) {
        let mut latest = BTreeMap::new();
        for (_, hot) in self.0.values_mut().rev().flat_map(|second| &mut second.rows) {
            let start = String::from_iter(hot.id.chars().take(Hot::PRIVATE_DIGITS));
            let (id, name) = latest.entry(start).or_insert_with(|| (hot.id.clone(), hot.name.clone()));
            if name.is_some() != hot.name.is_some() {
                (hot.id, hot.name) = (id.clone(), name.clone());
            }
        }
    }

    /// The namespaces with the most entries in all. `leaders` are the nodes that answer, and lead any committee.
    pub fn hottest(&mut self, leaders: &BTreeSet<PublicKey>) -> Vec<Series<'_>> {
        self.rename();
        let mut totals = BTreeMap::<&str, (u64, Option<&str>, PublicKey)>::new();
        for (leader, hot) in self.0.values().flat_map(|second| &second.rows) {
            let (writes, name, _) = totals.entry(&hot.id).or_insert((0, None, *leader));
            (*writes, *name) = (*writes + u64::from(hot.writes_per_s), hot.name.as_deref());
        }
        let mut totals = Vec::from_iter(totals);
        totals.sort_by_key(|(_, (writes, ..))| Reverse(*writes));
        let series = |(id, (_, name, first))| Series { id, name, points: self.points(id, first, leaders) };
        totals.into_iter().take(PLOTTED).map(series).collect()
    }

    /// A second is known once the node that had the namespace until then has reported it. It is idle only if no other
    /// leader has yet to.
    fn points(
        &self,
        id: &str,
        first: PublicKey,
        leaders: &BTreeSet<PublicKey>,
    ) -> Vec<(u64, u64, Option<u32>)> {
        let (mut last, mut points) = (vec![first], Vec::new());
        let latest = |node: &PublicKey| self.0.iter().rfind(|(_, second)| second.heard.contains_key(node));
        let heard_by_all = leaders.iter().map(|node| latest(node).map(|(at, _)| *at)).min().flatten();
        for (at, Second { heard, rows }) in &self.0 {
            let rows = Vec::from_iter(rows.iter().filter(|(_, hot)| hot.id == id));
            let is_known = if rows.is_empty() {
                Some(*at) <= heard_by_all && last.iter().all(|node| heard.get(node) == Some(&true))
            } else {
                last.iter().all(|node| heard.contains_key(node))
            };
            let writes = rows.iter().map(|(_, hot)| u64::from(hot.writes_per_s)).sum();
            points.extend(is_known.then(|| (*at, writes, rows.iter().map(|(_, hot)| hot.p99_us).max())));
            if !rows.is_empty() {
                last = rows.iter().map(|(leader, _)| *leader).collect();
            }
        }
        points
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OLD: PublicKey = PublicKey([1; 32]);
    const NEW: PublicKey = PublicKey([2; 32]);

    fn hear(history: &mut History, node: PublicKey, from: u64, writes: &[u32]) {
        let second = |(at, &writes_per_s): (u64, &u32)| {
            let hot = Hot { id: "lot".into(), name: None, writes_per_s, p99_us: 1 };
            keelway_core::Second {
                at,
                writes: writes_per_s.into(),
                hottest: Vec::from_iter((writes_per_s > 0).then_some(hot)),
            }
        };
        history.hear(
            node,
            &Traffic { seconds: (from..).zip(writes).map(second).collect(), ..Traffic::default() },
            10,
        );
    }

    fn plot(history: &mut History, leaders: &[PublicKey]) -> Vec<(u64, u64)> {
        let series = history.hottest(&leaders.iter().copied().collect());
        series[0].points.iter().map(|(at, writes, _)| (*at, *writes)).collect()
    }

    #[test]
    fn each_second_counts_once_and_one_that_a_silent_leader_may_have_had_is_a_gap() {
        let mut history = History::default();
        hear(&mut history, OLD, 1, &[5, 0, 3]);
        hear(&mut history, OLD, 2, &[0, 7]);
        hear(&mut history, NEW, 1, &[0, 0, 0, 0, 2, 9, 0]);
        assert_eq!(plot(&mut history, &[NEW]), [(1, 5), (2, 0), (3, 7), (6, 9), (7, 0)]);
        hear(&mut history, OLD, 4, &[1, 4]);
        assert_eq!(plot(&mut history, &[NEW])[3..5], [(4, 1), (5, 6)]);
    }

    #[test]
    fn a_second_is_not_idle_while_a_slow_leader_has_yet_to_report_it() {
        let mut history = History::default();
        hear(&mut history, OLD, 1, &[5, 0, 0]);
        hear(&mut history, NEW, 1, &[0, 0]);
        assert_eq!(plot(&mut history, &[OLD, NEW]), [(1, 5), (2, 0)]);
    }
}
