//! An app's catalog: an ordinary namespace whose data entries name the app's others.

use crate::{context::Context, exit::Exit, files, home::Label, print, print::Out, report::Report};
use anyhow::{Result, ensure};
use futures::Stream;
use keelway_client::{
    AppError, Listed, Listing, Outcome, Read, ReadError, Skip, Start, Sweep, Swept, Written,
};
use keelway_format::{NotYet, NsId, Seq};
use std::io::{BufRead, Write};
use std::{fs::File, path::PathBuf};

pub async fn listings(
    context: &Context,
    read: Read,
) -> Result<impl Stream<Item = Result<Listing, ReadError>>> {
    let on_other = |seq| print::note(format_args!("skipped entry {seq}, which lists no namespace"));
    let from_earliest = read.from == Start::Earliest;
    let (trimmed, listings) =
        context.client()?.listings(Read { access: context.access()?, ..read }, on_other).await?;
    if from_earliest && trimmed > 0 {
        print::note(format_args!(
            "The catalog's entries 1 to {trimmed} have been trimmed, so the namespaces that only they listed have left the app."
        ));
    }
    Ok(listings)
}

fn made_here(context: &Context, catalog: NsId) -> Result<PathBuf> {
    Ok(context.home.folder("listings")?.join(catalog.to_string()))
}

/// Keeps a listing in the home, for [`recall`]. If that fails, so does a ban that needs it.
pub fn remember(context: &Context, catalog: NsId, listed: &Listed) -> Result<()> {
    let mut file = File::options().create(true).append(true).open(made_here(context, catalog)?)?;
    Ok(file.write_all((serde_json::to_string(listed)? + "\n").as_bytes())?)
}

/// The listings that this home has made.
pub fn remembered(context: &Context, catalog: NsId) -> impl Iterator<Item = Listed> {
    let file = made_here(context, catalog).and_then(|path| files::open(&path));
    let lines = file.into_iter().flat_map(|file| file.split(b'\n').map_while(Result::ok));
    lines.filter_map(|line| serde_json::from_slice(&line).ok())
}

/// The trimmed listings that this home has made, and whether no other has been trimmed.
pub fn recall(context: &Context, catalog: NsId, sweep: &Sweep, trimmed: Seq) -> (Vec<Listing>, bool) {
    sweep.recall(trimmed, remembered(context, catalog).take_while(|_| trimmed > 0))
}

pub fn kept(catalog: NsId) -> Read {
    Read { from: Start::Earliest, ..Read::new(catalog) }
}

/// What is to be said of one namespace. It holds no write, since many may wait for their turn.
pub enum Said {
    Nothing,
    Result(Box<Report>),
    Skipped(String, Skip),
    Unread(String, ReadError),
}

impl Said {
    pub fn of(swept: Result<Swept, AppError>, ns: NsId, name: &str, signer: &Label) -> Self {
        match swept.or_else(|error| error.written().map(|written| Swept::Written(written.into()))) {
            Ok(Swept::Settled) => Self::Nothing,
            Ok(Swept::Written(written)) => {
                Self::Result(Report::new(&written, None, Some(signer)).about(ns, name).without_flag().into())
            }
            Ok(Swept::Skipped(why)) => Self::Skipped(name.into(), why),
            Err(error) => Self::Unread(name.into(), error),
        }
    }

    /// For a command that must reach every listed namespace.
    pub fn failing_if_foreign(self, ns: NsId) -> Self {
        let Self::Skipped(name, why @ Skip::Foreign) = &self else { return self };
        let unsent = Written::bare(Outcome::NotYet(NotYet::NotEntitled));
        let mut report = Report::new(&unsent, None, None).about(ns, name);
        report.message = Some(format!("{why}. Its ID is {ns}"));
        Self::Result(report.into())
    }

    pub fn show(self, out: &mut Out) -> Result<Exit> {
        Ok(match self {
            Said::Nothing => Exit::Done,
            Said::Result(report) => report.list(out)?,
            Said::Skipped(name, why) => {
                print::note(format_args!("{name}: skipped, as {why}"));
                Exit::Done
            }
            Said::Unread(name, error) => {
                print::note(format_args!("{name}: {error}"));
                Exit::from(&error)
            }
        })
    }
}

/// The results of a command for a whole app, which goes on past failures.
#[derive(Default)]
pub struct Tally {
    worst: Option<Exit>,
    failures: u64,
    is_quiet: bool,
}

impl Tally {
    /// One that prints only what fails or is skipped.
    pub fn quiet() -> Self {
        Self { is_quiet: true, ..Self::default() }
    }

    pub fn say(&mut self, out: &mut Out, said: Said) -> Result<()> {
        if self.is_quiet && matches!(&said, Said::Result(report) if report.exit == Exit::Done) {
            return Ok(());
        }
        let exit = said.show(out)?;
        self.worst = self.worst.max(Some(exit));
        self.failures += u64::from(exit != Exit::Done);
        Ok(())
    }

    /// `undone` ends the sentence about those that failed.
    pub fn end(self, undone: &str) -> Result<Exit> {
        let (exit, failures) = (self.worst.unwrap_or(Exit::Done), self.failures);
        ensure!(failures == 0, exit.because(format!("{failures} of the namespaces are not {undone}")));
        Ok(exit)
    }
}

/// Keeps the exit code of a read's failure.
pub fn unread(error: AppError) -> anyhow::Error {
    if let AppError::Read(_, error) = error { error.into() } else { error.into() }
}
