//! Whether a new backup may take the place of an old one.
//!
//! Only the entries and heads decide, for as long as a trim leaves their IDs. A node's key, a later era and a greater size prove nothing, since a rebuilt host, a recovery
//! and a rollback each leave the old file as the last copy of saved writes.

use super::place;
use super::read::{BackupError, Copy, Data, Reader};
use keelway_format::{Entry, Frontier, Hashed, IdKey, NsId, Seen, Seq};
use std::collections::BTreeMap;
use std::io::{Read, Seek};

/// Whether `old` holds entries that `new` neither holds nor has trimmed, or a certified head past `new`'s. It may then be
/// their last copy.
pub fn outlasts(network: NsId, old: impl Read + Seek, new: impl Read + Seek) -> Result<bool, BackupError> {
    let ((mut old, old_directory), (mut new, directory)) =
        (Reader::open_alone(old, network)?, Reader::open_alone(new, network)?);
    let reach = |copy: &Copy, directory| copy.claim.certified(directory).map(|head| head.item.size);
    let era =
        |copy: &Copy, directory| copy.claim.certified(directory).map(|head| head.certificate.statement.era());
    let mut held = new.next_copy()?;
    while let Some(copy) = old.next_copy()? {
        let ns = copy.claim.ns;
        while held.as_ref().is_some_and(|held| place(held.claim.ns, network) < place(ns, network)) {
            held = new.next_copy()?;
        }
        let is_held = match &held {
            _ if !(copy.claim.is_usable || copy.is_damaged() || copy.lacks_its_trim()) => true,
            Some(held) if held.claim.ns == ns => {
                let is_same_era =
                    era(held, &directory).is_some_and(|one| Some(one) == era(&copy, &old_directory));
                reach(held, &directory) >= reach(&copy, &old_directory)
                    && extends((&mut new, held), (&mut old, &copy), is_same_era)?
            }
            _ => false,
        };
        if !is_held {
            return Ok(true);
        }
    }
    Ok(false)
}

fn extends(
    (new, later): (&mut Reader<impl Read + Seek>, &Copy),
    (old, earlier): (&mut Reader<impl Read + Seek>, &Copy),
    is_same_era: bool,
) -> Result<bool, BackupError> {
    let (size, root, kept) =
        (earlier.claim.size, earlier.claim.root, earlier.claim.floor..=earlier.claim.size);
    // No export takes a copy that has a gap, and a plan may need a trim that lies past it.
    if !(later.claim.is_usable && later.gaps.is_empty()) || earlier.overhang.is_some() {
        return Ok(false);
    } else if (later.claim.size, later.claim.root) == (size, root) {
        return Ok(true);
    }
    let (mut tree, mut trimmed, mut owed) = (Frontier::default(), Writes::default(), Writes::default());
    let (mut forgotten, mut last_trimmed, mut last_owed) = (0, None, None);
    new.read(
        later,
        |error| error,
        |data| {
            match data {
                Data::Remains(part) => {
                    let ids = part.ids.iter().filter(|(_, seen)| kept.contains(&seen.seq) && seen.is_id());
                    for id in ids {
                        trimmed.add(*id);
                        last_trimmed = Some(*id).filter(|(_, seen)| seen.seq == size).or(last_trimmed);
                    }
                    (tree, forgotten) = (part.tree, part.forgotten.through);
                }
                Data::Entries(entries) if tree.size() < size => {
                    let opened = entries.open().unwrap_or_default();
                    opened
                        .iter()
                        .take_while(|entry| entry.seq <= size)
                        .for_each(|entry| tree.push(entry.leaf()));
                }
                Data::Entries(_) => {}
            }
            Ok(())
        },
    )?;
    if tree.size() <= size {
        return Ok((tree.size(), tree.root()) == (size, root));
    }
    // A trim has taken the root at that size, but it leaves each write's ID, number and hash.
    old.read(
        earlier,
        |error| error,
        |data| {
            if let Data::Entries(entries) = data {
                let has_id = |one: &Entry| kept.contains(&one.seq) && one.write.body.action.index() == 0;
                for entry in entries.open().unwrap_or_default().into_iter().filter(has_id) {
                    let write = Hashed::new(entry.write);
                    owed.add(*last_owed.insert((write.id_key(), write.seen_at(entry.seq))));
                }
            }
            Ok(())
        },
    )?;
    if forgotten < *kept.start() {
        return Ok(trimmed == owed);
    }
    // With the IDs goes the proof. What is left is that no era gives a number twice, and the last ID if it remains.
    Ok(is_same_era && last_trimmed.is_none_or(|id| Some(id) == last_owed))
}

/// A set of numbered writes, in about a bit each.
#[derive(Default, PartialEq, Eq)]
struct Writes {
    numbers: BTreeMap<Seq, u128>,
    sum: u128,
}

impl Writes {
    fn add(&mut self, id @ (_, Seen { seq, .. }): (IdKey, Seen)) {
        let (word, bit) = (self.numbers.entry(seq / 128).or_default(), 1 << (seq % 128));
        if *word & bit == 0 {
            *word |= bit;
            self.sum = self.sum.wrapping_add(u128::from_le_bytes(crate::hash("keelway write", &id).short()));
        }
    }
}
