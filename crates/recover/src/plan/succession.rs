//! Gives a recovered roster the changes of stewards that its backups lack.
//!
//! Nodes and clients take no decree from stewards whom they know to have been succeeded, and only the roster's owners
//! can resume it. So the signed rotations that anybody still holds become the last entries of its seed.

use super::inquest::Inquest;
use super::roster::RosterCopy;
use crate::backup::Note;
use crate::error::Error;
use keelway_format::{
    Directory, Entry, Frontier, Hash, NsId, Prefix, Stewardship, Time, Write, WriteId, limits,
};
use keelway_log::audit::{CopyAudit, Signed};
use keelway_marks::rule;

/// What a backup, or the steward's own client, remembers of the stewards.
pub(super) struct Account {
    /// The roster's first entry.
    pub creation: Option<Entry>,
    pub told: Stewardship,
}

impl Account {
    pub fn of_backup(notes: &[Note], decrees: &[Hash]) -> Self {
        let mut entries =
            notes.iter().filter_map(|note| if let Note::Stewards(entry) = note { Some(entry) } else { None });
        let creation = entries.next().cloned();
        let rotations = entries.map(|entry| entry.write.clone()).collect();
        Self { creation, told: Stewardship { rotations, decrees: decrees.to_vec() } }
    }

    /// A rotation that an earlier recovery of the roster has lost stays lost.
    fn is_current(&self, directory: &Directory) -> bool {
        let latest = directory.decree(directory.era_at(&Prefix::whole(directory.network())));
        latest.is_none_or(|known| self.told.decrees.contains(&known.proof.name()))
    }
}

/// The entries that must follow `saved`, the best backup of the roster, for it to have the latest stewards.
pub(super) fn lacking(
    saved: &[Entry],
    accounts: &[Account],
    inquest: &Inquest,
    directory: &Directory,
) -> Vec<Entry> {
    let held = RosterCopy::new(saved, directory).rotations;
    let accounts = accounts.iter().filter(|_| rule("recover.backups_know_the_stewards"));
    let creation = accounts.clone().find_map(|one| one.creation.clone()).filter(|_| saved.is_empty());
    let remembered = accounts.filter(|one| one.is_current(directory)).map(|one| &one.told.rotations[..]);
    let all = known(inquest, directory).map(|(_, rotations)| rotations).chain(remembered);
    let mut later = Vec::from_iter(all.filter_map(|rotations| rotations.strip_prefix(&held[..])));
    later.retain(|later| !later.is_empty() && rule("recover.seeds_take_rotations"));
    later.sort_by_key(|later| later.len());
    later.dedup();
    let base = [saved, creation.as_slice()].concat();
    let appended = later.into_iter().rev().find_map(|later| append(&base, later, directory.network()));
    appended.map_or(Vec::new(), |entries| creation.into_iter().chain(entries).collect())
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
    audit
        .take(&Signed::check([saved, &entries].concat()), None)
        .and_then(|()| audit.check_turns())
        .ok()
        .map(|()| entries)
}
