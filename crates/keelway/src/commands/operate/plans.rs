//! The files of recovery plans, and a steward's signing of them.
//!
//! A steward's home keeps each plan that it signs or applies, so that no two decrees share an era. It also notes each
//! era that it has seen begin, so that no later plan asks about that one.

use crate::{context::Context, exit::Exit, files, print::Out};
use anyhow::{Context as _, Result, ensure};
use keelway_format::{Change, NsId, PublicKey, Stewardship};
use keelway_recover::Plan;
use serde_json::{Value, json};
use std::fs;
use std::path::{Path, PathBuf};

/// The extension of the empty file beside a kept plan, which says that its era has begun.
const BEGUN: &str = "begun";

pub fn load(path: &Path, network: Option<NsId>) -> Result<Plan> {
    let (bytes, file) = (fs::read(path), path.display());
    let plan = Plan::decode(&bytes.with_context(|| format!("cannot read {file}"))?);
    let plan = plan.map_err(|why| Exit::Broken.because(format_args!("{file}: {why}")))?;
    ensure!(
        network.is_none_or(|network| network == plan.network()),
        Exit::Broken.because(format!("{file} is a plan for network {}, not for this one", plan.network()))
    );
    Ok(plan)
}

/// The plans that this home has signed or applied, with their files.
pub fn kept(context: &Context, network: NsId) -> Result<Vec<(PathBuf, Plan)>> {
    let mut plans = Vec::new();
    for file in fs::read_dir(context.home.folder(&format!("plans/{network}"))?)? {
        let path = file?.path();
        if path.extension().is_some_and(|extension| extension == "plan") {
            plans.push((path.clone(), load(&path, Some(network))?));
        }
    }
    Ok(plans)
}

/// The changes of stewards that this home has heard of, if they name the command's key. Stewards whose last rotation was
/// lost can still plan without it.
pub fn rotations_to_own_key(context: &Context, network: NsId) -> Vec<Stewardship> {
    let Ok(key) = context.signer().map(|signer| signer.key.public()) else { return Vec::new() };
    let names_it = |change: &Change| matches!(change, Change::SetOwners(owners) | Change::Recover(owners) if owners.keys.contains(&key));
    let mut heard = context.home.stewards(network);
    heard.retain(|told| told.rotations.iter().flat_map(|write| write.body.action.changes()).any(names_it));
    heard
}

/// Whether this home has seen the era begin of the plan that it keeps at `path`.
pub fn has_begun(path: &Path) -> bool {
    path.with_extension(BEGUN).exists()
}

pub fn note_begun(path: &Path) -> Result<()> {
    files::replace(&path.with_extension(BEGUN), "")
}

/// Returns where the home keeps it.
pub fn keep(context: &Context, plan: &Plan) -> Result<PathBuf> {
    let folder = context.home.folder(&format!("plans/{}", plan.network()))?;
    let (decree, mut all) = (plan.decree(), plan.clone());
    let path = folder.join(format!("era-{}-{}.plan", decree.era, hex::encode(&decree.courier.0[..8])));
    if path.exists() {
        all.join(&load(&path, None)?);
    }
    files::replace(&path, all.encode())?;
    Ok(path)
}

pub fn sign(context: &Context, path: &Path, is_shown_only: bool, out: &mut Out) -> Result<Exit> {
    let mut plan = load(path, context.network().ok())?;
    if !is_shown_only {
        let (signer, era) = (context.signer()?, plan.decree().era);
        for (file, other) in kept(context, plan.network())? {
            ensure!(
                other.decree().era < era || other.decree() == plan.decree(),
                Exit::Refused.because(format!(
                    "this plan is for era {era}, and you have signed another for era {0}: plan again, with \
                     --after {1} if that one was applied, or else with --never-applied {0}",
                    other.decree().era,
                    file.display()
                ))
            );
            let (earlier, has_begun) = (other.decree().era, has_begun(&file));
            let cure = if has_begun { String::new() } else { format!(", or else --never-applied {earlier}") };
            ensure!(
                !plan.ignores(earlier, has_begun),
                Exit::Refused.because(format!(
                    "this plan leaves out the one for era {earlier}, which you have {}. That can lose saved writes, so \
                     give the planner {} to plan again with --after{cure}",
                    if has_begun { "applied" } else { "signed" },
                    file.display()
                ))
            );
        }
        let why = format!(
            "{} is not a steward's key in this plan's roster: pick another with --key. If it became one after the \
             backups, plan again with that key, in a home that has used the network since",
            signer.name
        );
        ensure!(plan.sign(&signer.key), Exit::Refused.because(why));
        keep(context, &plan)?;
        files::replace(path, plan.encode())?;
    }
    if out.json { out.json(&describe(&plan)) } else { show(&plan, out) }.map(|()| Exit::Done)
}

pub fn describe(plan: &Plan) -> Value {
    let node = |key: &PublicKey| json!({"key": key, "name": plan.name(key)});
    let committees = plan.decree().committees.iter().map(|new| {
        let members = Vec::from_iter(new.members.iter().map(|(member, _)| node(&member.node)));
        json!({"committee": new.committee, "keeps": new.keeps, "members": members, "seed": new.seed})
    });
    json!({"network": plan.network(), "era": plan.decree().era, "committees": Vec::from_iter(committees),
           "lost": Vec::from_iter(plan.decree().lost.iter().map(node)),
           "admitted": Vec::from_iter(plan.admitted()),
           "revoked": Vec::from_iter(plan.revoked()),
           "repeated": Vec::from_iter(plan.repeated().filter_map(super::stewards::deed)),
           "signed_by": Vec::from_iter(plan.signers()), "threshold": plan.needed()})
}

/// No signature covers the nodes' names, so each comes with its key.
pub fn show(plan: &Plan, out: &mut Out) -> Result<()> {
    let node = |key: &PublicKey| format!("{}  {}", key.printed(), plan.name(key).unwrap_or_default());
    out.text(format_args!("Era {} of network {}", plan.decree().era, plan.network()))?;
    for new in &plan.decree().committees {
        let kept = if new.keeps.is_empty() {
            String::new()
        } else {
            format!(", less its {} children,", new.keeps.len())
        };
        out.text(format_args!("Committee {}{kept} starts from seed {} on:", new.committee, new.seed))?;
        new.members.iter().try_for_each(|(member, _)| out.text(format_args!("  {}", node(&member.node))))?;
    }
    plan.decree().lost.iter().try_for_each(|key| out.text(format_args!("Lost: {}", node(key))))?;
    plan.revoked().try_for_each(|key| out.text(format_args!("Revoked again: {}", key.printed())))?;
    plan.admitted().try_for_each(|key| out.text(format_args!("Admitted again: {}", key.printed())))?;
    for deed in plan.repeated().filter_map(super::stewards::deed) {
        out.text(format_args!("Done again: {deed}"))?;
    }
    plan.signers().try_for_each(|key| out.text(format_args!("Signed by {}", key.printed())))?;
    out.text(format_args!(
        "It has {} of the {} signatures that it needs",
        plan.signers().count(),
        plan.needed()
    ))
}
