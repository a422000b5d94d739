//! Where `read` and `pipe` get their batches, and keep their places.

use crate::{exit::Exit, files, print};
use anyhow::{Context as _, Result, ensure};
use keelway_archive::{Joined, Store};
use keelway_client::{
    AppBatch, AppReader, Batch, Claim, Client, Cursor, Notice, ParseCursorError, Read, Reader, Start, Turn,
    Worker,
};
use keelway_format::{Entry, Era, NsId, Seq, json::EntryJson};
use std::collections::HashMap;
use std::io::Write;
use std::path::{Path, PathBuf};

/// A file of places is written afresh once it has this many lines more than twice its namespaces.
const SPARE_LINES: usize = 1024;

/// An entry as `read --json` prints it.
#[derive(serde::Serialize)]
pub struct Line<'a> {
    #[serde(skip_serializing_if = "Option::is_none")]
    ns: Option<NsId>,
    /// The era of its number, unless that is 0.
    #[serde(skip_serializing_if = "Option::is_none")]
    era: Option<Era>,
    #[serde(flatten)]
    entry: EntryJson<'a>,
    /// For a follow of the newest entry, how many it has passed over since the last line.
    #[serde(skip_serializing_if = "Option::is_none")]
    skipped: Option<Seq>,
}

impl<'a> Line<'a> {
    pub fn new(entry: &'a Entry, era: Era, with_ns: bool) -> Self {
        let ns = with_ns.then_some(entry.write.body.ns);
        Self { ns, era: (era > 0).then_some(era), entry: EntryJson::new(entry), skipped: None }
    }

    pub fn after(self, skipped: Option<Seq>) -> Self {
        Self { skipped, ..self }
    }

    pub fn each(batch: &'a AppBatch, with_ns: bool) -> impl Iterator<Item = Self> {
        with_eras(batch).map(move |(entry, era)| Self::new(entry, era, with_ns))
    }

    pub fn all(batch: &AppBatch, with_ns: bool) -> Vec<u8> {
        Self::with_cuts(batch, with_ns).0
    }

    /// The lines, and the lengths after which they may be cut, none of which is within an atomic batch. What was missed
    /// comes before the entries, and closes come after them.
    pub fn with_cuts(batch: &AppBatch, with_ns: bool) -> (Vec<u8>, Vec<usize>) {
        let (mut lines, mut cuts) = (Vec::new(), Vec::new());
        let tell = |lines: &mut Vec<u8>, cuts: &mut Vec<usize>, kind: &str| {
            for line in NoticeLine::each(batch).filter(|line| line.notice.kind() == kind) {
                print::json_line(&mut *lines, &line).expect("a notice is JSON");
                cuts.push(lines.len());
            }
        };
        tell(&mut lines, &mut cuts, "missed");
        for (line, entry) in Line::each(batch, with_ns).zip(&batch.entries) {
            print::json_line(&mut lines, &line).expect("an entry is JSON");
            cuts.extend(entry.ends_write().then_some(lines.len()));
        }
        tell(&mut lines, &mut cuts, "closed");
        (lines, cuts)
    }
}

/// A notice as a sink gets it. A recovery gives numbers again, so it names the era in which it was told, unless that is 0.
#[derive(serde::Serialize)]
pub struct NoticeLine<'a> {
    #[serde(flatten)]
    pub notice: &'a Notice,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub era: Option<Era>,
}

impl<'a> NoticeLine<'a> {
    pub fn each(batch: &'a AppBatch) -> impl Iterator<Item = Self> {
        let recovered = batch.cursors.iter().filter(|cursor| cursor.era > 0);
        let eras = HashMap::<NsId, Era>::from_iter(recovered.map(|cursor| (cursor.ns, cursor.era)));
        for_sinks(batch).map(move |notice| Self { notice, era: eras.get(&notice.ns()).copied() })
    }
}

/// The notices that a sink gets.
pub fn for_sinks(batch: &AppBatch) -> impl Iterator<Item = &Notice> {
    batch.notices.iter().filter(|notice| !matches!(notice, Notice::DeadLetter { .. }))
}

fn warn_of(notice: &Notice) {
    match notice {
        Notice::Closed { .. } => {}
        Notice::Missed { ns, first, seq } => print::note(format_args!(
            "warning: namespace {ns}: entries {first} to {seq} were trimmed before the group had them"
        )),
        Notice::DeadLetter { ns, seq, error } => {
            print::note(format_args!("warning: namespace {ns}: entry {seq} is a dead letter: {error}"));
        }
    }
}

/// Each entry with the era that wrote it, so that one which outlasts a recovery is printed as before.
pub fn with_eras(batch: &AppBatch) -> impl Iterator<Item = (&Entry, Era)> {
    let recovered = batch.cursors.iter().filter(|cursor| cursor.era > 0);
    let places = HashMap::<NsId, &Cursor>::from_iter(recovered.map(|cursor| (cursor.ns, cursor)));
    batch.entries.iter().map(move |entry| {
        (entry, places.get(&entry.write.body.ns).map_or(0, |place| place.era_of(entry.seq)))
    })
}

/// One namespace's batch in the form of an app's. Its cursor has no root, and serves only to name the eras.
pub fn as_app_batch(Batch { entries, page, lineage }: Batch) -> AppBatch {
    let (last, era) = (entries.last().map_or(0, |last| last.seq), page.head.certificate.statement.era());
    AppBatch {
        entries,
        cursors: vec![Cursor { lineage, ..Cursor::bare(page.head.item.ns, last, era) }],
        ..AppBatch::default()
    }
}

enum Origin {
    One(Box<Reader>),
    Archived(Box<Joined>),
    App(Box<AppReader>),
    Group(Worker),
}

pub struct Feed {
    origin: Origin,
    file: Option<PlaceFile>,
    /// The places that the last batch moved.
    moved: Vec<Cursor>,
    failures: HashMap<NsId, Exit>,
}

impl Feed {
    pub async fn open(
        client: &Client,
        mut read: Read,
        is_app: bool,
        archive: Option<Store>,
        path: Option<PathBuf>,
    ) -> Result<Self> {
        let text = path.as_deref().map(files::read_text_if_there).transpose()?.flatten().unwrap_or_default();
        let shown = path.as_deref().unwrap_or(Path::new("")).display();
        let origin = if is_app {
            // For an app with no namespace, 0.5.0 saved a blank line.
            if !text.is_empty() && matches!(read.from, Start::Last | Start::LastData | Start::Next) {
                read.from = Start::Earliest;
            }
            let places = places_in(&text).with_context(|| format!("in {shown}"))?;
            Origin::App(client.read_app(read, places).await?.into())
        } else {
            if !text.trim().is_empty() {
                let cursor: Cursor = text.parse().with_context(|| format!("in {shown}"))?;
                ensure!(
                    cursor.ns == read.ns,
                    "{shown} is a place in namespace {}: use another file",
                    cursor.ns
                );
                read.from = Start::After(cursor);
            }
            let from_earliest = read.from == Start::Earliest && read.since.is_none() && read.latest.is_none();
            let (cursor, origin) = match archive {
                Some(store) => {
                    let mut reader = Joined::open(client, store, read).await?;
                    if reader.is_unconfirmed() {
                        print::note(
                            "warning: no node answers, so a recovery may have lost the archive's last entries",
                        );
                    }
                    (reader.cursor(), Origin::Archived(reader.into()))
                }
                None => {
                    let mut reader = client.read(read).await?;
                    (reader.cursor(), Origin::One(reader.into()))
                }
            };
            if from_earliest && let trimmed @ 1.. = cursor.seq {
                print::note(format_args!("Entries 1 to {trimmed} have been trimmed."));
            }
            origin
        };
        let file = path.map(|path| PlaceFile { path, spare_lines: 0 });
        Ok(Self { origin, file, moved: Vec::new(), failures: HashMap::new() })
    }

    pub fn of_group(worker: Worker) -> Self {
        Self { origin: Origin::Group(worker), file: None, moved: Vec::new(), failures: HashMap::new() }
    }

    /// Saves the place after the last batch, and waits for the next that has anything for a sink.
    pub async fn next(&mut self) -> Result<Option<AppBatch>> {
        while let Some(turn) = self.turn().await? {
            if let Turn::Entries(batch) = turn
                && (!batch.entries.is_empty() || for_sinks(&batch).next().is_some())
            {
                return Ok(Some(batch));
            }
        }
        Ok(None)
    }

    /// As [`Feed::next`], for any turn. A failed namespace has been reported. Nothing is lost if the future is dropped.
    pub async fn turn(&mut self) -> Result<Option<Turn>> {
        self.save()?;
        let turn = match &mut self.origin {
            Origin::One(reader) => {
                let batch = reader.next_batch().await.transpose()?;
                batch.map(|batch| Turn::Entries(as_app_batch(batch)))
            }
            Origin::Archived(reader) => {
                let patience = super::archive::patience_of_follow(reader.follows());
                let batch = patience.outlast(async || Ok(reader.next_batch().await?)).await?;
                batch.map(as_app_batch).map(Turn::Entries)
            }
            Origin::App(reader) => reader.next().await.transpose()?,
            Origin::Group(worker) => worker.next().await.transpose()?,
        };
        match &turn {
            Some(Turn::Entries(batch)) => {
                self.moved.clone_from(&batch.cursors);
                batch.notices.iter().for_each(warn_of);
            }
            Some(Turn::Failed(ns, error)) => {
                print::note(format_args!("error: namespace {ns}: {error}"));
                self.failures.insert(*ns, error.into());
            }
            _ => {}
        }
        Ok(turn)
    }

    /// Answers a worker's [`Turn::Claimed`].
    pub fn resume(&mut self, places: Vec<Cursor>) {
        if let Origin::Group(worker) = &mut self.origin {
            worker.resume(places);
        }
    }

    /// Has a worker look for what its sink rejects in the last batch. Unless it `is_sure`, that is no dead letter.
    pub fn reject(&mut self, error: &anyhow::Error, is_sure: bool) {
        match &mut self.origin {
            Origin::Group(worker) if is_sure => worker.reject(format_args!("{error:#}")),
            Origin::Group(worker) => worker.suspect(format_args!("{error:#}")),
            _ => {}
        }
    }

    /// Says that the last batch only waits for its sink, and has not ended the worker if that is killed.
    pub fn spare(&self) {
        if let Origin::Group(worker) = &self.origin {
            worker.spare();
        }
    }

    pub fn skipped(&self) -> Seq {
        if let Origin::One(reader) = &self.origin { reader.skipped() } else { 0 }
    }

    pub fn holds(&self, claim: Claim) -> bool {
        matches!(&self.origin, Origin::Group(worker) if worker.holds(claim))
    }

    fn save(&mut self) -> Result<()> {
        match (&mut self.file, &mut self.origin) {
            (Some(file), Origin::One(reader)) => file.replace(std::iter::once(reader.cursor())),
            (Some(file), Origin::Archived(reader)) => file.replace(std::iter::once(reader.cursor())),
            (Some(file), Origin::App(reader)) => match file.spare_lines {
                1.. => file.append(self.moved.drain(..)),
                0 => file.replace(reader.cursors()),
            },
            _ => Ok(()),
        }
    }

    /// Saves the place after the last batch, unless `drained` says that dealing with it failed.
    pub async fn end(self, drained: Result<()>) -> Result<Exit> {
        let Err(error) = drained else { return self.finish().await };
        if let Origin::Group(worker) = self.origin {
            worker.leave().await;
        }
        Err(error)
    }

    /// Saves the place after the last batch, and fails if any namespace could not be read.
    pub async fn finish(self) -> Result<Exit> {
        match (self.file, self.origin) {
            (Some(mut file), Origin::One(mut reader)) => file.replace(std::iter::once(reader.cursor()))?,
            (Some(mut file), Origin::Archived(mut reader)) => {
                file.replace(std::iter::once(reader.cursor()))?
            }
            (Some(mut file), Origin::App(reader)) => file.replace(reader.cursors())?,
            (_, Origin::Group(worker)) => worker.finish().await?,
            (None, _) => {}
        }
        match self.failures.values().max() {
            Some(exit) => {
                Err(exit.because(format_args!("{} of the namespaces could not be read", self.failures.len())))
            }
            None => Ok(Exit::Done),
        }
    }
}

/// The cursors in an app's file. A last line with no end may have been cut short by a crash, unless it has its root.
/// The first line is never appended, so it is whole.
fn places_in(text: &str) -> Result<Vec<Cursor>, ParseCursorError> {
    let text = text.trim_start_matches('\u{feff}');
    let (whole, last) = text.rsplit_once(['\n', '\r']).unwrap_or((text, ""));
    let mut last = last[..last.find('~').unwrap_or(last.len())].parse::<Cursor>().ok();
    if let Some(bare) = last.take_if(|cursor| cursor.root.is_none()) {
        print::note(format_args!(
            "The place {bare} has no line end, so it may be cut short, and is passed over."
        ));
    }
    whole
        .split(['\n', '\r'])
        .filter(|line| !line.trim().is_empty())
        .map(str::parse)
        .chain(last.map(Ok))
        .collect()
}

/// A cursor on each line. A later line replaces an earlier one of the same namespace.
struct PlaceFile {
    path: PathBuf,
    /// How many may be added before it is written afresh.
    spare_lines: usize,
}

impl PlaceFile {
    fn replace(&mut self, cursors: impl ExactSizeIterator<Item = Cursor>) -> Result<()> {
        self.spare_lines = cursors.len() + SPARE_LINES;
        files::replace(&self.path, Self::text(cursors))
    }

    fn append(&mut self, cursors: impl ExactSizeIterator<Item = Cursor>) -> Result<()> {
        self.spare_lines = self.spare_lines.saturating_sub(cursors.len());
        let appended = std::fs::File::options().append(true).open(&self.path).and_then(|mut file| {
            file.write_all(Self::text(cursors).as_bytes())?;
            file.sync_data()
        });
        appended.with_context(|| format!("cannot write {}", self.path.display()))
    }

    fn text(cursors: impl Iterator<Item = Cursor>) -> String {
        cursors.map(|cursor| format!("{cursor}\n")).collect()
    }
}
