//! `keelway node` and `keelway dev` alone, which is all that this crate's tests need.

use clap::Parser;
use std::path::PathBuf;

#[derive(Parser)]
enum Command {
    #[command(subcommand)]
    Node(keelway_node::Command),
    Dev {
        #[arg(long, global = true, env = "KEELWAY_DEV_FOLDER", default_value = "dev")]
        folder: PathBuf,
        #[arg(long, global = true)]
        json: bool,
        #[command(flatten)]
        args: keelway_devnet::Args,
    },
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Node(command) => keelway_node::run(command),
        Command::Dev { folder, json, args } => keelway_devnet::run(args, &folder, json, |_| Ok(())),
    }
}
