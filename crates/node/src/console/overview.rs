//! What the nodes have said, as the one document that the page draws. Nothing in it is certified.

use super::laggards::Laggards;
use super::unseen::Parents;
use super::watcher::{Answers, CALLS_PER_ROUND};
use crate::children;
use crate::http::Api;
use crate::survey::{Committee, Node, Stall, Survey};
use bytes::Bytes;
use keelway_core::{Charted, ClockFault, Hot};
use keelway_format::{NodeInfo, Prefix, Printed, PublicKey};
use serde::Serialize;
use serde_json::{Value, json};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

const HOTTEST: usize = 8;
const LISTED_COMMITTEES: usize = 2048;

/// The worst comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum Health {
    NoQuorum,
    /// Enough members answer this node, but they have yet to elect one.
    NoLeader,
    Degraded,
    WrongClock,
    Healthy,
}

fn short(key: &PublicKey) -> String {
    format!("{:.1$}", key.printed(), Printed::SHORT_CHARS)
}

/// The network's hottest namespaces, each with its leader.
pub fn hottest(answers: &Answers) -> Vec<(PublicKey, &Hot)> {
    let lists = answers.values().flatten();
    let mut all: Vec<_> =
        lists.flat_map(|one| one.traffic.hottest.iter().map(|hot| (one.node, hot))).collect();
    all.sort_by_key(|(_, hot)| Reverse(hot.writes_per_s));
    // In the second when its leader changes, two nodes list a namespace.
    let mut seen = std::collections::BTreeSet::new();
    all.into_iter().filter(|(_, hot)| seen.insert(&hot.id)).take(HOTTEST).collect()
}

/// Also returns whom to ask for the next `unseen` committees.
pub fn render(
    api: &Api,
    book: &[Arc<NodeInfo>],
    mut answers: Answers,
    series: Value,
    unseen: &[Charted],
    laggards: &mut Laggards,
) -> (Bytes, Parents) {
    let glance = api.glance();
    let name = |key| api.driver.peers.node(key).map_or_else(|| short(&key), |node| node.name.clone());
    let describe_hot = |(leader, hot): (PublicKey, &Hot)| {
        let mut row = json!(hot);
        row["leader"] = name(leader).into();
        row
    };
    let describe_node = |NodeInfo { key, name, operator, site, .. }: &NodeInfo| {
        let operator = glance.operators.get(operator).cloned().unwrap_or_else(|| short(operator));
        let (up, seats) =
            (answers.get(key).map(Result::is_ok), answers.get(key).and_then(|answer| answer.as_ref().ok()));
        let (seats, leads) = seats.map_or((0, 0), |seats| (seats.total, seats.leads));
        json!({ "name": name, "operator": operator, "site": site, "up": up, "seats": seats, "leads": leads })
    };
    let is_gone = |node: &NodeInfo| {
        glance.retired.contains(&node.key) && !answers.get(&node.key).is_some_and(Result::is_ok)
    };
    let rates = answers.values().flatten().map(|seats| seats.traffic.writes_per_s);
    let mut overview = json!({
        "network": api.trust.network(),
        "node": name(api.node),
        "time": api.driver.clock.now().wall.0,
        "writes_per_s": rates.fold(0, u64::saturating_add),
        "nodes": book.iter().filter(|node| !is_gone(node)).map(|node| describe_node(node)).collect::<Value>(),
        "hottest": hottest(&answers).into_iter().map(describe_hot).collect::<Value>(),
        "series": series,
        "warnings": [],
        "silences": [],
        "health": {},
        "committees": [],
    });

    // A node that has not been asked yet would pass for absent.
    let answered = |node: &Arc<NodeInfo>| {
        let unasked =
            Node { retired: glance.retired.contains(&node.key), ..Node::unasked(NodeInfo::clone(node)) };
        Some(unasked.with(answers.remove(&node.key)?))
    };
    let mut parents = Parents::new();
    if let Some((nodes, directory)) =
        book.iter().map(answered).collect::<Option<_>>().zip(api.trust.directory())
    {
        let mut survey = Survey::of(nodes, &directory, None);
        parents.extend(children::parents(&survey).map(|(parent, node)| (parent, node.key)));
        unseen.iter().for_each(|child| survey.add(child.clone()));
        laggards.mark(&mut survey);
        laggards.mark_cuts(&mut survey, book.len().div_ceil(CALLS_PER_ROUND));
        overview["warnings"] = json!([survey.warnings(), survey.slowness()].concat());
        overview["silences"] = json!(survey.silences(|_| true));
        (overview["health"], overview["committees"]) = committees(&survey);
    }
    (overview.to_string().into(), parents)
}

/// How many committees are in each state of health, and a list that starts with those in trouble.
fn committees(survey: &Survey) -> (Value, Value) {
    let stalls: BTreeMap<Prefix, Stall> =
        survey.stalls(&[]).into_iter().map(|one| (one.committee, one)).collect();
    let answers = survey.nodes.values().filter_map(|node| node.seats.as_ref());
    let faults = Vec::from_iter(answers.flat_map(|seats| &seats.clock_faults));
    let has_wrong_clock = |prefix: &Prefix, committee: &Committee| {
        faults.iter().any(|fault| match fault {
            ClockFault::LogAhead { committee: ahead, .. } => ahead == prefix,
            fault => committee.everyone().any(|member| fault.node() == Some(*member)),
        })
    };
    let judge = |(prefix, committee)| match health(survey, prefix, committee, stalls.contains_key(prefix)) {
        Health::Healthy if has_wrong_clock(prefix, committee) => (Health::WrongClock, prefix, committee),
        health => (health, prefix, committee),
    };
    let mut judged: Vec<_> = survey.committees.iter().map(judge).collect();
    judged.sort_by_key(|(health, ..)| *health);
    let counts: BTreeMap<_, _> =
        judged.chunk_by(|a, b| a.0 == b.0).map(|same| (same[0].0, same.len())).collect();

    let describe = |&(health, prefix, committee): &(Health, &Prefix, &Committee)| {
        let names = |which: &dyn Fn(&PublicKey) -> bool| -> Vec<_> {
            committee.everyone().filter(|member| which(member)).map(|member| survey.name(member)).collect()
        };
        let advice = stalls.get(prefix).map_or_else(Vec::new, |stall| {
            [format!("No quorum: {}", stall.why())].into_iter().chain(stall.advice()).collect()
        });
        json!({
            "prefix": prefix,
            "health": health,
            "members": names(&|_| true),
            "leader": committee.leader.filter(|_| health > Health::NoLeader).map(|leader| survey.name(&leader)),
            "absent": names(&|member| survey.is_gated(committee, member).is_none()),
            "gated": names(&|member| survey.is_gated(committee, member) == Some(true)),
            "advice": advice,
            "moving": !committee.outgoing.is_empty(),
        })
    };
    (json!(counts), judged.iter().take(LISTED_COMMITTEES).map(describe).collect())
}

fn health(survey: &Survey, prefix: &Prefix, committee: &Committee, is_stalled: bool) -> Health {
    if is_stalled {
        Health::NoQuorum
    } else if survey.is_leaderless(committee) {
        Health::NoLeader
    } else if survey.is_small(prefix, committee)
        || committee.everyone().any(|member| survey.is_gated(committee, member) != Some(false))
    {
        Health::Degraded
    } else {
        Health::Healthy
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A committee of three, of which the first `answering` answer, and the first leads unless they are gated.
    fn row(answering: u8, gated: bool, clock_faults: &[ClockFault]) -> Value {
        let members = [0, 1, 2].map(|at| PublicKey([at; 32]));
        let node = |key: PublicKey| {
            let seat = json!({"committee": Prefix::default(), "generation": 0, "members": members, "outgoing": [],
                "leads": key == members[0] && !gated, "votes": true, "gated": gated, "copied": false, "waits_for": [],
                "last_index": 0, "stored": {}});
            let seats = json!({"node": key, "time": 0, "version": 3, "peer_protocol": 0, "process": 1, "stopping": false,
                "roster_size": 1, "disk_full": false, "clock_faults": clock_faults, "answered_ms_ago": {}, "total": 1,
                "leads": 0, "traffic": keelway_core::Traffic::default(), "seats": [seat]});
            let seats = (key.0[0] < answering).then(|| serde_json::from_value(seats).unwrap());
            let (name, site, url) = (format!("{key:.2}"), String::new(), String::new());
            Node { name, key, operator: key, site, url, retired: false, seats, silence: None }
        };
        committees(&Survey::new(members.map(node).into(), [].iter(), None)).1[0].clone()
    }

    #[test]
    fn a_committee_with_a_wrong_clock_is_not_called_healthy() {
        let member = ClockFault::Differs { node: PublicKey([1; 32]), ahead_ms: 60_000 };
        let log = ClockFault::LogAhead { committee: Prefix::default(), ahead_ms: 60_000 };
        let healths = [&[][..], &[member], &[log]].map(|faults| row(3, false, faults)["health"].clone());
        assert_eq!(healths, ["healthy", "wrong_clock", "wrong_clock"]);
    }

    #[test]
    fn the_advice_to_vouch_comes_with_its_warning() {
        let advice = row(2, true, &[])["advice"].to_string();
        assert!(
            advice.contains("keelway node vouch") && advice.contains("never restored from a copy"),
            "{advice}"
        );
    }
}
