//! The top of the command tree, and the flags that every command takes.

use crate::commands::{UserCommand, operate};
use crate::home::Label;
use clap::{CommandFactory, FromArgMatches, parser::ValueSource};
use keelway_format::NsId;
use std::{path::PathBuf, time::Duration};

const AFTER_HELP: &str = "\
Start here:
  keelway dev --detach
  keelway ns create auction
  keelway write auction '{\"bid\": 100}'
  keelway read auction

Exit codes: 0 done, 1 local failure, 2 bad usage, 3 refused, 4 unknown (retry with the same --id),
5 not yet, not found or not allowed to read, 6 a proof or promise failed.";

/// A message bus run by many operators, where each namespace has its own writers, readers and order
#[derive(clap::Parser)]
#[command(name = "keelway", version, after_help = AFTER_HELP, max_term_width = 110)]
pub struct Cli {
    #[command(flatten)]
    pub global: Global,
    #[command(subcommand)]
    pub command: Command,
}

impl Cli {
    /// Parses the command line. A flag beats a variable, also where the two give a right to read in different ways.
    pub fn read() -> Self {
        let matches = Self::command().get_matches();
        let mut cli = Self::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
        if let Command::User(command) = &mut cli.command
            && let Some((source, (_, given))) = command.source().zip(matches.subcommand())
            && given.value_source("signing_key") == Some(ValueSource::CommandLine)
            && given.value_source("token") == Some(ValueSource::EnvVariable)
        {
            source.token = None;
        }
        cli
    }
}

#[derive(clap::Subcommand)]
#[allow(clippy::large_enum_variant, reason = "a process has one")]
pub enum Command {
    /// Run an auction on a throwaway network, kill its leader, and check every promise
    Demo(keelway_bench::DemoArgs),
    /// Run a network of real nodes on this machine
    Dev(keelway_devnet::Args),
    #[command(flatten)]
    User(UserCommand),
    /// Measure a workload on real nodes, and check every answer
    Bench(Box<keelway_bench::Args>),
    /// Run and operate a node
    #[command(subcommand)]
    Node(Node),
    #[command(flatten)]
    Operate(operate::Command),
}

#[derive(clap::Subcommand)]
pub enum Node {
    #[command(flatten)]
    Run(keelway_node::Command),
    #[command(flatten)]
    Operate(Box<operate::NodeCommand>),
}

// The IDs differ from the long names so that a command can have a KEY or a NODE of its own.
#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Everywhere", next_display_order = 100)]
pub struct Global {
    /// Print results as JSON, one a line
    #[arg(long, global = true, env = "KEELWAY_JSON", value_parser = clap::builder::FalseyValueParser::new())]
    pub json: bool,
    /// The local key that signs [default: the profile's]
    #[arg(id = "signing_key", long = "key", value_name = "NAME", global = true, env = "KEELWAY_KEY")]
    pub key: Option<Label>,
    /// Go through this node while it answers
    #[arg(id = "first_node", long = "node", value_name = "URL", global = true, env = "KEELWAY_NODE")]
    pub node: Option<String>,
    /// The network's ID [default: the profile's]
    #[arg(id = "network_id", long = "network", value_name = "ID", global = true, env = "KEELWAY_NETWORK")]
    pub network: Option<NsId>,
    /// How long to wait for each answer
    #[arg(long, global = true, env = "KEELWAY_TIMEOUT", default_value = "10s", value_parser = keelway_node::duration::parse)]
    pub timeout: Duration,
    /// Which network, nodes and key to use [default: the current one]
    #[arg(long, value_name = "NAME", global = true, env = "KEELWAY_PROFILE")]
    pub profile: Option<Label>,
    /// The folder for keys, profiles and the dev network [default: ~/.keelway]
    #[arg(long, value_name = "DIR", global = true, env = "KEELWAY_HOME")]
    pub home: Option<PathBuf>,
}

#[cfg(test)]
mod tests {
    use super::*;
    use clap::Subcommand;

    #[test]
    fn no_flag_collides_with_another() {
        Cli::command().debug_assert();
    }

    #[test]
    fn an_applications_help_is_free_of_the_committees_words() {
        fn check(command: &mut clap::Command) {
            let help = command.render_long_help().to_string().to_lowercase();
            for word in help.split(|c: char| !c.is_alphabetic()) {
                assert!(!["term", "tip", "prefix", "carve"].contains(&word), "{word} in:\n{help}");
            }
            command.get_subcommands_mut().for_each(check);
        }
        let mut root = Cli::command();
        root.get_subcommands_mut()
            .filter(|command| UserCommand::has_subcommand(command.get_name()))
            .for_each(check);
    }
}
