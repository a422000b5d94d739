//! Turns a backup's copy of one namespace into an export, which needs no committee and no decree.

use super::Entries;
use super::gaps::runs;
use super::read::{BackupError, Copy, Data, Reader};
use keelway_format::{Action, Entry, Frontier, Hash, NsId, Page, Seq, Subtree, subtrees};
use keelway_log::Log;
use keelway_log::audit::ExportWriter;
use std::collections::BTreeMap;
use std::io::{self, Read, Seek};
use std::sync::Arc;

/// The entries that an export holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Exported {
    pub first: Seq,
    pub last: Seq,
    /// How many more the backup holds. No certificate covers them, so no export can.
    pub uncertified: u64,
}

#[derive(Debug, thiserror::Error)]
pub enum ExportError {
    #[error(transparent)]
    Backup(#[from] BackupError),
    #[error("it holds no usable copy of that namespace: try another member's backup")]
    Absent,
    #[error(
        "it holds no certified head of that namespace, which an export needs: try another member's backup"
    )]
    Uncertified,
    #[error(
        "no certificate in it covers that namespace's last trim, which an export needs: back up this or another member again, after `keelway ns resume` if it was recovered"
    )]
    UncertifiedTrim,
    #[error(
        "its node could not read entry {0} of that namespace, and no certificate in it proves the others without that one: try another member's backup, or an earlier one"
    )]
    Gap(Seq),
    #[error("the export cannot be written: {0}")]
    Io(#[from] io::Error),
}

/// Writes `ns` up to its certified head. The caller verifies the result.
pub fn export(
    network: NsId,
    file: impl Read + Seek,
    ns: NsId,
    out: impl io::Write,
) -> Result<Exported, ExportError> {
    let (mut reader, directory) = Reader::open_alone(file, network)?;
    let copy = loop {
        match reader.next_copy().map_err(BackupError::from)? {
            Some(copy) if copy.claim.ns == ns && copy.claim.is_usable => break copy,
            Some(_) => {}
            None => return Err(ExportError::Absent),
        }
    };
    let head = copy.claim.certified(&directory).ok_or(ExportError::Uncertified)?;
    let last = head.item.size;
    if let Some(gap) = copy.gaps.first().filter(|gap| gap.first <= last) {
        return Err(ExportError::Gap(gap.first));
    }
    let Survey { trimmed: mut tree, policy, changes, hashes } = Survey::take(&mut reader, &copy, last)?;
    let first = tree.size().min(last) + 1;
    let trimmed = policy.iter().filter(|entry| entry.seq < first).cloned();
    let log = Log::restore(network, ns, Frontier::default(), trimmed.chain(changes));
    let has_later_changes = last < copy.claim.size || !copy.claim.drops.leave.is_empty();
    if has_later_changes && log.policy().is_some_and(|policy| !policy.may_start_at(first)) {
        return Err(ExportError::UncertifiedTrim);
    }
    let mut export = ExportWriter::new(out, &directory, head, first, &policy)?;
    reader.read(&copy, ExportError::from, |data| {
        let Data::Entries(entries) = data else { return Ok(()) };
        let (left, opened) = (tree.clone(), open_through(&entries, last, ns)?);
        opened.iter().for_each(|entry| tree.push(entry.leaf()));
        let right = subtrees(tree.size(), last).map(|subtree| hashes.get(&subtree).copied().flatten());
        let right = right.collect::<Option<_>>().ok_or(BackupError::NotAsClaimed(ns))?;
        if !opened.is_empty() {
            export
                .page(&Arc::new(Page { left, runs: runs(&opened), right, head: head.clone() }), &directory)?;
        }
        Ok(())
    })?;
    export.finish()?;
    Ok(Exported { first, last, uncertified: copy.last() - last })
}

/// What must be known before the first page is written.
#[derive(Default)]
struct Survey {
    trimmed: Frontier,
    /// The trimmed policy entries, and the old uses of invitations.
    policy: Vec<Entry>,
    /// The other entries that are no data.
    changes: Vec<Entry>,
    /// The subtrees that lie between some page's end and the head.
    hashes: BTreeMap<Subtree, Option<Hash>>,
}

impl Survey {
    fn take(reader: &mut Reader<impl Read + Seek>, copy: &Copy, last: Seq) -> Result<Self, BackupError> {
        let (mut survey, mut tree) = (Self::default(), Frontier::default());
        let take = |data| {
            match data {
                Data::Remains(part) => {
                    survey.policy.extend(part.policy.into_iter().filter(|entry| entry.seq <= last));
                    (survey.trimmed, tree) = (part.tree.clone(), part.tree);
                }
                Data::Entries(entries) => {
                    for entry in open_through(&entries, last, copy.claim.ns)? {
                        let mut note = |subtree, hash: &Hash| {
                            survey.hashes.entry(subtree).and_modify(|wanted| *wanted = Some(*hash));
                        };
                        let leaf = entry.leaf();
                        note(Subtree { level: 0, index: tree.size() }, &leaf);
                        tree.push_subtree(0, leaf, note);
                        if !matches!(entry.write.body.action, Action::Data { .. }) {
                            survey.changes.push(entry.clone());
                        }
                        let is_old = entries.old_through >= Some(entry.seq) && entry.write.is_old_use();
                        survey
                            .policy
                            .extend(is_old.then(|| Entry { write: entry.write.stripped(), ..entry }));
                    }
                    subtrees(tree.size(), last)
                        .for_each(|subtree| _ = survey.hashes.entry(subtree).or_default());
                }
            }
            Ok(())
        };
        reader.read(copy, |error| error, take)?;
        Ok(survey)
    }
}

fn open_through(entries: &Entries, last: Seq, ns: NsId) -> Result<Vec<Entry>, BackupError> {
    let mut opened = entries.open().map_err(|_| BackupError::NotAsClaimed(ns))?;
    opened.retain(|entry| entry.seq <= last);
    Ok(opened)
}
