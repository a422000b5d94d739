//! Reads a backup: its preface, and then one namespace after another.

use super::check::{Checker, Spread};
use super::{BACKUP, Claim, Entries, Gap, Note, Origin, Overhang, Record, place};
use crate::frames::{FileError, FrameReader};
use keelway_format::{Directory, Entry, Era, FirstPolicy, Hash, NsId, ProofError, Seq, Ticket};
use keelway_log::audit::CopyError;
use keelway_store::Remains;
use std::io::{Read, Seek};
use std::ops::Range;
use std::sync::Arc;

#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error("it is a backup of network {0}, not of this one")]
    OtherNetwork(NsId),
    #[error("its decrees, handovers or heads are not proved: {0}")]
    Proof(#[from] ProofError),
    #[error("its copy of namespace {ns} is false: {why}")]
    False { ns: NsId, why: CopyError },
    #[error("its copy of namespace {0} is not what it claims to be")]
    NotAsClaimed(NsId),
}

/// Whether a file that starts with these bytes is meant as a backup.
pub fn is_backup(start: &[u8]) -> bool {
    start.starts_with(&BACKUP.magic)
}

/// The network's first policy, which every backup begins with.
pub fn founding_of(network: NsId, file: impl Read + Seek) -> Result<Arc<FirstPolicy>, BackupError> {
    Reader::open(file, network).map(|(_, founding)| founding)
}

/// A backup's copy of one namespace.
#[derive(Clone, Debug)]
pub(crate) struct Copy {
    pub claim: Claim,
    /// In order.
    pub gaps: Vec<Gap>,
    pub overhang: Option<Overhang>,
    pub roots: Vec<(Seq, Hash)>,
    /// See [`Record::Uses`].
    pub uses: Vec<Entry>,
    /// The offsets of its frames of data.
    pub(super) data: Range<u64>,
    /// Those of the earlier tries whose remains it goes on from.
    pub(super) earlier: Range<u64>,
}

impl Copy {
    /// The number of its last entry.
    pub fn last(&self) -> Seq {
        self.overhang.map_or(self.claim.size, |overhang| overhang.last)
    }

    /// The era that names its history. A damaged policy hides that, and a lone creation may have been made anew.
    pub fn era(&self) -> Option<Era> {
        let Claim { size, resumed, is_usable, .. } = self.claim;
        let is_known = size > 1 && (is_usable || resumed > 0 || self.lacks_its_trim())
            || self.overhang.is_some_and(|overhang| !overhang.may_be_resumed);
        is_known.then_some(resumed)
    }

    /// Its entries past this number may be of a later era.
    pub fn sure_through(&self) -> Seq {
        if self.overhang.is_some_and(|overhang| overhang.may_be_resumed) { self.claim.size } else { Seq::MAX }
    }

    pub fn is_damaged(&self) -> bool {
        !(self.gaps.is_empty() && (self.claim.is_usable || self.data.is_empty()) || self.lacks_its_trim())
    }

    /// Whether it has data, but had not got as far as the trim that allows its floor.
    pub fn lacks_its_trim(&self) -> bool {
        self.gaps.is_empty() && !self.claim.is_usable && self.claim.is_retained && !self.data.is_empty()
    }
}

pub(crate) enum Data {
    Remains(Box<Remains>),
    Entries(Entries),
}

pub(crate) struct Reader<R> {
    pub(super) frames: FrameReader<R>,
    network: NsId,
    pub origin: Origin,
    pub tickets: Vec<Ticket>,
    pub notes: Vec<Note>,
    /// The names of its decrees.
    pub decrees: Vec<Hash>,
    /// The next namespace's claim, and the offset of the frame after it.
    ahead: Option<(Box<Claim>, u64)>,
}

impl<R: Read + Seek> Reader<R> {
    /// Reads the first record. [`Reader::read_preface`] comes next.
    pub fn open(file: R, network: NsId) -> Result<(Self, Arc<FirstPolicy>), BackupError> {
        let mut frames = FrameReader::open(file, BACKUP)?;
        let Record::Start { founding, origin } = frames.next()? else { return Err(frames.damaged().into()) };
        if founding.id() != network {
            return Err(BackupError::OtherNetwork(founding.id()));
        }
        let (tickets, notes, decrees) = Default::default();
        Ok((Self { frames, network, origin, tickets, notes, decrees, ahead: None }, founding))
    }

    /// Opens a backup as far as its namespaces, with a directory of its own.
    pub fn open_alone(file: R, network: NsId) -> Result<(Self, Directory), BackupError> {
        let (mut reader, founding) = Self::open(file, network)?;
        let mut directory = Directory::new(founding)?;
        reader.read_preface(&mut directory)?;
        Ok((reader, directory))
    }

    /// Teaches `directory` the backup's decrees and handovers.
    pub fn read_preface(&mut self, directory: &mut Directory) -> Result<(), BackupError> {
        loop {
            match self.frames.next()? {
                Record::Decree(proof) => match directory.learn_decree(&proof) {
                    // Nodes keep rival decrees for ever. `apply` checks that a later era replaces both.
                    Err(keelway_format::ProofError::ForkedDecree { .. })
                        if keelway_marks::rule("recover.backups_may_hold_rivals") => {}
                    learned => learned.map(|_| self.decrees.push(proof.name()))?,
                },
                Record::Handover(handover) => _ = directory.learn(&handover)?,
                Record::Ticket(ticket) => self.tickets.push(*ticket),
                Record::Note(note) => self.notes.push(*note),
                Record::Stopped(ending) => self.origin.ending = Some(ending),
                other => return Ok(self.look_ahead(other)?),
            }
        }
    }

    fn look_ahead(&mut self, record: Record) -> Result<(), FileError> {
        match record {
            Record::Namespace(claim) if claim.is_possible() => self.ahead = Some((claim, self.frames.end)),
            Record::NamespaceWithDrops(claim, drops) => {
                self.look_ahead(Record::Namespace(Claim { drops, ..*claim }.into()))?
            }
            Record::End => self.frames.expect_end()?,
            _ => return Err(self.frames.damaged()),
        }
        Ok(())
    }

    /// Passes over the next namespace, checking only its frames' checksums.
    pub fn next_copy(&mut self) -> Result<Option<Copy>, FileError> {
        let mut began = None;
        while let Some((claim, from)) = self.ahead.take() {
            let earlier = began.take().unwrap_or(from)..from;
            self.frames.go_to(from)?;
            let (mut gaps, mut overhang, mut roots) = (Vec::<Gap>::new(), None::<Overhang>, Vec::new());
            let mut uses = Vec::new();
            let after = loop {
                while Record::is_data(self.frames.advance()?) {}
                let last = overhang.map_or(claim.size, |overhang| overhang.last);
                let open = gaps.last().map_or(0, |gap| gap.last) + 1..=last;
                match self.frames.decode()? {
                    Record::Gap(gap)
                        if open.contains(&gap.first) && (gap.first..=last).contains(&gap.last) =>
                    {
                        gaps.push(gap)
                    }
                    Record::Overhang(more) if (last + 1..Seq::MAX / 2).contains(&more.last) => {
                        overhang = Some(more)
                    }
                    Record::Root(size, root) => roots.push((size, root)),
                    Record::Uses(more) => uses.extend(more),
                    Record::Overtaken => began = Some(earlier.start),
                    other => break other,
                }
            };
            let copy =
                Copy { claim: *claim, gaps, overhang, roots, uses, data: from..self.frames.at, earlier };
            self.look_ahead(after)?;
            let next = self.ahead.as_ref().map(|(next, _)| place(next.ns, self.network));
            match next.map(|next| next.cmp(&place(copy.claim.ns, self.network))) {
                Some(std::cmp::Ordering::Less) => return Err(self.frames.damaged()),
                Some(std::cmp::Ordering::Equal) => {}
                _ if began.is_some() => return Err(self.frames.damaged()),
                _ if copy.last() == 0 => {}
                _ => return Ok(Some(copy)),
            }
        }
        Ok(None)
    }

    /// The wanted copies among those that [`Reader::next_copy`] has yet to give, and still will.
    pub fn peek(&mut self, is_wanted: impl Fn(&Copy) -> bool) -> Result<Vec<Copy>, FileError> {
        let (ahead, mut wanted) = (self.ahead.clone(), Vec::new());
        while let Some(copy) = self.next_copy()? {
            wanted.extend(Some(copy).filter(&is_wanted));
        }
        self.ahead = ahead;
        Ok(wanted)
    }

    /// Shows `take` the data of a copy that this reader has passed, up to its first gap.
    pub fn read<E>(
        &mut self,
        copy: &Copy,
        blame: impl Fn(BackupError) -> E,
        take: impl FnMut(Data) -> Result<(), E>,
    ) -> Result<(), E> {
        self.read_on(&mut copy.clone(), blame, take)
    }

    /// The same, and it leaves `copy` with the data past that gap.
    pub fn read_on<E>(
        &mut self,
        copy: &mut Copy,
        blame: impl Fn(BackupError) -> E,
        mut take: impl FnMut(Data) -> Result<(), E>,
    ) -> Result<(), E> {
        let blame = |error: FileError| blame(error.into());
        self.frames.go_to(copy.data.start).map_err(blame)?;
        let earlier = std::mem::take(&mut copy.earlier);
        if !earlier.is_empty() {
            let Record::Remains(latest) = self.frames.next().map_err(blame)? else {
                return Err(blame(self.frames.damaged()));
            };
            self.frames.go_to(earlier.start).map_err(blame)?;
            while self.frames.end < earlier.end {
                if let Record::Remains(mut part) = self.frames.next().map_err(blame)? {
                    part.put_before(&latest);
                    take(Data::Remains(part))?;
                }
            }
        }
        while self.frames.end < copy.data.end {
            match self.frames.next().map_err(blame)? {
                Record::Remains(part) => take(Data::Remains(part))?,
                Record::Entries(entries) => take(Data::Entries(entries))?,
                Record::Gap(_) => break,
                Record::Overhang(_) | Record::Root(..) | Record::Uses(_) => {}
                _ => return Err(blame(self.frames.damaged())),
            }
        }
        copy.data.start = self.frames.end;
        Ok(())
    }
}

impl Claim {
    fn is_possible(&self) -> bool {
        self.size < Seq::MAX / 2
            && (1..=self.size + 1).contains(&self.floor)
            && self.head.as_ref().is_none_or(|head| head.item.ns == self.ns && head.item.size <= self.size)
    }

    pub fn has_leave_for(&self, floor: Seq) -> bool {
        crate::leave::allows(self.ns, &self.drops.leave, floor)
    }

    /// Its certified head, if `directory` knows the signers. A node stores a head a moment before it
    /// learns a new charter.
    pub fn certified(
        &self,
        directory: &Directory,
    ) -> Option<&keelway_format::Certified<keelway_format::Head>> {
        self.head.as_ref().filter(|head| {
            let signed = &head.certificate.statement;
            directory.charter(&signed.committee, signed.generation).is_some()
        })
    }
}

/// What a backup holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Contents {
    pub origin: Origin,
    pub namespaces: u64,
    /// Those that are not trimmed.
    pub entries: u64,
    /// The entries past their namespaces' certified heads. Only their writers' signatures and rights prove them.
    pub uncertified: u64,
    /// The namespaces that the node was still copying. A plan may join them to other copies.
    pub unfinished: u64,
    /// The namespaces that the node could not read whole. Their entries count up to the first damage.
    pub damaged: u64,
}

/// Counts what a backup claims to hold, and checks that it is whole. It proves no entry.
pub fn skim(network: NsId, file: impl Read + Seek) -> Result<Contents, BackupError> {
    walk(network, file, None)
}

/// Checks every entry of a backup, from the network ID alone.
pub fn verify(network: NsId, file: impl Read + Seek, spread: Spread) -> Result<Contents, BackupError> {
    walk(network, file, Some(spread))
}

fn walk(network: NsId, file: impl Read + Seek, spread: Option<Spread>) -> Result<Contents, BackupError> {
    let (mut reader, directory) = Reader::open_alone(file, network)?;
    let mut checker = spread.map(|spread| Checker::new(&directory, spread));
    let mut contents = Contents {
        origin: reader.origin,
        namespaces: 0,
        entries: 0,
        uncertified: 0,
        unfinished: 0,
        damaged: 0,
    };
    while let Some(copy) = reader.next_copy()? {
        contents.damaged += u64::from(copy.is_damaged());
        let Some(claim) = &reader.claim_before_gap(&copy)? else {
            contents.unfinished += u64::from(!copy.is_damaged());
            continue;
        };
        let certified = claim.certified(&directory).map_or(0, |head| head.item.size);
        contents.namespaces += 1;
        contents.entries = contents.entries.saturating_add(claim.size + 1 - claim.floor);
        contents.uncertified =
            contents.uncertified.saturating_add(claim.size - certified.max(claim.floor - 1));
        if let Some(checker) = &mut checker {
            checker.begin((0, claim), &[]);
            reader.read(&copy, |error| error, |data| checker.take(data).map_err(|fault| *fault.error))?;
            checker.end().map_err(|fault| *fault.error)?;
        }
    }
    checker.map_or(Ok(()), |mut checker| checker.finish()).map_err(|fault| *fault.error)?;
    Ok(contents)
}
