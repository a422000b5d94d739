//! The log goes to standard error through a thread of its own, since whatever reads it may stall.
//!
//! Lines that find the queue full are dropped and counted. No other thread ever waits for long.

use crate::config;
use anyhow::{Context, Result, ensure};
use std::io::{self, IsTerminal, Write};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::{Layer, layer::SubscriberExt, util::SubscriberInitExt};

const QUEUED_LINES: usize = 16_384;
/// How long a process that is ending waits for its last lines to be taken.
const FLUSH_PATIENCE: Duration = Duration::from_millis(500);

static QUEUE: OnceLock<SyncSender<Item>> = OnceLock::new();
static DROPPED: AtomicU64 = AtomicU64::new(0);

enum Item {
    Line(Vec<u8>),
    /// It is dropped once all that came before it is written.
    Mark(SyncSender<()>),
}

/// The subscriber writes each line whole.
struct Queued;

impl Write for Queued {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        say(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The library takes a mistyped level for a module's name, and then logs nothing.
pub(crate) fn levels(log: &config::Log) -> Result<Targets> {
    let is_module = |part: &str| part.contains(['=', ':']) || part.starts_with("keelway");
    ensure!(
        log.level.split(',').all(|part| is_module(part) || part.parse::<LevelFilter>().is_ok()),
        "log.level is {:?}: write error, warn, info, debug or trace, or MODULE=LEVEL",
        log.level
    );
    log.level.parse().with_context(|| format!("log.level is {:?}", log.level))
}

pub fn start(log: &config::Log) -> Result<()> {
    let levels = levels(log).unwrap_or_else(|slip| {
        say(format!("warning: {slip:#}. The node logs at info meanwhile\n"));
        Targets::new().with_default(LevelFilter::INFO)
    });
    let (queue, items) = sync_channel(QUEUED_LINES);
    std::thread::Builder::new().name("log".into()).spawn(|| write_out(items))?;
    QUEUE.get_or_init(|| queue);
    let lines = tracing_subscriber::fmt::layer().with_writer(|| Queued);
    let lines =
        if log.json { lines.json().boxed() } else { lines.with_ansi(io::stderr().is_terminal()).boxed() };
    let quiet_index =
        levels.with_targets([("fjall", tracing::Level::WARN), ("lsm_tree", tracing::Level::WARN)]);
    Ok(tracing_subscriber::registry().with(lines).with(quiet_index).try_init()?)
}

fn write_out(items: Receiver<Item>) {
    for item in items {
        match item {
            Item::Line(line) => _ = io::stderr().write_all(&line),
            Item::Mark(mark) => drop(mark),
        }
        if let lines @ 1.. = DROPPED.swap(0, Relaxed) {
            tracing::warn!(lines, "the log was not being read, and lost lines");
        }
    }
}

/// Adds text as it is. In a process that runs no node, it is written at once.
pub fn say(text: impl Into<Vec<u8>>) {
    let Some(queue) = QUEUE.get() else { return drop(io::stderr().write_all(&text.into())) };
    if queue.try_send(Item::Line(text.into())).is_err() {
        DROPPED.fetch_add(1, Relaxed);
    }
}

/// Waits briefly for the lines so far to be written.
pub fn flush() {
    let (mark, passed) = sync_channel(0);
    if QUEUE.get().is_some_and(|queue| queue.try_send(Item::Mark(mark)).is_ok()) {
        _ = passed.recv_timeout(FLUSH_PATIENCE);
    }
}

/// Ends the process after its last lines.
pub fn exit(code: i32) -> ! {
    flush();
    std::process::exit(code)
}
