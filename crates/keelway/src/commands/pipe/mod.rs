//! `keelway pipe`: feeds batches to a command, a webhook or PostgreSQL, and moves on once each is taken.

mod blame;
mod booking;
mod hosts;
mod lag;
mod postgres;
mod webhook;

pub use lag::LagJson;

use super::feed::{Feed, Line};
use super::read::{First, Source};
use crate::outage::{Outage, Patience};
use crate::{context::Context, exit::Exit, print, print::Out, signals};
use anyhow::{Context as _, Result, bail};
use blame::{Blame, Rejection};
use keelway_client::{AppBatch, Cursor, Group, Start};
use keelway_format::Seq;
use postgres::Database;
use rustix::fs::{MemfdFlags, memfd_create};
use std::time::Duration;
use std::{fs::File, os::unix::fs::FileExt, process::ExitStatus, process::Stdio};
use tokio::process::Command;
use tokio_util::sync::CancellationToken;
use webhook::Webhook;

/// Ends its own process group once its input closes, which happens however `pipe` ends. A command that ran on could
/// apply its batch after the next run's.
const WARDEN: &str = "trap '' TERM HUP; read -r line; kill -TERM 0; sleep 1; kill -KILL 0";

/// The shell's codes for a command that it cannot run, and `EX_TEMPFAIL`.
const CANNOT_RUN: [i32; 2] = [126, 127];
const TRY_AGAIN: i32 = 75;

#[derive(clap::Args)]
#[group(id = "pipe")]
pub struct Args {
    #[command(flatten)]
    pub source: Source,
    /// A shell command, which gets each batch as the lines of `read --json`, and exits with 0 once it has dealt with them
    #[arg(long, value_name = "CMD", value_parser = command)]
    exec: Option<String>,
    /// An http:// or https:// URL to post those lines to, or a postgres:// URL. A number is the last entry
    #[arg(long, value_name = "URL|N")]
    to: Option<String>,
    /// The table that PostgreSQL gets the entries in
    #[arg(long, value_name = "NAME", default_value = "keelway_entries", requires = "to")]
    table: String,
    /// Share the namespaces with this group's other workers, and keep the places there
    #[arg(long, value_name = "NAME", conflicts_with_all = ["cursor", "archive"])]
    group: Option<String>,
    /// How long the others wait before they take over from this worker, if it goes silent
    #[arg(long, default_value = "10s", value_parser = keelway_node::duration::parse, requires = "group")]
    lease: Duration,
    /// How often the sink may reject one entry, before that is a dead letter or is reported
    #[arg(long, value_name = "N", default_value_t = Group::DEFAULT_TRIES, requires = "group")]
    tries: u32,
    /// Record such an entry in this namespace, and go on after it. Otherwise it holds up its own namespace
    #[arg(long, value_name = "NS", requires = "group")]
    dead_letter: Option<String>,
    /// Go on where a trim has passed the group's place, and tell the sink what it has missed
    #[arg(long, requires = "group")]
    skip_trimmed: bool,
    /// Tell the sink of each namespace that has closed, after its last data
    #[arg(long, requires = "group")]
    closes: bool,
    /// Only print the group's workers, and how far it is behind
    #[arg(long, requires = "group", conflicts_with_all = ["exec", "to", "follow"])]
    lag: bool,
    /// Only move the group to these places, each as NAMESPACE:NUMBER of the last entry to pass over, with @ERA after a recovery
    #[arg(long, value_name = "CURSOR", num_args = 1.., requires = "group", conflicts_with_all = ["exec", "to", "follow", "lag"])]
    seek: Vec<Cursor>,
    /// Let --seek create the group, which then begins at those places
    #[arg(long, requires = "seek")]
    new: bool,
}

enum Sink {
    Command(String),
    Webhook(Webhook),
}

impl Args {
    pub async fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        let group = self.group(context)?;
        match &group {
            Some(group) if self.lag => return lag::show(context, group, out).await,
            Some(group) if !self.seek.is_empty() => {
                let client = context.client()?;
                if !self.new && client.head(group.id(client), context.access()?).await?.item.size == 0 {
                    bail!(Exit::NotYet.because(
                        "this key has no group of that name there: check --group, --app and --key, or add --new to begin one"
                    ));
                }
                client.seek(group, &self.seek).await?;
                return Ok(Exit::Done);
            }
            _ => {}
        }
        let last: Option<Seq> = self.to.as_ref().and_then(|to| to.parse().ok());
        let (follow, timeout, sieves) =
            (self.source.follow, context.global.timeout, group.as_ref().is_some_and(blame::sieves));
        let mut sink = match (&self.exec, self.to.as_deref().filter(|_| last.is_none()), &group) {
            (.., Some(_)) if last.is_some() => {
                bail!(Exit::Usage.because("a group has no last entry: leave out --to"))
            }
            (Some(command), None, _) => Sink::Command(command.clone()),
            (None, Some(url), _) if !url.starts_with("postgres") => {
                // Without either, a webhook that is down would end the worker before its time-out.
                let rejects_with_500 = sieves && (follow || self.dead_letter.is_some());
                Sink::Webhook(Webhook::new(url, timeout, sieves, rejects_with_500)?)
            }
            (None, Some(url), Some(group)) => {
                let client = context.client()?;
                let database = Database::new(
                    url,
                    &self.table,
                    group.id(client),
                    self.closes || self.skip_trimmed,
                    timeout,
                )?;
                return booking::run(client, group.clone(), &database).await;
            }
            (None, Some(_), None) => {
                bail!(Exit::Usage.because("PostgreSQL keeps a group's places: add --group NAME"))
            }
            _ => bail!(Exit::Usage.because("give either --exec CMD or --to URL")),
        };
        let mut feed = match group {
            Some(group) => Feed::of_group(context.client()?.join(group).await?),
            None => self.source.open(context, last, None).await?,
        };
        let stop = signals::defer()?;
        let patience = Patience::new(follow, timeout, stop.clone());
        let drained = sink.drain(&mut feed, &stop, &patience, self.source.app.is_some(), sieves).await;
        feed.end(drained).await
    }

    fn group(&self, context: &Context) -> Result<Option<Group>> {
        let Some(name) = &self.group else { return Ok(None) };
        let (is_app, follow, lease) = (self.source.app.is_some(), self.source.follow, self.lease);
        // The group refuses any other start.
        let from = if let First::Plain(start) = self.source.from { start } else { Start::Last };
        Ok(Some(Group {
            from,
            tries: self.tries,
            dead_letter: self.dead_letter.as_ref().map(|ns| context.ns(ns)).transpose()?,
            skip_trimmed: self.skip_trimmed,
            closes: self.closes,
            is_app,
            follow,
            lease,
            on_trouble: |trouble| print::note(format_args!("warning: {trouble}")),
            ..Group::of_app(name, self.source.ns(context)?, &context.signer()?.key)
        }))
    }
}

impl Sink {
    async fn drain(
        &mut self,
        feed: &mut Feed,
        stop: &CancellationToken,
        patience: &Patience,
        with_ns: bool,
        sieves: bool,
    ) -> Result<()> {
        let mut blame = Blame::new(sieves);
        while let Some(batch) = stop.run_until_cancelled(feed.next()).await.transpose()?.flatten() {
            let taken = self.take(feed, &batch, with_ns, patience).await;
            let settled = if stop.is_cancelled() { taken } else { blame.settle(feed, &batch, taken) };
            settled.with_context(|| {
                let entries = match (batch.entries.first(), batch.entries.last()) {
                    (Some(first), Some(last)) if !with_ns => format!("entries {} to {}", first.seq, last.seq),
                    _ => format!("{} entries", batch.entries.len()),
                };
                format!("the place has not moved past {entries}")
            })?;
        }
        Ok(())
    }

    /// Hands over all of a batch, or as much as it gets through while the worker holds its claim.
    async fn take(
        &mut self,
        feed: &Feed,
        batch: &AppBatch,
        with_ns: bool,
        patience: &Patience,
    ) -> Result<()> {
        let is_owed = || batch.claim.is_none_or(|claim| feed.holds(claim));
        let fence = batch.claim.map(|claim| claim.fence);
        match self {
            Self::Command(command) => {
                let (lines, mut has_run) = (Line::all(batch, with_ns), false);
                let step = async || {
                    if std::mem::replace(&mut has_run, true) && !is_owed() {
                        return Ok(());
                    }
                    let status = run(command, fence, &lines).await.context("cannot run the command")?;
                    let trouble = format!("the command ended with {status}");
                    match status.code() {
                        Some(0) => Ok(()),
                        Some(TRY_AGAIN) if fence.is_some() => {
                            feed.spare();
                            Err(Outage::error(trouble))
                        }
                        Some(code) if CANNOT_RUN.contains(&code) => bail!(trouble),
                        _ => bail!(Rejection::sure(trouble)),
                    }
                };
                patience.outlast(step).await
            }
            Self::Webhook(webhook) => {
                feed.spare();
                webhook.post(fence, Line::with_cuts(batch, true), patience, is_owed).await
            }
        }
    }
}

/// The input is a file in memory, which is whole before the command starts. A pipe would end in mid-line if this
/// process were killed.
async fn run(command: &str, fence: Option<u64>, input: &[u8]) -> std::io::Result<ExitStatus> {
    let lines = File::from(memfd_create("entries", MemfdFlags::CLOEXEC)?);
    lines.write_all_at(input, 0)?;
    // A terminal sends Ctrl-C to a whole process group, so the command gets its own.
    let mut warden = Command::new("sh");
    warden.args(["-c", WARDEN]).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
    let mut warden = warden.process_group(0).spawn()?;
    let mut shell = Command::new("sh");
    shell.args(["-c", command]).envs(fence.map(|fence| ("KEELWAY_FENCE", fence.to_string())));
    let status = shell.stdin(lines).process_group(warden.id().map_or(0, u32::cast_signed)).status().await;
    warden.kill().await?;
    status
}

/// The shell takes an empty command for one that has succeeded.
fn command(text: &str) -> Result<String, &'static str> {
    (!text.trim().is_empty()).then(|| text.into()).ok_or("the command is empty, and would take no entry")
}
