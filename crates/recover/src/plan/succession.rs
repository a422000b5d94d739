//! Gives a recovered roster the changes of stewards that its backups lack.
//!
//! Nodes and clients take no decree from stewards whom they know to have been succeeded, and only the roster's owners
//! can resume it. So the signed rotations that the nodes still hold become the last entries of its seed.

use super::inquest::Inquest;
use super::roster::RosterCopy;
use crate::error::Error;
use keelway_format::{Directory, Entry, Frontier, NsId, Time, Write, WriteId, limits};
use keelway_log::audit::{CopyAudit, Signed};
use keelway_marks::rule;

/// The entries that must follow `saved`, the best backup of the roster, for it to have the latest stewards.
pub(super) fn lacking(
    saved: &[Entry],
    inquest: &Inquest,
    directory: &Directory,
) -> Result<Vec<Entry>, Error> {
    let held = RosterCopy::new(saved, directory).rotations;
    let latest = known(inquest, directory).max_by_key(|(_, rotations)| rotations.len());
    let Some((who, rotations)) = latest.filter(|(_, rotations)| rotations.len() > held.len()) else {
        return Ok(Vec::new());
    };
    let later = rotations.strip_prefix(&held[..]).filter(|_| rule("recover.seeds_take_rotations"));
    later.and_then(|later| append(saved, later, directory.network())).ok_or(Error::FormerStewards(who))
}

/// Stops if a node or a decree knows of later stewards than `roster` does.
pub(super) fn check(roster: &RosterCopy, inquest: &Inquest, directory: &Directory) -> Result<(), Error> {
    let later = known(inquest, directory).find(|(_, rotations)| rotations.len() > roster.rotations.len());
    later.map_or(Ok(()), |(who, _)| Err(Error::FormerStewards(who)))
}

/// Each node's and each decree's rotations, with its name.
fn known<'a>(inquest: &'a Inquest, directory: &'a Directory) -> impl Iterator<Item = (String, &'a [Write])> {
    let of_nodes = inquest.answering().map(|(node, survey)| (node.name.clone(), &survey.rotations[..]));
    let of_decrees = directory
        .decrees()
        .map(|known| (format!("the decree of era {}", known.decree.era), &known.proof.rotations[..]));
    of_nodes.chain(of_decrees)
}

/// Gives each write the next number and the earliest stamp that it can have had. None unless the log's rules allow that.
fn append(saved: &[Entry], writes: &[Write], network: NsId) -> Option<Vec<Entry>> {
    let (mut seq, mut time) = saved.last().map(|last| (last.seq, last.time))?;
    let mut entries = Vec::new();
    for write in writes {
        if let WriteId::Auto { deadline, .. } = write.body.id {
            time = time.max(Time(deadline.0.saturating_sub(limits::DEADLINE_AHEAD_MS)));
        }
        seq += 1;
        entries.push(Entry { seq, time, write: write.clone() });
    }
    let mut audit = CopyAudit::new(network, network, Frontier::default(), Vec::new());
    audit.take(&Signed::check([saved, &entries].concat()), None).ok().map(|()| entries)
}
