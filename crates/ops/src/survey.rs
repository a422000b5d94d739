//! Takes a [`Survey`] from this machine.

use crate::{Http, roster};
use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use keelway_client::{Client, Options, ReadError};
use keelway_format::{NodeInfo, NsId, Prefix, PrefixMap, PublicKey};
use keelway_node::survey::{Pair, Trial};
use keelway_node::{children, seats::Seats, silence::Silence};
use keelway_roster::Standing;
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};
use std::time::{Duration, Instant};

pub use keelway_node::survey::{Committee, Node, Stall, Survey, find, find_all};

pub(crate) const CALLS_AT_ONCE: usize = 64;
const TRIALS_AT_ONCE: usize = 512;
/// The roster only adds detail, so a survey does not wait long for it.
const ROSTER_PATIENCE: Duration = Duration::from_secs(2);
/// How long a committee has to certify a batch, and each of its members to store it.
const TRIAL_PATIENCE: Duration = Duration::from_secs(5);
/// A node's answer about its seats may be 100 ms old, so asking sooner would show nothing new.
const TRIAL_PAUSE: Duration = Duration::from_millis(110);

/// The address book of the node that `client` talks to.
pub async fn book(client: &Client, http: &Http) -> Result<Vec<Node>> {
    #[derive(Deserialize)]
    struct Book {
        nodes: Vec<Node>,
    }
    // A retired node hangs up at the first request.
    let url = loop {
        client.ready().await?;
        if let Some(url) = client.url() {
            break url;
        }
    };
    let http = http.clone().trusting(client.trust().clone());
    Ok(http.get::<Book>(&url, &format!("/v1/nodes?limit={}", u32::MAX)).await?.nodes)
}

/// What the nodes say of themselves. Those that are silent where the roster has them are sought at `urls`.
pub async fn take(client: &Client, http: &Http, urls: &[String]) -> Result<Survey> {
    let roster = tokio::time::timeout(ROSTER_PATIENCE, roster::read(client));
    let (mut nodes, roster) = tokio::join!(visit(http, book(client, http).await?), roster);
    let roster = roster.ok().and_then(Result::ok);
    // A gateway forgets a retired node that holds only seats which it has never heard of.
    let seats = nodes.iter().filter_map(|node| node.seats.as_ref()).flat_map(|seats| &seats.seats);
    let mut unbooked = BTreeSet::from_iter(seats.flat_map(|seat| seat.members.iter().chain(&seat.outgoing)));
    // And one that is retired or cut off has not heard of the latest nodes.
    let listings = roster.iter().flat_map(|roster| &roster.nodes);
    unbooked.extend(listings.filter(|(_, one)| one.standing != Standing::Retired).map(|(key, _)| key));
    nodes.iter().for_each(|node| _ = unbooked.remove(&node.key));
    let listed = |key: &PublicKey| Some(Node::unasked(roster.as_ref()?.nodes.get(key)?.info.clone()));
    let unbooked = unbooked.into_iter().filter_map(listed).collect();
    nodes.extend(visit(http, unbooked).await);
    find_moved(http, &mut nodes, urls).await;
    nodes.extend(find_unlisted(client, http, &nodes, urls).await);
    // The gateway's copy of the roster may be older.
    for node in &mut nodes {
        let listing = roster.as_ref().and_then(|roster| roster.nodes.get(&node.key));
        node.retired = listing.map_or(node.retired, |listing| listing.standing == Standing::Retired);
    }
    let directory = client.trust().directory().context("no node has been reached")?;
    let mut survey = Survey::of(nodes, &directory, roster);
    drop(directory);
    survey.forget_former_keys();
    add_children(http, &mut survey).await;
    Ok(survey)
}

/// The nodes at `urls` that a verified charter seats, and that nobody lists, as after `recover plan --seat`.
async fn find_unlisted(client: &Client, http: &Http, known: &[Node], urls: &[String]) -> Vec<Node> {
    let directory = client.trust().directory();
    let members = directory.iter().flat_map(|all| all.charters()).flat_map(|charter| charter.everyone());
    let mut sought = BTreeSet::from_iter(members.map(|member| member.node));
    known.iter().for_each(|node| _ = sought.remove(&node.key));
    if sought.is_empty() {
        return Vec::new();
    }
    let answers = futures::future::join_all(urls.iter().map(|url| seats(http, url))).await;
    let found = urls.iter().cloned().zip(answers).filter_map(|(url, answer)| {
        let seats = answer.ok().filter(|seats| sought.remove(&seats.node))?;
        let (key, site) = (seats.node, String::new());
        Some(Node {
            name: key.printed().to_string(),
            key,
            operator: key,
            site,
            url,
            retired: false,
            seats: Some(seats),
            silence: None,
        })
    });
    found.collect()
}

async fn find_moved(http: &Http, nodes: &mut [Node], urls: &[String]) {
    let has_silent = nodes.iter().any(|node| node.seats.is_none());
    let untried = urls.iter().filter(|url| has_silent && nodes.iter().all(|node| node.url != **url));
    let untried = Vec::from_iter(untried.cloned());
    let answers = futures::future::join_all(untried.iter().map(|url| seats(http, url))).await;
    for (url, found) in untried.into_iter().zip(answers) {
        if let Ok(found) = found
            && let Some(node) = nodes.iter_mut().find(|node| node.key == found.node && node.seats.is_none())
        {
            (node.url, node.seats, node.silence) = (url, Some(found), None);
        }
    }
}

async fn add_children(http: &Http, survey: &mut Survey) {
    let ask = async |(parent, node): (Prefix, &Node)| {
        let page = |from| async move {
            http.get(&node.url, &children::path(parent, from)).await.unwrap_or_default()
        };
        children::list(parent, usize::MAX, page).await
    };
    let lists = futures::stream::iter(children::parents(survey)).map(ask).buffer_unordered(CALLS_AT_ONCE);
    lists.concat().await.into_iter().for_each(|child| survey.add(child));
}

/// Has each chosen committee that claims a quorum make a batch, and returns a survey in which a member
/// counts only if its leader saw it store one. The batch restates a head, and adds no entry to any namespace.
/// It is asked of the members themselves, since `client`'s node may be one that cannot reach them.
pub async fn put_to_trial(
    client: &Client,
    http: &Http,
    mut survey: Survey,
    is_chosen: impl Fn(&Committee) -> bool,
) -> Result<Survey> {
    let stalled: BTreeSet<_> = survey.stalls(&[]).into_iter().map(|stall| stall.committee).collect();
    let mut prefixes = PrefixMap::default();
    survey.committees.keys().for_each(|prefix| _ = prefixes.insert(*prefix, ()));
    let (mut trials, mut askers) = (BTreeMap::new(), BTreeMap::new());
    for (prefix, committee) in &mut survey.committees {
        if let Some(ns) =
            own_id(*prefix, &prefixes).filter(|_| is_chosen(committee) && !stalled.contains(prefix))
        {
            committee.trial = Some(Trial::failed(committee));
            let urls = members_urls(committee, &survey.nodes);
            let asker = match askers.entry(urls.first().cloned()) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(new) => new.insert(Client::start(Options {
                    timeout: TRIAL_PATIENCE,
                    discover: false,
                    believe_founders: true,
                    ..Options::with_trust(urls, client.trust().clone())
                })?),
            };
            trials.insert(*prefix, (asker.clone(), ns));
        }
    }
    let began = Instant::now();
    while !trials.is_empty() && began.elapsed() < TRIAL_PATIENCE {
        let ask =
            async |(prefix, (asker, ns)): (&Prefix, &(Client, NsId))| (*prefix, asker.locate(*ns).await);
        let answers: Vec<_> =
            futures::stream::iter(&trials).map(ask).buffer_unordered(TRIALS_AT_ONCE).collect().await;
        for (prefix, answer) in answers {
            if let Some(trial) = survey.committees.get_mut(&prefix).and_then(|one| one.trial.as_mut()) {
                trial.certified |= !matches!(answer, Err(ReadError::Timeout(_) | ReadError::Stopped));
            }
        }
        tokio::time::sleep(TRIAL_PAUSE).await;

        let tried = trials.keys().flat_map(|prefix| survey.committees[prefix].everyone());
        let members: BTreeSet<_> = tried.copied().collect();
        let is_asked = |node: &Node| node.seats.is_some() && members.contains(&node.key);
        let (asked, mut nodes): (Vec<_>, Vec<_>) = survey.nodes.into_values().partition(is_asked);
        nodes.extend(visit(http, asked).await);
        let directory = client.trust().directory().context("no node has been reached")?;
        let earlier = survey.committees;
        survey = Survey::of(nodes, &directory, survey.roster);
        survey.follow(earlier);
        trials.retain(|prefix, _| survey.committees.get(prefix).is_some_and(Committee::is_on_trial));
    }
    Ok(survey)
}

/// The URLs of the members that answer, with the leader's first.
fn members_urls(committee: &Committee, nodes: &BTreeMap<PublicKey, Node>) -> Vec<String> {
    let members = committee.leader.iter().chain(committee.everyone()).filter_map(|key| nodes.get(key));
    members.filter(|node| node.seats.is_some()).map(|node| node.url.clone()).collect()
}

/// The stalls that stopping these nodes would bring because the other members cannot reach each other.
pub async fn severed_without(http: &Http, survey: &Survey, stopped: &[PublicKey]) -> Vec<Stall> {
    let (began, mut links) = (Instant::now(), BTreeSet::new());
    loop {
        let stalls = survey.severed_without(stopped, |from, to| links.contains(&(*from, *to)));
        if stalls.is_empty() || began.elapsed() >= TRIAL_PATIENCE {
            return stalls;
        }
        let members = stalls.iter().flat_map(|stall| survey.committees[&stall.committee].everyone());
        links.extend(ping(http, survey, members.collect(), began).await);
    }
}

/// Has the members of each stalled committee ping each other, so that the survey shows those that are cut off.
pub async fn find_cuts(http: &Http, survey: &mut Survey) {
    let stalled = survey.stalls(&[]).into_iter().map(|stall| &survey.committees[&stall.committee]);
    let (began, mut cuts) = (Instant::now(), BTreeSet::from_iter(stalled.flat_map(|one| survey.pairs(one))));
    while !cuts.is_empty() && began.elapsed() < TRIAL_PATIENCE {
        let ends = cuts.iter().flat_map(|Pair(one, other)| [one, other]).collect();
        for (from, to) in ping(http, survey, ends, began).await {
            cuts.remove(&Pair::of(from, to));
        }
    }
    survey.heed_cuts(&cuts);
}

/// Has these nodes ping their fellow members, and returns each with those that have answered it since `began`.
async fn ping(
    http: &Http,
    survey: &Survey,
    nodes: BTreeSet<&PublicKey>,
    began: Instant,
) -> Vec<(PublicKey, PublicKey)> {
    let ask = async |node: &Node| {
        // The node's word may be as old as the pause.
        let fresh_ms = began.elapsed().saturating_sub(TRIAL_PAUSE).as_millis() as u64;
        let seats = http.get::<Seats>(&node.url, "/v1/seats?limit=0&ping=true").await.ok();
        let answered =
            seats.into_iter().filter(|seats| seats.node == node.key).flat_map(|seats| seats.answered_ms_ago);
        Vec::from_iter(answered.filter(|(_, ms_ago)| *ms_ago < fresh_ms).map(|(peer, _)| (node.key, peer)))
    };
    let asked = nodes.into_iter().filter_map(|key| survey.nodes.get(key)).filter(|node| node.seats.is_some());
    let links = futures::stream::iter(asked).map(ask).buffer_unordered(CALLS_AT_ONCE).concat().await;
    tokio::time::sleep(TRIAL_PAUSE).await;
    links
}

/// Whether a node holds a seat. One that was cut off may be shut out before it hears that its seats have
/// gone, so once it has left the address book, a certified charter without it overrules its own word.
pub async fn holds_a_seat(client: &Client, http: &Http, node: &NodeInfo) -> Result<bool> {
    let hint = "the node does not answer: its committees replace it all the same";
    let Seats { node: answerer, seats: held, .. } = seats(http, &node.url).await.context(hint)?;
    ensure!(answerer == node.key, "another node answers at {}, so {hint}", node.url);
    if held.is_empty() || book(client, http).await?.iter().any(|listed| listed.key == node.key) {
        return Ok(!held.is_empty());
    }
    roster::read(client).await?;
    let directory = client.trust().directory().context("no node has been reached")?;
    Ok(held.iter().filter(|seat| seat.votes).any(|seat| {
        directory.latest(&seat.committee).is_none_or(|latest| {
            latest.generation < seat.generation || latest.everyone().any(|member| member.node == node.key)
        })
    }))
}

async fn seats(http: &Http, url: &str) -> Result<Seats> {
    let path =
        |from: Option<Prefix>| from.map_or("/v1/seats".into(), |from| format!("/v1/seats?from={from}"));
    Seats::all(async |from| http.get(url, &path(from)).await).await
}

async fn visit(http: &Http, nodes: Vec<Node>) -> Vec<Node> {
    let visit = async |node: Node| {
        let answer = Silence::judge(node.key, seats(http, &node.url).await);
        node.with(answer)
    };
    futures::stream::iter(nodes).map(visit).buffer_unordered(CALLS_AT_ONCE).collect().await
}

/// The first ID that `committee` orders itself. There is none if its children have taken them all.
fn own_id(committee: Prefix, all: &PrefixMap<()>) -> Option<NsId> {
    let mut id = *committee.ids().start();
    while committee.covers(id) {
        let (owner, ()) = all.longest(id)?;
        if *owner == committee {
            return Some(id);
        }
        id = *owner.ids().end();
        let last = id.0.iter().rposition(|byte| *byte < u8::MAX)?;
        id.0[last] += 1;
        id.0[last + 1..].fill(0);
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_committee_is_tried_with_an_id_that_no_child_has_taken() {
        let mut all = PrefixMap::default();
        for prefix in ["00/0", "00/2", "40/3", "80/1", "80/2", "c0/2"] {
            all.insert(prefix.parse().unwrap(), ());
        }
        let first_byte = |prefix: &str| own_id(prefix.parse().unwrap(), &all).map(|id| id.0[0]);
        assert_eq!(["00/0", "00/2", "80/1"].map(first_byte), [Some(0x60), Some(0), None]);
    }
}
