//! Where `read` and `pipe` get their batches, and keep their places.

use crate::{exit::Exit, files, print};
use anyhow::{Context as _, Result, ensure};
use keelway_archive::{Joined, Store};
use keelway_client::{AppBatch, AppReader, Batch, Claim, Client, Cursor, Read, Reader, Start, Turn, Worker};
use keelway_format::{Entry, json::Line};
use std::io::Write;
use std::path::{Path, PathBuf};

/// A file of places is written afresh once it has this many lines more than twice its namespaces.
const SPARE_LINES: usize = 1024;

/// Entries as `read --json` prints them. `skipped` is as in an [`AppBatch`].
pub fn lines(entries: &[Entry], with_ns: bool, skipped: &[u64]) -> Vec<u8> {
    let mut lines = Vec::new();
    for (at, entry) in entries.iter().enumerate() {
        let line = Line::new(entry, with_ns, skipped.get(at).copied());
        print::json_line(&mut lines, &line).expect("an entry is JSON");
    }
    lines
}

enum Origin {
    One(Box<Reader>),
    Archived(Box<Joined>),
    App(Box<AppReader>),
    Group(Worker),
}

impl Origin {
    /// The place in a read of one namespace.
    fn cursor(&mut self) -> Option<Cursor> {
        match self {
            Self::One(reader) => Some(reader.cursor()),
            Self::Archived(reader) => Some(reader.cursor()),
            Self::App(_) | Self::Group(_) => None,
        }
    }
}

pub struct Feed {
    origin: Origin,
    file: Option<PlaceFile>,
    /// The places that the last batch moved.
    moved: Vec<Cursor>,
    failures: Vec<Exit>,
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
        let parse = |text: &str| text.parse::<Cursor>().with_context(|| format!("in {shown}"));
        let from = text.trim().is_empty().then_some(read.from);
        let follow = read.follow;
        let mut origin = if is_app {
            let (lines, unended) = text.rsplit_once('\n').unwrap_or(("", &text));
            let mut places: Vec<_> =
                lines.lines().filter(|line| !line.trim().is_empty()).map(parse).collect::<Result<_>>()?;
            // A crash can cut the last line short within its number, and an earlier line is then better.
            let counts =
                |last: &Cursor| last.root.is_some() || places.iter().all(|place| place.ns != last.ns);
            places.extend(unended.parse().ok().filter(counts));
            Origin::App(client.read_app(read, places).await?.into())
        } else {
            if !text.trim().is_empty() {
                let cursor = parse(&text)?;
                ensure!(
                    cursor.ns == read.ns,
                    "{shown} is a place in namespace {}: use another file",
                    cursor.ns
                );
                read.from = Start::After(cursor);
            }
            match archive {
                Some(store) => Origin::Archived(Joined::open(client, store, read).await?.into()),
                None => Origin::One(client.read(read).await?.into()),
            }
        };
        if from == Some(Start::Earliest)
            && let Some(Cursor { seq: trimmed @ 1.., .. }) = origin.cursor()
        {
            print::note(format_args!("Entries 1 to {trimmed} have been trimmed."));
        }
        // The log's end is no place for a read that is to start later.
        let is_early = matches!((from, &origin), (Some(Start::Time(time)), Origin::One(reader)) if reader.head().item.time < time);
        let file = path.filter(|_| follow || !is_early).map(|path| PlaceFile { path, lines: None });
        Ok(Self { origin, file, moved: Vec::new(), failures: Vec::new() })
    }

    pub fn of_group(worker: Worker) -> Self {
        Self { origin: Origin::Group(worker), file: None, moved: Vec::new(), failures: Vec::new() }
    }

    /// Saves the place after the last batch, and waits for the next.
    pub async fn next(&mut self) -> Result<Option<AppBatch>> {
        self.next_with(async |_| unreachable!("only a worker that keeps its own places is asked for them"))
            .await
    }

    /// As [`Feed::next`]. `places` gives those of a worker that keeps its own.
    pub async fn next_with(
        &mut self,
        places: impl AsyncFn(Claim) -> Result<Vec<Cursor>>,
    ) -> Result<Option<AppBatch>> {
        let alone = |batch: Batch| AppBatch { entries: batch.entries, ..AppBatch::default() };
        self.save()?;
        loop {
            let turn = match &mut self.origin {
                Origin::One(reader) => {
                    let batch = reader.next_batch().await.transpose()?;
                    return Ok(batch.map(|batch| AppBatch {
                        skipped: Vec::from_iter(reader.skipped()),
                        ..alone(batch)
                    }));
                }
                Origin::Archived(reader) => return Ok(reader.next_batch().await?.map(alone)),
                Origin::App(reader) => reader.next().await.transpose()?,
                Origin::Group(worker) => worker.next().await.transpose()?,
            };
            match (turn, &mut self.origin) {
                (None, _) => return Ok(None),
                (Some(Turn::Entries(batch)), _) => {
                    self.moved.clone_from(&batch.cursors);
                    if !batch.entries.is_empty() {
                        return Ok(Some(batch));
                    }
                    self.save()?;
                }
                (Some(Turn::Failed(ns, error)), _) => {
                    print::note(format_args!("error: namespace {ns}: {error}"));
                    self.failures.push((&error).into());
                }
                (Some(Turn::Claimed(claim)), Origin::Group(worker)) => worker.resume(places(claim).await?),
                (Some(Turn::Claimed(_)), _) => unreachable!("only a worker claims"),
            }
        }
    }

    fn save(&mut self) -> Result<()> {
        match (&mut self.file, &mut self.origin) {
            (Some(file), Origin::App(reader)) => match file.lines {
                Some(lines) if lines < 2 * reader.cursors().size_hint().0 + SPARE_LINES => {
                    file.append(self.moved.drain(..))
                }
                _ => file.replace(reader.cursors()),
            },
            (Some(file), origin) => file.replace(origin.cursor().into_iter()),
            (None, _) => Ok(()),
        }
    }

    /// Saves the place after the last batch, and asks for no other.
    pub async fn commit(&mut self) -> Result<()> {
        if let Origin::Group(worker) = &mut self.origin {
            worker.commit().await?;
        }
        self.save()
    }

    /// Ends without saving the place after the last batch.
    pub async fn abandon(self) {
        if let Origin::Group(worker) = self.origin {
            worker.leave().await;
        }
    }

    /// Ends once every batch is dealt with, and fails if any namespace could not be read.
    pub async fn finish(mut self) -> Result<Exit> {
        if let (Some(file), Origin::App(reader)) = (&mut self.file, &self.origin) {
            file.replace(reader.cursors())?;
        }
        let failures = std::mem::take(&mut self.failures);
        self.abandon().await;
        match failures.iter().max() {
            Some(exit) => {
                Err(exit.because(format_args!("{} of the namespaces could not be read", failures.len())))
            }
            None => Ok(Exit::Done),
        }
    }
}

/// A cursor on each line. A later line replaces an earlier one of the same namespace.
struct PlaceFile {
    path: PathBuf,
    /// None until this run has written it afresh.
    lines: Option<usize>,
}

impl PlaceFile {
    fn replace(&mut self, cursors: impl Iterator<Item = Cursor>) -> Result<()> {
        let text = Self::text(cursors);
        self.lines = Some(text.lines().count());
        files::replace(&self.path, text)
    }

    fn append(&mut self, cursors: impl ExactSizeIterator<Item = Cursor>) -> Result<()> {
        self.lines = self.lines.map(|lines| lines + cursors.len());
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
