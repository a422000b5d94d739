//! The stewards plan a recovery from the nodes that answer, and sign its decree.

use super::judge::Broken;
use super::lines::{Line, NS};
use super::nodes::Nodes;
use super::state::{Decree, Entry, Facts, Group, Source, State};
use super::{Action, Bounds, Out, Rule};

impl Bounds {
    pub(super) fn plans(&self, state: &State, out: Out) {
        let running = self.nodes & !state.dead;
        for unheard in
            running.subsets().filter(|set| state.budget.recoveries > 0 && set.count() <= self.unheard)
        {
            let heard = running & !unheard;
            for (prefix, members) in self.heirs.iter().filter(|(_, members)| heard.has_all(*members)) {
                if let Some(decree) = self.draft(state, *prefix, heard) {
                    self.sign(state, Decree { named: *members, ..decree }, heard, out);
                }
            }
        }
    }

    /// The decree for `prefix` without its members and seed, unless that committee works.
    fn draft(&self, state: &State, prefix: u8, heard: Nodes) -> Option<Decree> {
        let mut known = self.facts_of(state, heard);
        known.decrees |= 1;
        let (heard_of, remembers) = (known, self.has(Rule::StewardsRemember));
        for (d, _) in
            state.signed().filter(|(d, _)| remembers && !self.is_dropped(state, *d, heard, &heard_of))
        {
            self.learn_decree(state, &mut known, d);
        }
        let is_current = |(g, group): &(usize, &Group)| {
            known.has_decree(group.decree.into())
                && is_born(&known, group)
                && !self.is_fenced_by(state, &known, *g)
        };
        let works = |g: usize, group: &Group| {
            let (members, outgoing) = group.charter(known.proven[g].max(1));
            let sound = heard & !group.forgot;
            !group.holders(|held| held > 0).is_empty()
                && sound.is_most_of(members)
                && (outgoing.is_empty() || sound.is_most_of(outgoing))
        };
        let current = || state.all().filter(is_current);
        let (_, old) = current().filter(|(g, group)| group.prefix == prefix && !works(*g, group)).last()?;
        let kept = current()
            .filter(|(g, group)| group.prefix > prefix && works(*g, group) && self.has(Rule::KeepsLiving));
        let earlier = state.signed().filter(|(d, _)| remembers || known.has_decree(*d));
        Some(Decree {
            era: earlier.map(|(_, one)| one.era).max().unwrap_or(0) + 1,
            prefix,
            end: kept.map(|(_, group)| group.prefix).fold(old.end, u8::min),
            group: state.group_count,
            lost: self.nodes & !heard,
            known,
            ..Decree::default()
        })
    }

    /// Whether a plan takes a decree that only the stewards remember for one whose era never began.
    fn is_dropped(&self, state: &State, d: usize, heard: Nodes, known: &Facts) -> bool {
        let decree = &state.decrees[d];
        let has_leader = |g: usize| {
            let mut is_led = false;
            self.quorums(state, g, &mut |quorum| {
                // Such a leader makes a real plan drop an era that has begun. That is the fourth limit, and not followed.
                let is_excused =
                    decree.has_begun && (state.groups[g].has_outlived || state.is_named_lost(d, g, quorum));
                is_led |= !quorum.is_cold && heard.has_all(quorum.by) && !is_excused;
            });
            is_led && !self.is_fenced_by(state, known, g)
        };
        let records = |group: &Group| group.entries(group.len).contains(&Entry::Decree(d as u8));
        let shows_it = |(g, group): (usize, &Group)| {
            let is_older_roster = group.owns(group.len, self.roster) && state.era(g) < decree.era;
            (self.fences(state, d, g) || is_older_roster && !records(group)) && has_leader(g)
        };
        let is_untried =
            decree.stored_by.is_empty() && !decree.is_ready && !state.all().any(|(_, group)| records(group));
        !known.has_decree(d) && (is_untried || state.all().any(shows_it) || !self.has(Rule::DropsNeedProof))
    }

    fn sign(&self, state: &State, mut decree: Decree, heard: Nodes, out: Out) {
        let Decree { prefix, end, named: members, lost, .. } = decree;
        let mut next = *state;
        for ns in prefix..end {
            let sources = self.sources(state, heard, ns);
            let read = |source: &Source| self.read(state, *source, ns);
            let best =
                sources.iter().copied().max_by_key(|source| self.rank(&read(source))).unwrap_or_default();
            let is_conflict = |source: &Source| match self.has(Rule::CopiesMayPartAtResume) {
                true => !state.part_by_consent(&read(&best), &read(source)),
                false => read(&best).parting(&read(source)).is_some(),
            };
            if best.unsaved == 0 && sources.iter().any(|source| source.unsaved == 0 && is_conflict(source)) {
                next.broken = Some(Broken::NoPlanCanBeMade);
            }
            decree.seed[usize::from(ns)] = best;
            let has_tail = |(g, group): (usize, &Group)| {
                let source = |node: usize| Source { group: g as u8, len: group.held[node], unsaved: 0 };
                (heard & group.strays).iter().any(|node| read(&source(node))[..] == read(&best)[..])
            };
            decree.withholds |= ns == NS && state.all().any(has_tail);
        }
        for (h, group) in state.all().filter(|_| decree.covers(self.roster)) {
            next.groups[h].is_forgotten |= decree.known.proven[h] < group.last_joint(group.len);
        }
        next.add(Group::new(prefix, end, state.decree_count, members));
        next.decrees[usize::from(state.decree_count)] = decree;
        next.decree_count += 1;
        next.budget.recoveries -= 1;
        next.broken = next.broken.or(self.judge_plan(state, &next, heard));
        out(Action::Sign { prefix, end, members, lost }, &next);
    }

    pub(super) fn rank(&self, line: &Line) -> (u8, usize) {
        (if self.has(Rule::ResumeOutranksSize) { line.resumed().0 } else { 0 }, line.len())
    }

    /// The copies of `ns` that these nodes hand over, and that a plan believes.
    pub(super) fn sources(&self, state: &State, nodes: Nodes, ns: u8) -> Vec<Source> {
        let mut sources = Vec::new();
        for (g, group) in state.all().filter(|(_, group)| group.covers(ns)) {
            for node in (nodes & group.holders(|held| held > 0)).iter() {
                let has_tail = group.strays.has(node) && ns == NS && !self.has(Rule::CommittedOnly);
                sources.push(Source { group: g as u8, len: group.held[node], unsaved: has_tail.into() });
            }
        }
        // An operator drops the last entry of its copy, and adds two well-signed writes that no head covers.
        let may_forge = ns == NS && state.budget.forgeries > 0 && !self.has(Rule::ExtendsCertifiedHeads);
        let honest = sources.last().copied().filter(|source| may_forge && source.len > 1);
        sources.extend(honest.map(|source| Source { len: source.len - 1, unsaved: 2, ..source }));
        sources
    }
}

pub(super) fn is_born(known: &Facts, group: &Group) -> bool {
    group.birth.is_none_or(|(parent, born_at)| known.proven[usize::from(parent)] >= born_at)
}
