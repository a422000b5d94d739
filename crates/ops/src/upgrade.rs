//! How far a network has come in an upgrade.

use crate::survey::{Node, Survey};
use keelway_format::PublicKey;
use keelway_roster::version::Version;
use serde::Serialize;
use std::fmt;

/// As text, so many nodes are named, and the rest counted.
const NAMES_SHOWN: usize = 20;

#[derive(Debug, Serialize)]
pub struct Progress {
    /// The version that every node must speak.
    pub network: Version,
    /// The lowest version after it that is some node's highest, if there is one.
    pub next: Option<Version>,
    /// The nodes that do not speak `next`, or do not answer.
    pub lagging: Vec<Laggard>,
    #[serde(skip)]
    nodes: usize,
}

#[derive(Debug, Serialize)]
pub struct Laggard {
    pub key: PublicKey,
    pub name: String,
    pub operator: String,
    pub answers: bool,
}

impl Progress {
    /// None if the survey lacks the roster.
    pub fn of(survey: &Survey) -> Option<Self> {
        let roster = survey.roster.as_ref()?;
        let network = roster.version();
        let sits = |node: &Node| survey.committees.values().any(|one| one.concerns(&[node.key]));
        let nodes = Vec::from_iter(survey.nodes.values().filter(|node| !node.retired || sits(node)));
        let is_ahead = |node: &Node| node.seats.as_ref().is_some_and(|seats| seats.speaks() > network);
        let spoken = nodes.iter().filter_map(|node| node.seats.as_ref()).map(|seats| seats.speaks());
        let next = spoken.filter(|version| *version > network).min();
        let laggard = |node: &&Node| Laggard {
            key: node.key,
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
        Some(Self { network, next, lagging, nodes: nodes.len() })
    }
}

impl fmt::Display for Progress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { network, next, lagging, nodes } = self;
        write!(f, "the network is at version {network}, and ")?;
        let Some(next) = next else { return f.write_str("no node speaks a later one") };
        if lagging.is_empty() {
            return write!(
                f,
                "every node speaks version {next}: the stewards can run `keelway network upgrade`"
            );
        }
        let name = |Laggard { name, operator, answers, .. }: &Laggard| {
            format!("{name} ({operator}{})", if *answers { "" } else { ", no answer" })
        };
        let names = Vec::from_iter(lagging.iter().take(NAMES_SHOWN).map(name)).join(", ");
        write!(f, "{} of {nodes} nodes speak version {next}. Not: {names}", nodes - lagging.len())?;
        match lagging.len().saturating_sub(NAMES_SHOWN) {
            0 => Ok(()),
            more => write!(f, ", and {more} more, which `keelway status --json` lists"),
        }
    }
}
