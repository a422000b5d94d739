//! `keelway ns`.

use super::change::Delivery;
use super::closing::{self, Waits};
use super::limits::Limits;
use super::{create, repeats::Asked};
use crate::values::{self, OrNone, Size, When};
use crate::{context::Context, exit::Exit, home::Home, print::Out};
use anyhow::{Result, bail, ensure};
use clap::builder::{BoolishValueParser, PossibleValuesParser, TypedValueParser};
use keelway_client::Handover;
use keelway_client::{Changes, Point, ReadError};
use keelway_format::{Change, NsId, Owners, Prefix, PublicKey, SecretKey, Setting, Time, limits};
use keelway_roster::Site;
use keelway_roster::Standing;
use serde_json::json;
use std::sync::Arc;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a namespace. Safe to repeat
    Create(create::Args),
    /// Print a namespace's size and the nodes that order it
    Show { ns: String },
    /// Print a namespace's owners and settings
    Policy {
        ns: String,
        /// Print every key's roles instead
        #[arg(long)]
        keys: bool,
    },
    /// Change a namespace's settings
    Set {
        ns: String,
        #[command(flatten)]
        settings: Settings,
        #[command(flatten)]
        delivery: Delivery,
    },
    /// Refuse all data from now on, for ever
    Close(Target),
    /// Print when a namespace closes, with the extensions so far, or that it has closed
    Closing {
        ns: String,
        /// Print each new time, and end once it has closed
        #[arg(long, short)]
        follow: bool,
    },
    /// Drop old data, for ever. Policy entries stay
    Trim {
        #[command(flatten)]
        target: Target,
        /// The lowest number to keep, with @ERA after a recovery, or a cursor to drop all that it has read
        #[arg(long, value_name = "N")]
        below: Point,
    },
    /// Drop all data and refuse every later write, for ever. The name stays taken
    Delete(Target),
    /// Hand a namespace to other owners. Its ID stays
    Rotate {
        #[command(flatten)]
        to: Handing,
        /// With --app, let the present recovery keys take the app over after an owner has left, too
        #[arg(long, requires = "app")]
        keep_recovery: bool,
    },
    /// Take over a namespace, as the keys that `ns set --recovery` named
    Recover(Handing),
    /// Let a namespace go on after the network was recovered, though its last entries may be lost
    Resume(super::resume::Args),
    /// Put a namespace on chosen nodes, as the operator of the node that leads it
    Move(super::operate::relocate::Args),
    /// Allow a move that gives one operator a majority of the seats, as an owner or a steward
    Consent(super::operate::relocate::Destination),
    /// Make a name stand for somebody else's namespace, in this profile
    Alias { name: String, ns: NsId },
}

#[derive(clap::Args)]
pub struct Target {
    /// A namespace's name or ID
    ns: String,
    #[command(flatten)]
    delivery: Delivery,
}

#[derive(clap::Args)]
pub struct Handing {
    #[command(flatten)]
    target: Target,
    /// The new owners
    #[arg(value_name = "KEY", required = true, value_delimiter = ',')]
    owners: Vec<String>,
    /// How many of them must sign a change. Needed if there are several
    #[arg(long, value_name = "M")]
    threshold: Option<u8>,
    /// NS is an app's catalog: hand over all that it lists too. Repeat it to resume
    #[arg(long, conflicts_with_all = ["id", "expect_seq", "era", "receipt", "propose"])]
    app: bool,
}

/// `flag` is the one that gives the threshold.
pub fn owners(home: &Home, keys: &[String], threshold: Option<u8>, flag: &str) -> Result<Owners> {
    let keys = keys.iter().map(|key| home.public_key(key)).collect::<Result<Vec<_>>>()?;
    let owners = Owners::new(threshold.unwrap_or(u8::from(keys.len() == 1)), keys);
    let count = owners.keys.len();
    ensure!(count <= limits::OWNERS, Exit::Usage.because(format!("give at most {} keys", limits::OWNERS)));
    if !(1..=count).contains(&owners.threshold.into()) {
        bail!(Exit::Usage.because(format!("say how many of the keys must sign: {flag} 1 to {count}")));
    }
    Ok(owners)
}

#[derive(clap::Args)]
pub struct Settings {
    /// Let anybody read
    #[arg(long, num_args = 0..=1, require_equals = true, default_missing_value = "true", value_name = "BOOL",
          value_parser = BoolishValueParser::new())]
    public: Option<bool>,
    /// Let any key that isn't revoked write
    #[arg(long, num_args = 0..=1, require_equals = true, default_missing_value = "true", value_name = "BOOL",
          value_parser = BoolishValueParser::new())]
    open: Option<bool>,
    /// Refuse data from this time: a wait such as 90s, a time such as 2030-01-05T18:00:00Z, or none
    #[arg(long, value_name = "WHEN")]
    close_at: Option<OrNone<When>>,
    /// Stay open past --close-at until this long after the last data, such as 2m, or none
    #[arg(long, value_name = "WAIT")]
    extend: Option<OrNone<values::Age>>,
    /// Refuse data from this time, however the closing time is extended, or none
    #[arg(long, value_name = "WHEN")]
    close_by: Option<OrNone<When>>,
    #[command(flatten)]
    limits: Limits,
    /// Drop data older than this, such as 30d, or none
    #[arg(long, value_name = "AGE")]
    max_age: Option<OrNone<values::Age>>,
    /// Drop the oldest data beyond this size, such as 10GB, or none
    #[arg(long, value_name = "SIZE")]
    max_size: Option<OrNone<Size>>,
    /// Ask for a committee that orders no other namespace
    #[arg(long, num_args = 0..=1, require_equals = true, default_missing_value = "true", value_name = "BOOL",
          value_parser = BoolishValueParser::new())]
    pub own_committee: Option<bool>,
    /// Ask for a committee of this size
    #[arg(long, value_name = "N",
          value_parser = PossibleValuesParser::new(["3", "5", "7", "none"]).try_map(|n| n.parse::<OrNone<u8>>()))]
    members: Option<OrNone<u8>>,
    /// Store its data only at these sites, with commas, or none
    #[arg(long, value_name = "SITE", value_delimiter = ',')]
    sites: Option<Vec<String>>,
    /// Let these keys take over with `ns recover`, or none. Only their hash is published
    #[arg(long, value_name = "KEY", value_delimiter = ',')]
    recovery: Option<Vec<String>>,
    /// How many of the recovery keys must sign. Needed if there are several
    #[arg(long, value_name = "M", requires = "recovery")]
    recovery_threshold: Option<u8>,
}

fn is_none(list: &[String]) -> bool {
    matches!(list, [only] if only.eq_ignore_ascii_case("none"))
}

impl Settings {
    pub fn waits(&self) -> Waits {
        let wait = |when| if let Some(OrNone(Some(When::In(wait)))) = when { Some(wait) } else { None };
        Waits { close_at: wait(self.close_at), close_by: wait(self.close_by) }
    }

    /// A leader takes no placement that cannot be met, but this says more. It also spares a `new` namespace from being
    /// created without its placement.
    pub async fn check_placement(&self, context: &Context, new: Option<NsId>) -> Result<()> {
        let members = self.members.and_then(|members| members.0);
        let sites = self.sites.as_deref().filter(|sites| !is_none(sites)).unwrap_or_default();
        if members.is_none() && sites.is_empty() {
            return Ok(());
        }
        let Some(roster) = keelway_ops::roster::glance(context.client()?, context.global.timeout).await
        else {
            crate::print::note(
                "The roster cannot be read now, so the members and sites are not checked against it.",
            );
            return Ok(());
        };
        let nodes =
            roster.nodes.values().filter(|node| matches!(node.standing, Standing::Serving | Standing::Spare));
        let wrong = |why: String| Exit::Usage.because(format!("{why}: see `keelway status --nodes`"));
        let (count, members) = (nodes.clone().count(), usize::from(members.unwrap_or_default()));
        ensure!(
            members <= count,
            wrong(format!("the network has {count} nodes, too few for {members} members"))
        );
        for site in sites {
            ensure!(
                nodes.clone().any(|node| Site(&node.info.site) == Site(site)),
                wrong(format!("no node is at the site {site:?}"))
            );
        }
        let (Some(ns), Some(directory)) = (new, context.client()?.trust().directory()) else { return Ok(()) };
        let present = Vec::from_iter(directory.owner(ns).members.iter().map(|member| member.node));
        let members = self.members.and_then(|members| members.0);
        let asked = keelway_format::Placement { own_committee: true, members, sites: sites.to_vec() };
        roster
            .fit(&asked, directory.genesis().settings.members, &present)
            .map_err(|why| wrong(why.to_string()))
    }

    /// The fields that the flags set. A closing time that is a wait counts from `now`.
    pub fn list(&self, home: &Home, now: Time) -> Result<Vec<Setting>> {
        let recovery = match self.recovery.as_deref() {
            Some(keys) if is_none(keys) => Some(None),
            Some(keys) => {
                Some(Some(owners(home, keys, self.recovery_threshold, "--recovery-threshold")?.commitment()))
            }
            None => None,
        };
        let extend_ms = self.extend.map(|wait| wait.0.map(|wait| values::millis(wait.0)));
        ensure!(extend_ms != Some(Some(0)), Exit::Usage.because("--extend takes 1ms or more, or none"));
        let settings = [
            extend_ms.map(Setting::Extend),
            self.close_by.map(|when| Setting::CloseBy(when.0.map(|when| when.time(now)))),
            self.public.map(Setting::Public),
            self.open.map(Setting::Open),
            self.close_at.map(|when| Setting::CloseAt(when.0.map(|when| when.time(now)))),
            recovery.map(Setting::Recovery),
            self.max_age.map(|age| Setting::MaxAge(age.0.map(|age| values::millis(age.0)))),
            self.max_size.map(|size| Setting::MaxBytes(size.0.map(|size| size.0))),
            self.own_committee.map(Setting::OwnCommittee),
            self.members.map(|members| Setting::Members(members.0)),
            self.sites.clone().map(|sites| Setting::Sites(if is_none(&sites) { Vec::new() } else { sites })),
        ];
        let mut settings = Vec::from_iter(settings.into_iter().flatten().chain(self.limits.list()?));
        settings.sort();
        ensure!(
            !Change::set(settings.clone()).keeps_nothing(),
            Exit::Usage
                .because("a --max-age or --max-size of 0 would drop all data: for no limit, give none")
        );
        Ok(settings)
    }
}

impl Command {
    pub async fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        let new_owners = |keys: &[String], threshold| owners(&context.home, keys, threshold, "--threshold");
        let (target, change) = match self {
            Self::Create(args) => return args.run(context, out).await,
            Self::Resume(args) => return args.run(context, out).await,
            Self::Move(args) => return args.run(context, out).await,
            Self::Consent(destination) => return destination.consent(context, out).await,
            Self::Closing { ns, follow } => {
                return closing::show(context, out, context.ns(&ns)?, follow).await;
            }
            Self::Show { ns } => {
                let fields = location(context, context.ns(&ns)?).await?;
                return print_numbered(out, fields).map(|()| Exit::Done);
            }
            Self::Policy { ns, keys } => return policy(context, out, context.ns(&ns)?, keys).await,
            Self::Set { ns, settings, delivery } => {
                return set(context, out, context.ns(&ns)?, settings, delivery).await;
            }
            Self::Alias { name, ns } => {
                context.remember(create::checked_name(&name)?, ns)?;
                return out.result(&json!({"ns": ns, "name": name}), ns).map(|()| Exit::Done);
            }
            Self::Close(target) => (target, Change::Close),
            Self::Trim { target, below } => {
                let delivery = target.delivery.at(Some(below));
                (Target { delivery, ..target }, Change::Trim { floor: below.floor() })
            }
            Self::Delete(target) => (target, Change::Delete),
            Self::Rotate { to, keep_recovery } if to.app => {
                let kind = if keep_recovery { Handover::RotationKeepingRecovery } else { Handover::Rotation };
                let handover = kind(new_owners(&to.owners, to.threshold)?);
                return super::rotate::hand_over(context, out, &to.target.ns, handover).await;
            }
            Self::Recover(to) if to.app => {
                let handover = Handover::Takeover(new_owners(&to.owners, to.threshold)?);
                return super::rotate::hand_over(context, out, &to.target.ns, handover).await;
            }
            Self::Rotate { to, .. } => (to.target, Change::SetOwners(new_owners(&to.owners, to.threshold)?)),
            Self::Recover(to) => (to.target, Change::Recover(new_owners(&to.owners, to.threshold)?)),
        };
        target.delivery.send(context, out, context.ns(&target.ns)?, vec![change]).await
    }
}

async fn set(
    context: &Context,
    out: &mut Out,
    ns: NsId,
    settings: Settings,
    delivery: Delivery,
) -> Result<Exit> {
    settings.check_placement(context, None).await?;
    let waits = settings.waits();
    let now = if waits != Waits::default() { delivery.now(context, ns).await? } else { Time(0) };
    let list = settings.list(&context.home, now)?;
    ensure!(!list.is_empty(), Exit::Usage.because("give a setting: see `keelway ns set --help`"));
    let send =
        async |key: &Arc<SecretKey>, changes: Changes| Asked { context, ns, key, waits }.send(changes).await;
    delivery.send_by(context, out, ns, vec![Change::set(list)], send).await
}

pub async fn location(context: &Context, ns: NsId) -> Result<serde_json::Value> {
    // A decreed committee may have no handover, and then its location names no era.
    context.client()?.learn_era(ns).await?;
    let location = context.client()?.locate(ns).await?;
    ensure!(location.size > 0, ReadError::NotFound);
    let directory = context.directory()?;
    let charter = directory.owner(ns);
    let name = |key: PublicKey| {
        let node = location.members.iter().find(|node| node.key == key);
        node.map_or_else(|| key.to_string(), |node| node.name.clone())
    };
    let mut fields = json!({
        "ns": ns,
        "last_seq": location.size,
        "committee": charter.committee.to_string(),
        "own_committee": charter.committee == Prefix::whole(ns),
        "members": charter.members.iter().map(|member| name(member.node)).collect::<Vec<_>>(),
        "leader": name(location.leader),
    });
    if charter.era() > 0 {
        fields["era"] = charter.era().into();
    }
    Ok(fields)
}

async fn policy(context: &Context, out: &mut Out, ns: NsId, list_keys: bool) -> Result<Exit> {
    let trail = context.trail(ns).await?;
    let policy = trail.policy().ok_or(ReadError::NotFound)?;
    if list_keys {
        for key in policy.holders() {
            let holder = policy.holder(key);
            let text =
                holder.revoked_at.map_or_else(|| holder.roles.join(" "), |at| format!("revoked at {at}"));
            let json = json!(holder);
            out.result(
                &json,
                format_args!("{}  # {}", key.printed(), if text.is_empty() { "no rights" } else { &text }),
            )?;
        }
        return Ok(Exit::Done);
    }
    let mut summary = summary(context, &trail).await?;
    if !out.json {
        summary["owners"] = policy.owners().keys.iter().map(|key| key.printed().to_string()).collect();
    }
    print_numbered(out, summary)?;
    Ok(Exit::Done)
}

pub async fn summary(context: &Context, trail: &keelway_log::PolicyTrail) -> Result<serde_json::Value> {
    let (policy, head) = trail.policy().zip(trail.head()).ok_or(ReadError::NotFound)?;
    let mut summary = json!(policy.summary(&head, closing::state(context, trail).await?));
    // A retention raises the floor with no policy entry.
    if policy.deleted_at().is_none() {
        summary["first_seq"] = (context.trimmed(head.ns).await? + 1).into();
    }
    if let era @ 1.. = context.client()?.trust().era(head.ns) {
        summary["era"] = era.into();
    }
    Ok(summary)
}

/// As text, the numbers of a recovered namespace have its `era`, so that they can be passed on.
fn print_numbered(out: &mut Out, mut fields: serde_json::Value) -> Result<()> {
    if let (false, Some(era)) = (out.json, fields["era"].as_u64()) {
        for seq in ["first_seq", "last_seq"] {
            if let Some(number) = fields.get_mut(seq).filter(|number| number.is_u64()) {
                *number = format!("{number}@{era}").into();
            }
        }
    }
    out.fields(&fields)
}
