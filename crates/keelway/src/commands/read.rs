//! `keelway read`.

use super::feed::{Feed, Line, with_eras};
use crate::print::{self, Escaped, Out};
use crate::{context::Context, exit::Exit, signals, values};
use anyhow::{Context as _, Result, ensure};
use keelway_archive::Store;
use keelway_client::{Access, Cursor, Point, Read, Start};
use keelway_format::{Entry, Era, NsId, Seq, Time};
use std::{fs, os::unix::fs::FileExt, path::PathBuf};
use std::{io::IsTerminal, time::Duration};
use tokio_util::sync::CancellationToken;

const STDOUT: &str = "/dev/stdout";

/// What to read, and where to keep the place.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("origin").required(true))]
pub struct Source {
    /// A namespace's name or ID
    #[arg(group = "origin")]
    ns: Option<String>,
    /// In place of NS: every namespace that this app's catalog lists, and with --follow later ones too
    #[arg(long, group = "origin")]
    pub app: Option<String>,
    /// The first entry: a number, `earliest` that is kept, `last`, `last-data`, `next` for new entries only, or a time
    #[arg(long, value_name = "N", default_value = "earliest")]
    pub from: First,
    /// Wait for new entries
    #[arg(long, short)]
    pub follow: bool,
    /// Go on from the place saved in this file, and save it after each batch
    #[arg(long, value_name = "FILE")]
    cursor: Option<PathBuf>,
    /// Read with what `keelway token` printed, or a file that holds it, in place of a key
    #[arg(long, env = "KEELWAY_TOKEN", hide_env_values = true)]
    pub token: Option<String>,
    /// Begin with what `keelway archive` keeps in this folder, or at s3://BUCKET/PATH
    #[arg(long, value_name = "URL", requires = "ns", conflicts_with = "app")]
    archive: Option<String>,
}

#[derive(clap::Args)]
#[group(id = "read")]
pub struct Args {
    #[command(flatten)]
    pub source: Source,
    /// The last entry
    #[arg(long, value_name = "N")]
    to: Option<Point>,
    /// In place of NS: a file that `keelway export` saved. It is checked first, and no node is asked
    #[arg(long, value_name = "FILE", group = "origin", conflicts_with_all = ["follow", "cursor", "archive"])]
    export: Option<PathBuf>,
    /// Give only the newest data entry, at most this often
    #[arg(long, value_name = "EVERY", value_parser = keelway_node::duration::parse, requires = "follow", conflicts_with_all = ["to", "app", "archive"])]
    latest: Option<Duration>,
    /// Print only payloads, each followed by a line feed. Byte for byte, except to a terminal
    #[arg(long)]
    raw: bool,
}

/// Where a read starts, as people type it.
#[derive(Clone, Copy)]
#[expect(clippy::large_enum_variant, reason = "a start is `Copy`")]
pub enum First {
    Plain(Start),
    /// An entry of this era. The read fails if a recovery has lost entries before it.
    InEra(Seq, Era),
    /// The first entry that is stamped at or after this.
    Since(Time),
}

impl std::str::FromStr for First {
    type Err = &'static str;
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Ok(match (text.to_ascii_lowercase().as_str(), text.parse()) {
            ("earliest", _) => Self::Plain(Start::Earliest),
            ("last", _) => Self::Plain(Start::Last),
            ("last-data", _) => Self::Plain(Start::LastData),
            ("next", _) => Self::Plain(Start::Next),
            (_, Ok(Point::Number { seq, era: None })) => Self::Plain(Start::At(seq.max(1))),
            (_, Ok(Point::Number { seq, era: Some(era) })) => Self::InEra(seq.max(1), era),
            _ => Self::Since(keelway_node::duration::parse_time(text).ok_or(
                "give a number, `earliest`, `last`, `last-data` or `next`, or a time with its offset such as 2030-01-05T18:00:00Z",
            )?),
        })
    }
}

impl First {
    pub fn since(self) -> Option<Time> {
        if let Self::Since(time) = self { Some(time) } else { None }
    }

    pub async fn start(self, context: &Context, ns: NsId, is_app: bool) -> Result<Start> {
        match self {
            Self::Plain(start) => Ok(start),
            Self::Since(_) => Ok(Start::Earliest),
            Self::InEra(..) if is_app => {
                Err(Exit::Usage.because("a number with an era is one namespace's: it cannot start an app"))
            }
            Self::InEra(seq, era) => {
                // A read would wait for that era, and leave each node as one that has been replaced.
                let present = context.present_era(ns).await?;
                let why = format!(
                    "the namespace is in era {present}, so it has no entry {seq}@{era}: check the number"
                );
                ensure!(era <= present, Exit::Usage.because(why));
                Ok(Start::After(Cursor::bare(ns, seq - 1, era)))
            }
        }
    }
}

impl Source {
    /// The namespace, or the app's catalog.
    pub fn ns(&self, context: &Context) -> Result<keelway_format::NsId> {
        context.ns(self.app.as_ref().or(self.ns.as_ref()).expect("one is required"))
    }

    pub async fn open(&self, context: &Context, to: Option<Seq>, latest: Option<Duration>) -> Result<Feed> {
        let access = match &self.token {
            Some(_) if self.app.is_some() => {
                return Err(Exit::Usage.because("a token is for one namespace: read an app with a key"));
            }
            Some(text) => Access::Token(
                (values::text_or_file(text)?.parse().ok())
                    .context("--token is neither what `keelway token` printed nor a file that holds it")?,
            ),
            None => context.access()?,
        };
        let ns = self.ns(context)?;
        let from = self.from.start(context, ns, self.app.is_some()).await?;
        let since = self.from.since();
        let read = Read { access, from, to, since, latest, follow: self.follow, ..Read::new(ns) };
        let store = |url| anyhow::Ok(Store::open(url, context.network()?, ns, context.global.timeout)?);
        let archive = self.archive.as_deref().map(store).transpose()?;
        Feed::open(context.client()?, read, self.app.is_some(), archive, self.cursor.clone()).await
    }
}

impl Args {
    pub async fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        if let Some(path) = &self.export {
            return super::export::read(context, path, self.source.from, self.to, |entries| {
                self.print(out, entries.iter().map(|(entry, era)| (entry, *era)), None)
            });
        }
        let to = context.number(self.source.ns(context)?, self.to).await?;
        let mut feed = self.source.open(context, to, self.latest).await?;
        let has_cursor = self.source.cursor.is_some();
        let mut stop = CancellationToken::new();
        if let Some(file) = fs::metadata(STDOUT).ok().filter(|output| has_cursor && output.is_file()) {
            end_torn_line(out, file.len())?;
            stop = signals::defer()?;
        }
        loop {
            if has_cursor {
                // The place must not outlast the entries before it.
                out.sync()?;
            }
            let next = stop.run_until_cancelled(print::unless_closed(feed.next())).await;
            let Some(batch) = next.transpose()?.transpose()?.flatten() else { return feed.finish().await };
            ensure!(
                !(has_cursor && out.is_piped()?),
                Exit::Usage.because(
                    "a pipe cannot say which entries its reader has taken, so --cursor could skip some: use \
                     `keelway pipe NS --cursor FILE --exec CMD`, or append the output to a file"
                )
            );
            self.print(out, with_eras(&batch), self.latest.map(|_| feed.skipped()))?;
        }
    }

    fn print<'a>(
        &self,
        out: &mut Out,
        entries: impl Iterator<Item = (&'a Entry, Era)>,
        skipped: Option<Seq>,
    ) -> Result<()> {
        let to_terminal = std::io::stdout().is_terminal();
        for (entry, era) in entries {
            match (self.raw, entry.write.payload()) {
                (false, _) if out.json => {
                    out.json(&Line::new(entry, era, self.source.app.is_some()).after(skipped))?
                }
                (false, _) => print_entry(out, entry, era, self.source.app.is_some())?,
                (true, Some(payload)) if to_terminal => out.text(Escaped(payload))?,
                (true, Some(payload)) => out.raw(payload).and_then(|()| out.raw(b"\n"))?,
                (true, None) => {}
            }
        }
        out.flush()
    }
}

/// A full disk or a crash may have cut an earlier run's last line short. Its entry is printed again, and must begin a
/// line. The fragment stays, since it could as well be a whole line that an editor has saved with no end.
fn end_torn_line(out: &mut Out, size: u64) -> Result<()> {
    let mut last = *b"\n";
    // Standard output itself is open only for writing, and its user may have no other right.
    if let (1.., Ok(file)) = (size, fs::File::open(STDOUT)) {
        file.read_at(&mut last, size - 1).context("cannot read the output's end")?;
    }
    if last != *b"\n" {
        print::note("warning: the output's last line had no end, and may be only a part of an entry");
        out.raw(b"\n")?;
    }
    Ok(())
}

fn print_entry(out: &mut Out, entry: &Entry, era: Era, with_ns: bool) -> Result<()> {
    let (seq, Entry { time, write, .. }) = (Point::printed(entry.seq, era), entry);
    if with_ns {
        out.raw(format!("{}  ", write.body.ns).as_bytes())?;
    }
    let signer = write.signatures().next().map(|(key, _)| key).unwrap_or_default();
    let signer = format!("{:.1$}", signer.printed(), keelway_format::Printed::SHORT_CHARS);
    match write.payload() {
        Some(payload) => out.text(format_args!("{seq}  {time}  {signer}  data    {}", Escaped(payload))),
        None => out.text(format_args!("{seq}  {time}  {signer}  policy  {:#}", write.body.action)),
    }
}
