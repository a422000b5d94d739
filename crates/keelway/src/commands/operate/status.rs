//! `keelway status`.

use crate::{context::Context, exit::Exit, print::Out};
use anyhow::Result;
use keelway_node::seats::Seats;
use keelway_ops::survey::{self, Node, Stall, Survey};
use keelway_ops::upgrade::Progress;
use serde_json::{Value, json};
use std::collections::BTreeSet;

/// As text, so many stalled committees are named, and the rest counted.
const STALLS_SHOWN: usize = 20;

#[derive(clap::Args)]
pub struct Args {
    /// List every node too
    #[arg(long)]
    nodes: bool,
    /// List every committee too
    #[arg(long)]
    committees: bool,
}

impl Args {
    pub async fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        let (client, http) = (context.client()?, super::http(context));
        let mut survey = survey::put_to_trial(
            client,
            &http,
            survey::take(client, &http, &super::known_urls(context)).await?,
            |_| true,
        )
        .await?;
        survey::find_cuts(&http, &mut survey).await;
        let mut nodes: Vec<&Node> = survey.nodes.values().collect();
        nodes.sort_by_key(|node| (node.name.len(), &node.name));
        let down = survey.silent();
        let answering = nodes.iter().filter(|node| node.seats.is_some()).count();
        let (stalls, degraded) = (survey.stalls(&[]), survey.degraded());
        let is_log_time_ahead = survey.clock_faults().contains_key(&None);
        let exit = if stalls.is_empty() && !is_log_time_ahead { Exit::Done } else { Exit::Unknown };
        let rows: Vec<Value> = nodes.iter().map(|node| describe(node, &survey)).collect();
        let is_unlisted = |node: &&&Node| {
            survey.roster.as_ref().is_some_and(|roster| !roster.nodes.contains_key(&node.key))
                && node.seats.as_ref().is_some_and(|seats| seats.total > 0)
        };
        let unlisted: Vec<_> = nodes.iter().filter(is_unlisted).map(|node| &*node.name).collect();
        let names = |keys: &[_]| keys.iter().map(|key| survey.name(key)).collect::<Vec<_>>();
        let leader = |key: Option<_>| key.map(|key| survey.name(&key));
        let upgrade = Progress::of(&survey);
        if out.json {
            let committees = survey.committees.iter().map(|(prefix, one)| {
                json!({"committee": prefix, "generation": one.generation, "members": names(&one.members),
                       "outgoing": names(&one.outgoing), "leader": leader(one.leader)})
            });
            out.json(
                &json!({"network": context.network()?, "stalled": stalls, "degraded": degraded, "down": down,
                             "unlisted": unlisted, "unsurveyed": survey.unsurveyed(),
                             "waiting_moves": survey.waiting_moves(), "version": upgrade, "slow": survey.slow(),
                             "unfit": survey.unfit(), "clock_faults": Vec::from_iter(survey.clock_faults().values()),
                             "roster_size": survey.roster.as_ref().map(|roster| roster.size),
                             "nodes": rows, "committees": committees.collect::<Value>()}),
            )?;
            return Ok(exit);
        }

        let absent = if down.is_empty() { String::new() } else { format!(". Not: {}", down.join(", ")) };
        out.text(format_args!("{} of {} nodes answer{absent}", answering, answering + down.len()))?;
        survey.silences(|_| true).iter().try_for_each(|why| out.text(format_args!("  {why}")))?;
        let all = survey.committees.len();
        out.text(format_args!(
            "{} of {all} committees have a quorum, and {degraded} lack a member",
            all - stalls.len()
        ))?;
        list_stalls(out, &survey, &stalls, "has")?;
        if survey.roster.is_none()
            && stalls.is_empty()
            && let Err(why) = keelway_ops::roster::read(client).await
        {
            out.text(why)?;
        }
        survey.slowness().iter().try_for_each(|slow| out.text(slow))?;
        upgrade.iter().filter(|upgrade| upgrade.next.is_some()).try_for_each(|upgrade| out.text(upgrade))?;
        for name in &unlisted {
            out.text(format_args!(
                "{name} holds seats, but is not in the roster, so its committees move only for a repair: run \
                 `keelway node add` for it again"
            ))?;
        }
        if self.nodes {
            const COLUMNS: [&str; 9] =
                ["name", "operator", "site", "standing", "seats", "leads", "release", "version", "url"];
            let cell = |value: &Value| {
                value.as_str().map_or_else(|| value.to_string().replace("null", "-"), Into::into)
            };
            let lines = rows.iter().map(|row| COLUMNS.map(|column| cell(&row[column])));
            for [name, operator, site, standing, seats, leads, release, version, url] in
                [COLUMNS.map(str::to_uppercase)].into_iter().chain(lines)
            {
                out.text(format_args!(
                    "{name:12} {operator:12} {site:10} {standing:9} {seats:>6} {leads:>6} {release:>8} {version:>8}  {url}"
                ))?;
            }
        }
        for (prefix, one) in survey.committees.iter().filter(|_| self.committees) {
            let leader = leader(one.leader).unwrap_or("nobody".into());
            out.text(format_args!("{prefix:10} led by {leader}: {}", names(&one.members).join(", ")))?;
        }
        Ok(exit)
    }
}

fn describe(node: &Node, survey: &Survey) -> Value {
    let (roster, seats) = (survey.roster.as_ref(), node.seats.as_ref());
    json!({
        "name": node.name, "key": node.key, "site": node.site, "url": node.url, "answers": seats.is_some(),
        "silence": node.silence,
        "operator": roster.and_then(|roster| roster.operators.get(&node.operator)),
        "standing": roster.and_then(|roster| roster.nodes.get(&node.key)).map(|one| one.standing.to_string()),
        "seats": seats.map(|seats| seats.total),
        "leads": seats.map(|seats| seats.leads),
        "release": seats.map(|seats| &seats.release).filter(|release| !release.is_empty()),
        "version": seats.map(Seats::speaks),
    })
}

/// Prints nothing as JSON.
pub fn list_stalls(out: &mut Out, survey: &Survey, stalls: &[Stall], has: &str) -> Result<()> {
    if out.json {
        return Ok(());
    }
    // A committee that still has its quorum needs neither a vouch nor a recovery.
    let stalled = BTreeSet::from_iter(survey.stalls(&[]).into_iter().map(|stall| stall.committee));
    for stall in stalls.iter().take(STALLS_SHOWN) {
        out.text(format_args!("committee {} {has} no quorum: {}", stall.committee, stall.why()))?;
        if stalled.contains(&stall.committee) {
            stall.advice().iter().try_for_each(|advice| out.text(format_args!("  {advice}")))?;
        }
    }
    survey.warnings().iter().try_for_each(|warning| out.text(warning))?;
    match stalls.len().saturating_sub(STALLS_SHOWN) {
        0 => Ok(()),
        more => out.text(format_args!("and {more} more, which --json lists")),
    }
}
