//! What the nodes have said, as the one document that the page draws. Nothing in it is certified.

use super::unseen::Parents;
use super::watcher::Answers;
use crate::children;
use crate::http::Api;
use crate::survey::{Committee, Node, Stall, Survey};
use bytes::Bytes;
use keelway_core::{Charted, Hot};
use keelway_format::{NodeInfo, Prefix, PublicKey};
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
    /// Enough members answer this node, but they have elected nobody. They may not reach each other.
    NoLeader,
    Degraded,
    Healthy,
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
    unseen: &[Charted],
) -> (Bytes, Parents) {
    let glance = api.glance();
    let name = |key| api.driver.peers.node(key).map_or_else(|| format!("{key:.8}"), |node| node.name.clone());
    let describe_hot = |(leader, hot): (PublicKey, &Hot)| {
        let mut row = json!(hot);
        row["leader"] = name(leader).into();
        row
    };
    let describe_node = |NodeInfo { key, name, operator, site, .. }: &NodeInfo| {
        let operator = glance.operators.get(operator).cloned().unwrap_or_else(|| format!("{operator:.8}"));
        let (up, seats) = (answers.get(key).map(Option::is_some), answers.get(key).and_then(Option::as_ref));
        let (seats, leads) = seats.map_or((0, 0), |seats| (seats.total, seats.leads));
        json!({ "name": name, "operator": operator, "site": site, "up": up, "seats": seats, "leads": leads })
    };
    let rates = answers.values().flatten().map(|seats| seats.traffic.writes_per_s);
    let mut overview = json!({
        "network": api.trust.network(),
        "node": name(api.node),
        "time": api.driver.clock.now().wall.0,
        "writes_per_s": rates.fold(0, u64::saturating_add),
        "nodes": book.iter().map(|node| describe_node(node)).collect::<Value>(),
        "hottest": hottest(&answers).into_iter().map(describe_hot).collect::<Value>(),
        "health": {},
        "committees": [],
    });

    // A node that has not been asked yet would pass for absent.
    let answered = |node: &Arc<NodeInfo>| {
        let NodeInfo { name, key, operator, site, url, .. } = NodeInfo::clone(node);
        Some(Node { name, key, operator, site, url, seats: answers.remove(&key)? })
    };
    let mut parents = Parents::new();
    if let Some((nodes, directory)) =
        book.iter().map(answered).collect::<Option<_>>().zip(api.trust.directory())
    {
        let mut survey = Survey::new(nodes, directory.charters(), None);
        parents.extend(children::parents(&survey).map(|(parent, node)| (parent, node.key)));
        unseen.iter().for_each(|child| survey.add(child.clone()));
        (overview["health"], overview["committees"]) = committees(&survey);
    }
    (overview.to_string().into(), parents)
}

/// How many committees are in each state of health, and a list that starts with those in trouble.
fn committees(survey: &Survey) -> (Value, Value) {
    let stalls: BTreeMap<Prefix, Stall> =
        survey.stalls(&[]).into_iter().map(|one| (one.committee, one)).collect();
    let judge =
        |(prefix, committee)| (health(survey, committee, stalls.contains_key(prefix)), prefix, committee);
    let mut judged: Vec<_> = survey.committees.iter().map(judge).collect();
    judged.sort_by_key(|(health, ..)| *health);
    let counts: BTreeMap<_, _> =
        judged.chunk_by(|a, b| a.0 == b.0).map(|same| (same[0].0, same.len())).collect();

    let describe = |&(health, prefix, committee): &(Health, &Prefix, &Committee)| {
        let names = |which: &dyn Fn(&PublicKey) -> bool| -> Vec<_> {
            committee.everyone().filter(|member| which(member)).map(|member| survey.name(member)).collect()
        };
        let (waits_for, vouch) = match stalls.get(prefix) {
            Some(stall) => (stall.waits_for.clone(), stall.vouch.clone()),
            None => {
                (names(&|member| health == Health::NoLeader && committee.unheard.contains(member)), vec![])
            }
        };
        json!({
            "prefix": prefix,
            "health": health,
            "members": names(&|_| true),
            "leader": committee.leader.filter(|_| health > Health::NoLeader).map(|leader| survey.name(&leader)),
            "absent": names(&|member| survey.is_gated(committee, member).is_none()),
            "gated": names(&|member| survey.is_gated(committee, member) == Some(true)),
            "waits_for": waits_for,
            "vouch": vouch,
            "moving": !committee.outgoing.is_empty(),
        })
    };
    (json!(counts), judged.iter().take(LISTED_COMMITTEES).map(describe).collect())
}

fn health(survey: &Survey, committee: &Committee, is_stalled: bool) -> Health {
    if is_stalled {
        Health::NoQuorum
    } else if survey.is_leaderless(committee) {
        Health::NoLeader
    } else if committee.everyone().any(|member| survey.is_gated(committee, member) != Some(false)) {
        Health::Degraded
    } else {
        Health::Healthy
    }
}
