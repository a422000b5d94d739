//! Decides whether nodes may stop, also when several operators ask at once.
//!
//! An asker first leaves a notice on its own nodes, and then looks for notices on their fellow members. So of any two
//! askers at least one sees the other's. The notice for a node that does not answer the asker is left on its fellows,
//! where the quorums that two askers count on meet.

use crate::Http;
use crate::survey::{self, CALLS_AT_ONCE, Node, Stall, Survey};
use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use keelway_format::{NsId, PublicKey, SecretKey, Time};
use keelway_node::{seats::Seats, stopping::Notice};
use std::collections::BTreeSet;
use std::time::Duration;

/// Two askers that see each other both step back, and try again after a random pause.
const TRIES: usize = 5;
const LONGEST_PAUSE: Duration = Duration::from_millis(400);
const NO_KEY: &str = "every committee would keep its quorum, but a yes keeps others from stopping their nodes, so it needs \
                      a key: ask where an operator's key is, or name a node's settings with --config";

#[derive(Default)]
pub struct Verdict {
    /// Empty if the nodes may stop.
    pub stalls: Vec<Stall>,
    /// The fellow members that were not counted, since they may stop too or have just done so.
    pub stopping: Vec<PublicKey>,
}

/// What each committee must keep once the nodes have stopped.
#[derive(Clone, Copy, PartialEq)]
pub enum Margin {
    Quorum,
    /// A quorum without any one more member.
    Spare,
}

/// The committees of `nodes` must have been put to trial. A yes holds for a minute, or until they restart.
/// It needs an operator's or a node's key among `keys`.
pub async fn ask(
    http: &Http,
    survey: &Survey,
    (nodes, margin): (&[PublicKey], Margin),
    network: NsId,
    mut keys: impl Iterator<Item = SecretKey>,
) -> Result<Verdict> {
    let key = keys.find(|key| may_sign(survey, key.public()));
    let verdict = ask_as(http, survey, (nodes, margin), network, key.as_ref()).await?;
    ensure!(key.is_some() || !verdict.stalls.is_empty(), NO_KEY);
    Ok(verdict)
}

/// As [`ask`], with a key that [may sign](may_sign). Without one it heeds the notices of others, and leaves none.
pub async fn ask_as(
    http: &Http,
    survey: &Survey,
    (nodes, margin): (&[PublicKey], Margin),
    network: NsId,
    key: Option<&SecretKey>,
) -> Result<Verdict> {
    let judge = |stopping| judge(http, survey, (nodes, margin), stopping);
    let mut verdict = judge(Vec::new()).await;
    if !verdict.stalls.is_empty() {
        return Ok(verdict);
    }
    let Some(key) = key else {
        return Ok(judge(stopping_fellows(http, survey, nodes).await).await);
    };
    let give_notice = |id, stopping| give_notice(http, survey, nodes, (network, key), id, stopping);
    for _ in 0..TRIES {
        let id = rand::random();
        if let Err(error) = give_notice(id, true).await {
            _ = give_notice(id, false).await;
            return Err(error);
        }
        let stopping = stopping_fellows(http, survey, nodes).await;
        verdict = if stopping.is_empty() { Verdict::default() } else { judge(stopping).await };
        if verdict.stalls.is_empty() {
            break;
        }
        // A notice that stays lapses by itself.
        _ = give_notice(id, false).await;
        tokio::time::sleep(LONGEST_PAUSE.mul_f64(rand::random())).await;
    }
    Ok(verdict)
}

/// Whether the nodes take this key's notices. The roster cannot be read while its committee is down, so the nodes'
/// listings count too.
pub fn may_sign(survey: &Survey, key: PublicKey) -> bool {
    survey.roster.as_ref().is_some_and(|roster| roster.operators.contains_key(&key))
        || survey.nodes.values().any(|node| !node.retired && [node.key, node.operator].contains(&key))
}

/// The other nodes that sit with `nodes`, or are about to.
fn fellows<'a>(survey: &'a Survey, nodes: &[PublicKey]) -> Vec<&'a Node> {
    let theirs = survey.committees.values().filter(|committee| committee.concerns(nodes));
    let keys = BTreeSet::from_iter(theirs.flat_map(|committee| committee.present_and_coming()));
    keys.into_iter().filter(|key| !nodes.contains(key)).filter_map(|key| survey.nodes.get(key)).collect()
}

async fn judge(
    http: &Http,
    survey: &Survey,
    (nodes, margin): (&[PublicKey], Margin),
    stopping: Vec<PublicKey>,
) -> Verdict {
    let all = [nodes, &stopping].concat();
    let is_theirs = |stall: &Stall| survey.committees[&stall.committee].concerns(nodes);
    let without =
        |stopped: &[PublicKey]| Vec::from_iter(survey.stalls_without(stopped).into_iter().filter(is_theirs));
    let mut stalls = without(&all);
    if stalls.is_empty() && margin == Margin::Spare {
        let without_too = |other: &Node| without(&[&all[..], &[other.key]].concat());
        stalls = fellows(survey, nodes)
            .into_iter()
            .map(without_too)
            .find(|some| !some.is_empty())
            .unwrap_or_default();
    }
    if stalls.is_empty() {
        stalls.extend(survey::severed_without(http, survey, &all).await.into_iter().filter(is_theirs));
    }
    Verdict { stalls, stopping }
}

/// Nodes before 0.4.0 name no process, and take no notice.
async fn give_notice(
    http: &Http,
    survey: &Survey,
    nodes: &[PublicKey],
    (network, key): (NsId, &SecretKey),
    id: u64,
    stopping: bool,
) -> Result<()> {
    let mut calls = Vec::new();
    for node in nodes.iter().filter_map(|node| survey.nodes.get(node)) {
        match node.seats {
            Some(_) => calls.push((node, None)),
            None => {
                let fellows = fellows(survey, &[node.key]).into_iter();
                calls.extend(fellows.map(|fellow| (fellow, Some(node.key))));
            }
        }
    }
    calls.retain(|(node, _)| node.seats.as_ref().is_some_and(|seats| seats.process != 0));
    let tell = async |(node, whom): (&Node, Option<PublicKey>)| {
        let time = Time(node.seats.as_ref().map_or(0, |seats| seats.time));
        let token = Notice { id, stopping, node: whom }.token(network, node.key, time, key);
        let whom = whom.map(|key| format!("&node={key}")).unwrap_or_default();
        let told =
            http.post(&node.url, &format!("/v1/stopping?id={id}&stopping={stopping}{whom}"), &token).await;
        told.with_context(|| format!("{} did not take the notice: ask again", node.name))
    };
    let told: Vec<_> = futures::stream::iter(calls).map(tell).buffered(CALLS_AT_ONCE).collect().await;
    told.into_iter().try_for_each(|told| told.map(drop))
}

/// The fellow members for which there is a notice, that are still starting, that the network's version has left behind,
/// or that have stopped or restarted since the survey.
async fn stopping_fellows(http: &Http, survey: &Survey, nodes: &[PublicKey]) -> Vec<PublicKey> {
    let fellows = fellows(survey, nodes);
    let ask = async |node: &Node| {
        let Some(before) = &node.seats else { return Vec::new() };
        let is_left_behind = survey.roster.as_ref().is_some_and(|roster| before.speaks() < roster.version());
        match http.get::<Seats>(&node.url, "/v1/seats?limit=0").await {
            Ok(now) if (now.node, now.process) == (node.key, before.process) => now
                .others_stopping
                .into_iter()
                .chain((now.stopping || now.starting || is_left_behind).then_some(node.key))
                .collect(),
            _ => vec![node.key],
        }
    };
    // One of `nodes` may be the last to hold a notice about another.
    let asked = fellows.iter().copied().chain(nodes.iter().filter_map(|node| survey.nodes.get(node)));
    let found = futures::stream::iter(asked).map(ask).buffered(CALLS_AT_ONCE).concat().await;
    fellows.iter().map(|node| node.key).filter(|key| found.contains(key)).collect()
}
