//! `keelway node`, apart from `run`.

use super::{http, status};
use crate::{context::Context, exit::Exit, print, print::Out};
use anyhow::{Context as _, Result, ensure};
use bytesize::ByteSize;
use keelway_format::{Operator, SecretKey};
use keelway_node::{AppStatus, Config, Flags, keyfile};
use keelway_ops::{AdminPort, Card, doctor, roster};
use keelway_ops::{stop, survey};
use keelway_roster::Standing;
use serde_json::json;
use std::{path::PathBuf, time::Duration};

const GLANCE: Duration = Duration::from_millis(250);
const NO_ADMIN: &str = "cannot reach the node: start it, or name its settings with --config";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a node's settings, key, data folder and public card. Run it again to change them
    Init(Init),
    /// Put nodes in the roster, or change their names, sites and addresses, as their operator
    Add {
        /// What `node init` made
        #[arg(value_name = "CARD", required = true)]
        cards: Vec<PathBuf>,
    },
    /// Move all of a node's seats to other nodes, as its operator. It goes on serving clients
    Drain {
        #[command(flatten)]
        target: Target,
        /// Let it take seats again
        #[arg(long, conflicts_with = "wait")]
        undo: bool,
    },
    /// Drain a node for ever, and shut it out once it holds no seat
    Retire(Target),
    /// Say whether every committee would keep its quorum without these nodes
    OkToStop {
        #[arg(value_name = "NODE", required = true)]
        nodes: Vec<String>,
        /// The settings of a node whose key signs, if no local key is an operator's [default: node.toml]
        #[arg(long, value_name = "FILE", env = "KEELWAY_NODE_CONFIG")]
        config: Option<PathBuf>,
    },
    /// Replace this running node's key, as its operator. It restarts, and keeps its seats and its data
    RotateKey(Flags),
    /// Give your word that this node's disk was never restored from a copy, so that it counts at once
    Vouch(Flags),
    /// Disable a stopped node's data folder before you copy it to another disk or host. Start the copy with --arrive
    Depart(Flags),
    /// Save this node's entries with their proofs, while it runs or from its stopped folder
    Backup(super::backup::Args),
    /// List what each app has put on this node, the heaviest first
    Apps(Flags),
    /// Stop this node from taking an app's writes, apart from revocations and the like
    Block {
        /// The key that creates its namespaces, as `node apps` lists it
        #[arg(value_name = "KEY")]
        app: String,
        /// Take them again
        #[arg(long)]
        undo: bool,
        #[command(flatten)]
        flags: Flags,
    },
    /// Check this node's settings, disk, clock, addresses and committees
    Doctor(Flags),
}

#[derive(clap::Args)]
pub struct Init {
    /// What the node is called in the roster
    #[arg(long)]
    name: Option<String>,
    /// Its data centre or zone: nodes that can fail together share a site
    #[arg(long)]
    site: Option<String>,
    /// The operator's public key, or a local key's name
    #[arg(long, value_name = "KEY")]
    operator: Option<String>,
    /// What the operator is called in the roster [default: the local key's name]
    #[arg(long, value_name = "NAME")]
    operator_name: Option<String>,
    #[command(flatten)]
    flags: Flags,
}

#[derive(clap::Args)]
pub struct Target {
    /// A node's name or key
    #[arg(value_name = "NODE")]
    name: String,
    /// Return only once it holds no seat
    #[arg(long)]
    wait: bool,
}

/// The chosen key, the other local keys, and then the keys of this machine's nodes, as far as they can be read.
pub(super) fn keys_at_hand(
    context: &Context,
    config: Option<PathBuf>,
) -> Result<impl Iterator<Item = SecretKey>> {
    let names = context.key_name().cloned().into_iter().chain(context.home.keys()?);
    let configs = match config {
        Some(file) => vec![Config::read(&file)?],
        None => {
            super::relocate::default_configs(context)?.iter().flat_map(|file| Config::read(file)).collect()
        }
    };
    let files =
        names.map(|name| context.home.key_path(&name)).chain(configs.into_iter().map(|one| one.key_file));
    Ok(files.flat_map(|file| keyfile::read(&file)))
}

impl Command {
    pub async fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        match self {
            Self::Init(args) => args.run(context, out),
            Self::Add { cards } => {
                let cards = cards.iter().map(|file| Card::read(file)).collect::<Result<Vec<_>>>()?;
                let (client, signer) = (context.client()?, context.signer()?);
                for card in cards {
                    roster::add(client, &signer.key, &roster::read(client).await?, &card).await?;
                    let json = json!({"name": card.name, "key": card.key});
                    out.result(&json, format_args!("{} is in the roster", card.name))?;
                }
                Ok(Exit::Done)
            }
            Self::Drain { target, undo: false } => target.set(Standing::Drained, context, out).await,
            Self::Drain { target, undo: true } => target.set(Standing::Serving, context, out).await,
            Self::Retire(target) => target.set(Standing::Retired, context, out).await,
            Self::OkToStop { nodes, config } => {
                let (client, http) = (context.client()?, http(context));
                let survey = survey::take(client, &http, &super::known_urls(context)).await?;
                let mut keys = Vec::new();
                for name in &nodes {
                    keys.extend(survey::find_all(survey.nodes.values(), name)?.iter().map(|node| node.key));
                }
                let is_theirs = |one: &survey::Committee| one.concerns(&keys);
                let survey = survey::put_to_trial(client, &http, survey, is_theirs).await?;
                let (network, signers) = (context.network()?, keys_at_hand(context, config)?);
                let stop::Verdict { stalls, stopping } =
                    stop::ask(&http, &survey, (&keys, stop::Margin::Quorum), network, signers).await?;
                let stopping = Vec::from_iter(stopping.iter().map(|node| survey.name(node)));
                let verdict = if stalls.is_empty() { "ok to stop" } else { "not ok to stop" };
                out.result(
                    &json!({"ok": stalls.is_empty(), "stalled": stalls, "unfit": survey.unfit(), "stopping": stopping}),
                    verdict,
                )?;
                if !(out.json || stalls.is_empty() || stopping.is_empty()) {
                    out.text(format_args!(
                        "{} may be stopping: a yes holds for a minute, or until that node has restarted and signs again",
                        stopping.join(", ")
                    ))?;
                }
                status::list_stalls(out, &survey, &stalls, "would have")?;
                if !(out.json || stalls.is_empty()) {
                    out.text(
                        "Ask again once the other members run and have caught up, as `keelway status` shows.",
                    )?;
                }
                Ok(if stalls.is_empty() { Exit::Done } else { Exit::NotYet })
            }
            Self::RotateKey(flags) => super::rotate::node(flags, context, out).await,
            Self::Vouch(flags) => {
                let admin = AdminPort::of(&flags.load()?, http(context))?;
                admin.get::<serde_json::Value>("/status").await.context(NO_ADMIN)?;
                admin.post("/vouch", json!({})).await.context("the node did not take the vouch")?;
                out.result(&json!({"vouched": true}), "vouched, until the node has rejoined or next starts")
                    .map(|()| Exit::Done)
            }
            Self::Depart(flags) => {
                let data = flags.load()?.data;
                keelway_node::departure::depart(&data)?;
                let text = "has departed: copy it, start one copy with `keelway node run --arrive`, and delete the rest";
                out.result(&json!({"departed": data}), format_args!("{} {text}", data.display()))
                    .map(|()| Exit::Done)
            }
            Self::Backup(args) => args.run(context, out).await,
            Self::Apps(flags) => {
                let admin = AdminPort::of(&flags.load()?, http(context))?;
                for app in admin.get::<Vec<AppStatus>>("/apps").await.context(NO_ADMIN)? {
                    let (size, note) = (ByteSize(app.bytes), if app.blocked { "  blocked" } else { "" });
                    out.result(
                        &app,
                        format_args!(
                            "{}  {:8} namespaces  {size:>10}{note}",
                            app.app.printed(),
                            app.namespaces
                        ),
                    )?;
                }
                Ok(Exit::Done)
            }
            Self::Block { app, undo, flags } => {
                let (admin, app) =
                    (AdminPort::of(&flags.load()?, http(context))?, context.home.public_key(&app)?);
                let block = json!({"app": app, "blocked": !undo});
                admin.post("/block", block.clone()).await.context(NO_ADMIN)?;
                out.result(&block, if undo { "not blocked" } else { "blocked on this node" })
                    .map(|()| Exit::Done)
            }
            Self::Doctor(flags) => {
                let findings = doctor::examine(&flags.load()?, context.global.timeout).await;
                for finding @ doctor::Finding { check, ok, notice, message } in &findings {
                    let verdict = if *notice {
                        "NOTE"
                    } else if *ok {
                        "ok"
                    } else {
                        "WRONG"
                    };
                    out.result(finding, format_args!("{verdict:5} {check:11} {message}"))?;
                }
                Ok(if findings.iter().all(|finding| finding.ok) { Exit::Done } else { Exit::Local })
            }
        }
    }
}

impl Init {
    fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        let settings = self.flags.file();
        let file = settings.with_file_name(Card::FILE);
        let old = file.exists().then(|| Card::read(&file)).transpose()?;
        let need = |given: Option<String>, kept: fn(&Card) -> String, flag: &str| {
            given
                .or(old.as_ref().map(kept))
                .ok_or_else(|| Exit::Usage.because(format!("a new node needs {flag}")))
        };
        let (name, site) = (
            need(self.name, |old| old.name.clone(), "--name")?,
            need(self.site, |old| old.site.clone(), "--site")?,
        );
        let operator = need(self.operator, |old| old.operator.to_string(), "--operator")?;
        let key = context.home.public_key(&operator)?;
        let local_name = operator.parse::<keelway_format::PublicKey>().is_err().then_some(operator);
        let called = self.operator_name.or(old.as_ref().map(|old| old.operator_name.clone())).or(local_name);
        let operator =
            Operator { key, name: need(called, |old| old.operator_name.clone(), "--operator-name")? };

        let card = self.flags.save(context.global.network, |config| {
            let lacks_id = !config.join.is_empty() && config.network.is_none();
            ensure!(!lacks_id, Exit::Usage.because("--join needs the network's ID: add --network ID"));
            Card::issue(&file, config, &name, &site, &operator)
        })?;
        print::note(format_args!(
            "{} holds no secret: give it to `keelway network found` or `keelway node add`. \
             Start the node with `keelway node run --config {}`.",
            file.display(),
            settings.display()
        ));
        let key = if out.json { card.key.to_string() } else { card.key.printed().to_string() };
        out.fields(
            &json!({"name": card.name, "key": key, "url": card.url, "card": file, "config": settings}),
        )?;
        Ok(Exit::Done)
    }
}

impl Target {
    async fn set(self, standing: Standing, context: &Context, out: &mut Out) -> Result<Exit> {
        let (client, signer) = (context.client()?, context.signer()?);
        let roster = roster::read(client).await?;
        let node = &roster::find(&roster, signer.key.public(), &self.name)?.info;
        let others =
            roster.nodes.values().filter(|one| one.standing.may_sit() && one.info.key != node.key).count();
        let members = usize::from(context.directory()?.genesis().settings.members);
        ensure!(
            standing.may_sit() || others >= members,
            Exit::NotYet.because(format!(
                "committees have {members} members and only {others} other nodes take seats: add a node first"
            ))
        );
        roster::set_standing(client, &signer.key, &roster, node.key, standing).await?;
        if self.wait {
            let http = http(context);
            while survey::holds_a_seat(client, &http, node).await? {
                tokio::time::sleep(GLANCE).await;
            }
        } else if !standing.may_sit() {
            print::note(
                "If it runs, keep it running until `keelway status --nodes` shows that it holds no seat.",
            );
        }
        let json = json!({"name": node.name, "key": node.key, "standing": standing.to_string()});
        out.result(&json, format_args!("{} is {standing}", node.name)).map(|()| Exit::Done)
    }
}
