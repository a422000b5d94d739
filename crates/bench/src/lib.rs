//! Open-loop workloads against real node processes, with faults, and with every answer checked.
//!
//! There is one engine. A workload file, `bench auction` and the demo are three ways to state a
//! [`workload::Workload`], and [`run::run`] plays it. A wait counts from the write's intended send
//! time, and one that never ends counts as infinite. A run that breaks a promise has no speed.

mod args;
mod bulk;
mod cast;
mod cluster;
mod demo;
mod faults;
mod hecklers;
mod leaders;
mod links;
mod net;
mod parts;
mod plan;
mod progress;
mod readers;
mod replicas;
mod report;
mod run;
mod schedule;
mod setup;
mod stages;
mod tally;
mod time;
mod traffic;
mod usage;
mod verify;
mod waits;
mod workload;
mod writers;

pub use args::Args;
pub use demo::{DemoArgs, demo};

use anyhow::{Context, Result, bail, ensure};
use args::{Command, Options};
use keelway_format::NsId;
use progress::Progress;
use report::Report;
use std::io::{BufReader, Read, Write};
use std::path::Path;
use tally::Verdict;
use workload::Workload;

const DEFAULT_AUCTION_S: f64 = 30.0;

/// How a run ended, if it could be run at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    Kept,
    /// The promises held, but a write went unsaved, a reader fell short, a node stopped or a fault failed.
    Missed,
    /// A promise was broken.
    Broken,
}

/// Runs `keelway bench`, and prints its report. It blocks, and makes its own runtimes.
/// `network` is the ID that the nodes of `--url` must have.
pub fn run(Args { command, options }: Args, network: Option<NsId>, json: bool) -> Result<Ending> {
    let options = Options { network, ..options };
    let mut workload = match (command, &options.file) {
        (Some(Command::FaultyNode(args)), _) => return faults::host::run_node(args).map(|()| Ending::Kept),
        (Some(Command::Links), _) => return links::serve().map(|()| Ending::Kept),
        (Some(Command::Check { saved }), None) => return check(&saved, json),
        (Some(Command::Auction(auction)), None) => {
            auction.workload(options.seconds.unwrap_or(DEFAULT_AUCTION_S))?
        }
        (None, Some(file)) => Workload::read(file)?,
        _ => bail!("name one thing to run: `auction`, or a workload file"),
    };
    workload.validate()?;
    if let Some(factor) = options.scale {
        ensure!(factor > 0.0 && factor <= 100.0, "--scale must be above 0 and at most 100");
        workload.scale(factor);
    }
    options.seconds.inspect(|seconds| workload.stretch(*seconds));
    workload.validate()?;
    let report = play(&workload, &options, false)?;
    if options.part.is_none_or(parts::Part::is_first) {
        print(&if json { serde_json::to_string(&report)? } else { report.to_string() });
    }
    Ok(report.ending())
}

fn play(workload: &Workload, options: &Options, narrate: bool) -> Result<Report> {
    options.page.iter().try_for_each(|path| reserve(path, report::PAGE_START.as_bytes()))?;
    options.record.iter().try_for_each(|path| reserve(path, &keelway_check::ARCHIVE_MAGIC))?;
    let progress = Progress::new(narrate, options.stages);
    let report = run::run(workload, options, &progress);
    progress.finish();
    if let (Ok(report), Some(path)) = (&report, &options.page) {
        std::fs::write(path, report.page()).with_context(|| format!("cannot write {}", path.display()))?;
    }
    report
}

/// Fails before the run if its output could not be written, or would replace a file that does not begin with `start`.
fn reserve(path: &Path, start: &[u8]) -> Result<()> {
    let file = std::fs::File::options().read(true).append(true).create(true).open(path);
    let (file, mut found) = (file.with_context(|| format!("cannot write {}", path.display()))?, Vec::new());
    file.take(start.len() as u64).read_to_end(&mut found)?;
    ensure!(start.starts_with(&found), "{} is not from an earlier run: choose another name", path.display());
    Ok(())
}

fn check(path: &Path, json: bool) -> Result<Ending> {
    let read = || keelway_check::check_archive(BufReader::new(std::fs::File::open(path)?));
    let verdict = Verdict::from(read().with_context(|| format!("cannot check {}", path.display()))?);
    print(&if json { serde_json::to_string(&verdict)? } else { verdict.to_string() });
    Ok(if verdict.violations == 0 { Ending::Kept } else { Ending::Broken })
}

/// A closed pipe is no error: the run still has to clean up.
fn print(text: &str) {
    _ = writeln!(std::io::stdout(), "{text}");
}

/// At most half of the cores, which leaves the rest to the nodes however busy the clients are. Threads
/// with little to do are the ones that a scheduler stacks, and their waits would be charged to the network.
fn runtime(name: &str, wanted_threads: usize) -> Result<tokio::runtime::Runtime> {
    let threads = std::thread::available_parallelism()?.get().div_ceil(2).min(wanted_threads.max(2));
    Ok(tokio::runtime::Builder::new_multi_thread()
        .thread_name(name)
        .worker_threads(threads)
        .enable_all()
        .build()?)
}
