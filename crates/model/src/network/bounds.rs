//! How much may happen in one search, and the rules that a search may remove.

use std::str::FromStr;

use super::judge::Limit;
use super::nodes::{NODES, Nodes};
use super::state::{Budget, IDS};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A majority counts ungated members only.
    Gate,
    /// Known copies make no cold quorum if they are most of the members.
    CopiesMakeNoQuorum,
    CopiesTakeNoVouch,
    /// A folder is disabled before it is copied to another host.
    LeftFoldersStay,
    /// Whoever counts a cold quorum needs a clearance.
    Clearance,
    /// It holds only for the starts that had answered before it was asked for.
    ClearanceNamesStarts,
    /// It comes from a fresh read of the roster.
    FreshRead,
    /// The roster's quorum answers that read. The word of one of its members is not enough.
    ReadsNeedAQuorum,
    /// Nor is the word of most outsiders, unless the log holds the roster.
    OnlyRostersCallTheRoll,
    /// The asker's log must also reach the births that handovers and decrees prove.
    BirthsCount,
    /// A leader leaves a joint charter only once the roster holds it.
    RecordBeforeLeave,
    /// It reads the roster up to that entry, and stops at a decree against it.
    RecordIsReadBack,
    /// Half of the outsiders cannot record a move in the roster's place.
    OutsidersAreNoRecord,
    /// Nor can all the nodes that sit on neither committee, though each cold start hears one of them too.
    WitnessesAreNoRecord,
    /// Nor can the members that stay, though they hold the joint charter and are most of both halves.
    StayersAreNoRecord,
    /// A log that holds the roster is cleared by its outsiders.
    RollCall,
    /// By more than half of them.
    OutsiderMajority,
    /// Its own members are no outsiders.
    MembersDoNotCount,
    /// The roster's committee leaves a joint charter only once half of the outsiders have stored it.
    OutsidersBeforeLeave,
    /// That goes for every list since the outgoing members were seated.
    EveryList,
    /// But not for the list that the joint entry itself makes.
    ListsEndBeforeJoint,
    /// Retired nodes count as having stored it.
    RetiredHaveStored,
    /// A node that a decree in the log names lost is no outsider. A decree that the caller merely holds shortens no list.
    OnlyLoggedDecreesCount,
    /// Other committees do not wait for outsiders, as they would have to if a roll call could clear them.
    OnlyRootsTell,
    /// A committee that once held the roster tells the outsiders of its moves and decrees too.
    FormerRootsToo,
    /// A plan is given all earlier decrees, and takes them to be in force.
    StewardsRemember,
    /// It drops one only if nobody has tried it, or if a replaced committee or an older roster that lacks it has a leader.
    DropsNeedProof,
    /// A plan is not applied if the roster or a node holds an earlier decree that it has dropped.
    DecreesRechecked,
    /// Nor is it if they hold any later decree, whose plan may have dropped this one.
    LaterDecreesEndPlans,
    /// A decree replaces the children that it does not keep, known or not.
    CoversChildren,
    /// It keeps each child whose majority answers unharmed.
    KeepsLiving,
    /// A seed's log takes no Raft tail, which is withheld until the `Resume`.
    CommittedOnly,
    /// That `Resume` says that its era begins with the withheld entries.
    ResumeNamesFirst,
    /// A seed extends the highest certified head among its sources.
    ExtendsCertifiedHeads,
    /// A later `Resume` outranks a longer copy.
    ResumeOutranksSize,
    /// Copies that part at a `Resume` are no conflict, and do not stop a plan.
    CopiesMayPartAtResume,
    /// A recovered roster takes every handover and decree that the plan heard of.
    CarriesHandovers,
    /// It clears nobody until its own decree is an entry.
    RosterWaitsForDecree,
    /// The new members are ungated only under the starts that the decree names.
    DecreeNamesStarts,
    /// A node that has had a seat of an era never loads that era's seed afterwards.
    SeatIsTakenOnce,
    /// An era begins only once the roster holds its decree.
    DecreeInRoster,
    /// The roster's latest era must hold it.
    InLatestRoster,
    /// Every node that the replaced charters have seated must have stored it, or be named lost.
    DecreeAtMembers,
    /// If its prefix covers the roster's, all nodes must.
    DecreeAtOutsiders,
    /// They must all hold it at one instant, so a report counts only while its node runs under the same start.
    ReportsNameStarts,
    /// None of them may hold entries that the seed lacks.
    SeedRechecked,
    /// Neither they nor the roster may hold charters that the plan lacks.
    ChartersRechecked,
    /// A node that stores a decree stops the replaced replicas.
    Fence,
    /// A node that starts signs nothing until it has the decrees of the nodes that it can reach.
    StartsAsk,
    /// It gets them even if those nodes refuse it as retired.
    RefusalsCarryDecrees,
    /// A node keeps the replaced replicas' data until the era begins.
    StoringForgetsNothing,
    /// It forgets that data before it takes a new seat.
    ForgetFirst,
    /// An ancestor's replica applies nothing to a namespace that a later era has taken over.
    AncestorsSkipLaterEras,
    /// A namespace takes no write until its owner has resumed it.
    Freeze,
    /// A `Resume` holds only in the era that it names.
    ResumeNamesEra,
    /// An owner that has lost a revocation resumes shut, and repeats it.
    ResumeShutFirst,
    /// A reader whose cursor is of an earlier era compares roots, and does not merely look for a `Resume` before it.
    CursorsCompareRoots,
}

/// One search. Its text is a list of `key=value`, such as `nodes=5 founded=E,ABC aims=1ABD moves=1 images=2`.
/// The keys are these fields, and those of [`Budget`].
#[derive(Clone, Debug, Default)]
pub struct Bounds {
    /// The last of them are listed only by `admits`.
    pub(super) nodes: Nodes,
    /// The roster's ID.
    pub(super) roster: u8,
    /// The founding committees' members, by prefix.
    pub(super) founded: Vec<Nodes>,
    /// The members that the committee with a prefix may move to.
    pub(super) aims: Vec<(u8, Nodes)>,
    /// Those that it may be recovered on.
    pub(super) heirs: Vec<(u8, Nodes)>,
    /// The nodes that faults strike. By default they strike all.
    pub(super) victims: Nodes,
    /// How many running nodes a plan may name lost.
    pub(super) unheard: usize,
    /// Each node stores a decree and loads a seed in a step of its own, so that anything can happen in between.
    pub(super) stepwise: bool,
    /// Every state must heal with no operator, other than one who retires dead nodes.
    pub(super) heals: bool,
    pub(super) budget: Budget,
    /// A limit that the judge does not excuse, so that a search shows it.
    pub shows: Option<Limit>,
    pub without: Option<Rule>,
}

impl Bounds {
    pub(super) fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn set(&mut self, key: &str, value: &str) -> Option<()> {
        let number = || value.parse::<u8>().ok();
        let placed = |one: &str| Some((one.get(..1)?.parse().ok()?, Nodes::parse(&one[1..])?));
        let budget = &mut self.budget;
        match key {
            "nodes" => self.nodes = Nodes::first(number().map(usize::from).filter(|count| *count <= NODES)?),
            "roster" => self.roster = number().filter(|id| *id < IDS)?,
            "founded" => self.founded = value.split(',').map(Nodes::parse).collect::<Option<_>>()?,
            "aims" => self.aims = value.split(',').map(placed).collect::<Option<_>>()?,
            "heirs" => self.heirs = value.split(',').map(placed).collect::<Option<_>>()?,
            "victims" => self.victims = Nodes::parse(value)?,
            "unheard" => self.unheard = number()?.into(),
            "stepwise" => self.stepwise = number()? > 0,
            "heals" => self.heals = number()? > 0,
            "writes" => budget.writes = number()?,
            "revokes" => budget.revokes = number()?,
            "moves" => budget.moves = number()?,
            "carves" => budget.carves = number()?,
            "admits" => budget.admits = number()?,
            "retires" => budget.retires = number()?,
            "reboots" => budget.reboots = number()?,
            "restarts" => budget.restarts = number()?,
            "images" => budget.images = number()?,
            "copies" => budget.copies = number()?,
            "deaths" => budget.deaths = number()?,
            "recoveries" => budget.recoveries = number().filter(|count| *count <= 2)?,
            "strays" => budget.strays = number()?,
            "forgeries" => budget.forgeries = number()?,
            "vouches" => budget.vouches = number()?,
            "relocations" => budget.relocations = number()?,
            "erasures" => budget.erasures = number()?,
            _ => return None,
        }
        Some(())
    }
}

impl FromStr for Bounds {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut bounds = Self::default();
        for word in text.split_whitespace() {
            let set = word.split_once('=').and_then(|(key, value)| bounds.set(key, value));
            set.ok_or_else(|| format!("`{word}` is no bound. `network::Bounds` lists the keys"))?;
        }
        if bounds.victims.is_empty() {
            bounds.victims = bounds.nodes;
        }
        Ok(bounds)
    }
}
