//! Runs a range of seeds, and prints those that fail and the marks that they reached.

use clap::Parser;
use indicatif::ProgressBar;
use keelway_sim::{Detail, Sweep, run};
use std::ops::Range;
use std::process::ExitCode;
use std::time::Instant;

/// Runs Keelway's nodes and clients through seeded faults, and checks every promise.
#[derive(Parser)]
struct Args {
    /// One seed, or A..B for the seeds from A up to but not including B.
    #[arg(long, value_parser = parse_seeds, default_value = "0..1000")]
    seeds: Range<u64>,
    /// How many seeds run at once. The default is one for each core.
    #[arg(long)]
    threads: Option<usize>,
    /// Prints what happens, one seed at a time.
    #[arg(long, num_args = 0..=1, default_value = "nothing", default_missing_value = "story")]
    trace: Detail,
    /// Removes a safety rule, to measure how often random runs notice.
    #[arg(long, value_name = "RULE")]
    without: Option<String>,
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

fn main() -> ExitCode {
    let Args { seeds, threads, trace, without } = Args::parse();
    let (count, is_traced, began) = (seeds.end - seeds.start, trace != Detail::Nothing, Instant::now());
    let threads = if is_traced { 1 } else { threads.unwrap_or(0) };
    rayon::ThreadPoolBuilder::new().num_threads(threads).build_global().expect("threads can be started");

    let progress = if is_traced { ProgressBar::hidden() } else { ProgressBar::new(count) };
    let without: Option<&'static str> = without.map(|rule| &*rule.leak());
    let play = |seed| match without {
        Some(rule) => keelway_marks::without_rule(rule, || run(seed, trace)),
        None => run(seed, trace),
    };
    let sweep = Sweep::run(seeds, play, |seed, failure| {
        progress.inc(1);
        if let Some(failure) = failure {
            progress.suspend(|| println!("seed {seed} FAILED: {failure}"));
        }
    });
    progress.finish_and_clear();

    sweep.reached.iter().for_each(|(mark, seeds)| println!("reached {seeds:>9} {mark}"));
    sweep.missed().for_each(|mark| println!("not reached       {mark}"));
    println!("{}", sweep.total);
    println!("{} of {count} seeds failed, in {:.1?}", sweep.failures.len(), began.elapsed());
    if sweep.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
