//! Adds up what an app has used, from every node's signed report.

use crate::Http;
use crate::survey::{self, CALLS_AT_ONCE, Node};
use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use keelway_client::Client;
use keelway_format::{NsId, PublicKey, Token, Usage, UsageReport};
use keelway_node::SignedUsage;
use keelway_roster::{Roster, Standing};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};

const GONE: &str = "it is retired, and its counts have gone with it: use its last report";
const NO_ROSTER: &str = "the roster cannot be read, so they are not known: ask again";

#[derive(Serialize)]
pub struct Totals {
    pub app: PublicKey,
    /// The namespaces and the stored bytes are those of all copies, divided by `copies`.
    #[serde(flatten)]
    pub usage: Usage,
    /// The usual size of a committee.
    pub copies: u64,
    /// By the node's name. Those that count nothing are left out.
    pub reports: BTreeMap<String, SignedUsage>,
    /// The nodes that gave no report, and why.
    pub missing: BTreeMap<String, String>,
}

impl Totals {
    /// Whether another try may bring more. A retired node's counts never come.
    pub fn may_grow(&self) -> bool {
        self.missing.values().any(|why| why != GONE)
    }
}

/// `token` is for the network's ID, by the app or an operator. Only the `roster` knows every node that has ever counted.
pub async fn gather(
    client: &Client,
    http: &Http,
    roster: Option<&Roster>,
    app: PublicKey,
    token: Token,
) -> Result<Totals> {
    let mut nodes = survey::book(client, http).await?;
    let (mut reports, mut missing) = (BTreeMap::new(), BTreeMap::new());
    if let Some(roster) = roster {
        // A node that has replaced its key answers with all its counts under the new one.
        let is_current = |key: &PublicKey| roster.heir(*key).is_none();
        nodes.retain(|node| is_current(&node.key));
        let booked = BTreeSet::from_iter(nodes.iter().map(|node| node.key));
        for (key, listing) in roster.nodes.iter().filter(|(key, _)| is_current(key) && !booked.contains(key))
        {
            match listing.standing {
                // Its address may be a stranger's by now, who must not see the token.
                Standing::Retired => _ = missing.insert(key.to_string(), GONE.into()),
                _ => nodes.push(Node::unasked(listing.info.clone())),
            }
        }
    } else {
        missing.insert("any retired nodes".into(), NO_ROSTER.into());
    }
    let directory = client.trust().directory().context("no node has been reached")?;
    let (network, settings) = (directory.network(), directory.genesis().settings);
    ensure!(settings.tickets, "this network has no tickets, so its nodes count no use");
    let ask = async |node: Node| {
        let answer = http.get(&node.url, &format!("/v1/usage?app={app}&token={token}")).await;
        (answer.and_then(|answer| check(answer, network, node.key, app)), node)
    };
    let answers: Vec<_> =
        futures::stream::iter(nodes).map(ask).buffer_unordered(CALLS_AT_ONCE).collect().await;
    for (answer, node) in answers {
        // A retired node's name may be another's by now.
        let name = if node.retired { node.key.to_string() } else { node.name };
        match answer {
            Ok(signed) if signed.usage == Usage::default() => {}
            Ok(signed) => _ = reports.insert(name, signed),
            Err(why) => _ = missing.insert(name, format!("{why:#}")),
        }
    }
    // A young network may have fewer nodes than it asks for.
    let copies = u64::from(settings.members).min(directory.owner(network).members.len() as u64);
    let sum =
        |part: fn(&Usage) -> u64| reports.values().map(|one| part(&one.usage)).fold(0, u64::saturating_add);
    let usage = Usage {
        namespaces: sum(|one| one.namespaces).div_ceil(copies),
        stored_bytes: sum(|one| one.stored_bytes).div_ceil(copies),
        written_bytes: sum(|one| one.written_bytes),
        read_bytes: sum(|one| one.read_bytes),
    };
    Ok(Totals { app, usage, copies, reports, missing })
}

/// Keeps only what `node` has signed about `app`.
fn check(answer: SignedUsage, network: NsId, node: PublicKey, app: PublicKey) -> Result<SignedUsage> {
    let report: UsageReport = answer.report.parse()?;
    let holds = (report.node, report.app) == (node, app) && report.claim(network).holds();
    ensure!(holds, "its report is not signed by its key, or is about another app");
    Ok(SignedUsage { usage: report.usage, ..answer })
}

#[cfg(test)]
mod tests {
    use super::*;
    use keelway_format::{SecretKey, Time};

    #[test]
    fn only_what_the_node_has_signed_about_the_app_counts() {
        let (key, network, app) = (SecretKey::from_seed([1; 32]), NsId([2; 32]), PublicKey([3; 32]));
        let [usage, more] = [1, 9].map(|namespaces| Usage { namespaces, ..Usage::default() });
        let signed = UsageReport::sign(&key, network, app, Time(1), usage);
        let counted = |report: UsageReport, network, node, app| {
            let answer = SignedUsage { usage: more, report: report.to_string() };
            check(answer, network, node, app).ok().map(|checked| checked.usage)
        };
        assert_eq!(counted(signed, network, key.public(), app), Some(usage));
        assert_eq!(counted(UsageReport { usage: more, ..signed }, network, key.public(), app), None);
        assert_eq!(counted(signed, NsId([4; 32]), key.public(), app), None);
        assert_eq!(counted(signed, network, app, app), None);
        assert_eq!(counted(signed, network, key.public(), key.public()), None);
    }
}
