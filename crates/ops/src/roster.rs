//! Reading the roster, and an operator's changes to it. Each change is safe to repeat.

use crate::Card;
use anyhow::{Context, Result, bail, ensure};
use keelway_client::{Access, Client, Draft, Outcome, Read, ReadError};
use keelway_format::{Action, Author, NodeInfo, NotYet, PublicKey, Role, SecretKey, Seq};
use keelway_roster::{Ignored, Listing, Record, Roster, Standing};
use std::collections::{BTreeMap, BTreeSet};

/// The roster as it is now. The client's trust learns the handovers in it.
pub async fn read(client: &Client) -> Result<Roster> {
    client.roster().await.map_err(unread)
}

fn unread(error: ReadError) -> anyhow::Error {
    let why = match error {
        ReadError::NotFound => "the roster has no entry yet: the stewards run `keelway network open`",
        _ => "cannot read the roster",
    };
    anyhow::Error::new(error).context(why)
}

/// The node that `operator` means by a key or a name. Its own nodes go first, since it can change no others.
///
/// A retired node's name may be its replacement's too, and then stands for neither: the command may be a repeat.
/// A node that has only changed its key is still one node. Its former key is refused, since whoever names that may mean
/// the key and not the node.
pub fn find<'a>(roster: &'a Roster, operator: PublicKey, text: &str) -> Result<&'a Listing> {
    let key = text.parse::<PublicKey>().ok();
    if let Some(heir) = key.and_then(|key| roster.heir(key)) {
        bail!("that key has been replaced, and the node's is now {}", heir.printed());
    }
    let is_it =
        |one: &&Listing| key.map_or(one.info.name.eq_ignore_ascii_case(text), |key| key == one.info.key);
    let is_current = |one: &&Listing| roster.heir(one.info.key).is_none();
    let (own, others): (Vec<_>, Vec<_>) =
        roster.nodes.values().filter(is_it).filter(is_current).partition(|one| one.info.operator == operator);
    let choices = own.iter().map(|one| format!("{} ({})", one.info.key.printed(), one.standing));
    ensure!(
        own.len() < 2,
        "more than one node is named {text}: give the key, {}",
        Vec::from_iter(choices).join(" or ")
    );
    let found = own.into_iter().chain(others).next();
    found.with_context(|| format!("no node is named {text}: `keelway status --nodes` lists them"))
}

/// The operator, present or former, that a key or a name stands for. `local` is the local key of that name.
///
/// Operators name themselves, and can take a name that another has left. So a name counts only if it has never stood for
/// another, and a key's text is never a name.
pub async fn find_operator(client: &Client, text: &str, local: Option<PublicKey>) -> Result<PublicKey> {
    let key = text.parse::<PublicKey>().ok();
    let mut meant = BTreeMap::new();
    let mut consider = |roster: &Roster, operator: &PublicKey| {
        if let Some(name) = roster.operators.get(operator)
            && (key.or(local) == Some(*operator)
                || (key.is_none() && name == text)
                || meant.contains_key(operator))
        {
            meant.insert(*operator, name.clone());
        }
    };
    let mut reader = client.read(Read::new(client.network())).await.map_err(unread)?;
    let mut roster = Roster::founded(client.trust().directory().expect("it has verified a head").genesis());
    roster.operators.keys().for_each(|founder| consider(&roster, founder));
    while let Some(batch) = reader.next_batch().await {
        for entry in batch.map_err(unread)?.entries {
            roster.fold(&entry);
            match (&entry.write.body.action, entry.write.author()) {
                (Action::Change(change), _) => {
                    change.granted_keys().iter().for_each(|key| consider(&roster, key))
                }
                (_, Author::Key(signer)) => consider(&roster, &signer),
                _ => {}
            }
        }
    }
    // A name stays with an operator that changes its key. A key that was asked for stays as it is.
    let latest = BTreeSet::from_iter(meant.keys().map(|key| roster.latest_key(*key)));
    let named = latest
        .iter()
        .filter(|one| key.is_none() && roster.operators.get(one).is_some_and(|name| name == text));
    for heir in Vec::from_iter(named.copied()) {
        meant.retain(|key, _| roster.latest_key(*key) != heir);
        meant.insert(heir, text.into());
    }
    if meant.len() > 1 {
        let choices = Vec::from_iter(meant.iter().map(|(key, name)| {
            let state = if roster.operators.contains_key(key) { "listed as" } else { "formerly" };
            format!("{} ({state} {name})", key.printed())
        }));
        bail!("{text} may mean more than one operator: give the key, {}", choices.join(" or "));
    }
    meant.into_keys().next().with_context(|| format!("{text} is not in `keelway operator list`"))
}

/// Lists a node of `operator`'s, or brings its name, site and addresses up to date. It writes nothing that is so already.
pub async fn add(client: &Client, operator: &SecretKey, roster: &Roster, card: &Card) -> Result<()> {
    if card.operator != operator.public() {
        return Err(Ignored::OtherOperator(card.operator).into());
    }
    // A recovery has lost every trace of a change of this node's key.
    let former = roster
        .named(&card.name)
        .filter(|one| one.info.disk == card.disk && !roster.nodes.contains_key(&card.key));
    if let Some(former) = former {
        replace_key(client, operator, roster, (former.info.key, card.key), card.url.clone()).await?;
        return Box::pin(add(client, operator, &read(client).await?, card)).await;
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

/// Lists `new` in the place of the node `old`.
pub(crate) async fn replace_key(
    client: &Client,
    operator: &SecretKey,
    roster: &Roster,
    (old, new): (PublicKey, PublicKey),
    url: String,
) -> Result<()> {
    let record = Record::NodeKey { old, new, url };
    roster.check(operator.public(), &record)?;
    saved(client.grant(client.network(), operator, Role::Writer, &[new]).await.saved())?;
    publish(client, operator, &record).await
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

/// Withdraws `operator`'s tickets for the app `key`, up to the date `through`.
pub async fn withdraw(
    client: &Client,
    operator: &SecretKey,
    key: PublicKey,
    through: keelway_format::Time,
) -> Result<()> {
    let record = Record::Withdrawal { key, through };
    read(client).await?.check(operator.public(), &record)?;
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
