//! How far a network has come in an upgrade.

use crate::survey::{Node, Survey};
use keelway_roster::{NetworkVersion, Version};
use serde::Serialize;

/// As text, so many nodes are named, and the rest counted.
const NAMES_SHOWN: usize = 20;

#[derive(Debug, Serialize)]
pub struct Progress {
    /// The version that every node must speak, and the one to which committees may rise.
    pub network: Version,
    pub allowed: Version,
    /// The version after the network's, if any node speaks it. Versions are raised one at a time.
    pub next: Option<Version>,
    /// The nodes that do not speak `next`, or do not answer.
    pub lagging: Vec<Laggard>,
    /// The committees that are still below `allowed`.
    pub committees_behind: usize,
    #[serde(skip)]
    nodes: usize,
    #[serde(skip)]
    committees: usize,
}

#[derive(Debug, Serialize)]
pub struct Laggard {
    pub name: String,
    pub operator: String,
    pub answers: bool,
}

impl Progress {
    /// None if the survey lacks the roster.
    pub fn of(survey: &Survey) -> Option<Self> {
        let roster = survey.roster.as_ref()?;
        let NetworkVersion { required, allowed } = roster.version;
        let sits = |node: &Node| survey.committees.values().any(|one| one.concerns(&[node.key]));
        let nodes = Vec::from_iter(survey.nodes.values().filter(|node| !node.retired || sits(node)));
        let is_ahead = |node: &Node| node.seats.as_ref().is_some_and(|seats| seats.version > required);
        let next = nodes.iter().any(|node| is_ahead(node)).then(|| required + 1);
        let laggard = |node: &&Node| Laggard {
            name: survey.name(&node.key),
            operator: roster
                .operators
                .get(&node.operator)
                .cloned()
                .unwrap_or_else(|| node.operator.to_string()),
            answers: node.seats.is_some(),
        };
        let mut lagging =
            Vec::from_iter(nodes.iter().filter(|node| next.is_some() && !is_ahead(node)).map(laggard));
        lagging.sort_by_cached_key(|one| (one.name.len(), one.name.clone()));
        let versions = survey.committees.values().filter_map(|one| one.version);
        Some(Self {
            network: required,
            allowed,
            next,
            lagging,
            committees_behind: versions.filter(|version| *version < allowed).count(),
            nodes: nodes.len(),
            committees: survey.committees.len(),
        })
    }

    /// Says which nodes lag.
    pub fn of_nodes(&self) -> String {
        let Self { network, lagging, nodes, .. } = self;
        let name = |Laggard { name, operator, answers }: &Laggard| {
            format!("{name} ({operator}{})", if *answers { "" } else { ", no answer" })
        };
        let mut names = Vec::from_iter(lagging.iter().take(NAMES_SHOWN).map(name));
        if lagging.len() > NAMES_SHOWN {
            names.push(format!(
                "and {} more, which `keelway status --json` lists",
                lagging.len() - NAMES_SHOWN
            ));
        }
        let rest = match self.next {
            None => "no node speaks a later one".into(),
            Some(next) if lagging.is_empty() => {
                format!("every node speaks version {next}: the stewards can run `keelway network upgrade`")
            }
            Some(next) => {
                format!(
                    "{} of {nodes} nodes speak version {next}. Not: {}",
                    nodes - lagging.len(),
                    names.join(", ")
                )
            }
        };
        format!("the network is at version {network}, and {rest}")
    }

    /// What `keelway status` says, which is nothing unless an upgrade is under way.
    pub fn lines(&self) -> impl Iterator<Item = String> {
        let Self { committees_behind: behind, committees, allowed, .. } = self;
        let of_committees = (*behind > 0)
            .then(|| format!("{behind} of {committees} committees are still below version {allowed}"));
        self.next.map(|_| self.of_nodes()).into_iter().chain(of_committees)
    }
}
