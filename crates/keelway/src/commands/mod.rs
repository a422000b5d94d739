//! The commands of those who use a network, as against those who run one.

mod app;
mod archive;
mod catalog;
mod change;
mod closing;
mod create;
mod export;
mod fate;
mod feed;
mod key;
mod limits;
mod lines;
mod ns;
pub mod operate;
mod pipe;
mod profile;
mod proof;
mod proposal;
mod proxy;
mod read;
mod repeats;
mod resume;
mod revocable;
mod rights;
mod rotate;
mod steps;
mod sweep;
pub mod ticket;
mod usage;
mod withdraw;
mod write;

pub use profile::dev;

use crate::{args::Cli, context::Context, exit::Exit, print::Out};
use anyhow::Result;
use clap::CommandFactory;

#[derive(clap::Subcommand)]
pub enum UserCommand {
    /// Make and list local keys
    #[command(subcommand)]
    Key(key::Command),
    /// Create, inspect and change namespaces
    #[command(subcommand)]
    Ns(ns::Command),
    /// Write data, and wait until a majority has it on disk
    Write(write::Args),
    /// Print a namespace's entries in order
    Read(read::Args),
    /// Feed entries to a command, a webhook or PostgreSQL, alone or in a group of workers
    Pipe(pipe::Args),
    /// Give keys a role in a namespace
    Grant(rights::Grant),
    /// Take roles from keys, which can be granted again. An open or public namespace still lets them in
    Withdraw(withdraw::Withdraw),
    /// Give up this key's own roles in a namespace
    Leave(withdraw::Leave),
    /// Bar keys from a namespace, for ever
    Revoke(rights::Revoke),
    /// Sign, offline, invitations that let keys write
    Invite(rights::Invite),
    /// Sign, offline, a short-lived token that lets its bearer read
    Token(rights::Token),
    /// Issue or use a ticket, which a key needs to create namespaces
    #[command(subcommand)]
    Ticket(ticket::Command),
    /// Add up what a ticket's key has stored, written and read over the whole network
    Usage(usage::Args),
    /// Work on all of an app's namespaces, which its catalog lists
    #[command(subcommand)]
    App(app::Command),
    /// Add an owner's signature to a proposed change or a recovery plan, offline
    Sign(proposal::Sign),
    /// Send a proposed change that enough owners have signed
    Submit(proposal::Submit),
    /// Save a namespace, or a range of it, with its proofs
    Export(export::Args),
    /// Keep a namespace's history in a folder or in S3, and trim the live log behind it
    Archive(archive::Args),
    /// Check an export, a receipt, a backup or evidence of a fork, offline
    Verify(proof::Verify),
    /// Say whether a key may write at a number, from the policy entries alone
    MayWrite(proof::MayWrite),
    /// Say what became of a write, from its ID
    Fate(fate::Args),
    /// Serve a whole client over plain HTTP on loopback, for any language
    Proxy(proxy::Args),
    /// Choose which network, nodes and key to use
    #[command(subcommand)]
    Profile(profile::Command),
    /// Print a shell's completion script
    Completions { shell: clap_complete::Shell },
}

impl UserCommand {
    pub fn source(&mut self) -> Option<&mut read::Source> {
        match self {
            Self::Read(args) => Some(&mut args.source),
            Self::Pipe(args) => Some(&mut args.source),
            _ => None,
        }
    }

    pub async fn run(self, context: &std::sync::Arc<Context>, out: &mut Out) -> Result<Exit> {
        match self {
            Self::Key(command) => command.run(context, out),
            Self::Ns(command) => command.run(context, out).await,
            Self::Write(args) => args.run(context, out).await,
            Self::Pipe(args) => args.run(context, out).await,
            Self::Read(args) => args.run(context, out).await,
            Self::Grant(args) => args.run(context, out).await,
            Self::Withdraw(args) => args.run(context, out).await,
            Self::Leave(args) => args.run(context, out).await,
            Self::Revoke(args) => args.run(context, out).await,
            Self::Invite(args) => args.run(context, out).await,
            Self::Token(args) => args.run(context, out),
            Self::Ticket(command) => command.run(context, out).await,
            Self::Usage(args) => args.run(context, out).await,
            Self::App(command) => command.run(context, out).await,
            Self::Sign(args) => args.run(context, out),
            Self::Submit(args) => args.run(context, out).await,
            Self::Export(args) => args.run(context, out).await,
            Self::Archive(args) => args.run(context, out).await,
            Self::Verify(args) => args.run(context, out),
            Self::MayWrite(args) => args.run(context, out).await,
            Self::Fate(args) => args.run(context, out).await,
            Self::Proxy(args) => args.run(context, out).await,
            Self::Profile(command) => command.run(context, out),
            Self::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut Cli::command(), "keelway", &mut script);
                out.raw(&script).map(|()| Exit::Done)
            }
        }
    }
}
