//! `keelway node ...`

use crate::Flags;
use crate::process::{Host, run_with};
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
    /// Start on an empty or damaged data folder, as a new disk that copies its data from the others
    #[arg(long)]
    new_disk: bool,
}

impl RunArgs {
    pub fn run(self, host: Host) -> Result<()> {
        run_with(self.flags.load()?, self.new_disk, host)
    }
}

/// Blocks, and makes its own runtime.
pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Run(args) => args.run(Host::default()),
    }
}
