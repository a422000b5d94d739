//! The roster's records that only the stewards may write.

use super::upgrade::Laggards;
use crate::commands::{change::Proposing, proposal};
use crate::{context::Context, exit::Exit, print, print::Out, report::Report, signals};
use anyhow::{Result, ensure};
use keelway_client::Draft;
use keelway_format::{Action, Body, Change, Grants, NsId, PublicKey, decode};
use keelway_roster::{Record, Roster};

fn record_in(action: &Action) -> Option<Record> {
    let Action::Data { payload: keelway_format::Payload::Bytes(bytes), invitation: None } = action else {
        return None;
    };
    decode(bytes).ok()
}

/// What such a record does, for those who sign it. None for any other action.
pub fn describe(action: &Action) -> Option<String> {
    record_in(action)
        .filter(|record| matches!(record, Record::Version(_) | Record::OperatorKey { .. }))
        .and_then(deed)
}

pub(super) fn deed(record: Record) -> Option<String> {
    match record {
        Record::Version(version) => {
            Some(format!("raise the network to version {version}, after which no node can go back"))
        }
        Record::OperatorKey { old, new } => Some(format!(
            "give the name, nodes and tickets of the operator {} to {}",
            old.printed(),
            new.printed()
        )),
        Record::NodeKey { old, new, url } => Some(format!(
            "replace the node {} by {}, at {}",
            old.printed(),
            new.printed(),
            url.escape_debug()
        )),
        Record::Withdrawal { key, .. } => {
            Some(format!("withdraw an operator's tickets for {}", key.printed()))
        }
        Record::Name(name) => Some(format!("call an operator {}", name.escape_debug())),
        Record::Node(info) => Some(format!(
            "list the node {} as {}, at {}",
            info.key.printed(),
            info.name.escape_debug(),
            info.url.escape_debug()
        )),
        Record::Standing(node, standing) => Some(format!("make the node {} {standing}", node.printed())),
        _ => None,
    }
}

/// Fails if a proposed record would now do harm, or a proposed removal would miss its operator.
pub async fn check_proposed(context: &Context, body: &Body, laggards: &Laggards) -> Result<()> {
    if let Some(keys) = removed_keys(context, body.ns, body.action.changes()) {
        return check_removal(&keelway_ops::roster::read(context.client()?).await?, keys);
    }
    match record_in(&body.action) {
        Some(Record::Version(version)) => laggards.check_proposed(context, version).await,
        Some(Record::OperatorKey { old, new }) => {
            super::rotate::check_succession(&keelway_ops::roster::read(context.client()?).await?, old, new)
        }
        _ => Ok(()),
    }
}

/// The keys that these changes of `ns` remove from the roster, with their grants.
fn removed_keys<'a>(context: &Context, ns: NsId, changes: &'a [Change]) -> Option<&'a [PublicKey]> {
    let [Change::Revoke { keys, grants: Grants::Fall }] = changes else { return None };
    context.network().is_ok_and(|network| network == ns).then_some(keys)
}

/// Fails if an operator has had one of `keys`, and goes on under another.
fn check_removal(roster: &Roster, keys: &[PublicKey]) -> Result<()> {
    for latest in keys.iter().map(|key| roster.latest_key(*key)) {
        ensure!(
            keys.contains(&latest) || !roster.operators.contains_key(&latest),
            "the operator's key has been replaced, so this does not remove it: run `keelway operator remove {}`",
            latest.printed()
        );
    }
    Ok(())
}

/// Fails if these saved changes are a removal that a change of key has overtaken since they were checked. A removal may
/// retire the only node that the client knows, so a roster that cannot be read is no failure.
pub async fn confirm_removal(context: &Context, ns: NsId, changes: &[Change]) -> Result<()> {
    let Some(keys) = removed_keys(context, ns, changes) else { return Ok(()) };
    let roster = keelway_ops::roster::glance(context.client()?, context.global.timeout).await;
    roster.map_or(Ok(()), |roster| check_removal(&roster, keys))
}

/// Proposes `steps`, or sends them in order as the only steward who must sign.
pub(super) async fn send(
    context: &Context,
    out: &mut Out,
    steps: Vec<Action>,
    proposing: Proposing,
) -> Result<Exit> {
    let client = context.client()?;
    if let Some(file) = proposing.propose {
        return proposal::propose(out, &file, client.network(), steps, None, proposing.expires);
    }
    // An operator's key may write to the roster too, and its entry would be saved and count for nothing.
    let (signer, roster) = (context.signer()?, keelway_ops::roster::read(client).await?);
    ensure!(
        roster
            .admissions
            .stewards()
            .is_some_and(|all| all.threshold == 1 && all.keys.contains(&signer.key.public())),
        Exit::NotYet.because(
            "only the stewards can do this: pass a steward's --key, or --propose FILE if several must sign"
        )
    );
    steps.iter().filter_map(describe).for_each(|deed| print::note(format_args!("This will {deed}.")));
    signals::defer()?;
    let last = steps.len() - 1;
    for (at, action) in steps.into_iter().enumerate() {
        let written = client.send(Draft::shared(client.network(), signer.key.clone(), action)).await;
        if at == last || written.saved().is_err() {
            if last > 0 && written.saved().is_err() {
                print::note("This takes several entries, and is safe to repeat until all are saved.");
            }
            return Report::new(&written, None, Some(&signer.name)).without_flag().show(out);
        }
    }
    unreachable!("the last step reports")
}
