//! `keelway node rotate-key` and `keelway operator rotate`.

use super::{http, known_urls, status, stewards};
use crate::commands::change::Proposing;
use crate::{context::Context, exit::Exit, print, print::Out};
use anyhow::{Result, ensure};
use keelway_format::PublicKey;
use keelway_node::Flags;
use keelway_ops::rotation::{Finish, Rotation};
use keelway_ops::{AdminPort, Card, roster, stop, survey};
use keelway_roster::{Ignored, Roster, version};
use serde_json::json;

const NO_SPARE: &str = "not yet: each of the node's committees must keep a quorum without it and any one more member, \
                        which takes five. If they have fewer, drain the node first, so that its seats move to others";
const NO_ROOM: &str =
    "the node's disk is nearly full, so its committees could not take a new key in: make room first";

pub async fn node(flags: Flags, context: &Context, out: &mut Out) -> Result<Exit> {
    let (card, config, http) = (flags.file().with_file_name(Card::FILE), flags.load()?, http(context));
    let client = context.client()?;
    let mut rotation = Rotation::of(&config, AdminPort::of(&config, http.clone())?, client).await?;
    let old = rotation.old;
    if rotation.must_restart {
        let signer = context.signer()?;
        let listed = roster::read(client).await?;
        listed.check_version(version::V0_6)?;
        let operator = listed.nodes.get(&old).ok_or(Ignored::NoSuchNode)?.info.operator;
        ensure!(operator == signer.key.public(), Ignored::OtherOperator(operator));
        ensure!(!rotation.is_full, Exit::NotYet.because(NO_ROOM));
        let survey = survey::take(client, &http, &known_urls(context)).await?;
        let survey = survey::put_to_trial(client, &http, survey, |one| one.concerns(&[old])).await?;
        let keys = [keelway_format::SecretKey::clone(&signer.key)].into_iter();
        let stalls =
            stop::ask(&http, &survey, (&[old], stop::Margin::Spare), client.network(), keys).await?.stalls;
        if !stalls.is_empty() {
            out.result(&json!({"stalled": stalls}), NO_SPARE)?;
            return status::list_stalls(out, &survey, &stalls, "would have").map(|()| Exit::NotYet);
        }
        rotation.list(client, &signer.key, &card).await?;
    }
    print::note(
        "The node has a new key, and its committees are taking it in. If this is cut short, repeat it.",
    );
    let new = match rotation.finish().await? {
        Finish::Done(new) => new,
        Finish::Stalled(committees) => {
            let what = if committees == 0 {
                "the node has yet to read its new listing".into()
            } else {
                format!("{committees} of the node's committees have yet to take the new key in")
            };
            return Err(Exit::NotYet.because(format_args!("{what}: see `keelway status`, and repeat this")));
        }
    };
    let [key, old] = [new, old].map(|key| if out.json { key.to_string() } else { key.printed().to_string() });
    out.fields(&json!({"key": key, "old": old, "url": config.listed_url(new)?})).map(|()| Exit::Done)
}

#[derive(clap::Args)]
pub struct OperatorArgs {
    /// The operator's present key, or its name
    old: String,
    /// A public key, or a local key's name
    new: String,
    #[command(flatten)]
    proposing: Proposing,
}

impl OperatorArgs {
    pub async fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        let client = context.client()?;
        let roster = roster::read(client).await?;
        let old = roster::find_operator(client, &self.old, context.home.public_key(&self.old).ok()).await?;
        let new = context.home.public_key(&self.new)?;
        // A repeat may name the operator, whose name has passed to the new key.
        let before = roster.successions.operators.iter().find(|(_, (next, _))| (old, *next) == (new, new));
        let old = before.map_or(old, |(former, _)| *former);
        check_succession(&roster, old, new)?;
        stewards::send(context, out, keelway_roster::succession(old, new).into(), self.proposing).await
    }
}

/// The first of the three entries admits `new`, so none is sent unless the second will count, or has.
pub fn check_succession(roster: &Roster, old: PublicKey, new: PublicKey) -> Result<()> {
    roster.check_version(version::V0_6)?;
    let latest = roster.latest_key(old);
    if old != new && latest == new {
        return Ok(());
    }
    ensure!(latest == old, "that key has been replaced, and the operator's is now {}", latest.printed());
    ensure!(roster.operators.contains_key(&old), Ignored::NotOperator(old));
    let is_used = roster.successions.operators.contains_key(&new)
        || roster.nodes.values().any(|one| [one.info.key, one.info.operator].contains(&new));
    ensure!(
        old != new && !is_used,
        Exit::Usage.because("the new key is in use, or has been: make another with `keelway key new`")
    );
    Ok(())
}
