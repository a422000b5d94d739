//! Holds each member's disk against the final logs. Clients are served by few of the members, so nothing
//! that they see would show that another one keeps different entries, or has lost some.

use crate::tally::Verdict;
use anyhow::{Context, Result, bail};
use keelway_check::{Promise, entry_digest};
use keelway_devnet::Devnet;
use keelway_format::limits::PAGE_BYTES;
use keelway_format::{Entry, NsId, Prefix, PrefixMap, PublicKey, Seq, Time};
use keelway_node::Config;
use keelway_store::{Disk, StoreError};
use rayon::prelude::*;
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::{Duration, Instant};

/// How long a member may take to catch up once the load has ended.
const LEVEL_WITHIN: Duration = Duration::from_secs(120);
const LEVEL_POLL: Duration = Duration::from_millis(100);
/// Ample for a member to apply what it holds. Entries that it has yet to apply are not compared.
const APPLIED_WITHIN: Duration = Duration::from_millis(500);

/// The time and digest of each entry, from entry 1.
pub type FinalLogs = HashMap<NsId, Vec<(Time, u64)>>;

#[derive(Default)]
pub struct Compared {
    pub entries: u64,
    pub verdict: Verdict,
}

/// One node's account of one committee, from its `/status`.
#[derive(Clone, Deserialize)]
struct Replica {
    committee: Prefix,
    generation: u64,
    members: Vec<PublicKey>,
    catching_up: bool,
    last_index: u64,
    commit: u64,
}

/// For each node, the namespaces of each committee that it is a member of.
type Duties = BTreeMap<usize, BTreeMap<Prefix, Vec<NsId>>>;

/// Stops the network, and reads the disks. `start` is when the load began. With `was_damaged`, the run itself has spoilt some bytes, so
/// damage that a checksum finds is no violation. It is an error if a member never catches up.
pub fn compare(devnet: &Devnet, logs: &FinalLogs, start: Time, was_damaged: bool) -> Result<Compared> {
    let duties = wait_until_level(devnet, logs)?;
    std::thread::sleep(APPLIED_WITHIN);
    duties.par_iter().try_for_each(|(at, _)| checkpoint(devnet, *at))?;
    devnet.stop()?;
    let one = |(at, committees): (&usize, &BTreeMap<Prefix, Vec<NsId>>)| {
        let node = &devnet.nodes()[*at];
        let config = Config::read(&node.config)?;
        let disk = keelway_disk::open(&config.data, &config.note_folder(node.key))?;
        let held = |namespaces: &Vec<NsId>| compare_committee(&disk, namespaces, logs, start);
        committees.values().map(held).sum::<Result<u64>>()
    };
    let mut compared = Compared::default();
    for (at, result) in duties.par_iter().map(|duty| (*duty.0, one(duty))).collect::<Vec<_>>() {
        match result {
            Ok(entries) => compared.entries += entries,
            Err(error) if was_damaged && error.is::<StoreError>() => {}
            Err(error) => {
                let what = format!("the disk of {}: {error:#}", devnet.nodes()[at].name);
                compared.verdict.add(Verdict::alarm(Promise::Durable, what));
            }
        }
    }
    Ok(compared)
}

/// Has the node write out its index, of which a kill keeps only the last checkpoint.
fn checkpoint(devnet: &Devnet, at: usize) -> Result<()> {
    let started = Instant::now();
    devnet.command(at, "drain", serde_json::json!({}))?;
    while devnet.status(at)?["syncing"] == true {
        if started.elapsed() > LEVEL_WITHIN {
            bail!("{} does not finish its checkpoint", devnet.nodes()[at].name);
        }
        std::thread::sleep(LEVEL_POLL);
    }
    Ok(())
}

/// Waits until every member has all that its committee had committed at the first look.
fn wait_until_level(devnet: &Devnet, logs: &FinalLogs) -> Result<Duties> {
    let (started, mut goals) = (Instant::now(), BTreeMap::new());
    loop {
        let ask = |at| devnet.status(at).ok().map(|status| Vec::<Replica>::deserialize(&status["replicas"]));
        let replicas: Vec<Vec<Replica>> = (0..devnet.nodes().len())
            .into_par_iter()
            .map(|at| ask(at).unwrap_or(Ok(Vec::new())))
            .collect::<Result<_, _>>()?;
        let (mut ranked, mut latest) = (Vec::from_iter(replicas.iter().flatten()), PrefixMap::default());
        ranked.sort_by_key(|replica| (replica.generation, replica.commit));
        for replica in ranked {
            latest.insert(replica.committee, replica);
        }
        let (mut duties, mut behind) = (Duties::new(), BTreeSet::new());
        for ns in logs.keys() {
            let (committee, owner) = latest.longest(*ns).with_context(|| format!("no node holds {ns}"))?;
            let goal = *goals.entry(*committee).or_insert(owner.commit);
            let is_level =
                |own: &Replica| own.committee == *committee && !own.catching_up && own.last_index >= goal;
            for at in owner.members.iter().filter_map(|member| devnet.index_of(member)) {
                let namespaces = duties.entry(at).or_default().entry(*committee).or_default();
                if namespaces.is_empty() && !replicas[at].iter().any(is_level) {
                    behind.insert((at, *committee));
                }
                namespaces.push(*ns);
            }
        }
        let Some((at, committee)) = behind.first() else { return Ok(duties) };
        let name = &devnet.nodes()[*at].name;
        if devnet.pid(*at).is_none() || started.elapsed() > LEVEL_WITHIN {
            bail!("{name} has not caught up with committee {committee}");
        }
        std::thread::sleep(LEVEL_POLL);
    }
}

/// Returns how many entries the disk holds of these namespaces, which one committee orders.
fn compare_committee(disk: &Disk, namespaces: &[NsId], logs: &FinalLogs, start: Time) -> Result<u64> {
    let mut sizes = Vec::new();
    for ns in namespaces {
        let log = &logs[ns];
        // A write that its client gave up on may have landed after the final read.
        let size = keelway_store::size(disk, *ns)?.min(log.len() as Seq);
        let mut seq = 1;
        while seq <= size {
            for run in keelway_store::read_runs(disk, *ns, seq, size, PAGE_BYTES)? {
                for write in run.decode()? {
                    check_entry(*ns, &Entry { seq, time: run.time, write }, log)?;
                    seq += 1;
                }
            }
        }
        sizes.push((*ns, size));
    }
    check_none_lost(&sizes, logs, start)?;
    Ok(sizes.iter().map(|(_, size)| size).sum())
}

fn check_entry(ns: NsId, entry: &Entry, log: &[(Time, u64)]) -> Result<()> {
    if log[entry.seq as usize - 1] != (entry.time, entry_digest(entry)) {
        bail!("entry {} of namespace {ns} differs from the final log's", entry.seq);
    }
    Ok(())
}

/// A member takes a committee's batches in order. So it may lack the latest entries, but none that is older
/// than one that it holds, and none from before the load.
fn check_none_lost(sizes: &[(NsId, Seq)], logs: &FinalLogs, start: Time) -> Result<()> {
    let last_held = |(ns, size): &(NsId, Seq)| logs[ns][..*size as usize].last().map(|(time, _)| *time);
    let horizon = sizes.iter().filter_map(last_held).fold(start, Time::max);
    for (ns, size) in sizes {
        if logs[ns].get(*size as usize).is_some_and(|(time, _)| *time < horizon) {
            bail!("it lacks entry {} of namespace {ns}", size + 1);
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use keelway_format::{Action, Body, SecretKey, WriteId};

    const A: NsId = NsId([1; 32]);
    const B: NsId = NsId([2; 32]);

    #[test]
    fn a_replica_with_another_entry_is_found() {
        let entry = |payload: &'static str| {
            let body = Body::new(A, WriteId::Auto { deadline: Time(9), nonce: 0 }, Action::data(payload));
            Entry { seq: 1, time: Time(5), write: body.sign(&SecretKey::from_seed([3; 32])) }
        };
        let log = [(Time(5), entry_digest(&entry("100")))];
        assert!(check_entry(A, &entry("100"), &log).is_ok());
        assert!(check_entry(A, &entry("110"), &log).is_err());
    }

    #[test]
    fn a_replica_may_lag_but_not_lose_a_namespace() {
        let logs = FinalLogs::from([(A, vec![(Time(1), 0), (Time(3), 0)]), (B, vec![(Time(2), 0)])]);
        assert!(check_none_lost(&[(A, 1), (B, 0)], &logs, Time(2)).is_ok());
        assert!(check_none_lost(&[(A, 0), (B, 0)], &logs, Time(2)).is_err());
        assert!(check_none_lost(&[(A, 2), (B, 0)], &logs, Time(2)).is_err());
    }
}
