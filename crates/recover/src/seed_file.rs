//! The file that goes with a plan: its committees' seeds, and what it knew when it chose them.
//!
//! The stewards' signatures cover the seeds, through their hashes in the decree. The rest only guides `apply`.

use crate::error::Error;
use crate::frames::{FrameReader, FrameWriter, Kind};
use crate::seed::{self, Piece, SeedPart};
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{Decree, DecreeProof, Directory, Handover, Hash, Prefix, PublicKey, limits};
use keelway_roster::version::{FIRST, V0_7, Version};
use std::collections::BTreeMap;
use std::io::{self, Read, Seek};
use std::sync::Arc;

const SEEDS: Kind = Kind { magic: *b"keelways", name: "seed" };

#[derive(BorshSerialize, BorshDeserialize)]
enum Record {
    /// The plan's courier.
    Start(PublicKey),
    Decree(Arc<DecreeProof>),
    Handover(Box<Handover>),
    Part(Prefix, Vec<Piece>),
    Source(Prefix, Hash, Coverage),
    End,
    /// The network's, if that is 13 or later.
    Version(Version),
}

/// How much a seed keeps of what one backup holds in its range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Coverage {
    All,
    Some,
}

/// For each new committee and each backup, the digest of what that holds in its range.
pub(crate) type Sources = BTreeMap<(Prefix, Hash), Coverage>;

/// Each part's hash, and then the zero that ends the chain.
fn links(contents: &[Hash]) -> Vec<Hash> {
    let mut links = vec![Hash::default(); contents.len() + 1];
    for (at, content) in contents.iter().enumerate().rev() {
        links[at] = seed::link(*content, links[at + 1]);
    }
    links
}

pub(crate) struct SeedWriter<W> {
    out: W,
    frames: FrameWriter,
    /// The part that is being gathered, with its length.
    part: (Prefix, Vec<Piece>, usize),
    contents: BTreeMap<Prefix, Vec<Hash>>,
}

impl<W: io::Write> SeedWriter<W> {
    pub fn new(
        out: W,
        (courier, version): (PublicKey, Version),
        directory: &Directory,
    ) -> Result<Self, Error> {
        let mut writer = Self {
            out,
            frames: FrameWriter::new(SEEDS),
            part: Default::default(),
            contents: BTreeMap::new(),
        };
        writer.put(&Record::Start(courier))?;
        if version >= V0_7 {
            writer.put(&Record::Version(version))?;
        }
        directory.decrees().try_for_each(|known| writer.put(&Record::Decree(known.proof.clone())))?;
        directory.handovers().try_for_each(|one| writer.put(&Record::Handover(Box::new(one.clone()))))?;
        Ok(writer)
    }

    fn put(&mut self, record: &Record) -> Result<(), Error> {
        self.frames.put(record);
        self.out.write_all(&self.frames.take()).map_err(Error::Unwritten)
    }

    pub fn add(&mut self, committee: Prefix, piece: Piece) -> Result<(), Error> {
        let len = borsh::object_length(&piece).expect("a piece has a length");
        if !self.part.1.is_empty() && (self.part.0 != committee || self.part.2 + len > limits::PAGE_BYTES) {
            self.end_part()?;
        }
        (self.part.0, self.part.2) = (committee, self.part.2 + len);
        self.part.1.push(piece);
        Ok(())
    }

    fn end_part(&mut self) -> Result<(), Error> {
        let (committee, pieces, _) = std::mem::take(&mut self.part);
        self.contents.entry(committee).or_default().push(seed::content(&pieces));
        self.put(&Record::Part(committee, pieces))
    }

    /// Ends the file, and gives each of the decree's committees its seed's hash.
    pub fn finish(mut self, decree: &mut Decree, sources: &Sources) -> Result<(), Error> {
        if !self.part.1.is_empty() {
            self.end_part()?;
        }
        for new in &mut decree.committees {
            if !self.contents.contains_key(&new.committee) {
                self.part.0 = new.committee;
                self.end_part()?;
            }
            new.seed = links(&self.contents[&new.committee])[0];
        }
        for (&(committee, digest), &coverage) in sources {
            self.put(&Record::Source(committee, digest, coverage))?;
        }
        self.put(&Record::End)?;
        self.out.flush().map_err(Error::Unwritten)
    }
}

/// A seed file that has been read through, and found to be its decree's.
pub(crate) struct Seeds<R> {
    frames: FrameReader<R>,
    /// Each part's offset and the next one's hash, by its own hash.
    parts: BTreeMap<Hash, (u64, Hash)>,
    pub sources: Sources,
    /// What the nodes' releases must speak.
    pub version: Version,
}

impl<R: Read + Seek> Seeds<R> {
    /// Also teaches `directory` all that the plan knew.
    pub fn open(file: R, decree: &Decree, directory: &mut Directory) -> Result<Self, Error> {
        let mut frames = FrameReader::open(file, SEEDS)?;
        if !matches!(frames.next()?, Record::Start(courier) if courier == decree.courier) {
            return Err(Error::OtherSeed);
        }
        let (mut sources, mut found) = (Sources::new(), BTreeMap::<Prefix, (Vec<u64>, Vec<Hash>)>::new());
        let mut version = FIRST;
        loop {
            match frames.next()? {
                Record::Version(found) => version = found,
                Record::Decree(proof) if directory.learn_decree(&proof).is_ok() => {}
                Record::Handover(handover) if directory.learn(&handover).is_ok() => {}
                Record::Part(committee, pieces) => {
                    let (offsets, contents) = found.entry(committee).or_default();
                    offsets.push(frames.at);
                    contents.push(seed::content(&pieces));
                }
                Record::Source(committee, digest, coverage) => {
                    _ = sources.insert((committee, digest), coverage)
                }
                Record::End => break frames.expect_end()?,
                _ => return Err(frames.damaged().into()),
            }
        }
        let mut parts = BTreeMap::new();
        for new in &decree.committees {
            let (offsets, contents) = found.remove(&new.committee).ok_or(Error::OtherSeed)?;
            let links = links(&contents);
            if links[0] != new.seed {
                return Err(Error::OtherSeed);
            }
            parts
                .extend(offsets.into_iter().zip(links.windows(2)).map(|(at, pair)| (pair[0], (at, pair[1]))));
        }
        Ok(Self { frames, parts, sources, version })
    }

    /// The part that has this hash, if there is one.
    pub fn part(&mut self, hash: Hash) -> Result<Option<SeedPart>, Error> {
        let Some(&(at, next)) = self.parts.get(&hash) else { return Ok(None) };
        self.frames.go_to(at)?;
        let Record::Part(_, pieces) = self.frames.next()? else { return Err(self.frames.damaged().into()) };
        Ok(Some(SeedPart { pieces, next }))
    }
}
