//! `keelway pipe`.

use super::read::Source;
use crate::{context::Context, exit::Exit, print};
use anyhow::{Context as _, Result, ensure};
use keelway_format::json::EntryJson;
use std::io::ErrorKind;
use std::process::{ExitStatus, Stdio};
use tokio::io::AsyncWriteExt;

#[derive(clap::Args)]
#[group(id = "pipe")]
pub struct Args {
    #[command(flatten)]
    pub source: Source,
    /// A shell command, which gets each batch as the lines of `read --json`, and exits with 0 once it has dealt with them
    #[arg(long, value_name = "CMD")]
    exec: String,
}

impl Args {
    pub async fn run(self, context: &Context) -> Result<Exit> {
        let mut reader = self.source.open(context).await?;
        loop {
            self.source.save(&mut reader)?;
            let Some(batch) = reader.next_batch().await else { return Ok(Exit::Done) };
            let entries = batch?.entries;
            let (Some(first), Some(last)) = (entries.first(), entries.last()) else { continue };
            let mut lines = Vec::new();
            entries.iter().try_for_each(|entry| print::json_line(&mut lines, &EntryJson::new(entry)))?;
            let status = feed(&self.exec, &lines).await.context("cannot run the command")?;
            ensure!(
                status.success(),
                "the command ended with {status} on entries {} to {}. The place has not moved past them",
                first.seq,
                last.seq
            );
        }
    }
}

async fn feed(command: &str, input: &[u8]) -> std::io::Result<ExitStatus> {
    let mut child = tokio::process::Command::new("sh").args(["-c", command]).stdin(Stdio::piped()).spawn()?;
    let mut stdin = child.stdin.take().expect("it was asked for");
    match stdin.write_all(input).await {
        // A command may stop reading early. Only its exit says what it has taken.
        Err(error) if error.kind() != ErrorKind::BrokenPipe => return Err(error),
        _ => drop(stdin),
    }
    child.wait().await
}
