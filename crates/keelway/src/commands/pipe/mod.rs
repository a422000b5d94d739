//! `keelway pipe`: feeds batches to a command, a webhook or PostgreSQL, and moves on once each is taken.

mod booking;
mod lag;
mod postgres;
mod webhook;

pub use lag::LagJson;

use super::feed::{Feed, Line};
use super::read::Source;
use crate::{context::Context, exit::Exit, print, print::Out, signals};
use anyhow::{Context as _, Result, bail, ensure};
use keelway_client::{AppBatch, Cursor, Group, Tries};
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
    #[arg(long, value_name = "NAME", conflicts_with_all = ["cursor", "from", "archive"])]
    group: Option<String>,
    /// How long the others wait before they take over from this worker, if it goes silent
    #[arg(long, default_value = "10s", value_parser = keelway_node::duration::parse, requires = "group")]
    lease: Duration,
    /// Only print the group's workers, and how far it is behind
    #[arg(long, requires = "group", conflicts_with_all = ["exec", "to", "follow"])]
    lag: bool,
    /// Only move the group to these places, each as NAMESPACE:NUMBER of the last entry to pass over, with @ERA after a recovery
    #[arg(long, value_name = "CURSOR", num_args = 1.., requires = "group", conflicts_with_all = ["exec", "to", "follow", "lag"])]
    seek: Vec<Cursor>,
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
                context.client()?.seek(group, &self.seek).await?;
                return Ok(Exit::Done);
            }
            _ => {}
        }
        let last: Option<Seq> = self.to.as_ref().and_then(|to| to.parse().ok());
        let mut sink = match (&self.exec, self.to.as_deref().filter(|_| last.is_none()), &group) {
            (.., Some(_)) if last.is_some() => {
                bail!(Exit::Usage.because("a group has no last entry: leave out --to"))
            }
            (Some(command), None, _) => Sink::Command(command.clone()),
            (None, Some(url), _) if !url.starts_with("postgres") => {
                Sink::Webhook(Webhook::new(url, context.global.timeout, self.source.follow)?)
            }
            (None, Some(url), Some(group)) => {
                let client = context.client()?;
                let database = Database::new(url, &self.table, group.id(client), context.global.timeout)?;
                return booking::run(client, group.clone(), database).await;
            }
            (None, Some(_), None) => {
                bail!(Exit::Usage.because("PostgreSQL keeps a group's places: add --group NAME"))
            }
            _ => bail!(Exit::Usage.because("give either --exec CMD or --to URL")),
        };
        let mut feed = match group {
            Some(group) => Feed::of_group(context.client()?.join(group).await?),
            None => self.source.open(context, last).await?,
        };
        let drained = sink.drain(&mut feed, &signals::defer()?, self.source.app.is_some()).await;
        feed.end(drained).await
    }

    fn group(&self, context: &Context) -> Result<Option<Group>> {
        let Some(name) = &self.group else { return Ok(None) };
        let (is_app, follow, lease) = (self.source.app.is_some(), self.source.follow, self.lease);
        Ok(Some(Group {
            is_app,
            follow,
            lease,
            on_trouble: |trouble| print::note(format_args!("warning: {trouble}")),
            ..Group::of_app(name, self.source.ns(context)?, &context.signer()?.key)
        }))
    }
}

impl Sink {
    async fn drain(&mut self, feed: &mut Feed, stop: &CancellationToken, with_ns: bool) -> Result<()> {
        while let Some(batch) = stop.run_until_cancelled(feed.next()).await.transpose()?.flatten() {
            let is_owed = || batch.claim.is_none_or(|claim| feed.holds(claim));
            self.take(&batch, with_ns, stop, is_owed).await.with_context(|| {
                let (first, last) = (batch.entries[0].seq, batch.entries[batch.entries.len() - 1].seq);
                let entries = if with_ns {
                    format!("{} entries", batch.entries.len())
                } else {
                    format!("entries {first} to {last}")
                };
                format!("the place has not moved past {entries}")
            })?;
        }
        Ok(())
    }

    async fn take(
        &mut self,
        batch: &AppBatch,
        with_ns: bool,
        stop: &CancellationToken,
        is_owed: impl Fn() -> bool,
    ) -> Result<()> {
        let fence = batch.claim.map(|claim| claim.fence);
        match self {
            Self::Command(command) => {
                let status = run(command, fence, &Line::all(batch, with_ns))
                    .await
                    .context("cannot run the command")?;
                ensure!(status.success(), "the command ended with {status}");
                Ok(())
            }
            Self::Webhook(webhook) => webhook.post(fence, Line::all(batch, true).into(), stop, is_owed).await,
        }
    }
}

/// Says what stands in a sink's way, and waits for the next try. It fails if there is none.
async fn pause(
    tries: &mut Tries,
    trouble: anyhow::Error,
    asked: Duration,
    stop: &CancellationToken,
) -> Result<()> {
    let Some(pause) = tries.next_pause(asked).filter(|_| !stop.is_cancelled()) else { return Err(trouble) };
    print::note(format_args!("{trouble}. Trying again in {:.1} s.", pause.as_secs_f64()));
    stop.run_until_cancelled(tokio::time::sleep(pause)).await.ok_or(trouble)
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
