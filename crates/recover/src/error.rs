//! Why a plan cannot be made or applied. Each message names its cure.

use crate::backup::BackupError;
use crate::frames::FileError;
use keelway_format::{Decree, Era, NsId, Prefix, ProofError, PublicKey, Refusal};
use std::{fmt, io};

/// Some nodes, by key and name.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Named(pub Vec<(PublicKey, String)>);

impl fmt::Display for Named {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const SHOWN: usize = 20;
        let names =
            Vec::from_iter(self.0.iter().take(SHOWN).map(|(_, name)| name.escape_debug().to_string()));
        write!(f, "{}", names.join(", "))?;
        if self.0.len() > SHOWN { write!(f, " and {} more", self.0.len() - SHOWN) } else { Ok(()) }
    }
}

/// Decrees that were signed, and of which nothing shows whether they were applied.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Doubts(pub Vec<Decree>);

impl fmt::Display for Doubts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let eras = Vec::from_iter(self.0.iter().map(|decree| format!("era {}", decree.era)));
        write!(f, "{}", eras.join(" and for "))
    }
}

/// The driver has given up, or has crashed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("it was stopped before the end, and can be repeated")]
pub struct Stopped;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Stopped(#[from] Stopped),
    #[error("{name}: {why}")]
    Backup { name: String, why: Box<BackupError> },
    #[error(
        "{one} and {other} hold different histories of namespace {ns}, and neither has a later resume: \
         find out which is right, leave the other out, and name its node with --lost"
    )]
    Conflict { ns: NsId, one: String, other: String },
    #[error("the seed: {0}")]
    Seed(#[from] FileError),
    #[error("the seed belongs to another plan: use the one that `recover plan` wrote beside this one")]
    OtherSeed,
    #[error("the seed cannot be written: {0}")]
    Unwritten(io::Error),
    #[error(
        "the earlier decrees do not fit together, since {0}: name the nodes that hold the wrong one with --lost"
    )]
    Decrees(#[from] ProofError),
    #[error("no node is named {0}: give its name in the roster, or its key")]
    NoSuchNode(String),
    #[error("more than one node is named {}: give the key, {}", .0, .1.join(" or "))]
    Namesakes(String, Vec<String>),
    #[error("no committee has the prefix {0}: `keelway status` lists those that are stalled")]
    NoSuchCommittee(Prefix),
    #[error(
        "a plan was signed for {0}, and nothing shows whether it was applied. A wrong answer can lose saved writes, \
         so ask all who had a copy. If none ran `recover apply` on it, or every run said that it is out of date, add \
         --never-applied ERA. Otherwise add --after FILE"
    )]
    InDoubt(Doubts),
    #[error(
        "the plan for era {0} was applied, as a node, a backup, this home or --after shows: leave out \
         --never-applied {0}"
    )]
    WasApplied(Era),
    #[error(
        "no plan can have had era {era}, since the last that is known is {last}: give --never-applied the era that \
         `keelway sign` printed"
    )]
    NoSuchEra { era: Era, last: Era },
    #[error(
        "the roster still lacks what the plan for era {0} was to repeat, such as revocations: run `recover apply` on \
         that plan again, or add --after FILE. Each steward who signed it has a copy in KEELWAY_HOME/plans"
    )]
    Unfinished(Era),
    /// With the hashes of their writes.
    #[error(
        "a backup or node shows changes to the roster whose signers have since been replaced, and nothing proves that \
         they were saved. Ask the holders of the present keys. Then add --repeat ID or --never-saved ID for each"
    )]
    Unproved(Vec<(keelway_format::Hash, keelway_roster::Record)>),
    #[error("committee {0} has a leader, so no decree may replace it")]
    Certifies(Prefix),
    #[error(
        "every committee has a majority that answers with its data, so there is nothing to recover. \
         `keelway status` says what a stalled one waits for, and --give-up PREFIX replaces it all the same"
    )]
    NothingLost,
    #[error("no answer from {0}: start each, on a new disk if need be, or name it with --lost in a new plan")]
    Silent(Named),
    #[error(
        "no backup holds what is on {0}: run `keelway node backup` there and add the files, or name them with --lost"
    )]
    NeedsBackups(Named),
    #[error(
        "{by} lists {nodes} as retired, and the roster's backups do not: name them with --lost, and retire them again \
         right after the recovery. If they are not retired, name {by}"
    )]
    SaidRetired { nodes: Named, by: Named },
    #[error(
        "no node that answers can take a seat: start one that the roster lists and that has room, or set up a new one \
         with `keelway node init` and give its URL with --seat"
    )]
    NoMembers,
    #[error(
        "the namespace of committee {committee} may be stored only at {sites:?}, and no node there can take a seat: \
         start one, or add one to the roster"
    )]
    NoNodeAtSites { committee: Prefix, sites: Vec<String> },
    #[error(
        "the roster's committee does not answer: see `keelway status`, and repeat this once it does. If it stays \
         stalled, plan again with --give-up and its prefix"
    )]
    RosterSilent,
    #[error("the network is at version {0}, which this release does not speak: plan with a later one")]
    TooOld(keelway_roster::version::Version),
    #[error(
        "the network is at version {version}, which the release on {nodes} does not speak: install a later one \
         there, and repeat this"
    )]
    LeftBehind { nodes: Named, version: keelway_roster::version::Version },
    #[error("the roster refuses the plan ({0}): plan again")]
    RosterRefuses(Refusal),
    #[error(
        "{0} knows of a change of stewards that this copy of the roster lacks: add a backup of that node or a \
         later one of the roster, or name that node with --lost"
    )]
    FormerStewards(String),
    #[error(
        "the decree would take {0} bytes, more than an entry holds: start more of the nodes that it names lost"
    )]
    TooLarge(usize),
    #[error(
        "{needed} of the stewards must sign the plan, and it has {signed}: they run `keelway sign` on it"
    )]
    Unsigned { signed: usize, needed: usize },
    /// The run that says so has told no node to forget or load anything.
    #[error("the plan is out of date, because {0}: plan again")]
    PlanAgain(String),
    #[error(
        "the plan's era has begun, but most new members of committee {0} have lost their disks: plan again"
    )]
    SeatsLost(Prefix),
    #[error(
        "the decree of era {era} has replaced this plan's committee {committee}: apply that plan instead"
    )]
    Superseded { committee: Prefix, era: Era },
    #[error("{node} refuses: {}", .why.escape_debug())]
    Refused { node: String, why: String },
}
