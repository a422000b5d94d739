//! `keelway node ...`

use crate::Flags;
use crate::process::{Host, Start, run_with};
use anyhow::Result;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Run a node until it is told to stop
    Run(Box<RunArgs>),
}

#[derive(Debug, clap::Args)]
pub struct RunArgs {
    #[command(flatten)]
    flags: Flags,
    #[command(flatten)]
    start: Start,
}

impl RunArgs {
    pub fn run(self, host: Host) -> Result<()> {
        run_with(self.flags.load()?, self.start, host)
    }
}

/// Blocks, and makes its own runtime.
pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Run(args) => args.run(Host::default()),
    }
}
