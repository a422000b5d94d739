//! `keelway recover`

use super::stewards::deed;
use super::{backup, plans, unjudged};
use crate::files::{self, Output};
use crate::{context::Context, exit::Exit, print, print::Out};
use anyhow::{Result, ensure};
use keelway_client::{Client, Trust};
use keelway_format::{Era, Hash, Prefix};
use keelway_ops::recovery::{self, Sockets};
use keelway_recover::{
    Earlier, Error, FileError, Findings, Named, Options, PassedOver, Plan, Rulings, Tail, Totals, Unsettled,
};
use serde_json::json;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use tokio::task::block_in_place;

/// As text, a plan lists this many namespaces of each kind. `--json` lists all.
const LISTED: usize = 20;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Draft the decree that replaces each committee which has lost its majority. It changes nothing
    Plan(PlanArgs),
    /// Carry out a plan that the stewards have signed. It can be repeated
    Apply(ApplyArgs),
}

#[derive(clap::Args)]
pub struct PlanArgs {
    /// What `node backup` saved: on each node that still has data, and at any earlier time
    #[arg(value_name = "BACKUP")]
    backups: Vec<PathBuf>,
    /// Do not wait for these nodes, by name or key, or by a URL that no roster lists. What only they hold is lost
    #[arg(long, value_name = "NODE", value_delimiter = ',')]
    lost: Vec<String>,
    /// Name as lost every node that is needed and does not answer
    #[arg(long)]
    lost_silent: bool,
    /// Also replace this committee, which stays stalled although a majority answers with its data
    #[arg(long, value_name = "PREFIX", value_delimiter = ',')]
    give_up: Vec<Prefix>,
    /// Where a node answers, if the roster lists another URL
    #[arg(long, value_name = "NODE=URL", value_parser = node_and_url)]
    at: Vec<(String, String)>,
    /// A node that the roster lacks, to take every seat if no listed node can. It gets all the data
    #[arg(long, value_name = "URL")]
    seat: Option<String>,
    /// An earlier plan that somebody has applied, or begun to
    #[arg(long, value_name = "PLAN")]
    after: Vec<PathBuf>,
    /// The era of an earlier plan that nobody has applied, or that `apply` only ever called out of date
    #[arg(long, value_name = "ERA", value_delimiter = ',')]
    never_applied: Vec<Era>,
    /// Repeat this change to the roster, which the plan could not prove to have been saved
    #[arg(long, value_name = "ID", value_delimiter = ',')]
    repeat: Vec<Hash>,
    /// Leave such a change out
    #[arg(long, value_name = "ID", value_delimiter = ',')]
    never_saved: Vec<Hash>,
    /// Where to save the plan. Its data goes beside it, in FILE.seed
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// Replace those files if they exist
    #[arg(long)]
    replace: bool,
}

#[derive(clap::Args)]
pub struct ApplyArgs {
    /// A signed plan, or several copies of one that stewards signed apart
    #[arg(value_name = "PLAN", required = true)]
    plans: Vec<PathBuf>,
    /// The plan's data [default: PLAN.seed]
    #[arg(long, value_name = "FILE")]
    seed: Option<PathBuf>,
}

fn node_and_url(text: &str) -> Result<(String, String)> {
    let (node, url) = text.split_once('=').ok_or(anyhow::anyhow!("write a node's name, = and its URL"))?;
    keelway_client::dial::NodeUrl::parse(url)?;
    Ok((node.into(), url.into()))
}

fn seed_of(plan: &Path) -> PathBuf {
    plan.with_added_extension("seed")
}

impl Command {
    pub async fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        match self {
            Self::Plan(args) => args.run(context, out).await,
            Self::Apply(args) => args.run(context, out),
        }
    }
}

impl PlanArgs {
    async fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        let (mut output, seed) =
            (Output::open(&self.out, self.replace)?, Output::open_large(&seed_of(&self.out), self.replace)?);
        let network = context.network()?;
        if let (None, Some(path)) = (context.home.founding(network), self.backups.first()) {
            let founding = keelway_recover::backup::founding_of(network, backup::open(path)?);
            let founding = founding.map_err(|why| backup::blame(path.display(), &why))?;
            context.home.keep_founding(&founding)?;
        }
        let client = context.client()?;
        let names = Vec::from_iter(self.backups.iter().map(|path| path.display().to_string()));
        let backups = self.backups.iter().map(|path| backup::open(path)).collect::<Result<Vec<_>>>()?;
        let kept = plans::kept(context, network)?;
        let mut earlier = Earlier { never_applied: self.never_applied, ..Earlier::default() };
        for (path, plan) in &kept {
            if plans::has_begun(path) { &mut earlier.applied } else { &mut earlier.signed }
                .push(plan.proof());
            earlier.plans.push(plan.clone());
        }
        for path in &self.after {
            let plan = plans::load(path, Some(network))?;
            earlier.applied.push(plan.proof());
            earlier.plans.push(plan);
        }
        if client.trust().directory().is_none() {
            client.ready().await?;
        }
        let (mut greeted, silent_urls) =
            recovery::contacts(super::known_urls(context).iter(), context.global.timeout).await;
        let (heir, silent) = recovery::contacts(self.seat.iter(), context.global.timeout).await;
        if let Some(url) = silent.first() {
            return Err(
                Exit::Unknown.because(format_args!("no node answers at {url}: start it, and plan again"))
            );
        }
        greeted.extend_from_slice(&heir);
        let options = Options {
            heir: heir.first().map(|(key, _)| key.parse()).transpose()?,
            stewards: plans::rotations_to_own_key(context, network),
            founding: context.directory()?.founding().clone(),
            courier: keelway_client::new_key(),
            lost: self.lost,
            lost_silent: self.lost_silent,
            urls: [self.at, greeted].concat(),
            silent_urls,
            awaited_url: context.global.node.clone(),
            now: (keelway_node::Host::default().wall)(),
            replace: self.give_up,
            earlier,
            rulings: Rulings { saved: self.repeat, never_saved: self.never_saved },
            spread: &backup::in_parallel,
        };
        let (mut sockets, to) =
            (Sockets::new(client.clone(), context.global.timeout), BufWriter::new(seed.file.as_file()));
        let backups = names.iter().cloned().zip(backups).collect();
        let (plan, findings) = block_in_place(|| keelway_recover::plan(&mut sockets, options, backups, to))
            .map_err(|error| ask(error, &kept))?;
        recovery::check_set_aside(&plan, &findings.origins, context.global.timeout)
            .await
            .map_err(|why| Exit::NotYet.because(format_args!("{why:#}")))?;
        output.file.write_all(&plan.encode())?;
        seed.finish()?;
        output.finish()?;
        if out.json {
            out.json(&describe(&plan, &findings, &names))
        } else {
            show(&plan, &findings, &names, out)
        }?;
        out.flush()?;
        if !findings.answering_lost.0.is_empty() {
            let nodes = findings.answering_lost;
            print::note(format_args!(
                "Named lost, but answering: {nodes}. The plan gives them no seat, and takes nothing from them."
            ));
        }
        for url in &findings.strangers {
            print::note(format_args!(
                "No node answers at {url}, and no backup lists one there. What only such a node holds is lost."
            ));
        }
        if let Some(known) = &findings.known {
            print::note(format_args!(
                "The roster may have lost its newest nodes, and this plan knows only {known}. Another could go on \
                 saving writes that the new era lacks, so ask each operator before anybody signs. If there is one, \
                 plan again with --at KEY=URL. If it cannot be reached, switch it off and add --lost KEY."
            ));
        }
        for (committee, sites) in findings.unseated.clone() {
            let why = keelway_recover::Error::NoNodeAtSites { committee, sites };
            print::note(format_args!("One committee is left to a later plan, since {why}."));
        }
        if findings.postponed > 0 {
            let count = findings.postponed;
            print::note(format_args!(
                "The decree has no room for {count} more lost committees. Plan again once it is applied."
            ));
        }
        let file = self.out.display();
        print::note(format_args!(
            "Nothing has changed yet. Stewards run `keelway sign {file}`, then `keelway recover apply {file}`."
        ));
        Ok(Exit::Done)
    }
}

fn describe(
    plan: &Plan,
    Findings { origins, taken, answering_lost, unsettled, unrepeated, postponed, unseated, strangers, known }: &Findings,
    files: &[String],
) -> serde_json::Value {
    let mut json = plans::describe(plan);
    for (at, new) in plan.decree().committees.iter().enumerate() {
        let Totals { namespaces, entries } = taken.totals.get(&new.committee).copied().unwrap_or_default();
        let committee = &mut json["committees"][at];
        (committee["namespaces"], committee["entries"]) = (json!(namespaces), json!(entries));
    }
    let backups = origins.iter().zip(files);
    json["backups"] =
        backups.map(|(one, file)| json!({"file": file, "node": one.node, "time": one.time.0})).collect();
    let tail = |&Tail { ns, first, last, backup }| json!({"ns": ns, "first_seq": first, "last_seq": last, "file": files[backup]});
    json["uncertified"] = taken.tails.iter().map(tail).collect();
    let passed_over = |&PassedOver { ns, size, backup, resumed_in }| json!({"ns": ns, "last_seq": size, "file": files[backup], "resumed_in": resumed_in});
    json["passed_over"] = taken.passed_over.iter().map(passed_over).collect();
    json["unjudged"] = unjudged::describe(&taken.unjudged);
    let unsettled = unsettled.iter().map(|Unsettled { node, committee, entries }| {
        json!({"key": node, "name": plan.name(node), "committee": committee, "entries": entries})
    });
    json["unrepeated"] = unrepeated.iter().cloned().filter_map(deed).collect();
    json["withheld"] = taken
        .withheld
        .iter()
        .map(|(ns, all)| json!({"ns": ns, "first_seq": all.start, "last_seq": all.end - 1}))
        .collect();
    json["silent_urls"] = json!(strangers);
    json["postponed"] = json!(postponed);
    json["unseated"] = json!(Vec::from_iter(unseated.keys()));
    json["unsettled"] = unsettled.collect();
    let nodes =
        |all: &Named| Vec::from_iter(all.0.iter().map(|(key, name)| json!({"key": key, "name": name})));
    json["answering_lost"] = json!(nodes(answering_lost));
    json["known_nodes"] = json!(known.as_ref().map(nodes));
    json
}

fn show(
    plan: &Plan,
    Findings { origins, taken, unsettled, unrepeated, .. }: &Findings,
    files: &[String],
    out: &mut Out,
) -> Result<()> {
    for (origin, file) in origins.iter().zip(files) {
        let node = plan.name(&origin.node).map_or_else(|| origin.node.to_string(), String::from);
        out.text(format_args!("{file} is of {node}, as of {}", origin.time))?;
    }
    for new in &plan.decree().committees {
        let Totals { namespaces, entries } = taken.totals.get(&new.committee).copied().unwrap_or_default();
        out.text(format_args!(
            "Committee {} keeps {entries} entries of {namespaces} namespaces",
            new.committee
        ))?;
    }
    for Unsettled { node, committee, entries } in unsettled {
        let node = plan.name(node).map_or_else(|| node.to_string(), String::from);
        out.text(format_args!(
            "{node} holds {entries} more entries of committee {committee}, which it does not know to be committed. \
             They may have been saved, and it archives them"
        ))?;
    }
    let withheld: u64 = taken.withheld.values().map(|numbers| numbers.end - numbers.start).sum();
    if withheld > 0 || !unsettled.is_empty() {
        out.text(format_args!(
            "The plan holds {withheld} such entries back, which get their numbers when the owners resume their namespaces. The \
             new era lacks any others that no backup shows to be committed"
        ))?;
    }
    for Tail { ns, first, last, backup } in taken.tails.iter().take(LISTED) {
        out.text(format_args!(
            "No certificate covers entries {first} to {last} of {ns}, from {}",
            files[*backup]
        ))?;
    }
    for PassedOver { ns, size, backup, resumed_in } in taken.passed_over.iter().take(LISTED) {
        let why = resumed_in.map_or("it is damaged, or its node was still copying it".into(), |era| {
            format!("another was resumed in era {era}")
        });
        out.text(format_args!(
            "The copy of {ns} up to {size} in {} is left out, since {why}",
            files[*backup]
        ))?;
    }
    let unlisted = taken.tails.len().saturating_sub(LISTED) + taken.passed_over.len().saturating_sub(LISTED);
    if unlisted > 0 {
        out.text(format_args!("There are {unlisted} more such namespaces, which --json lists"))?;
    }
    for deed in unrepeated.iter().cloned().filter_map(deed) {
        out.text(format_args!(
            "Not repeated in the roster, which lacks that operator or node: {deed}. Repeat it once they are added again"
        ))?;
    }
    unjudged::show(&taken.unjudged, out)?;
    plans::show(plan, out)
}

impl ApplyArgs {
    fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        let mut plan = plans::load(&self.plans[0], Some(context.network()?))?;
        for path in &self.plans[1..] {
            let is_same = plan.join(&plans::load(path, None)?);
            ensure!(
                is_same,
                "{} is another plan than {}: apply one",
                path.display(),
                self.plans[0].display()
            );
        }
        let seed = files::open(&self.seed.unwrap_or_else(|| seed_of(&self.plans[0])))?;
        let urls = context.global.node.iter().chain(plan.nodes().iter().map(|node| &node.url));
        let options =
            keelway_client::Options::with_trust(urls.cloned(), Trust::founded(plan.founding().clone())?);
        let timeout = context.global.timeout;
        let client = Client::start(keelway_client::Options { timeout, believe_founders: true, ..options })?;
        let kept = plan.signers().next().map(|_| plans::keep(context, &plan)).transpose()?;
        let applied =
            block_in_place(|| keelway_recover::apply(&mut Sockets::new(client, timeout), &plan, seed));
        if matches!(applied, Ok(_) | Err(Error::SeatsLost(_)))
            && let Some(Err(why)) = kept.as_deref().map(plans::note_begun)
        {
            print::note(format_args!("A later plan may ask whether this one was applied, since {why:#}."));
        }
        let applied = applied.map_err(explain)?;
        let (era, unfinished) = (plan.decree().era, &applied.unfinished);
        let json = json!({"era": era, "committees": Vec::from_iter(plan.decree().committees.iter().map(|new| new.committee)),
                          "unfinished": Vec::from_iter(unfinished.0.iter().map(|(_, name)| name))});
        out.result(
            &json,
            format_args!("era {era} has begun: owners run `keelway ns resume` for its namespaces"),
        )?;
        if !unfinished.0.is_empty() {
            print::note(format_args!(
                "No answer from {unfinished} at the end. Each catches up when it is back."
            ));
        }
        Ok(Exit::Done)
    }
}

/// Explains a plan's error, and spells out both answers for each of the `kept` plans that it asks about.
fn ask(error: Error, kept: &[(PathBuf, Plan)]) -> anyhow::Error {
    let Error::InDoubt(doubts) = &error else { return explain(error) };
    let answers = kept.iter().filter(|(_, plan)| doubts.0.contains(plan.decree())).map(|(path, plan)| {
        format!("either --never-applied {} or --after {}", plan.decree().era, path.display())
    });
    Exit::NotYet.because(format_args!("{error}. Here that is {}", Vec::from_iter(answers).join(", and ")))
}

fn explain(error: Error) -> anyhow::Error {
    let exit = match &error {
        Error::Backup { name, why } => return backup::blame(name, why),
        Error::Unproved(records) => {
            let line = |(id, record): &(Hash, _)| Some(format!("\n  {id}: {}", deed(Clone::clone(record))?));
            let lines = String::from_iter(records.iter().filter_map(line));
            return Exit::NotYet.because(format_args!("{error}:{lines}"));
        }
        Error::Unwritten(_) | Error::Seed(FileError::Io(_)) | Error::TooLarge(_) | Error::TooOld(_) => {
            Exit::Local
        }
        Error::NoSuchNode(_)
        | Error::Namesakes(..)
        | Error::NoSuchCommittee(_)
        | Error::WasApplied(_)
        | Error::NoSuchEra { .. } => Exit::Usage,
        Error::Conflict { .. } | Error::Seed(_) | Error::OtherSeed | Error::Decrees(_) => Exit::Broken,
        Error::Stopped(_) | Error::Silent(_) | Error::RosterSilent => Exit::Unknown,
        Error::NeedsBackups(_)
        | Error::SaidRetired { .. }
        | Error::LeftBehind { .. }
        | Error::NoMembers
        | Error::NoNodeAtSites { .. }
        | Error::InDoubt(_)
        | Error::Unfinished(_)
        | Error::FormerStewards(_)
        | Error::Unsigned { .. } => Exit::NotYet,
        Error::Certifies(_)
        | Error::NothingLost
        | Error::RosterRefuses(_)
        | Error::PlanAgain(_)
        | Error::SeatsLost(_)
        | Error::Superseded { .. }
        | Error::Refused { .. } => Exit::Refused,
    };
    exit.because(error)
}
