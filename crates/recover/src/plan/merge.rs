//! Chooses each namespace's copy among the backups, checks it, and writes it to the seeds.
//!
//! The copy with the latest `Resume` wins, and then the longest. It must extend every other copy that has the same
//! `Resume`, and each of their certified heads. The backups are merged by ID, so memory does not grow with them.

mod cut;
mod sites;
mod splice;
mod tails;

pub(super) use sites::Sites;

use super::lasting::{Sightings, Source};
use super::revocations::{Lost, Revocations};
use super::succession::Account;
use crate::backup::check::{Checker, Fault};
use crate::backup::expiry::Expiry;
use crate::backup::read::{Copy, Data, Reader};
use crate::backup::{BackupError, Claim, Entries, Note, Origin, Spread};
use crate::error::Error;
use crate::holdings::Holding;
use crate::seed::Piece;
use crate::seed_file::{Coverage, SeedWriter, Sources};
use cut::Cut;
use keelway_format::{
    Change, Decree, Directory, Entry, Era, Hash, LostRevocation, NsId, Prefix, PrefixMap, Run, Seq, Ticket,
    Time, Write, encode,
};
use keelway_marks::{mark, rule};
use keelway_roster::version::{V0_7, Version};
use splice::Offer;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io::{self, Read, Seek};

/// What the backups give one new committee.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    pub namespaces: u64,
    /// Those that are not trimmed.
    pub entries: u64,
}

/// Entries that a seed takes although no certificate covers them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tail {
    pub ns: NsId,
    pub first: Seq,
    pub last: Seq,
    /// The position of the backup that they come from.
    pub backup: usize,
}

/// A copy that a seed leaves out, and that is no part of the one that it takes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PassedOver {
    pub ns: NsId,
    pub size: Seq,
    pub backup: usize,
    /// The era of the later `Resume` in the copy that is taken. None if this one is unfinished or damaged.
    pub resumed_in: Option<Era>,
}

#[derive(Clone, Debug, Default)]
pub struct Taken {
    pub totals: BTreeMap<Prefix, Totals>,
    pub tails: Vec<Tail>,
    pub passed_over: Vec<PassedOver>,
    /// What the copies have taken away and the seeds do not say. Owners repeat it before their namespaces open.
    pub revocations: Vec<LostRevocation>,
    /// More such changes, whose signatures hold. No copy shows that they counted, so the owners must decide.
    pub unjudged: Vec<Write>,
    /// The numbers of the entries that the new committees hold back until the owners resume their namespaces.
    pub withheld: BTreeMap<NsId, std::ops::Range<Seq>>,
}

pub(super) struct Backups<R> {
    names: Vec<String>,
    readers: Vec<Reader<R>>,
    network: NsId,
    now: Time,
    /// Each backup's next copy, and its copy of the roster until the merge reaches that.
    ahead: BTreeMap<NsId, Vec<(usize, Copy)>>,
    /// The roster's share of [`Taken::unjudged`].
    unjudged: Vec<Write>,
}

/// The copy that a seed takes.
struct Chosen {
    /// The position of its backup.
    at: usize,
    claim: Claim,
    /// Its last entry that is not part of an atomic batch which it ends inside.
    kept: Seq,
}

impl Claim {
    fn of_creation(ns: NsId) -> Self {
        let (root, resumed, is_retained, head, drops) = Default::default();
        Self { ns, size: 1, root, resumed, floor: 1, is_retained, head, is_usable: true, drops }
    }

    fn rank(&self) -> (Era, Seq) {
        (if rule("recover.resume_outranks_size") { self.resumed } else { 0 }, self.size)
    }

    /// A namespace that was lost whole and created again has another first entry, and that is no conflict.
    fn is_meant_as_prefix_of(&self, best: &Self) -> bool {
        let is_readable = self.root != Hash::default();
        is_readable
            && self.resumed == best.resumed
            && self.size <= best.size
            && (self.size > 1 || self.root == best.root)
    }
}

impl<R: Read + Seek> Backups<R> {
    /// Teaches `directory` the backups' decrees and handovers.
    pub fn open(files: Vec<(String, R)>, directory: &mut Directory, now: Time) -> Result<Self, Error> {
        let network = directory.network();
        let (names, readers, ahead, unjudged) = Default::default();
        let mut backups = Self { names, readers, network, now, ahead, unjudged };
        for (at, (name, file)) in files.into_iter().enumerate() {
            backups.names.push(name);
            let reader = Reader::open(file, network).and_then(|(mut reader, _)| {
                reader.read_preface(directory)?;
                Ok(reader)
            });
            backups.readers.push(reader.map_err(|why| blame(&backups.names[at], why))?);
            while backups.advance(at)? == Some(network) {}
        }
        Ok(backups)
    }

    pub fn origins(&self) -> Vec<Origin> {
        self.readers.iter().map(|reader| reader.origin).collect()
    }

    pub fn notes(&self) -> impl Iterator<Item = &Note> {
        self.readers.iter().flat_map(|reader| &reader.notes)
    }

    pub fn accounts(&self) -> impl Iterator<Item = Account> {
        self.readers.iter().map(|reader| Account::of_backup(&reader.notes, &reader.decrees))
    }

    fn advance(&mut self, at: usize) -> Result<Option<NsId>, Error> {
        let copy = self.readers[at].next_copy().map_err(|why| blame(&self.names[at], why.into()))?;
        Ok(copy.map(|copy| {
            let ns = copy.claim.ns;
            self.ahead.entry(ns).or_default().push((at, copy));
            ns
        }))
    }

    /// The checked entries of the best copy of the roster, and its tail, of which only the signatures are checked.
    pub fn roster(&mut self, directory: &Directory, spread: Spread) -> Result<[Vec<Entry>; 2], Error> {
        let (mut tails, settled) = self.tails(directory);
        let mut tails = tails.remove(&self.network).unwrap_or_default();
        let copies = self.ahead.get(&self.network).cloned().unwrap_or_default();
        let (mut checker, mut entries) = (Checker::new(directory, spread), Vec::new());
        let best = self.take_best(&copies, &mut checker, |data| {
            tails.see_seeded(data);
            match data {
                Data::Remains(part) => entries.extend_from_slice(&part.policy),
                Data::Entries(more) => entries.extend(more.open().unwrap_or_default()),
            }
            Ok(())
        })?;
        checker.finish().map_err(|fault| explain(&self.names, fault))?;
        let Some(Chosen { claim, .. }) = best else { return Ok([entries, Vec::new()]) };
        let whole = copies.iter().filter(|(_, copy)| copy.claim.is_meant_as_prefix_of(&claim));
        let whole = Vec::from_iter(whole.map(|(at, copy)| (*at, copy)));
        let settled = |at| settled.get(&(at, directory.owner(self.network).committee)).copied();
        let runs = tails.best(&claim, &whole, settled);
        let tail = Entries { first: claim.size + 1, runs, old_through: None }.open().unwrap_or_default();
        Ok([entries, tail])
    }

    /// The revocations that `saved`, the best copy of the roster, lacks of its other copies.
    pub fn rosters_revocations(&mut self, saved: &[Entry]) -> Result<Vec<Change>, Error> {
        let (mut best, mut others) = (Revocations::default(), Revocations::default());
        best.extend(saved);
        for (at, copy) in self.ahead.get(&self.network).cloned().unwrap_or_default() {
            self.read_rights(at, &copy, &mut others)?;
        }
        for note in self.notes() {
            if let Note::Doubted(write) = note
                && write.body.ns == self.network
            {
                others.doubt(write);
            }
        }
        let Lost { proved: mut lost, unjudged, .. } = others.lost(&best);
        self.unjudged = unjudged;
        // A lost change of stewards goes into the seed.
        lost.retain(|write| matches!(write.body.action.changes(), [Change::Revoke { .. }]));
        Ok(keelway_log::repeats(&lost, saved))
    }

    /// Shows `sightings` the roster's entries in every copy of it and in every node's notes.
    pub fn show_lasting(&mut self, sightings: &mut Sightings) -> Result<(), Error> {
        for (at, reader) in self.readers.iter().enumerate() {
            for note in reader.notes.iter().filter(|_| rule("recover.backups_show_lasting_records")) {
                if let Note::Lasting(entry) = note {
                    sightings.see(Source::Backup(at), entry);
                }
            }
        }
        for (at, copy) in self.ahead.get(&self.network).cloned().unwrap_or_default() {
            self.read_past_gaps(at, &copy, |data| {
                if let Data::Entries(entries) = data {
                    entries
                        .open()
                        .iter()
                        .flatten()
                        .for_each(|entry| sightings.see(Source::Backup(at), entry));
                }
            })?;
        }
        Ok(())
    }

    fn read_rights(&mut self, at: usize, copy: &Copy, into: &mut Revocations) -> Result<(), Error> {
        self.read_past_gaps(at, copy, |data| into.take(data))?;
        into.fill(&copy.uses);
        Ok(())
    }

    fn read_past_gaps(&mut self, at: usize, copy: &Copy, mut see: impl FnMut(&Data)) -> Result<(), Error> {
        let mut unread = copy.clone();
        for _ in 0..=copy.gaps.len() {
            let take = |data| {
                see(&data);
                Ok(())
            };
            self.readers[at].read_on(&mut unread, |why| blame(&self.names[at], why), take)?;
        }
        Ok(())
    }

    /// Gives the best of these copies to `checker` and to `take`, and returns it.
    fn take_best(
        &mut self,
        copies: &[(usize, Copy)],
        checker: &mut Checker,
        mut take: impl FnMut(&Data) -> Result<(), Error>,
    ) -> Result<Option<Chosen>, Error> {
        let mut offers = splice::offers((&self.names, &mut self.readers), copies)?;
        let merit = |one: &Offer| (one.claim.rank(), Reverse((one.is_spliced(), one.claim.floor, one.at)));
        offers.sort_by_key(merit);
        let Some(fullest) = offers.pop() else { return Ok(None) };
        let best = self.without_expired(fullest, offers)?;
        let others = copies
            .iter()
            .filter(|(at, _)| *at != best.at || best.is_spliced())
            .map(|(at, copy)| (*at, &copy.claim));
        let prefixes = Vec::from_iter(others.filter(|(_, claim)| claim.is_meant_as_prefix_of(&best.claim)));
        checker.begin((best.at, &best.claim), &prefixes);
        let Self { names, readers, .. } = self;
        let cut = Cut::find(&best, (names, readers))?;
        let take = |mut data| {
            cut.iter().for_each(|cut| cut.disown(&mut data));
            take(&data).and_then(|()| checker.take(data).map_err(|fault| explain(names, fault)))
        };
        best.read((names, readers), take)?;
        checker.end().map_err(|fault| explain(names, fault))?;
        let kept = cut.map_or(best.claim.size, |cut| cut.first - 1);
        Ok(Some(Chosen { at: best.at, claim: best.claim, kept }))
    }

    /// Of the copies that differ from `fullest` only in what its retention has let go by now, the one that keeps least.
    /// Payloads that were erased then stay off the new disks.
    fn without_expired<'c>(
        &mut self,
        fullest: Offer<'c>,
        mut others: Vec<Offer<'c>>,
    ) -> Result<Offer<'c>, Error> {
        let Claim { root, floor, .. } = fullest.claim;
        others.retain(|Offer { claim, .. }| {
            (claim.rank(), claim.root) == (fullest.claim.rank(), root) && claim.floor > floor
        });
        if others.is_empty() || !rule("recover.expired_entries_are_not_seeded") {
            return Ok(fullest);
        }
        let mut expiry = Expiry::new(&fullest.claim, others.iter().map(|other| other.claim.floor));
        fullest.read((&self.names, &mut self.readers), |data| {
            expiry.take(data);
            Ok(())
        })?;
        let floor = expiry.highest_at(self.now);
        Ok(others.into_iter().rfind(|other| Some(other.claim.floor) == floor).unwrap_or(fullest))
    }

    /// Writes the seeds of the decree's committees, and fills in their hashes. The roster's ends with `rotations`.
    /// `version` is the network's.
    pub fn merge(
        mut self,
        (decree, pins): (&mut Decree, &super::decree::Pins),
        (rotations, version): (&[Entry], Version),
        (directory, spread): (&Directory, Spread),
        out: impl io::Write,
    ) -> Result<(Taken, Sources), Error> {
        let mut seeds = SeedWriter::new(out, (decree.courier, version), directory)?;
        let withholds = version >= V0_7;
        let (mut checker, mut taken) = (Checker::new(directory, spread), Taken::default());
        taken.unjudged.append(&mut self.unjudged);
        let mut held = BTreeMap::<(Prefix, usize), (Hash, Coverage)>::new();
        let committees = PrefixMap::from_iter(decree.committees.iter().map(|new| (new.committee, new)));
        let owner_of = |ns| {
            let owner = committees.longest(ns).filter(|(_, new)| new.replaces(&Prefix::whole(ns)));
            owner.map(|(committee, _)| *committee)
        };
        let mut doubted = BTreeMap::<NsId, Revocations>::new();
        for note in self.notes().filter(|_| rule("recover.doubted_revocations_are_repeated")) {
            if let Note::Doubted(write) = note {
                doubted.entry(write.body.ns).or_default().doubt(write);
            }
        }
        let (mut tails, settled) = self.tails(directory);
        tails.retain(|ns, _| *ns != self.network && withholds);
        for ns in tails.keys().chain([&self.network]) {
            self.ahead.entry(*ns).or_default();
        }
        while let Some((ns, copies)) = self.ahead.pop_first() {
            if let Some(committee) = owner_of(ns) {
                let (mut doubted, mut tails) = (
                    doubted.remove(&ns).filter(|_| ns != self.network),
                    tails.remove(&ns).unwrap_or_default(),
                );
                for write in tails.changes().filter(super::is_repeated) {
                    doubted.get_or_insert_default().doubt(&write);
                }
                let may_differ = doubted.is_some()
                    || tails.has_bars()
                    || copies.iter().any(|(_, copy)| {
                        copy.is_damaged()
                            || !copy.claim.is_usable
                            || !copy.claim.drops.leave.is_empty()
                            || copy.claim.resumed != copies[0].1.claim.resumed
                    });
                let (mut seeded, mut left_out) = (Revocations::default(), doubted.unwrap_or_default());
                let creation = tails.creation(ns, self.network).filter(|_| copies.is_empty());
                let mut seed = |data: &Data| {
                    if may_differ {
                        seeded.take(data);
                    }
                    tails.see_seeded(data);
                    seeds.add(committee, piece(ns, data))
                };
                let chosen = self.take_best(&copies, &mut checker, &mut seed)?;
                let created = creation.map(|entry| {
                    let runs = vec![Run::of(entry.time, [&entry.write])];
                    seed(&Data::Entries(Entries { first: 1, runs, old_through: None }))
                        .map(|()| Claim::of_creation(ns))
                });
                let created = created.transpose()?;
                let best = chosen.as_ref().map(|best| (best.at, &best.claim));
                for entry in rotations.iter().filter(|_| ns == self.network) {
                    let runs = vec![Run { time: entry.time, count: 1, writes: encode(&entry.write).into() }];
                    seeds.add(committee, Piece::Entries { ns, first: entry.seq, runs, old_through: None })?;
                }
                if let Some((_, claim)) = best.filter(|(_, claim)| claim.is_retained) {
                    seeds.add(committee, Piece::Floor { ns, floor: claim.floor })?;
                }
                if let Some((_, claim)) = best.filter(|(_, claim)| !claim.drops.leave.is_empty()) {
                    seeds.add(committee, Piece::Leave { ns, entries: claim.drops.leave.clone() })?;
                }
                if let Some(floor) = best.and_then(|(_, best)| higher_floor(&copies, best)) {
                    seeds.add(committee, Piece::ClaimedFloor { ns, floor })?;
                }
                let kept = taken.note(committee, &copies, best, directory);
                for ((at, copy), _) in
                    copies.iter().zip(&kept).filter(|(_, is_kept)| !**is_kept && ns != directory.network())
                {
                    self.read_rights(*at, copy, &mut left_out)?;
                }
                if let Some((_, best)) = best {
                    copies.iter().for_each(|(_, copy)| left_out.take_leave(&copy.claim, best));
                }
                let lost = left_out.lost(&seeded);
                if let Some(seed) = best.map(|(_, best)| best).or(created.as_ref()) {
                    let writes = lost.for_owners(seed, decree.era);
                    taken.revocations.extend(writes.iter().filter_map(|write| seeded.seal(write)));
                    let whole = copies.iter().zip(&kept).filter(|(_, is_kept)| **is_kept);
                    let whole = Vec::from_iter(whole.map(|((at, copy), _)| (*at, copy)));
                    let settled = |at| settled.get(&(at, directory.owner(ns).committee)).copied();
                    let last_kept = chosen.as_ref().map_or(1, |best| best.kept);
                    tails.lift_bars(|one| seeded.lifts_bar_in(one));
                    let withheld = tails.choose((seed, decree.era), &whole, settled, (&lost, last_kept));
                    if withholds && !withheld.is_empty() {
                        mark("recover.entries_are_withheld");
                        let numbers = seed.size + 1..seed.size + 1 + withheld.tail_entries();
                        taken.withheld.extend((!numbers.is_empty()).then_some((ns, numbers)));
                        seeds.add(committee, Piece::Withheld(Box::new(withheld)))?;
                    }
                }
                taken.unjudged.extend(lost.unjudged);
                for ((at, Copy { claim, .. }), is_kept) in copies.iter().zip(kept) {
                    let (digest, coverage) =
                        held.entry((committee, *at)).or_insert((Hash::default(), Coverage::All));
                    if claim.size > 0 {
                        Holding { ns, size: claim.size, root: claim.root, resumed: claim.resumed }
                            .add_to(digest);
                    }
                    *coverage = if is_kept { *coverage } else { Coverage::Some };
                }
            }
            for (at, _) in copies.iter().filter(|_| ns != directory.network()) {
                self.advance(*at)?;
            }
        }
        checker.finish().map_err(|fault| explain(&self.names, fault))?;
        let tickets = self.tickets();
        for new in &decree.committees {
            tickets
                .iter()
                .try_for_each(|ticket| seeds.add(new.committee, Piece::Ticket(Box::new(*ticket))))?;
            if pins.contains_key(&new.committee) {
                seeds.add(new.committee, Piece::Pin)?;
            }
        }
        // A node that has nothing beyond its copies is heard in a backup that has more.
        let mut sources = Sources::from_iter(
            held.iter().map(|(&(committee, _), &(digest, kept))| ((committee, digest), kept)),
        );
        for (place, beyond) in self.beyond(owner_of) {
            let (mut digest, coverage) = held.remove(&place).unwrap_or((Hash::default(), Coverage::All));
            beyond.add_to(&mut digest);
            sources.insert((place.0, digest), coverage);
        }
        seeds.finish(decree, &sources)?;
        Ok((taken, sources))
    }

    /// Each operator's latest ticket for each app. They keep the order of the oldest backup, since an app's first
    /// ticket outlasts its operator.
    fn tickets(&self) -> Vec<Ticket> {
        let (mut readers, mut places, mut latest) =
            (Vec::from_iter(&self.readers), BTreeMap::new(), Vec::<Ticket>::new());
        readers.sort_by_key(|reader| (reader.origin.time, reader.origin.node));
        for ticket in readers.iter().flat_map(|reader| &reader.tickets) {
            let place: Option<usize> = places.get(&(ticket.app, ticket.operator)).copied();
            match place {
                Some(at) if latest[at].issued >= ticket.issued => {}
                _ if !ticket.claim(self.network).holds() => {}
                Some(at) => latest[at] = *ticket,
                None => {
                    places.insert((ticket.app, ticket.operator), latest.len());
                    latest.push(*ticket);
                }
            }
        }
        latest
    }
}

impl Taken {
    /// Returns whether the seed holds all of each copy.
    fn note(
        &mut self,
        committee: Prefix,
        copies: &[(usize, Copy)],
        best: Option<(usize, &Claim)>,
        directory: &Directory,
    ) -> Vec<bool> {
        let (mut kept, mut certified) = (Vec::new(), 0);
        for (backup, copy @ Copy { claim, .. }) in copies {
            let is_prefix = best.is_some_and(|(_, best)| claim.is_meant_as_prefix_of(best));
            let has_overhang = |(at, best): (usize, &Claim)| {
                let is_of_its_era = copy.last() <= copy.sure_through() && claim.resumed == best.resumed;
                copy.last() <= best.size && (at == *backup || is_of_its_era)
            };
            let is_kept = match copy.overhang {
                Some(_) => best.is_some_and(has_overhang),
                None => is_prefix || best.is_some() && claim.size == 1,
            };
            if is_prefix {
                certified = certified.max(claim.certified(directory).map_or(0, |head| head.item.size));
            }
            if !is_kept {
                mark("recover.copy_passed_over");
                let resumed_in = best.map(|(_, best)| best.resumed).filter(|era| *era > claim.resumed);
                self.passed_over.push(PassedOver {
                    ns: claim.ns,
                    size: copy.last(),
                    backup: *backup,
                    resumed_in,
                });
            }
            kept.push(is_kept);
        }
        if let Some((backup, &Claim { ns, size, floor, .. })) = best {
            let totals = self.totals.entry(committee).or_default();
            totals.namespaces += 1;
            totals.entries = totals.entries.saturating_add(size + 1 - floor);
            self.tails.extend((certified < size).then_some(Tail {
                ns,
                first: certified + 1,
                last: size,
                backup,
            }));
        }
        kept
    }
}

/// The highest floor that a retention has reached in a copy of `best`'s history, if `best` is short of it.
fn higher_floor(copies: &[(usize, Copy)], best: &Claim) -> Option<Seq> {
    let claims = copies.iter().map(|(_, copy)| &copy.claim);
    claims
        .filter(|claim| claim.is_usable && claim.is_meant_as_prefix_of(best))
        .filter_map(|claim| claim.drops.agreed.or(claim.is_retained.then_some(claim.floor)))
        .max()
        .filter(|floor| *floor > best.floor && rule("recover.floors_stand"))
}

fn piece(ns: NsId, data: &Data) -> Piece {
    match data {
        Data::Remains(part) => Piece::Remains(part.clone()),
        Data::Entries(Entries { first, runs, old_through }) => {
            Piece::Entries { ns, first: *first, runs: runs.clone(), old_through: *old_through }
        }
    }
}

pub(super) fn blame(name: &str, why: BackupError) -> Error {
    Error::Backup { name: name.into(), why: Box::new(why) }
}

fn explain(names: &[String], Fault { source, against, error }: Fault) -> Error {
    match (against, *error) {
        (Some(other), BackupError::False { ns, .. }) => {
            Error::Conflict { ns, one: names[source].clone(), other: names[other].clone() }
        }
        (_, why) => blame(&names[source], why),
    }
}
