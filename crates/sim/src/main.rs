//! Runs a range of seeds, and prints those that fail and the marks that they reached.

use anyhow::Context;
use clap::Parser;
use indicatif::ProgressBar;
use keelway_sim::{Detail, Line, Sweep, Tally, run, run_restores};
use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Instant;

/// Progress is printed, and added to a tally, after so many seeds.
const SEEDS_PER_LINE: u64 = 20_000;

/// Runs Keelway's nodes and clients through seeded faults, and checks every promise.
#[derive(Parser)]
struct Args {
    /// One seed, or A..B for the seeds from A up to but not including B. The default is 0..1000.
    #[arg(long, value_parser = parse_seeds)]
    seeds: Option<Range<u64>>,
    /// Plays an operator who backs up and restores, in place of a storm.
    #[arg(long, conflicts_with = "tally")]
    restores: bool,
    /// How many seeds run at once. The default is one for each core.
    #[arg(long)]
    threads: Option<usize>,
    /// Prints what happens, one seed at a time.
    #[arg(long, num_args = 0..=1, default_value = "nothing", default_missing_value = "story")]
    trace: Detail,
    /// Removes a safety rule, to measure how often random runs notice.
    #[arg(long, value_name = "RULE")]
    without: Option<String>,
    /// Adds each finished range to this file, and reports on all that it holds. With no seeds it only reports.
    #[arg(long, value_name = "FILE", conflicts_with = "without")]
    tally: Option<PathBuf>,
    /// What to call this build in the report, such as its commit.
    #[arg(long, value_name = "NAME", default_value = "this build")]
    build: String,
}

fn parse_seeds(text: &str) -> Result<Range<u64>, &'static str> {
    let number = |text: &str| {
        text.parse::<u64>().map_err(|_| "write one seed, such as 7, or a range, such as 0..1000")
    };
    let seeds = match text.split_once("..") {
        Some((from, to)) => number(from)?..number(to)?,
        None => number(text)?..number(text)?.saturating_add(1),
    };
    if seeds.is_empty() { Err("the range is empty: its end must be above its start") } else { Ok(seeds) }
}

fn main() -> anyhow::Result<ExitCode> {
    let Args { seeds, restores, threads, trace, without, tally, build } = Args::parse();
    let seeds = seeds.unwrap_or(if tally.is_some() { 0..0 } else { 0..1000 });
    let is_traced = trace != Detail::Nothing;
    let threads = if is_traced { 1 } else { threads.unwrap_or(0) };
    rayon::ThreadPoolBuilder::new().num_threads(threads).build_global()?;

    let progress = if is_traced { ProgressBar::hidden() } else { ProgressBar::new(seeds.end - seeds.start) };
    let without: Option<&'static str> = without.map(|rule| &*rule.leak());
    let run = if restores { run_restores } else { run };
    let play = |seed| match without {
        Some(rule) => keelway_marks::without_rule(rule, || run(seed, trace)),
        None => run(seed, trace),
    };
    let mut lines = Vec::new();
    for start in seeds.clone().step_by(SEEDS_PER_LINE as usize) {
        let (part, began) = (start..seeds.end.min(start.saturating_add(SEEDS_PER_LINE)), Instant::now());
        let sweep = Sweep::run(part.clone(), play, |seed, failure| {
            progress.inc(1);
            if let Some(failure) = failure {
                progress.suspend(|| println!("seed {seed} FAILED: {failure}"));
            }
        });
        progress.suspend(|| println!("seeds {part:?} took {:.1?}: {}", began.elapsed(), sweep.total));
        let line = Line::new(&build, part, &sweep);
        if let Some(path) = &tally {
            line.append_to(path).with_context(|| format!("cannot add to {}", path.display()))?;
        }
        lines.push(line);
    }
    progress.finish_and_clear();

    if let Some(path) = &tally {
        lines = Line::read_all(path).with_context(|| format!("cannot read {} as a tally", path.display()))?;
    }
    let tally = Tally(lines);
    println!("{tally}");
    Ok(if tally.failed() == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
