//! `keelway read`.

use crate::print::{self, Escaped, Out};
use crate::{context::Context, exit::Exit, files, values};
use anyhow::{Context as _, Result, ensure};
use keelway_client::{Access, Cursor, Read, Reader, Start};
use keelway_format::{Entry, Seq, json::EntryJson};
use std::io::IsTerminal;
use std::path::PathBuf;

/// What to read, and where to keep the place.
#[derive(clap::Args)]
pub struct Source {
    /// A namespace's name or ID
    ns: String,
    /// The first entry: a number, `earliest` that is kept, `last`, or `next` for new entries only
    #[arg(long, value_name = "N", default_value = "earliest", value_parser = start)]
    from: Start,
    /// The last entry
    #[arg(long, value_name = "N")]
    to: Option<Seq>,
    /// Wait for new entries
    #[arg(long, short)]
    follow: bool,
    /// Go on from the place saved in this file, and save it after each batch
    #[arg(long, value_name = "FILE")]
    cursor: Option<PathBuf>,
    /// Read with what `keelway token` printed, or a file that holds it, in place of a key
    #[arg(long, env = "KEELWAY_TOKEN", hide_env_values = true)]
    pub token: Option<String>,
}

#[derive(clap::Args)]
#[group(id = "read")]
pub struct Args {
    #[command(flatten)]
    pub source: Source,
    /// Print only payloads, each followed by a line feed. Byte for byte, except to a terminal
    #[arg(long)]
    raw: bool,
}

pub fn start(text: &str) -> Result<Start, &'static str> {
    match text.to_ascii_lowercase().as_str() {
        "earliest" => Ok(Start::Earliest),
        "last" => Ok(Start::Last),
        "next" => Ok(Start::Next),
        number => number
            .parse()
            .map(|seq: Seq| Start::At(seq.max(1)))
            .or(Err("give a number, `earliest`, `last` or `next`")),
    }
}

impl Source {
    pub async fn open(&self, context: &Context) -> Result<Reader> {
        let ns = context.ns(&self.ns)?;
        let access = match &self.token {
            Some(text) => Access::Token(
                (values::text_or_file(text)?.parse().ok())
                    .context("--token is neither what `keelway token` printed nor a file that holds it")?,
            ),
            None => context.access()?,
        };
        let mut read = Read { access, from: self.from, to: self.to, follow: self.follow, ..Read::new(ns) };
        if let Some(path) = &self.cursor
            && let Some(text) = files::read_text_if_there(path)?.filter(|text| !text.trim().is_empty())
        {
            let cursor: Cursor = text.parse().with_context(|| format!("in {}", path.display()))?;
            ensure!(
                cursor.ns == ns,
                "{} is a place in namespace {}: use another file",
                path.display(),
                cursor.ns
            );
            read.from = Start::After(cursor);
        }
        let from_earliest = read.from == Start::Earliest;
        let mut reader = context.client()?.read(read).await?;
        if from_earliest && let trimmed @ 1.. = reader.cursor().seq {
            print::note(format_args!("Entries 1 to {trimmed} have been trimmed."));
        }
        Ok(reader)
    }

    pub fn save(&self, reader: &mut Reader) -> Result<()> {
        self.cursor.iter().try_for_each(|path| files::replace(path, format!("{}\n", reader.cursor())))
    }
}

impl Args {
    pub async fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        let mut reader = self.source.open(context).await?;
        let (to_terminal, has_cursor) = (std::io::stdout().is_terminal(), self.source.cursor.is_some());
        loop {
            if has_cursor {
                // The place must not outlast the entries before it.
                out.sync()?;
                self.source.save(&mut reader)?;
            }
            let Some(batch) = print::unless_closed(reader.next_batch()).await? else { return Ok(Exit::Done) };
            let batch = batch?;
            ensure!(
                !(has_cursor && out.is_piped()?),
                Exit::Usage.because(
                    "a pipe cannot say which entries its reader has taken, so --cursor could skip some: use \
                     `keelway pipe NS --cursor FILE --exec CMD`, or append the output to a file"
                )
            );
            for entry in &batch.entries {
                match (self.raw, entry.write.payload()) {
                    (false, _) => print_entry(out, entry)?,
                    (true, Some(payload)) if to_terminal => out.text(Escaped(payload))?,
                    (true, Some(payload)) => out.raw(payload).and_then(|()| out.raw(b"\n"))?,
                    (true, None) => {}
                }
            }
            out.flush()?;
        }
    }
}

fn print_entry(out: &mut Out, entry: &Entry) -> Result<()> {
    if out.json {
        return out.json(&EntryJson::new(entry));
    }
    let Entry { seq, time, write } = entry;
    let signer = write.signatures().next().map(|(key, _)| key).unwrap_or_default();
    let signer = format!("{:.1$}", signer.printed(), keelway_format::Printed::SHORT_CHARS);
    match write.payload() {
        Some(payload) => out.text(format_args!("{seq}  {time}  {signer}  data    {}", Escaped(payload))),
        None => out.text(format_args!("{seq}  {time}  {signer}  policy  {:#}", write.body.action)),
    }
}
