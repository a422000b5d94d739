//! `keelway export`, and `read --export`.

use super::operate::backup;
use super::{proof, read::First};
use crate::{context::Context, exit::Exit, files, files::Output, print, print::Out, values};
use anyhow::{Result, bail};
use keelway_client::{Point, Start};
use keelway_format::{Entry, Era, NsId, Seq};
use keelway_log::audit::{self, Report};
use serde_json::json;
use std::io::{Seek, Write};
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
#[group(id = "export")]
pub struct Args {
    /// A namespace's name or ID
    ns: String,
    /// Where to save it
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// The first entry [default: the earliest that is kept]
    #[arg(long, value_name = "N")]
    from: Option<Point>,
    /// The last entry
    #[arg(long, value_name = "M")]
    to: Option<Point>,
    /// Replace that file if it exists
    #[arg(long)]
    replace: bool,
    /// Take it from a file that `node backup` saved, and ask no node
    #[arg(long, value_name = "FILE", conflicts_with_all = ["from", "to"])]
    backup: Option<PathBuf>,
}

impl Args {
    pub async fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        let (ns, network) = (context.ns(&self.ns)?, context.network()?);
        let mut output = Output::open_large(&self.out, self.replace)?;
        let (first, last) = match &self.backup {
            Some(file) => {
                backup::export(network, file, ns, &output).map(|saved| (saved.first, saved.last))?
            }
            None => self.fetch(context, ns, &mut output).await?,
        };
        output.finish()?;
        let text = format!("saved {} in {}", proof::span(first, last), self.out.display());
        out.result(&json!({"ns": ns, "network": network, "first_seq": first, "last_seq": last}), text)?;
        Ok(Exit::Done)
    }

    /// Returns the numbers of the first entry and the last.
    async fn fetch(&self, context: &Context, ns: NsId, output: &mut Output) -> Result<(Seq, Seq)> {
        let (from, to) = (context.number(ns, self.from).await?, context.number(ns, self.to).await?);
        let mut export = context.client()?.export(ns, context.access()?, from, to).await?;
        let bar = print::progress(export.last + 1 - export.first, proof::BAR)?;
        while let Some(part) = export.next_part().await? {
            output.file.write_all(&part)?;
            bar.set_position(export.done);
        }
        Ok((export.first, export.last))
    }
}

/// Checks the whole file before it shows any entry.
pub fn read(
    context: &Context,
    path: &Path,
    from: First,
    to: Option<Point>,
    mut show: impl FnMut(&[(Entry, Era)]) -> Result<()>,
) -> Result<Exit> {
    let (network, mut file) = (proof::trusted_network(context)?, files::open(path)?);
    let Report::Export(summary) =
        proof::check_with_bar(network, &mut file)?.map_err(|error| proof::unsound(path, error))?
    else {
        bail!(
            Exit::Usage
                .because(format_args!("{} is not an export: `keelway verify` shows it", path.display()))
        );
    };
    let (ns, era) = (summary.head.ns, summary.era);
    let to = to.map(|to| values::number_in(to, ns, era, &summary.resumed)).transpose()?;
    let since = from.since();
    let from = match from {
        First::Since(_) => Start::Earliest,
        First::Plain(start) => start,
        First::InEra(seq, of) => {
            Start::At(values::number_in(Point::Number { seq, era: Some(of) }, ns, era, &summary.resumed)?)
        }
    };
    let first = match from {
        Start::Earliest => summary.first,
        Start::Last => summary.last,
        Start::LastData => {
            file.rewind()?;
            audit::pages(network, &mut file)?.try_fold(Seq::MAX, |last, page| {
                let is_it =
                    |entry: &&Entry| entry.write.payload().is_some() && entry.seq <= to.unwrap_or(Seq::MAX);
                anyhow::Ok(page?.iter().rfind(is_it).map_or(last, |entry| entry.seq))
            })?
        }
        Start::At(seq) if seq >= summary.first => seq,
        Start::At(_) => {
            bail!(Exit::NotYet.because(format_args!("the export starts at entry {}", summary.first)))
        }
        _ => bail!(
            Exit::Usage
                .because("in an export, --from is a number, `earliest`, `last`, `last-data` or a time")
        ),
    };
    if summary.first > 1 || summary.last < summary.head.size {
        print::note(format_args!(
            "The export holds entries {} to {} of {}.",
            summary.first, summary.last, summary.head.size
        ));
    }
    let with_era = |entry: Entry| {
        let era = values::written_in(&summary.resumed, entry.seq);
        (entry, era)
    };
    file.rewind()?;
    for page in audit::pages(network, file)? {
        let mut entries = page?;
        entries.retain(|entry| {
            (first..=to.unwrap_or(Seq::MAX)).contains(&entry.seq) && Some(entry.time) >= since
        });
        show(&Vec::from_iter(entries.into_iter().map(with_era)))?;
    }
    Ok(Exit::Done)
}
