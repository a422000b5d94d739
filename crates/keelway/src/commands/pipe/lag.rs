//! `keelway pipe --lag`.

use crate::{context::Context, exit::Exit, print::Out};
use anyhow::Result;
use keelway_client::{Group, Lag};
use serde::Serialize;

/// How many namespaces the text lists.
const SHOWN: usize = 20;

/// How far a group is behind.
#[derive(Serialize, utoipa::ToSchema)]
#[schema(as = Lag)]
pub struct LagJson {
    /// The namespace that holds the group's claims and places.
    group: String,
    /// The entries that the group has yet to commit.
    lag: u64,
    namespaces: usize,
    workers: Vec<WorkerJson>,
    /// The namespaces that lag or cannot be read, the furthest behind first.
    behind: Vec<Behind>,
}

#[derive(Serialize, utoipa::ToSchema)]
#[schema(as = Worker)]
struct WorkerJson {
    worker: String,
    fence: u64,
    /// How many of the 64 it holds.
    shares: usize,
}

#[derive(Serialize, utoipa::ToSchema)]
struct Behind {
    ns: String,
    /// The last entry that the group has committed.
    seq: u64,
    lag: Option<u64>,
    error: Option<String>,
}

impl LagJson {
    pub async fn of(context: &Context, group: &Group) -> Result<Self> {
        let Lag { workers, namespaces, total } = context.client()?.lag(group).await?;
        let mut behind = Vec::new();
        for (ns, seq, last) in &namespaces {
            let (lag, error) =
                (last.as_ref().ok().map(|last| last.saturating_sub(*seq)), last.as_ref().err());
            if lag != Some(0) {
                behind.push(Behind {
                    ns: ns.to_string(),
                    seq: *seq,
                    lag,
                    error: error.map(ToString::to_string),
                });
            }
        }
        behind.sort_by_key(|one| std::cmp::Reverse(one.lag.unwrap_or(u64::MAX)));
        let workers = workers.into_iter().map(|(worker, claim)| WorkerJson {
            worker,
            fence: claim.fence,
            shares: claim.shares.iter().count(),
        });
        Ok(Self {
            group: group.id(context.client()?).to_string(),
            lag: total,
            namespaces: namespaces.len(),
            workers: workers.collect(),
            behind,
        })
    }
}

pub async fn show(context: &Context, group: &Group, out: &mut Out) -> Result<Exit> {
    let all = LagJson::of(context, group).await?;
    let LagJson { group, lag, namespaces, workers, behind } = &all;
    out.result(&all, format_args!("{lag} entries behind, in {} of {namespaces} namespaces", behind.len()))?;
    if !out.json {
        out.text(format_args!("group {group}"))?;
        for WorkerJson { worker, fence, shares } in workers {
            out.text(format_args!("worker {worker}  {shares} of 64 shares  fence {fence}"))?;
        }
        for Behind { ns, seq, lag, error } in behind.iter().take(SHOWN) {
            let state = error.clone().unwrap_or_else(|| format!("{} behind", lag.unwrap_or_default()));
            out.text(format_args!("{ns}:{seq}  {state}"))?;
        }
    }
    Ok(Exit::Done)
}
