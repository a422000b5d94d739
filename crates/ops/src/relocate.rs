//! Moves one namespace to chosen nodes, through the admin port of the node that leads it.

use crate::AdminPort;
use anyhow::{Context, Result, bail};
use keelway_client::{Client, ReadError};
use keelway_format::{Consent, Move, NsId, Prefix, PublicKey};
use serde::Deserialize;
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const GLANCE: Duration = Duration::from_millis(100);
/// How many commands in a row the leader may turn away. It does so while another change is under way.
const REFUSALS: usize = 100;

#[derive(Deserialize)]
struct Problem {
    code: String,
    message: String,
}

#[derive(Deserialize)]
struct Status {
    node: PublicKey,
    replicas: Vec<Replica>,
}

#[derive(Deserialize)]
struct Replica {
    committee: Prefix,
    pinned: bool,
    aim: BTreeSet<PublicKey>,
    applied: u64,
    leads: bool,
    term: u64,
}

/// The committee, as its leader has it, or else the furthest of these nodes. Only a leader shows an aim that is not
/// in the log yet.
async fn look(admins: impl Iterator<Item = &AdminPort>, committee: Prefix) -> Option<Replica> {
    let mut replicas = Vec::new();
    for admin in admins {
        replicas.extend(admin.get::<Status>("/status").await.into_iter().flat_map(|status| status.replicas));
    }
    replicas
        .into_iter()
        .filter(|one| one.committee == committee)
        .max_by_key(|one| (one.term, one.leads, one.applied))
}

/// The move that would take `ns` to `nodes`, from the latest charter that the client has been shown.
pub fn next_move(client: &Client, ns: NsId, nodes: &[PublicKey]) -> Result<Move> {
    let (trust, committee) = (client.trust(), Prefix::whole(ns));
    let directory = trust.directory().context("no node has been reached")?;
    let charter = directory.owner(ns);
    let generation = if charter.committee == committee {
        // A move that is under way ends first.
        charter.generation + u64::from(!charter.outgoing.is_empty())
    } else {
        keelway_format::first_generation(charter.era())
    };
    Ok(Move::new(directory.network(), committee, generation, nodes.iter().copied()))
}

/// Gives `ns` a committee of its own if it has none, and returns once that has exactly `nodes` as members, to stay.
/// `admins` are the admin ports that may be used. The move goes on if this is cancelled after it has begun.
/// `consents` gives the signatures that go with a move.
pub async fn to(
    client: &Client,
    admins: &[AdminPort],
    ns: NsId,
    nodes: &[PublicKey],
    consents: impl Fn(&Move) -> Vec<Consent>,
) -> Result<()> {
    let mut ports = BTreeMap::new();
    for admin in admins {
        ports.extend(admin.get::<Status>("/status").await.ok().map(|status| (status.node, admin)));
    }
    let (committee, wanted) = (Prefix::whole(ns), BTreeSet::from_iter(nodes.iter().copied()));
    let (mut begun, mut refusals) = (None::<(&str, PublicKey, Option<u64>)>, 0);
    let (mut has_moved, mut is_replaced, mut in_vain) = (false, false, 0);
    client.learn_era(ns).await?;
    // How far a node had applied the log when it showed this aim. Any other aim past that is a later one.
    let mut in_log_by = None;
    loop {
        let location = client.locate(ns).await?;
        anyhow::ensure!(location.size > 0, ReadError::NotFound);
        let charter = client.trust().directory().context("no node has been reached")?.owner(ns).clone();
        let members: BTreeSet<_> = charter.members.iter().map(|member| member.node).collect();
        let is_own = charter.committee == committee;
        let is_in_place = is_own && charter.outgoing.is_empty() && members == wanted;
        let is_asked = begun.is_some_and(|(path, ..)| path == "/move");
        let seated = ports.iter().filter(|(node, _)| charter.everyone().any(|member| member.node == **node));
        let seen = look(seated.map(|(_, admin)| *admin), committee).await;
        let term = seen.as_ref().map(|seen| seen.term);
        let is_elsewhere = seen.as_ref().is_some_and(|seen| seen.aim != wanted);
        // A follower's word is not enough to leave the leader untold, since that may hold another aim back.
        let is_pinned = seen.as_ref().is_some_and(|seen| seen.pinned && (seen.leads || is_asked));
        // A leader pins its aim before it changes any member, and a node that has left cannot show that.
        if is_in_place && !is_elsewhere && (has_moved || is_pinned) {
            return Ok(());
        }
        if let Some(seen) = seen.filter(|_| is_asked) {
            let was_told = seen.leads && begun.is_some_and(|(.., told_in)| told_in == term);
            if was_told || in_log_by.is_some_and(|applied| seen.applied > applied) {
                is_replaced = is_elsewhere;
            }
            if seen.pinned && !is_elsewhere {
                in_log_by = in_log_by.max(Some(seen.applied));
            }
        }
        in_vain = if is_asked && (is_in_place || is_elsewhere || is_replaced) { in_vain + 1 } else { 0 };
        if in_vain > REFUSALS {
            bail!(if is_elsewhere || is_replaced {
                "the committee has turned to other nodes, for a repair or for another move, or its leader changed before \
                 this move began: see `keelway status`"
            } else {
                "the namespace is on those nodes, but its committee has not recorded that it is to stay there: see `keelway status`"
            });
        }
        let step = match is_own {
            true => {
                let consents =
                    Vec::from_iter(consents(&next_move(client, ns, nodes)?).iter().map(Consent::to_string));
                ("/move", json!({ "committee": committee, "nodes": nodes, "consents": consents }))
            }
            false => ("/carve", json!({ "prefix": committee })),
        };
        // A leader that takes over before the command has committed must be told again, even if it is the same node.
        // But a move that its leader has given up for a later one must not come back.
        let is_told = is_replaced || begun == Some((step.0, location.leader, term));
        match ports.get(&location.leader) {
            Some(_) if is_told => {}
            Some(admin) => match admin.post(step.0, step.1).await {
                Ok(()) => {
                    (begun, refusals) = (Some((step.0, location.leader, term)), 0);
                    has_moved |= is_own && !is_in_place;
                }
                Err(error) => match serde_json::from_str::<Problem>(&error.root_cause().to_string()) {
                    Ok(problem) if problem.code == "needs_consent" => bail!(problem.message),
                    _ if refusals == REFUSALS => return Err(error),
                    _ => refusals += 1,
                },
            },
            None if begun.is_some_and(|(path, ..)| path == step.0) => {}
            None => {
                let leader = location.members.iter().find(|member| member.key == location.leader);
                let leader = leader.map_or_else(|| location.leader.to_string(), |leader| leader.name.clone());
                bail!("{leader} leads the namespace: run this on its machine, with its settings as --config");
            }
        }
        tokio::time::sleep(GLANCE).await;
    }
}
