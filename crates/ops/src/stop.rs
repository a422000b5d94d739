//! Decides whether nodes may stop, also when several operators ask at once.
//!
//! An asker first leaves a notice on its own nodes, and then looks for notices on their fellow members. So of any two
//! askers at least one sees the other's.

use crate::Http;
use crate::survey::{self, CALLS_AT_ONCE, Committee, Stall, Survey};
use anyhow::{Context, Result};
use futures::StreamExt;
use keelway_format::PublicKey;
use keelway_node::seats::Seats;
use std::collections::BTreeSet;
use std::time::Duration;

/// Two askers that see each other both step back, and try again after a random pause.
const TRIES: usize = 5;
const LONGEST_PAUSE: Duration = Duration::from_millis(400);

#[derive(Default)]
pub struct Verdict {
    /// Empty if the nodes may stop.
    pub stalls: Vec<Stall>,
    /// The fellow members that were not counted, since they may stop too or have just done so.
    pub stopping: Vec<PublicKey>,
}

/// The committees of `nodes` must have been put to trial. A yes holds for a minute, or until they restart.
pub async fn ask(http: &Http, survey: &Survey, nodes: &[PublicKey]) -> Result<Verdict> {
    let mut verdict = judge(http, survey, nodes, Vec::new()).await;
    if !verdict.stalls.is_empty() {
        return Ok(verdict);
    }
    for _ in 0..TRIES {
        let id = rand::random();
        give_notice(http, survey, nodes, id, true).await?;
        let stopping = stopping_fellows(http, survey, nodes).await;
        verdict =
            if stopping.is_empty() { Verdict::default() } else { judge(http, survey, nodes, stopping).await };
        if verdict.stalls.is_empty() {
            break;
        }
        // A notice that stays lapses by itself.
        _ = give_notice(http, survey, nodes, id, false).await;
        tokio::time::sleep(LONGEST_PAUSE.mul_f64(rand::random())).await;
    }
    Ok(verdict)
}

fn seats_any(committee: &Committee, nodes: &[PublicKey]) -> bool {
    committee.everyone().any(|member| nodes.contains(member))
}

async fn judge(http: &Http, survey: &Survey, nodes: &[PublicKey], stopping: Vec<PublicKey>) -> Verdict {
    let all = [nodes, &stopping].concat();
    let is_theirs = |stall: &Stall| seats_any(&survey.committees[&stall.committee], nodes);
    let mut stalls = Vec::from_iter(survey.stalls_without(&all).into_iter().filter(is_theirs));
    if stalls.is_empty() {
        stalls.extend(survey::severed_without(http, survey, &all).await.into_iter().filter(is_theirs));
    }
    Verdict { stalls, stopping }
}

/// No asker counts on a node that does not answer. Nodes before 0.4.0 name no process, and take no notice.
async fn give_notice(
    http: &Http,
    survey: &Survey,
    nodes: &[PublicKey],
    id: u64,
    stopping: bool,
) -> Result<()> {
    for node in nodes.iter().filter_map(|node| survey.nodes.get(node)) {
        if node.seats.as_ref().is_some_and(|seats| seats.process != 0) {
            let told = http.post(&node.url, &format!("/v1/stopping?id={id}&stopping={stopping}")).await;
            told.with_context(|| format!("{} has stopped answering: ask again", node.name))?;
        }
    }
    Ok(())
}

/// The fellow members that hold a notice, or that have stopped or restarted since the survey.
async fn stopping_fellows(http: &Http, survey: &Survey, nodes: &[PublicKey]) -> Vec<PublicKey> {
    let theirs = survey.committees.values().filter(|committee| seats_any(committee, nodes));
    let fellows =
        BTreeSet::from_iter(theirs.flat_map(Committee::everyone).filter(|one| !nodes.contains(one)));
    let if_stopping = async |key: &PublicKey| {
        let node = survey.nodes.get(key)?;
        let before = node.seats.as_ref()?.process;
        let now = http.get::<Seats>(&node.url, "/v1/seats?limit=0").await;
        (!now.is_ok_and(|now| (now.node, now.process, now.stopping) == (*key, before, false))).then_some(*key)
    };
    let found = futures::stream::iter(fellows).map(if_stopping).buffered(CALLS_AT_ONCE);
    found.filter_map(std::future::ready).collect().await
}
