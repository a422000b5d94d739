//! Reading the roster, and an operator's changes to it. Each change is safe to repeat.

use crate::Card;
use anyhow::{Context, Result, ensure};
use keelway_client::{Access, Client, Draft, Outcome, ReadError};
use keelway_format::{NodeInfo, NotYet, PublicKey, Role, SecretKey, Seq};
use keelway_roster::{Ignored, Listing, Record, Roster, Standing};

/// The roster as it is now. The client's trust learns the handovers in it.
pub async fn read(client: &Client) -> Result<Roster> {
    match client.roster().await {
        Err(error @ ReadError::NotFound) => {
            Err(error).context("the roster has no entry yet: the stewards run `keelway network open`")
        }
        roster => roster.context("cannot read the roster"),
    }
}

/// The node with this name or key.
pub fn find<'a>(roster: &'a Roster, text: &str) -> Result<&'a Listing> {
    let retired = || roster.nodes.values().find(|listing| listing.info.name.eq_ignore_ascii_case(text));
    let by_key = text.parse().ok().and_then(|key| roster.nodes.get(&key));
    let found = by_key.or(roster.named(text)).or_else(retired);
    found.with_context(|| format!("no node is named {text}: `keelway status --nodes` lists them"))
}

/// Lists a node of `operator`'s, or brings its name, site and addresses up to date. It writes nothing that is so already.
pub async fn add(client: &Client, operator: &SecretKey, roster: &Roster, card: &Card) -> Result<()> {
    if card.operator != operator.public() {
        return Err(Ignored::OtherOperator(card.operator).into());
    }
    card.check(roster)?;
    // A node posts its own new disks, and its committees' handovers. A listed one's grant may have fallen.
    let listing = roster.nodes.get(&card.key);
    if listing.is_none() || !has_granted(client, card).await? {
        saved(client.grant(client.network(), operator, Role::Writer, &[card.key]).await.saved())?;
    }
    let [node, name] = card.records();
    if roster.operators.get(&card.operator) != Some(&card.operator_name) {
        publish(client, operator, &name).await?;
    }
    if listing.is_some_and(|listed| listed.info == NodeInfo { disk: listed.info.disk, ..card.info() }) {
        return Ok(());
    }
    publish(client, operator, &node).await
}

/// Whether the node may write by its own operator's grant.
async fn has_granted(client: &Client, card: &Card) -> Result<bool> {
    let trail =
        client.policy_trail(client.network(), Access::Public).await.context("cannot read the roster")?;
    let mut rights = trail.policy().into_iter().flat_map(|policy| policy.rights(&card.key));
    Ok(rights.any(|right| (right.role, right.issuer) == (Role::Writer, Some(card.operator))))
}

pub async fn set_standing(
    client: &Client,
    operator: &SecretKey,
    roster: &Roster,
    node: PublicKey,
    standing: Standing,
) -> Result<()> {
    ensure!(
        !roster.admissions.fallen.values().any(|nodes| nodes.contains_key(&node)),
        "its operator's admission has fallen, so the node is shut out only until the operator is admitted again: \
         repeat this then, or have the stewards revoke the node's key"
    );
    if roster.nodes.get(&node).is_some_and(|listing| listing.standing == standing) {
        return Ok(());
    }
    let record = Record::Standing(node, standing);
    roster.check(operator.public(), &record)?;
    publish(client, operator, &record).await
}

async fn publish(client: &Client, key: &SecretKey, record: &Record) -> Result<()> {
    saved(client.send(Draft::new(client.network(), key, record.action())).await.saved())
}

fn saved(result: Result<Seq, Outcome>) -> Result<()> {
    match result {
        Err(outcome @ Outcome::NotYet(NotYet::OverQuota)) => Err(outcome).context(
            "this operator has added all that it may to the roster for now: repeat this in a minute",
        ),
        result => Ok(result.map(drop)?),
    }
}

/// The roster, for a check that a command can do without. None if it cannot be read in a third of `timeout`,
/// since only changes to the roster may wait for its committee.
pub async fn glance(client: &Client, timeout: std::time::Duration) -> Option<Roster> {
    client.with_timeout(timeout / 3).roster().await.ok()
}
