//! Where `read` and `pipe` get their batches, and keep their places.

use crate::{exit::Exit, files, print};
use anyhow::{Context as _, Result, ensure};
use keelway_client::{AppBatch, AppReader, Claim, Client, Cursor, Read, Reader, Start, Turn, Worker};
use keelway_format::{Entry, NsId, json::EntryJson};
use std::io::Write;
use std::path::{Path, PathBuf};

/// A file of places is written afresh once it has this many lines more than twice its namespaces.
const SPARE_LINES: usize = 1024;

/// An entry as `read --json` prints it.
#[derive(serde::Serialize)]
pub struct Line<'a> {
    #[serde(skip_serializing_if = "Option::is_none")]
    ns: Option<NsId>,
    #[serde(flatten)]
    entry: EntryJson<'a>,
}

impl<'a> Line<'a> {
    pub fn new(entry: &'a Entry, with_ns: bool) -> Self {
        Self { ns: with_ns.then_some(entry.write.body.ns), entry: EntryJson::new(entry) }
    }

    pub fn all(entries: &[Entry], with_ns: bool) -> Vec<u8> {
        let mut lines = Vec::new();
        for entry in entries {
            print::json_line(&mut lines, &Line::new(entry, with_ns)).expect("an entry is JSON");
        }
        lines
    }
}

enum Origin {
    One(Box<Reader>),
    App(Box<AppReader>),
    Group(Worker),
}

pub struct Feed {
    origin: Origin,
    file: Option<PlaceFile>,
    /// The places that the last batch moved.
    moved: Vec<Cursor>,
    failures: Vec<Exit>,
}

impl Feed {
    pub async fn open(client: &Client, mut read: Read, is_app: bool, path: Option<PathBuf>) -> Result<Self> {
        let text = path.as_deref().map(files::read_text_if_there).transpose()?.flatten().unwrap_or_default();
        let shown = path.as_deref().unwrap_or(Path::new("")).display();
        let parse = |text: &str| text.parse::<Cursor>().with_context(|| format!("in {shown}"));
        let origin = if is_app {
            // An earlier run has begun, though it may have saved no place.
            if !text.is_empty() && matches!(read.from, Start::Last | Start::Next) {
                read.from = Start::Earliest;
            }
            // A last line with no end was cut short by a crash.
            let lines =
                text.split_inclusive('\n').filter(|line| line.ends_with('\n') && !line.trim().is_empty());
            Origin::App(client.read_app(read, lines.map(parse).collect::<Result<Vec<_>>>()?).await?.into())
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
            let from_earliest = read.from == Start::Earliest;
            let mut reader = client.read(read).await?;
            if from_earliest && let trimmed @ 1.. = reader.cursor().seq {
                print::note(format_args!("Entries 1 to {trimmed} have been trimmed."));
            }
            Origin::One(reader.into())
        };
        let file = path.map(|path| PlaceFile { path, lines: None });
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
        self.save()?;
        loop {
            let turn = match &mut self.origin {
                Origin::One(reader) => {
                    let batch = reader.next_batch().await.transpose()?;
                    return Ok(batch.map(|batch| AppBatch { entries: batch.entries, ..AppBatch::default() }));
                }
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
            (Some(file), Origin::One(reader)) => file.replace(std::iter::once(reader.cursor())),
            (Some(file), Origin::App(reader)) => match file.lines {
                Some(lines) if lines < 2 * reader.cursors().len() + SPARE_LINES => {
                    file.append(self.moved.drain(..))
                }
                _ => file.replace(reader.cursors()),
            },
            _ => Ok(()),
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
    fn replace(&mut self, cursors: impl ExactSizeIterator<Item = Cursor>) -> Result<()> {
        self.lines = Some(cursors.len());
        // An empty file would mean that no run has begun.
        files::replace(&self.path, if cursors.len() == 0 { "\n".into() } else { Self::text(cursors) })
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
