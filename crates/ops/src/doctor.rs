//! Looks for the mistakes that keep a node from doing its part, from the node's own machine.

use crate::survey::{self, Survey};
use crate::{Http, roster};
use anyhow::{Context, Result, bail, ensure};
use keelway_client::{Client, Options, Trust};
use keelway_format::{Directory, NsId, PublicKey};
use keelway_node::{Config, founding, keyfile, seats::Seats, silence::Silence};
use keelway_roster::{Ignored, Standing};
use serde::Serialize;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

/// `statfs`'s numbers for tmpfs and ramfs.
const MEMORY_FILE_SYSTEMS: [u32; 2] = [0x0102_1994, 0x8584_58f6];
const MIN_FREE_BYTES: u64 = 2 << 30;
const MIN_FREE_INODES: u64 = 128;
/// Followers shun a leader whose clock is 5 s ahead.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(2);
/// How many other nodes' clocks are compared, and how many are tried as a way in.
const SAMPLE: usize = 5;
const URLS: usize = 16;

#[derive(Debug, Serialize)]
pub struct Finding {
    pub check: &'static str,
    pub ok: bool,
    /// Whether it tells of a trouble that does not keep this node from its part.
    pub notice: bool,
    /// What was found, and if it is wrong, the cure.
    pub message: String,
}

#[derive(Default)]
struct Findings(Vec<Finding>);

impl Findings {
    fn note<T>(&mut self, check: &'static str, result: Result<(T, String)>) -> Option<T> {
        let (value, message) =
            result.map_or_else(|error| (None, format!("{error:#}")), |(value, text)| (Some(value), text));
        self.0.push(Finding { check, ok: value.is_some(), notice: false, message });
        value
    }

    fn tell(&mut self, check: &'static str, troubles: Vec<String>, otherwise: &str) {
        let none = troubles.is_empty().then(|| (false, otherwise.to_owned()));
        let lines = troubles.into_iter().map(|trouble| (true, trouble)).chain(none);
        self.0.extend(lines.map(|(notice, message)| Finding { check, ok: true, notice, message }));
    }
}

/// Leaves out the checks that depend on one that has failed.
pub async fn examine(config: &Config, timeout: Duration) -> Vec<Finding> {
    let (mut findings, http) = (Findings::default(), Http::new(timeout));
    let node = findings.note("key", key(config));
    findings.note("disk", disk(config));
    findings.note("notes", notes(config));
    findings.note("running", running(config, &http, node).await);
    let network = founding::read(&config.network_file).map(|directory| {
        let id = directory.network().to_string();
        (directory, id)
    });
    if let Some((node, directory)) = node.zip(findings.note("network", network))
        && let Some(client) = findings.note("reach", reach(config, node, &directory, timeout).await)
    {
        findings.note("roster", listed(config, &client, node).await);
        let survey = async {
            let survey = survey::take(&client, &http, &[]).await?;
            survey::put_to_trial(&client, &http, survey, |committee| committee.members.contains(&node)).await
        };
        match survey.await {
            Ok(survey) => {
                findings.note("clock", clock(&survey, &http, node).await);
                findings.note("peers", peers(&survey, directory.network(), node, timeout).await);
                findings.note("committees", committees(&survey, node));
                let sits_with = |other| {
                    survey.committees.values().any(|one| one.concerns(&[node]) && one.concerns(&[other]))
                };
                let silences = survey.silences(|other| other.key != node && sits_with(other.key));
                findings.tell("fellows", silences, "all the other members of its committees answer");
                let slow = survey.slow().into_iter().filter(|slow| sits_with(slow.key));
                findings.tell(
                    "speed",
                    slow.map(|slow| slow.to_string()).collect(),
                    "no member of its committees is slow",
                );
            }
            Err(error) => drop(findings.note::<()>("committees", Err(error))),
        }
    }
    findings.0
}

fn key(config: &Config) -> Result<(PublicKey, String)> {
    let (key, file) = (keyfile::read(&config.key_file)?.public(), config.key_file.display());
    let is_private = config.key_file.metadata()?.permissions().mode() & 0o077 == 0;
    ensure!(is_private, "others can read {file}: run `chmod 600` on it");
    Ok((key, key.printed().to_string()))
}

fn disk(config: &Config) -> Result<((), String)> {
    let data = config.data.display();
    let space =
        rustix::fs::statvfs(&config.data).with_context(|| format!("cannot open {data}: is it mounted?"))?;
    ensure!(
        space.f_files == 0 || space.f_favail >= MIN_FREE_INODES,
        "{data} has only {} inodes free: delete other programs' files there, or drain the node",
        space.f_favail
    );
    room(&config.data, space.f_bavail * space.f_frsize)
}

fn room(data: &Path, free: u64) -> Result<((), String)> {
    let cure = match keelway_node::find_set_aside(data).first() {
        Some(aside) => format!("{} holds its former data. {}", aside.display(), keelway_node::SET_ASIDE_CURE),
        None => "make room, or drain the node".into(),
    };
    ensure!(free >= MIN_FREE_BYTES, "{} has only {} MiB free: {cure}", data.display(), free >> 20);
    Ok(((), format!("{} GiB free", free >> 30)))
}

fn notes(config: &Config) -> Result<((), String)> {
    let notes = config.notes.display();
    let kind = rustix::fs::statfs(&config.notes).with_context(|| format!("cannot open {notes}"))?.f_type;
    ensure!(
        MEMORY_FILE_SYSTEMS.contains(&(kind as u32)),
        "{notes} is on a disk, so a restored backup could pass for the present: set `notes` to a tmpfs"
    );
    Ok(((), format!("{notes} is in memory")))
}

async fn running(config: &Config, http: &Http, node: Option<PublicKey>) -> Result<((), String)> {
    let url = node.map_or_else(|| config.url(), |node| config.listed_url(node))?;
    let seats: Seats = http.get(&url, "/v1/seats").await.map_err(|error| match Silence::of(&error) {
        why @ (Silence::UnknownAuthority | Silence::BadCertificate) => error.context(why),
        _ => error.context("start it, or correct clients.advertise"),
    })?;
    ensure!(
        node.is_none_or(|node| node == seats.node),
        "another node answers at {url}: correct clients.advertise"
    );
    Ok(((), format!("at {url}, with {} seats", seats.total)))
}

async fn reach(
    config: &Config,
    node: PublicKey,
    directory: &Directory,
    timeout: Duration,
) -> Result<(Client, String)> {
    let founders = directory.genesis().nodes.iter().map(|node| node.url.clone());
    let urls: Vec<_> =
        config.join.iter().cloned().chain(config.listed_url(node)).chain(founders).take(URLS).collect();
    let options = Options {
        timeout,
        believe_founders: true,
        ..Options::with_trust(urls, Trust::founded(directory.founding().clone())?)
    };
    let client = Client::connect_with(options).await.context("set `join` to the URL of a node that runs")?;
    let through = format!("through {}", client.url().unwrap_or_default());
    Ok((client, through))
}

async fn listed(config: &Config, client: &Client, node: PublicKey) -> Result<((), String)> {
    let roster = roster::read(client).await?;
    let listing = roster.nodes.get(&node).ok_or(Ignored::NoSuchNode)?;
    ensure!(listing.standing != Standing::Retired, Ignored::Retired);
    for (listed, set) in
        [(&listing.info.address, config.address()?), (&listing.info.url, config.listed_url(node)?)]
    {
        ensure!(
            *listed == set,
            "the roster has {listed} and the settings {set}: run `node init`, then `node add`"
        );
    }
    Ok(((), format!("{}, {}", listing.info.name, listing.standing)))
}

async fn clock(survey: &Survey, http: &Http, node: PublicKey) -> Result<((), String)> {
    #[derive(serde::Deserialize)]
    struct Network {
        time: u64,
    }
    if let Some(fault) = [Some(node), None].iter().find_map(|whose| survey.clock_faults().remove(whose)) {
        bail!("{fault}");
    }
    let mut skews = Vec::new();
    for other in survey.nodes.values().filter(|other| other.key != node && other.seats.is_some()).take(SAMPLE)
    {
        let before = SystemTime::UNIX_EPOCH.elapsed()?;
        let Ok(Network { time }) = http.get(&other.url, "/v1/network").await else { continue };
        let (theirs, after) = (Duration::from_millis(time), SystemTime::UNIX_EPOCH.elapsed()?);
        skews
            .push((survey.name(&other.key), before.saturating_sub(theirs).max(theirs.saturating_sub(after))));
    }
    judge_clock(&skews)
}

/// `skews` has how far each other node's clock is from this machine's.
fn judge_clock(skews: &[(String, Duration)]) -> Result<((), String)> {
    let Some(skew) = skew_from_most(skews.iter().map(|(_, skew)| *skew).collect()) else {
        return Ok(((), "no other node to compare with".into()));
    };
    let apart =
        Vec::from_iter(skews.iter().filter(|(_, skew)| *skew > MAX_CLOCK_SKEW).map(|(name, _)| &**name));
    ensure!(
        2 * apart.len() != skews.len() + 1,
        "this machine is {} ms from {}, and no majority says which is right: check NTP on each",
        skew.as_millis(),
        apart.join(", ")
    );
    ensure!(skew <= MAX_CLOCK_SKEW, "this machine is {} ms from the other nodes: run NTP", skew.as_millis());
    Ok(((), format!("within {} ms of most nodes", skew.as_millis() + 1)))
}

/// How far this machine's clock is from a majority of all the clocks, its own among them.
fn skew_from_most(mut others: Vec<Duration>) -> Option<Duration> {
    others.sort_unstable();
    others.get(others.len().checked_sub(1)? / 2).copied()
}

/// Dials the peer ports of the running nodes that sit with this one, and its own.
async fn peers(survey: &Survey, network: NsId, node: PublicKey, timeout: Duration) -> Result<((), String)> {
    let roster = survey.roster.as_ref().context("the roster cannot be read")?;
    let shared = survey.committees.values().filter(|committee| committee.members.contains(&node));
    let mut keys: Vec<_> = shared.flat_map(|committee| committee.members.clone()).chain([node]).collect();
    keys.sort_unstable();
    keys.dedup();
    keys.retain(|key| survey.nodes.get(key).is_some_and(|node| node.seats.is_some()));
    let dial = async |key: &PublicKey| {
        let info = &roster.nodes.get(key)?.info;
        let dialled = tokio::time::timeout(timeout, keelway_node::check_peer(info, network)).await;
        let why = dialled.context("no answer came in time").flatten().err()?;
        Some(format!("{} at {} ({why})", info.name, info.address))
    };
    let closed: Vec<_> =
        futures::future::join_all(keys.iter().map(dial)).await.into_iter().flatten().collect();
    ensure!(closed.is_empty(), "cannot dial {}: check firewalls and peers.advertise", closed.join(", "));
    Ok(((), format!("{} nodes prove their keys at their peer ports", keys.len())))
}

fn committees(survey: &Survey, node: PublicKey) -> Result<((), String)> {
    let mut stalls = survey.stalls(&[]);
    stalls.retain(|stall| survey.committees[&stall.committee].members.contains(&node));
    let count = stalls.len();
    ensure!(count == 0, "{count} of this node's have no quorum: `keelway status` says whom they wait for");
    if let Some(why) = survey.unfit().get(&survey.name(&node)) {
        bail!("this node {why}: its log says more");
    }
    let seats = survey.committees.values().filter(|committee| committee.members.contains(&node)).count();
    Ok(((), format!("{seats} of {seats} have just certified a batch")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_is_blamed_only_if_no_majority_agrees_with_it() {
        let skew = |others: &[u64]| {
            skew_from_most(others.iter().copied().map(Duration::from_secs).collect())
                .map(|skew| skew.as_secs())
        };
        assert_eq!([skew(&[3600, 0]), skew(&[3600, 0, 0, 60])], [Some(0); 2]);
        assert_eq!([skew(&[60]), skew(&[60, 60]), skew(&[60, 0, 60])], [Some(60); 3]);
        assert_eq!(skew(&[]), None);
    }

    #[test]
    fn a_tie_between_clocks_names_both_sides() {
        let fault = |others: &[u64]| {
            let skews = others.iter().map(|skew| (format!("n{skew}"), Duration::from_secs(*skew)));
            judge_clock(&Vec::from_iter(skews)).unwrap_err().to_string()
        };
        assert!(fault(&[60]).contains("from n60, and no majority"));
        assert!(fault(&[60, 0, 61]).contains("from n60, n61, and no majority"));
        assert!(fault(&[60, 61]).contains("from the other nodes"));
    }

    #[test]
    fn a_full_disk_is_blamed_on_the_data_that_was_set_aside() {
        let data = tempfile::tempdir().unwrap();
        let fault = || room(data.path(), 0).unwrap_err().to_string();
        assert!(fault().contains("drain the node"));
        std::fs::create_dir(data.path().join("set-aside-2")).unwrap();
        assert!(fault().contains("set-aside-2 holds its former data"));
    }
}
