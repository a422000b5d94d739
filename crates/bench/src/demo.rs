//! `keelway demo`: a small auction with a crash and a revocation, told in a few lines.

use crate::args::Options;
use crate::report::Report;
use crate::workload::Workload;
use crate::{Ending, play, print};
use anyhow::Result;
use keelway_check::Promise;
use std::path::PathBuf;

/// The file's rate fits two cores. Each further core adds this much, up to a limit.
const BIDS_PER_CORE: f64 = 500.0;
const MOST_BIDS: f64 = 10_000.0;

#[derive(Debug, clap::Args)]
pub struct DemoArgs {
    /// Where the nodes' data goes while the demo runs [default: the temporary folder]
    #[arg(long, env = "KEELWAY_BENCH_DATA", value_name = "FOLDER")]
    data: Option<PathBuf>,
    /// Write a page of plots
    #[arg(long, value_name = "FILE.html")]
    page: Option<PathBuf>,
}

/// Blocks, and makes its own runtimes.
pub fn demo(DemoArgs { data, page }: DemoArgs, json: bool) -> Result<Ending> {
    let mut workload = Workload::parse("demo.toml".as_ref(), include_str!("demo.toml"))?;
    let cores = std::thread::available_parallelism()?.get();
    workload.writes[0].rate = (BIDS_PER_CORE * cores as f64).min(MOST_BIDS);
    if !json {
        print(&format!(
            "Starting {} node processes. {} bidders will send {} signed bids a second to one auction,\n\
             and a cheat will keep bidding through every node.\n",
            workload.network.nodes, workload.keys[0].count, workload.writes[0].rate
        ));
    }
    let report = play(&workload, &Options { data, page, ..Options::default() }, !json)?;
    print(&if json { serde_json::to_string(&report)? } else { story(&report) });
    Ok(report.ending())
}

fn story(report: &Report) -> String {
    let (bids, cheat, checked) = (&report.streams[0], &report.streams[1].outcomes, &report.checked);
    let promise = |promise: Promise, text: String| {
        let word = if checked.broken.contains_key(&format!("{promise:?}")) { "BROKEN" } else { "kept" };
        format!("  {word}  {text}")
    };
    let mut lines = vec![
        format!(
            "\n{} of {} bids were saved. Half had their receipt within {:.1} ms, and the longest wait was {:.0} ms.",
            bids.outcomes.saved, bids.outcomes.sent, bids.ack_ms.p50, bids.ack_ms.max
        ),
        format!("\nEvery answer was then checked against the log's {} entries:", checked.entries),
        promise(
            Promise::Durable,
            format!("all {} receipts name an entry that is still there, unchanged", checked.receipts),
        ),
        promise(
            Promise::OneSequence,
            format!("{} readers saw one sequence, with no gap or duplicate", report.readers[0].count),
        ),
        promise(
            Promise::Authorized,
            format!(
                "the cheat had {} bids saved before the revocation, and none of the other {}",
                cheat.saved,
                cheat.sent - cheat.saved
            ),
        ),
        promise(Promise::FinalNumbers, "no number was reused or changed when the leader died".into()),
        promise(
            Promise::HonestOutcomes,
            format!("none of the {} refused bids is in the log", checked.refusals),
        ),
    ];
    lines.extend(checked.examples.iter().chain(&report.missed).map(|line| format!("\n{line}")));
    lines.join("\n")
}
