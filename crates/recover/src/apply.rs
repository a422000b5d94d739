//! Carries out a signed plan.
//!
//! It keeps no state: each step can be repeated, and the nodes say how far they have come. No node forgets or loads
//! anything until every node of the plan has stored the decree, stopped, and been found to hold nothing that the plan
//! lacks. So a new member that is past [`Stage::Stored`] proves that an earlier run made those checks.

use crate::error::{Error, Named};
use crate::network::{Caller, Held, Network, Next, Patience, named};
use crate::plan::roster::RosterCopy;
use crate::plan::{Plan, led, unheard};
use crate::seed_file::{Coverage, Seeds};
use keelway_format::recovery::{Answer, Seat, Stage, Step, Survey};
use keelway_format::{
    Decree, DecreeProof, Decreed, Directory, Era, Handover, Hash, NodeInfo, Prefix, ProofError, PublicKey,
    SecretKey, Verdict, encode, era_of,
};
use keelway_marks::{mark, rule};
use std::collections::{BTreeMap, BTreeSet};
use std::io::{Read, Seek};
use std::sync::Arc;

/// Once the checks have passed, a node that misses this many calls in a row is left to catch up by itself.
const TRIES: u32 = 10;

#[derive(Clone, Debug, Default)]
pub struct Applied {
    /// The nodes that fell silent after the checks. A repeat finishes their part.
    pub unfinished: Named,
}

struct Run<'a, N, R> {
    caller: Caller<'a, N>,
    plan: &'a Plan,
    decree: &'a Decree,
    /// All that the plan knew.
    directory: Directory,
    seeds: Seeds<R>,
    nodes: Vec<&'a NodeInfo>,
    /// Who holds something in each range that this run has asked about, and how much of that the seed keeps.
    held: BTreeMap<Prefix, BTreeMap<PublicKey, Coverage>>,
    unfinished: BTreeSet<PublicKey>,
    /// The new committees that have changed their members since an earlier run began them.
    moved: BTreeSet<Prefix>,
}

/// Returns once each new committee has a majority of its members, and the roster holds the decree.
pub fn apply(net: &mut impl Network, plan: &Plan, seed: impl Read + Seek) -> Result<Applied, Error> {
    plan.check_signed()?;
    let (decree, mut directory) = (plan.decree(), Directory::new(plan.founding().clone())?);
    let seeds = Seeds::open(seed, decree, &mut directory)?;
    let courier = SecretKey::from_seed(plan.head.courier);
    let caller = Caller {
        net,
        network: plan.network(),
        courier: Some(&courier),
        patience: Patience::Tries(2),
        refusals: None,
    };
    let nodes = plan.nodes().iter().collect();
    let (held, unfinished, moved) = Default::default();
    let mut run = Run { caller, plan, decree, directory, seeds, nodes, held, unfinished, moved };

    let roster = Prefix::whole(plan.network());
    let (first, rest): (Vec<_>, Vec<_>) = decree.committees.iter().partition(|new| new.replaces(&roster));
    if run.has_begun()? {
        mark("recover.apply_went_on");
    } else if let Err(error) = run.check_all(first.is_empty()) {
        // The members that an earlier run has begun to seed may have been silent a moment ago.
        run.caller.patience = Patience::Tries(2);
        if !(matches!(error, Error::PlanAgain(_) | Error::Refused { .. })
            && rule("recover.silence_is_no_answer")
            && run.has_begun()?)
        {
            return Err(error);
        }
        run.held.clear();
    }
    run.caller.patience = Patience::Tries(TRIES);
    run.caller.refusals = rule("recover.refusals_stop_no_other_node").then(Vec::new);
    let begun = run.begin(&first, &rest);
    run.caller.refusals.into_iter().flatten().next().map_or(begun, Err)?;
    Ok(Applied { unfinished: named(plan.nodes().iter().filter(|node| run.unfinished.contains(&node.key))) })
}

fn plan_again(why: String) -> Result<(), Error> {
    mark("recover.plan_again");
    Err(Error::PlanAgain(why))
}

impl<'a, N: Network, R: Read + Seek> Run<'a, N, R> {
    fn members(&self, new: &Decreed) -> Vec<&'a NodeInfo> {
        let is_member = |node: &&NodeInfo| new.members.iter().any(|(member, _)| member.node == node.key);
        self.nodes.iter().copied().filter(is_member).collect()
    }

    /// Surveys the plan's nodes, and stops if one holds a decree that rules this one out.
    fn survey(&mut self) -> Result<(BTreeMap<PublicKey, Survey>, Directory), Error> {
        let surveys = self.caller.survey(&self.nodes)?;
        let holders =
            self.nodes.iter().zip(&surveys).filter_map(|(node, survey)| Some((*node, survey.as_ref()?)));
        let mut known = self.directory.clone();
        known.learn_decree(&self.plan.proof())?;
        match self.caller.learn_decrees(holders, Some(self.decree.era), &mut known) {
            Err(Error::Decrees(ProofError::ForkedDecree { era })) => {
                plan_again(format!("another decree has era {era}"))?
            }
            learned => learned?,
        }
        if let Some(new) =
            self.decree.committees.iter().find(|new| known.era_at(&new.committee) > self.decree.era)
        {
            let (committee, era) = (new.committee, known.era_at(&new.committee));
            return Err(Error::Superseded { committee, era });
        }
        let answered = self.nodes.iter().zip(surveys).filter_map(|(node, survey)| Some((node.key, survey?)));
        Ok((answered.collect(), known))
    }

    /// Whether some new member has gone past storing the decree. Those that have lost their disks are given up.
    fn has_begun(&mut self) -> Result<bool, Error> {
        let (surveys, _) = self.survey()?;
        let (era, mut openings, mut has_begun) = (self.decree.era, Vec::new(), false);
        let has_stored =
            |node: &&NodeInfo| surveys.get(&node.key).is_some_and(|survey| survey.eras.contains(&era));
        for new in &self.decree.committees {
            let step = Step::Stage { era, committee: new.committee };
            let has_disk = |node: &&NodeInfo| {
                new.members
                    .iter()
                    .any(|(member, _)| (member.node, member.disk) == (node.key, surveys[&node.key].disk))
            };
            openings.extend(
                self.nodes
                    .iter()
                    .copied()
                    .filter(has_stored)
                    .filter(has_disk)
                    .map(|node| (node, step.clone())),
            );
        }
        self.caller.converse(openings, |_, answer| {
            has_begun |= matches!(answer, Answer::Stage(stage) if stage != Stage::Stored);
            Ok(Next::Done)
        })?;
        if has_begun {
            self.unfinished.extend(self.nodes.iter().filter(|node| !has_stored(node)).map(|node| node.key));
            self.find_moves(&surveys)?;
        }
        Ok(has_begun)
    }

    fn find_moves(&mut self, surveys: &BTreeMap<PublicKey, Survey>) -> Result<(), Error> {
        let mut known = self.directory.clone();
        known.learn_decree(&self.plan.proof())?;
        let nodes = Vec::from_iter(self.nodes.iter().copied().filter(|node| surveys.contains_key(&node.key)));
        self.caller.charters(&nodes, |_, handover| Ok(_ = known.learn(handover)))?;
        let moved = known.charters().filter(|latest| latest.era() == self.decree.era && !latest.is_first());
        self.moved = moved.map(|latest| latest.committee).collect();
        Ok(())
    }

    /// Stops every node of the plan, and checks that the plan lacks nothing.
    fn check_all(&mut self, has_roster: bool) -> Result<(), Error> {
        self.caller.patience = Patience::Endless;
        self.check_before_any_change()?;
        if has_roster && rule("recover.decrees_are_recorded_first") {
            self.record()?;
            self.check_roster()?;
        }
        while !self.stop_and_check()? {
            mark("recover.node_rebooted_during_checks");
            self.caller.net.pause(0)?;
        }
        Ok(())
    }

    /// Finds a plan out of date while that still costs nothing.
    fn check_before_any_change(&mut self) -> Result<(), Error> {
        let (mut surveys, _) = self.survey()?;
        let is_stored = surveys.values().any(|survey| survey.eras.contains(&self.decree.era));
        for new in &self.decree.committees {
            let is_as_planned = |member: &keelway_format::Member| {
                let survey = &surveys[&member.node];
                survey.disk == member.disk && (is_stored || new.members.contains(&(*member, survey.start)))
            };
            if !new.charter(self.decree.era).is_majority(is_as_planned) {
                plan_again(format!(
                    "most new members of committee {} have rebooted or lost their disks",
                    new.committee
                ))?;
            }
        }
        self.caller.check_releases(&self.nodes, self.seeds.version)?;
        if is_stored {
            return Ok(());
        }
        if rule("recover.lost_nodes_are_asked_again") {
            surveys.extend(self.survey_the_lost()?);
        }
        let is_replaced =
            |(committee, era): &(Prefix, Era)| *era < self.decree.era && self.decree.replaces(committee);
        match led(&surveys, &self.directory).into_iter().find(is_replaced) {
            Some((committee, _)) => plan_again(format!("committee {committee} has a leader again")),
            None => self.check_nodes(),
        }
    }

    /// Stops if a node that was silent has come back with a replaced committee's data.
    fn survey_the_lost(&mut self) -> Result<BTreeMap<PublicKey, Survey>, Error> {
        let (lost, mut surveys) = (&self.plan.head.lost_members, BTreeMap::new());
        let patience = std::mem::replace(&mut self.caller.patience, Patience::Tries(1));
        let answers = self.caller.survey(&Vec::from_iter(lost.iter().map(|(node, _)| node)))?;
        self.caller.patience = patience;
        let is_replaced = |seat: &Seat| seat.last_index > 0 && self.decree.replaces(&seat.committee);
        for ((node, had_answered), survey) in lost.iter().zip(answers) {
            if !had_answered && survey.iter().flat_map(|survey| &survey.seats).any(is_replaced) {
                plan_again(format!("{}, which it names lost, is back with its data", node.name))?;
            }
            surveys.extend(survey.map(|survey| (node.key, survey)));
        }
        Ok(surveys)
    }

    /// Stops on a decree, a charter or an entry that the nodes hold and the plan lacks.
    fn check_nodes(&mut self) -> Result<(), Error> {
        let (_, known) = self.survey()?;
        known.decrees().try_for_each(|known| self.check_decree("a node", &known.decree))?;
        let (decree, directory) = (self.decree, &mut self.directory);
        self.caller.charters(&self.nodes, |node, handover| {
            check_handover(&node.name, handover, decree, directory)
        })?;
        let held = self.caller.holdings(&self.nodes, &decree.committees)?;
        let unheard = unheard(&held, &self.seeds.sources);
        if !unheard.0.is_empty() && rule("recover.seeds_are_checked_again") {
            plan_again(format!("no backup in it holds what is on {unheard}"))?;
        }
        self.note_holdings(&decree.committees, held);
        Ok(())
    }

    fn note_holdings(&mut self, asked: &[Decreed], held: Vec<Held>) {
        self.held.extend(asked.iter().map(|new| (new.committee, BTreeMap::new())));
        for Held { committee, node, digest } in held {
            let coverage = self.seeds.sources.get(&(committee, digest)).copied().unwrap_or(Coverage::Some);
            self.held.entry(committee).or_default().insert(node.key, coverage);
        }
    }

    /// The same for the roster, which must hold this decree in its latest era.
    fn check_roster(&mut self) -> Result<(), Error> {
        let entries = self.persist(|net, via| net.read_roster(via))?;
        let roster = RosterCopy::new(&entries, &self.directory);
        let first = roster.decrees().find(|decree| decree.era == self.decree.era);
        if first.as_ref() != Some(self.decree) || !roster.is_of_latest_era(&self.directory) {
            plan_again(format!("the roster has not taken it as the decree of era {}", self.decree.era))?;
        }
        roster.decrees().try_for_each(|decree| self.check_decree("the roster", &decree))?;
        let mut handovers = roster.handovers.iter();
        handovers
            .try_for_each(|handover| check_handover("the roster", handover, self.decree, &mut self.directory))
    }

    fn check_decree(&self, holder: &str, other: &Decree) -> Result<(), Error> {
        if other.era < self.decree.era && self.directory.decree(other.era).is_none() {
            return plan_again(format!("{holder} holds a decree of era {} that it lacks", other.era));
        }
        // That plan has dropped this one, and may have replaced the roster that records it.
        if other.era > self.decree.era && rule("recover.later_decrees_end_plans") {
            return plan_again(format!("{holder} holds the later decree of era {}", other.era));
        }
        Ok(())
    }

    /// Repeats a question to the roster's committee until it is answered.
    ///
    /// A node that the roster does not list, as after a lost change of its key, takes requests and can pass none on. So
    /// every other try goes through new members, which it does list. Those may have left since an earlier run.
    fn persist<T>(
        &mut self,
        mut ask: impl FnMut(&mut N, &[&NodeInfo]) -> Result<Option<T>, crate::Stopped>,
    ) -> Result<T, Error> {
        let (roster, all) = (Prefix::whole(self.plan.network()), &self.decree.committees);
        let nearest = all.iter().find(|new| new.replaces(&roster)).or(all.first());
        let mut members = nearest.map_or(Vec::new(), |new| self.members(new));
        members
            .retain(|node| !self.unfinished.contains(&node.key) && rule("recover.members_reach_the_roster"));
        for failures in 1.. {
            if let Some(answer) = ask(self.caller.net, if failures % 2 == 1 { &members } else { &[] })? {
                return Ok(answer);
            }
            self.caller.net.pause(failures).or(Err(Error::RosterSilent))?;
        }
        Err(Error::RosterSilent)
    }

    fn record(&mut self) -> Result<(), Error> {
        for write in &self.plan.writes {
            if let Verdict::Refused(why) = self.persist(|net, via| net.submit(write, via))? {
                return Err(Error::RosterRefuses(why));
            }
        }
        Ok(())
    }

    /// Returns whether every node held the decree throughout the checks. One that was put back from an image meanwhile
    /// has another start ID, and may have rejoined a replaced committee.
    fn stop_and_check(&mut self) -> Result<bool, Error> {
        let starts = |run: &mut Self| -> Result<Option<Vec<_>>, Error> {
            let start = |survey: Survey| survey.eras.contains(&run.decree.era).then_some(survey.start);
            Ok(run.caller.survey(&run.nodes)?.into_iter().map(|survey| start(survey?)).collect())
        };
        self.store()?;
        let before = starts(self)?;
        if rule("recover.stopped_nodes_are_heard_again") {
            self.check_nodes()?;
        }
        Ok((before.is_some() && starts(self)? == before) || !rule("recover.nodes_hold_the_decree_at_once"))
    }

    /// Has every node store the earlier decrees, and then this one. A node keeps its rival of an earlier one.
    fn store(&mut self) -> Result<(), Error> {
        for earlier in Vec::from_iter(self.directory.decrees().cloned()) {
            let mut nodes = self.nodes.clone();
            while let Err(error) = self.store_on(&nodes, &earlier.proof) {
                if !matches!(error, Error::Refused { .. }) || !rule("recover.later_eras_settle_rivals") {
                    return Err(error);
                }
                let holders = self.holders_of_rivals(&nodes, &earlier.decree)?;
                if holders.is_empty() {
                    // Nodes take no decree from former stewards, and need none that later ones replace.
                    let mut known = self.directory.clone();
                    known.learn_decree(&self.plan.proof())?;
                    let is_by_former = earlier.proof.rotations.len() < self.plan.head.rotations.len();
                    if is_by_former
                        && in_force(&earlier.decree, &known).is_none()
                        && rule("recover.spent_decrees_may_be_refused")
                    {
                        break;
                    }
                    return Err(error);
                }
                nodes.retain(|node| !holders.contains(&node.key));
            }
        }
        self.store_on(&self.nodes.clone(), &self.plan.proof())
    }

    fn store_on(&mut self, nodes: &[&NodeInfo], proof: &Arc<DecreeProof>) -> Result<(), Error> {
        let openings = nodes.iter().map(|node| (*node, Step::Store(proof.clone()))).collect();
        let hear = |_, answer| Ok(if answer == Answer::Stored { Next::Done } else { Next::Unfit });
        self.caller.converse(openings, hear).map(drop)
    }

    /// The nodes that hold another decree of `earlier`'s era. Stops unless later eras replace all that both do, since
    /// only then do the nodes agree on every living committee.
    fn holders_of_rivals(
        &mut self,
        nodes: &[&NodeInfo],
        earlier: &Decree,
    ) -> Result<BTreeSet<PublicKey>, Error> {
        let (era, mut known, mut holders) = (earlier.era, self.directory.clone(), BTreeSet::new());
        known.learn_decree(&self.plan.proof())?;
        let openings = nodes.iter().map(|node| (*node, Step::Decree { era })).collect();
        self.caller.converse(openings, |at, answer| {
            let Answer::Decree(proof) = answer else { return Ok(Next::Unfit) };
            let held = proof.and_then(|proof| proof.check(known.founding()).ok());
            if let Some(rival) = held.filter(|held| held.decree.era == era && held.decree != *earlier) {
                if let Some(committee) = in_force(&rival.decree, &known).or_else(|| in_force(earlier, &known))
                {
                    plan_again(format!(
                        "{} holds another decree of era {era}, so that node must be named with --lost, \
                         or committee {committee} with --give-up",
                        nodes[at].name
                    ))?;
                }
                holders.insert(nodes[at].key);
            }
            Ok(Next::Done)
        })?;
        Ok(holders)
    }

    /// Seeds `first`, which is the roster's committee if that is decreed, and then the rest.
    fn begin(&mut self, first: &[&Decreed], rest: &[&Decreed]) -> Result<(), Error> {
        first.iter().try_for_each(|new| self.seed(new))?;
        if !first.is_empty() {
            self.record()?;
        }
        rest.iter().try_for_each(|new| self.seed(new))?;
        self.decree.committees.iter().try_for_each(|new| self.clear_others(new))
    }

    /// For a run that has not made the checks: asks what the nodes hold that have yet to touch the range.
    fn ask_what_is_left(&mut self, new: &Decreed) -> Result<(), Error> {
        let nodes =
            Vec::from_iter(self.nodes.iter().copied().filter(|node| !self.unfinished.contains(&node.key)));
        let step = Step::Stage { era: self.decree.era, committee: new.committee };
        let (mut untouched, mut clearing) = (Vec::new(), Vec::new());
        let silent = self.caller.converse(
            nodes.iter().map(|node| (*node, step.clone())).collect(),
            |at, answer| {
                match answer {
                    Answer::Stage(Stage::Stored) if rule("recover.repeats_ask_for_holdings") => {
                        untouched.push(nodes[at])
                    }
                    Answer::Stage(Stage::Stored | Stage::Clearing) => clearing.push(nodes[at]),
                    Answer::Stage(_) => {}
                    _ => return Ok(Next::Unfit),
                }
                Ok(Next::Done)
            },
        )?;
        self.unfinished.extend(silent.into_iter().map(|at| nodes[at].key));
        let (asked, refusals) = (std::slice::from_ref(new), self.caller.refusals.take());
        match self.caller.holdings(&untouched, asked) {
            Err(Error::Silent(_) | Error::Refused { .. }) => clearing.extend(untouched),
            held => self.note_holdings(asked, held?),
        }
        self.caller.refusals = refusals;
        self.held
            .entry(new.committee)
            .or_default()
            .extend(clearing.iter().map(|node| (node.key, Coverage::Some)));
        Ok(())
    }

    /// Has the members forget the range, and load its seed. Those whose data it holds go last, since they need no
    /// archive once another member has all of it.
    fn seed(&mut self, new: &Decreed) -> Result<(), Error> {
        if !self.held.contains_key(&new.committee) {
            self.ask_what_is_left(new)?;
        }
        // First members that are back from older images would found it a second time.
        if self.moved.contains(&new.committee) && rule("recover.moved_committees_get_no_seed") {
            return self.finish_loading(new);
        }
        let members = self.members(new);
        let is_source = |node: &&NodeInfo| {
            self.coverage(new, node) == Some(Coverage::All) && rule("recover.sources_forget_last")
        };
        let (mut sources, mut first): (Vec<_>, Vec<_>) = members.iter().copied().partition(is_source);
        if first.is_empty() {
            first.extend(sources.pop());
        }
        let mut seated = self.clear(new, &first, false)?;
        seated.extend(self.clear(new, &sources, !seated.is_empty())?);
        let (era, charter) = (self.decree.era, new.charter(self.decree.era));
        if charter.is_majority(|member| seated.contains(&member.node)) {
            return Ok(());
        }
        if charter
            .is_majority(|member| seated.contains(&member.node) || self.unfinished.contains(&member.node))
        {
            return Err(Error::Silent(named(
                members.into_iter().filter(|node| self.unfinished.contains(&node.key)),
            )));
        }
        // The committee may have begun long ago, and have taken those disks in one by one.
        let mut seats = self.survey()?.0.into_values().flat_map(|survey| survey.seats);
        if seats
            .any(|seat| (seat.committee, era_of(seat.generation)) == (new.committee, era) && seat.has_leader)
        {
            return Ok(());
        }
        Err(Error::SeatsLost(new.committee))
    }

    /// A member that has begun to load keeps that data until it has taken its seat, and has learned of the move.
    fn finish_loading(&mut self, new: &Decreed) -> Result<(), Error> {
        let (mut members, mut loading) = (self.members(new), Vec::new());
        members
            .retain(|node| !self.unfinished.contains(&node.key) && rule("recover.begun_seeds_are_finished"));
        let step = Step::Stage { era: self.decree.era, committee: new.committee };
        self.caller.converse(members.iter().map(|node| (*node, step.clone())).collect(), |at, answer| {
            loading.extend(
                matches!(answer, Answer::Stage(Stage::Clearing | Stage::Loading { .. }))
                    .then_some(members[at]),
            );
            Ok(Next::Done)
        })?;
        self.clear(new, &loading, true).map(drop)
    }

    fn clear_others(&mut self, new: &Decreed) -> Result<(), Error> {
        let members = self.members(new);
        let may_hold = |node: &&NodeInfo| self.coverage(new, node).is_some();
        let others = self.nodes.iter().copied().filter(|node| !members.contains(node)).filter(may_hold);
        self.clear(new, &Vec::from_iter(others), true).map(drop)
    }

    /// How much the seed is known to keep of what `node` holds there. None if it holds nothing.
    fn coverage(&self, new: &Decreed, node: &NodeInfo) -> Option<Coverage> {
        self.held.get(&new.committee)?.get(&node.key).copied()
    }

    /// Returns those of the nodes that it has taken to [`Stage::Done`], and notes the silent ones as unfinished.
    /// `is_loaded` says that a member has the seed.
    fn clear(
        &mut self,
        new: &Decreed,
        nodes: &[&NodeInfo],
        is_loaded: bool,
    ) -> Result<Vec<PublicKey>, Error> {
        let (era, committee) = (self.decree.era, new.committee);
        let nodes = Vec::from_iter(nodes.iter().copied().filter(|node| !self.unfinished.contains(&node.key)));
        let clear = |node: &&NodeInfo| {
            let archive = !is_loaded || self.coverage(new, node) == Some(Coverage::Some);
            Step::Clear { era, committee, archive }
        };
        let openings = Vec::from_iter(nodes.iter().map(clear));
        // Members load side by side, so they mostly await the same part.
        let (seeds, mut last, mut done) = (&mut self.seeds, None::<(Hash, Step)>, Vec::new());
        let silent =
            self.caller.converse(nodes.iter().copied().zip(openings.clone()).collect(), |at, answer| {
                Ok(match answer {
                    Answer::Stage(Stage::OnAnotherDisk) => Next::Done,
                    Answer::Stage(Stage::Done) => {
                        done.push(nodes[at].key);
                        Next::Done
                    }
                    Answer::Stage(Stage::Loading { next }) => {
                        if last.as_ref().is_none_or(|(hash, _)| *hash != next) {
                            let load =
                                |part| (next, Step::Load { era, committee, part: encode(&part).into() });
                            last = seeds.part(next)?.map(load);
                        }
                        last.clone().map_or(Next::Unfit, |(_, step)| Next::Ask(step))
                    }
                    Answer::Stage(Stage::Stored | Stage::Clearing) => Next::Ask(openings[at].clone()),
                    _ => Next::Unfit,
                })
            })?;
        self.unfinished.extend(silent.into_iter().map(|at| nodes[at].key));
        Ok(done)
    }
}

/// Stops on a move or a birth that a replaced committee has certified, and that the plan lacks.
fn check_handover(
    holder: &str,
    handover: &Handover,
    decree: &Decree,
    directory: &mut Directory,
) -> Result<(), Error> {
    let signed = &handover.certificate.statement;
    let is_replaced = signed.era() < decree.era && decree.replaces(&signed.committee);
    if directory.learn(handover) == Ok(true) && is_replaced && rule("recover.charters_are_checked_again") {
        return plan_again(format!(
            "{holder} knows of later members of committee {}",
            handover.item.committee
        ));
    }
    Ok(())
}

/// A prefix that `decree` replaces and no later one in `directory` does, if there is any.
fn in_force(decree: &Decree, directory: &Directory) -> Option<Prefix> {
    let later = directory.decrees().filter(|known| known.decree.era > decree.era);
    let kept = later.flat_map(|known| &known.decree.committees).flat_map(|new| new.keeps.iter().copied());
    let mut tops = decree.committees.iter().map(|new| new.committee).chain(kept);
    tops.find(|prefix| decree.replaces(prefix) && directory.era_at(prefix) <= decree.era)
}
