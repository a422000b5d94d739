//! Decides whether a decree that only the stewards remember is in force.
//!
//! Both mistakes do harm. To take up a plan that was dropped replaces committees that are sound, and to drop one whose
//! era has begun gives its numbers again. So a plan goes by proof or by the stewards' word, and otherwise asks.

use super::Plan;
use super::file::Dropped;
use super::roster::RosterCopy;
use crate::error::{Doubts, Error};
use keelway_format::{Decree, DecreeProof, Directory, Era, Prefix};
use keelway_marks::{mark, rule};
use std::collections::BTreeSet;
use std::sync::Arc;

/// How far beyond every known era the stewards may name one. Eras are finite, so a slip must not use them up.
const UNKNOWN_ERAS: Era = 100;

/// What the stewards know of the plans that they have signed before.
#[derive(Clone, Debug, Default)]
pub struct Earlier {
    /// The decrees that they have applied, or begun to.
    pub applied: Vec<Arc<DecreeProof>>,
    /// The decrees that they have signed, whatever became of those.
    pub signed: Vec<Arc<DecreeProof>>,
    /// The eras whose plans they have never applied.
    pub never_applied: Vec<Era>,
    /// The plans of those decrees, which say what each was to write to the roster.
    pub plans: Vec<Plan>,
}

/// What shows that an era never began.
pub(super) struct Proofs<'a> {
    /// The committees that have a leader, with their eras.
    pub led: &'a BTreeSet<(Prefix, Era)>,
    /// The roster, if its latest committee has just served it.
    pub roster: Option<&'a RosterCopy>,
}

impl Proofs<'_> {
    /// No era begins until the committees that it replaces have stopped, and a roster that it keeps has recorded it.
    fn rule_out(&self, decree: &Decree) -> bool {
        let is_unrecorded = self.roster.is_some_and(|roster| {
            roster.resumed < decree.era
                && roster.decrees().all(|recorded| recorded != *decree)
                && rule("recover.unrecorded_decrees_never_began")
        });
        is_unrecorded
            || self.led.iter().any(|(committee, era)| *era < decree.era && decree.replaces(committee))
    }
}

impl Earlier {
    /// Teaches `directory` the decrees that are in force, and returns the next era and those that it drops unproved.
    ///
    /// `lost_anyway` names the committees of a directory that the new plan would replace and seat freely. A decree that
    /// replaces just such committees, one for one, needs no answer. It counts as in force, so that its members are heard.
    pub(super) fn settle(
        &self,
        proofs: &Proofs,
        lost_anyway: impl Fn(&Directory) -> BTreeSet<Prefix>,
        directory: &mut Directory,
    ) -> Result<(Era, Dropped), Error> {
        let (applied, signed) = (by_era(&self.applied), by_era(&self.signed));
        let held = directory.decrees().map(|known| known.decree.era);
        let begun = BTreeSet::from_iter(held.chain(applied.iter().map(|(decree, _)| decree.era)));
        let last =
            begun.iter().chain(signed.iter().map(|(decree, _)| &decree.era)).copied().max().unwrap_or(0);
        for &era in &self.never_applied {
            if begun.contains(&era) {
                return Err(Error::WasApplied(era));
            } else if era == 0 || era > last.saturating_add(UNKNOWN_ERAS) {
                return Err(Error::NoSuchEra { era, last });
            }
        }
        let remembered = applied.iter().chain(&signed).map(|(decree, _)| decree);
        let overruled = Vec::from_iter(remembered.filter(|decree| is_overruled(decree, directory)));
        let stands = |(decree, _): &&(Decree, _)| {
            let is_dropped = proofs.rule_out(decree)
                || (overruled.contains(&decree) && rule("recover.kept_committees_overrule_decrees"))
                || self.never_applied.contains(&decree.era);
            is_dropped.then(|| mark("recover.decree_was_abandoned")).is_none()
        };
        applied.iter().filter(stands).for_each(|(_, proof)| _ = directory.learn_decree(proof));
        let mut doubts = Vec::new();
        for (decree, proof) in signed.iter().filter(stands) {
            if directory.decree(decree.era).is_some() {
                continue;
            }
            let mut alike = lost_anyway(directory);
            alike.retain(|committee| decree.committees.iter().any(|new| new.committee == *committee));
            if replaced_by(decree, directory).is_subset(&alike) || !rule("recover.plans_ask_what_was_applied")
            {
                _ = directory.learn_decree(proof);
            } else {
                mark("recover.plan_asks");
                doubts.push(decree.clone());
            }
        }
        let last = self.never_applied.iter().copied().fold(last, Era::max);
        if !doubts.is_empty() {
            return Err(Error::InDoubt(Doubts(doubts)));
        }
        let remembered = applied.iter().chain(&signed).map(|(decree, _)| decree);
        let disproved = remembered.filter(|decree| proofs.rule_out(decree) || overruled.contains(decree));
        let disproved = BTreeSet::from_iter(disproved.map(|decree| decree.era));
        // The signers of a decree in force have been asked about the eras before it.
        let first = directory.decrees().map(|known| known.decree.era + 1).max().unwrap_or(1);
        let dropped = (first..=last).filter(|era| !disproved.contains(era));
        Ok((last.saturating_add(1), dropped.map(|era| (era, self.never_applied.contains(&era))).collect()))
    }

    /// Has `roster` take what each plan in force was to write again before its decree, unless it holds that decree.
    /// Once the nodes have cleared their ranges and read a recovered roster, those plans may have the only copies.
    pub(super) fn carry_over(&self, roster: &mut RosterCopy, directory: &Directory) {
        for known in directory.decrees().filter(|_| rule("recover.unfinished_plans_are_carried_over")) {
            if let Some(plan) = self.plan_of(&known.decree).filter(|_| !roster.holds(known.decree.era)) {
                mark("recover.plan_carried_over");
                roster.repeat(plan.repeats().cloned(), directory);
            }
        }
    }

    /// Stops if the living `roster` still waits for the writes of the plan that recovered it, and that is not at hand.
    pub(super) fn check_at_hand(&self, roster: &RosterCopy, directory: &Directory) -> Result<(), Error> {
        let era = directory.era_at(&Prefix::whole(directory.network()));
        let is_missed = |decree: &Decree| !roster.holds(era) && self.plan_of(decree).is_none();
        match directory.decree(era).is_some_and(|known| is_missed(&known.decree)) {
            true if rule("recover.unfinished_plans_are_asked_for") => Err(Error::Unfinished(era)),
            _ => Ok(()),
        }
    }

    fn plan_of(&self, decree: &Decree) -> Option<&Plan> {
        self.plans.iter().find(|plan| plan.decree() == decree)
    }
}

/// Whether a later decree that is in force keeps a committee which `decree` would have ended. With both, nobody would
/// order that committee's namespaces, and no plan would find them lost.
fn is_overruled(decree: &Decree, directory: &Directory) -> bool {
    let later = directory.decrees().map(|known| &known.decree).filter(|later| later.era > decree.era);
    let keeps = later.flat_map(|later| &later.committees).flat_map(|new| &new.keeps);
    let mut kept = keeps.filter_map(|committee| directory.latest(committee));
    kept.any(|charter| charter.era() < decree.era && decree.replaces(&charter.committee))
}

fn by_era(proofs: &[Arc<DecreeProof>]) -> Vec<(Decree, &Arc<DecreeProof>)> {
    let proofs = proofs.iter().filter(|_| rule("recover.stewards_remember"));
    let mut decrees = Vec::from_iter(proofs.filter_map(|proof| Some((Decree::of(&proof.write)?, proof))));
    decrees.sort_by_key(|(decree, _)| decree.era);
    decrees
}

/// The living committees that `decree` would take namespaces from. One of them may have a child that only it knows of.
fn replaced_by(decree: &Decree, directory: &Directory) -> BTreeSet<Prefix> {
    let within = directory.charters().filter(|charter| decree.replaces(&charter.committee));
    let unborn = decree.committees.iter().filter(|new| directory.latest(&new.committee).is_none());
    let parents = unborn.filter_map(|new| {
        let above = directory.charters().filter(|charter| charter.committee.is_above(&new.committee));
        above.max_by_key(|charter| charter.committee.bit_len())
    });
    within
        .chain(parents)
        .filter(|charter| charter.era() < decree.era)
        .map(|charter| charter.committee)
        .collect()
}
