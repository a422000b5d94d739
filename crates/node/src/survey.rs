//! Which committees have a quorum, worked out from what each node says of its own seats.
//!
//! It needs one node that answers, and no committee at all. A member may answer and yet store nothing, so
//! whoever acts on a survey first puts its committees to a [`Trial`].

mod cuts;

pub use cuts::{Pair, Split};

use crate::seats::{Seat, Seats};
use crate::silence::Silence;
use anyhow::{Result, ensure};
use keelway_core::{Charted, ClockFault};
use keelway_format::{Charter, Directory, Member, NodeInfo, Prefix, PublicKey};
use keelway_roster::{Roster, version::FIRST};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// A node in the address book.
#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    pub name: String,
    pub key: PublicKey,
    pub operator: PublicKey,
    pub site: String,
    pub url: String,
    pub retired: bool,
    /// None if it did not answer.
    #[serde(skip)]
    pub seats: Option<Seats>,
    #[serde(skip)]
    pub silence: Option<Silence>,
}

impl Node {
    pub fn unasked(NodeInfo { name, key, operator, site, url, .. }: NodeInfo) -> Self {
        Self { name, key, operator, site, url, retired: false, seats: None, silence: None }
    }

    #[must_use]
    pub fn with(self, answer: Result<Seats, Silence>) -> Self {
        Self { silence: answer.as_ref().err().copied(), seats: answer.ok(), ..self }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Committee {
    pub generation: u64,
    pub members: Vec<PublicKey>,
    pub outgoing: Vec<PublicKey>,
    /// The members that it is on its way to, by any voter's word. A move can end at any moment.
    /// Where nodes disagree on its members, the lists that were passed over are here too.
    aims: BTreeSet<Vec<PublicKey>>,
    pub leader: Option<PublicKey>,
    /// The members that have answered for it, and whether each is gated.
    present: BTreeMap<PublicKey, bool>,
    /// Those among them whose data is a copy.
    copied: BTreeSet<PublicKey>,
    /// Those, and the ones whose data has been moved.
    unvouchable: BTreeSet<PublicKey>,
    /// And those whose logs end before a charter that they know.
    outrun: BTreeSet<PublicKey>,
    /// The members that do not answer the pings of its leader, or of one that could lead.
    unreached: BTreeSet<PublicKey>,
    split: Option<Split>,
    /// What a member waits for outside the committee.
    awaits: Option<keelway_core::Awaited>,
    /// The highest index in any member's log.
    pub last_index: u64,
    /// How far its leader knows each voter to have stored. It is empty if no leader has answered for it.
    stored: BTreeMap<PublicKey, u64>,
    pub trial: Option<Trial>,
}

/// A committee was asked for a new batch.
#[derive(Clone, Copy, Debug)]
pub struct Trial {
    /// Its last index before that. A member that has stored a later one is at work.
    pub after_index: u64,
    /// Whether a majority signed the batch.
    pub certified: bool,
}

impl Trial {
    pub fn failed(committee: &Committee) -> Self {
        Self { after_index: committee.last_index, certified: false }
    }
}

impl Committee {
    /// The members and the outgoing members, each once.
    pub fn everyone(&self) -> impl Iterator<Item = &PublicKey> {
        self.members.iter().chain(self.outgoing.iter().filter(|old| !self.members.contains(old)))
    }

    /// Those, and the nodes that are about to join them.
    pub fn present_and_coming(&self) -> BTreeSet<&PublicKey> {
        self.everyone().chain(self.aims.iter().flatten()).collect()
    }

    pub fn concerns(&self, nodes: &[PublicKey]) -> bool {
        self.present_and_coming().into_iter().any(|member| nodes.contains(member))
    }

    /// No stop may leave the members that `seat` names without a quorum either.
    fn heed(&mut self, seat: &Seat) {
        let is_other = |half: &&Vec<_>| !half.is_empty() && **half != self.members && **half != self.outgoing;
        self.aims.extend([&seat.members, &seat.outgoing].into_iter().filter(is_other).cloned());
    }

    /// Its leader, or else any member that has answered for it.
    pub fn spokesman(&self) -> Option<&PublicKey> {
        self.leader.as_ref().or(self.present.keys().next())
    }

    /// `is_gated` gives None for a member that cannot help.
    fn has_quorum(&self, is_gated: impl Fn(&PublicKey) -> Option<bool>) -> bool {
        let halves = [&self.members, &self.outgoing].into_iter();
        halves.filter(|half| !half.is_empty()).all(|half| self.is_quorate(half, &is_gated))
    }

    fn is_quorate(&self, half: &[PublicKey], is_gated: impl Fn(&PublicKey) -> Option<bool>) -> bool {
        let ungated = half.iter().filter_map(&is_gated).filter(|gated| !gated).count();
        2 * ungated > half.len()
            || (half.iter().all(|member| is_gated(member).is_some()) && !self.is_mostly_copies(half))
    }

    fn is_mostly_copies(&self, half: &[PublicKey]) -> bool {
        2 * half.iter().filter(|member| self.copied.contains(member)).count() > half.len()
    }

    /// The members that run on copies, if they are too many to go on without a decree.
    fn blocking_copies(&self) -> impl Iterator<Item = &PublicKey> {
        let blocks = self.is_mostly_copies(&self.members) || self.is_mostly_copies(&self.outgoing);
        self.copied.iter().filter(move |_| blocks)
    }

    /// Whether the leader still waits for `member` to store the trial's batch.
    fn is_behind(&self, member: &PublicKey) -> bool {
        self.trial.zip(self.stored.get(member)).is_some_and(|(trial, stored)| *stored <= trial.after_index)
    }

    /// Whether no leader has said how `member` did in the trial.
    fn is_unseen(&self, member: &PublicKey) -> bool {
        self.trial.is_some() && self.leader != Some(*member) && !self.stored.contains_key(member)
    }

    /// Whether it was put to a trial which it, or a member that answers, has yet to pass.
    pub fn is_on_trial(&self) -> bool {
        self.trial.is_some_and(|trial| !trial.certified) || self.present.keys().any(|one| self.is_behind(one))
    }
}

pub struct Survey {
    pub nodes: BTreeMap<PublicKey, Node>,
    pub committees: BTreeMap<Prefix, Committee>,
    /// None if it could not be read.
    pub roster: Option<Roster>,
    shared_names: BTreeSet<String>,
    /// The size that the network gives its committees.
    usual_members: usize,
}

/// A committee that cannot commit.
#[derive(Debug, PartialEq, Eq, Serialize)]
pub struct Stall {
    pub committee: Prefix,
    /// The members that are absent, out of disk or storing nothing. It is empty if no member is to blame.
    pub waits_for: Vec<String>,
    /// The members that have restarted. It is not empty only if vouching for them would restore the quorum.
    pub vouch: Vec<String>,
    /// Whether it would still wait for that if every node were running.
    #[serde(skip)]
    pub must_vouch: bool,
    /// Members that would be enough, but cannot reach each other.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub apart: Vec<String>,
    #[serde(flatten)]
    pub split: Option<Split>,
    /// The members that run on copies of their data, if they are too many to go on without a decree.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub copied: Vec<String>,
    /// The members that run on copies, if they would count once the absent members were back, with no operator's word.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub restored: Vec<String>,
    /// The members that answer, if all their logs end before a change of members that is known to have happened.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub outrun: Vec<String>,
    /// The members that answer without its data, if the others are no majority.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub emptied: Vec<String>,
    /// What it waits for outside itself, if all its members are back from a cold start.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cold: Option<String>,
}

impl Survey {
    /// `charters` show the committees for which no node answers.
    pub fn new<'a>(
        nodes: Vec<Node>,
        charters: impl Iterator<Item = &'a Charter>,
        roster: Option<Roster>,
    ) -> Self {
        let keys = |members: &[Member]| members.iter().map(|member| member.node).collect();
        let known = charters.map(|Charter { committee, generation, members, outgoing }| {
            let (members, outgoing) = (keys(members), keys(outgoing));
            (*committee, Committee { generation: *generation, members, outgoing, ..Committee::default() })
        });
        let mut committees: BTreeMap<Prefix, Committee> = known.collect();
        let seats = nodes.iter().filter_map(|node| node.seats.as_ref()).flat_map(|one| &one.seats);
        let mut heeded = Vec::from_iter(seats.filter(|seat| seat.leads && !seat.gated));
        let led = BTreeSet::from_iter(heeded.iter().map(|seat| seat.committee));
        let followed = followed_generations(&nodes, &heeded);
        for Seats { node, seats, .. } in nodes.iter().filter_map(|node| node.seats.as_ref()) {
            for seat in seats.iter().filter(|seat| seat.votes) {
                let committee = committees.entry(seat.committee).or_default();
                committee.present.insert(*node, seat.gated);
                // Its log may be of a history that a restore has undone.
                if seat.copied && led.contains(&seat.committee) {
                    continue;
                }
                // So may that of a node which was off during the restore, and runs on its own disk.
                if followed.get(&seat.committee).is_some_and(|generation| seat.generation > *generation) {
                    heeded.push(seat);
                    continue;
                }
                if committee.members.is_empty() || seat.generation > committee.generation {
                    committee.generation = seat.generation;
                    (committee.members, committee.outgoing) = (seat.members.clone(), seat.outgoing.clone());
                }
                if let Some(later) = &seat.unreached {
                    committee.outrun.insert(*node);
                    if later.generation > committee.generation {
                        committee.generation = later.generation;
                        (committee.members, committee.outgoing) =
                            (later.members.clone(), later.outgoing.clone());
                    }
                }
                committee.aims.extend((!seat.aim.is_empty()).then(|| seat.aim.clone()));
                committee.awaits = seat.awaits.clone().or(committee.awaits.take());
                // A deposed leader may not know it yet. Its successor has stored more.
                if seat.leads && seat.stored.values().max() >= committee.stored.values().max() {
                    (committee.leader, committee.stored) = (Some(*node), seat.stored.clone());
                }
                committee.last_index = committee.last_index.max(seat.last_index);
            }
        }
        for seat in heeded {
            committees.entry(seat.committee).and_modify(|committee| committee.heed(seat));
        }
        // An empty replica does not know that it is a voter.
        for Seats { node, seats, .. } in nodes.iter().filter_map(|node| node.seats.as_ref()) {
            for seat in seats.iter().filter(|seat| seat.copied || seat.arrived) {
                let committee = committees.get_mut(&seat.committee);
                if let Some(committee) = committee.filter(|one| one.everyone().any(|member| member == node)) {
                    committee.unvouchable.insert(*node);
                    committee.copied.extend(seat.copied.then_some(*node));
                }
            }
        }
        let shared_names = shared_names(nodes.iter());
        Self {
            nodes: nodes.into_iter().map(|node| (node.key, node)).collect(),
            committees,
            roster,
            shared_names,
            usual_members: 0,
        }
    }

    /// The same for a network whose directory is known.
    pub fn of(nodes: Vec<Node>, directory: &Directory, roster: Option<Roster>) -> Self {
        let usual_members = directory.genesis().settings.members.into();
        Self { usual_members, ..Self::new(nodes, directory.charters(), roster) }
    }

    /// Leaves out each key that has been replaced and holds no seat, so that its name is its heir's alone.
    pub fn forget_former_keys(&mut self) {
        let seated = BTreeSet::from_iter(self.committees.values().flat_map(Committee::everyone));
        let is_former =
            |key: &PublicKey| self.roster.as_ref().is_some_and(|roster| roster.heir(*key).is_some());
        self.nodes.retain(|key, _| !is_former(key) || seated.contains(key));
        self.shared_names = shared_names(self.nodes.values());
    }

    /// Adds a committee, unless a member or a charter has shown it already.
    pub fn add(&mut self, Charted { committee, generation, members, outgoing }: Charted) {
        self.committees.entry(committee).or_insert(Committee {
            generation,
            members,
            outgoing,
            ..Committee::default()
        });
    }

    /// Takes over an earlier survey's trials, and the committees for which no member answers now.
    pub fn follow(&mut self, earlier: BTreeMap<Prefix, Committee>) {
        for (committee, Committee { generation, members, outgoing, trial, .. }) in earlier {
            self.add(Charted { committee, generation, members, outgoing });
            self.committees.entry(committee).and_modify(|one| one.trial = trial);
        }
    }

    /// A name that two nodes share is followed by the start of the key.
    pub fn name(&self, node: &PublicKey) -> String {
        match self.nodes.get(node) {
            Some(Node { name, .. }) if self.shared_names.contains(name) => format!("{name} ({node:.8})"),
            Some(Node { name, .. }) => name.clone(),
            None => node.to_string(),
        }
    }

    /// None if the member cannot help to save a write. A node that lists only some of its seats lists those in trouble first.
    pub(crate) fn is_gated(&self, committee: &Committee, member: &PublicKey) -> Option<bool> {
        let seats = self.nodes.get(member)?.seats.as_ref()?;
        let leaders = committee.leader.and_then(|leader| self.nodes.get(&leader)?.seats.as_ref());
        let is_apart = leaders.is_some_and(|leaders| !leaders.can_talk_to(seats));
        if seats.disk_full || is_apart || committee.is_behind(member) || committee.unreached.contains(member)
        {
            return None;
        }
        committee.present.get(member).copied().or((seats.total > seats.seats.len()).then_some(false))
    }

    /// A leader with more seats than it lists may have left this one out.
    pub(crate) fn is_leaderless(&self, committee: &Committee) -> bool {
        let is_unlisted =
            |member| !committee.present.contains_key(member) && self.is_gated(committee, member).is_some();
        committee.leader.is_none() && !committee.everyone().any(is_unlisted)
    }

    /// The nodes that answer and yet cannot help to save a write, by name, each with the reason.
    pub fn unfit(&self) -> BTreeMap<String, &'static str> {
        let behind = self
            .committees
            .values()
            .flat_map(|committee| committee.present.keys().filter(|member| committee.is_behind(member)));
        let full =
            self.nodes.values().filter(|node| node.seats.as_ref().is_some_and(|seats| seats.disk_full));
        let behind = behind.map(|member| (self.name(member), "does not store its leader's batches"));
        let full = full.map(|node| (self.name(&node.key), "is out of disk space"));
        let answers = || self.nodes.values().filter_map(|node| node.seats.as_ref());
        let needed = answers()
            .map(|seats| seats.peer_protocol)
            .chain(self.roster.as_ref().map(Roster::version).filter(|version| *version > FIRST))
            .max();
        let apart = answers().filter(|seats| Some(seats.speaks()) < needed).map(|seats| {
            (self.name(&seats.node), "runs a release that is too old for the other nodes: upgrade it")
        });
        let unreached = self.committees.values().flat_map(|committee| {
            let why = committee
                .leader
                .map_or("is cut off from the other members", |_| "is cut off from its leader");
            committee.unreached.iter().map(move |member| (self.name(member), why))
        });
        unreached.chain(behind).chain(full).chain(apart).collect()
    }

    /// What is wrong with each node's clock, with the cure. `None` stands for a committee's time.
    pub fn clock_faults(&self) -> BTreeMap<Option<PublicKey>, String> {
        let answers = self.nodes.values().filter_map(|node| node.seats.as_ref());
        let mut faults: Vec<_> = answers.flat_map(|seats| &seats.clock_faults).collect();
        // The last one for each node is kept, and a node's own word about a jump says the most.
        faults.sort_by_key(|fault| matches!(fault, ClockFault::Jumped { .. }));
        faults.into_iter().map(|fault| (fault.node(), fault.explain(|key| self.name(key)))).collect()
    }

    /// The committees whose moves wait for something outside them, each with the rest of a sentence that says what.
    pub fn waiting_moves(&self) -> BTreeMap<Prefix, String> {
        let waits = |(prefix, committee): (&Prefix, &Committee)| {
            let awaited = committee.awaits.as_ref().filter(|awaited| !awaited.is_cold())?;
            Some((*prefix, awaited.explain(|node| self.name(node))))
        };
        self.committees.iter().filter_map(waits).collect()
    }

    /// Whether a committee has fewer seats than it should, as after a recovery onto few nodes. One that a namespace
    /// has to itself may have asked for as few as three.
    pub(crate) fn is_small(&self, prefix: &Prefix, committee: &Committee) -> bool {
        let is_own = *prefix == Prefix::whole(*prefix.ids().start());
        committee.members.len() < if is_own { self.usual_members.min(3) } else { self.usual_members }
    }

    /// How many committees lack a member. An outgoing one counts, since quorums need that half until the move ends.
    pub fn degraded(&self) -> usize {
        let lacks = |(prefix, one): &(&Prefix, &Committee)| {
            self.is_small(prefix, one) || one.everyone().any(|member| self.is_gated(one, member).is_none())
        };
        self.committees.iter().filter(lacks).count()
    }

    /// The committees that have no quorum, or would have none without the `stopped` nodes, now or when a move ends.
    pub fn stalls(&self, stopped: &[PublicKey]) -> Vec<Stall> {
        let stall = |(prefix, committee): (&Prefix, &Committee)| {
            let copied = || Vec::from_iter(committee.blocking_copies().map(|member| self.name(member)));
            // A certified trial shows that some quorum works. To do without a member, it matters which.
            let counts = |member: &PublicKey| {
                stopped.is_empty() || !(stopped.contains(member) || committee.is_unseen(member))
            };
            let state = |member: &PublicKey| self.is_gated(committee, member).filter(|_| counts(member));
            // A newcomer gets its vote once it has caught up.
            let votes = |member: &PublicKey| {
                committee.present.contains_key(member) || committee.everyone().any(|one| one == member)
            };
            let coming_state = |member: &PublicKey| match votes(member) {
                true => state(member),
                false => self
                    .nodes
                    .get(member)?
                    .seats
                    .as_ref()
                    .filter(|_| !stopped.contains(member))
                    .map(|_| false),
            };
            let short_aims = || {
                let aims = committee.aims.iter().filter(|_| !stopped.is_empty());
                aims.filter(|aim| !committee.is_quorate(aim, coming_state))
            };
            let cold = committee.awaits.as_ref().filter(|awaited| awaited.is_cold());
            // Moved data takes a vouch in place of the outside word, and for nothing else.
            let unvouchable = if cold.is_some() { &committee.copied } else { &committee.unvouchable };
            let has_quorum = |if_vouched: bool| {
                committee.has_quorum(|member| {
                    state(member).map(|gated| gated && (!if_vouched || unvouchable.contains(member)))
                })
            };
            let names = |wanted: Option<bool>| {
                let members = committee.everyone().chain(short_aims().flatten());
                let members = members.filter(|member| coming_state(member) == wanted);
                Vec::from_iter(members.map(|member| self.name(member)).collect::<BTreeSet<_>>())
            };
            let needs_no_vouch = cold.map_or(has_quorum(false), |awaited| {
                matches!(awaited, keelway_core::Awaited::Listening | keelway_core::Awaited::Decree)
            });
            let is_outrun = committee.outrun.len() == committee.present.len();
            let outrun =
                || committee.outrun.iter().filter(|_| is_outrun).map(|member| self.name(member)).collect();
            let vouch = || {
                if !is_outrun && has_quorum(true) && !needs_no_vouch && copied().is_empty() {
                    let refuses = |name: &String| unvouchable.iter().any(|one| self.name(one) == *name);
                    names(Some(true)).into_iter().filter(|name| !refuses(name)).collect()
                } else {
                    Vec::new()
                }
            };
            let restored = || {
                let waits = !has_quorum(true) && !names(None).is_empty() && copied().is_empty();
                let copies = committee.copied.iter().filter(|member| waits && state(member) == Some(true));
                copies.map(|member| self.name(member)).collect()
            };
            let serves =
                has_quorum(false) && cold.is_none() && committee.trial.is_none_or(|trial| trial.certified);
            (!serves || short_aims().next().is_some()).then(|| Stall {
                committee: *prefix,
                waits_for: names(None),
                vouch: vouch(),
                must_vouch: matches!(cold, Some(keelway_core::Awaited::Vouching { .. })),
                apart: Vec::new(),
                split: committee.split.clone(),
                copied: copied(),
                restored: restored(),
                outrun: outrun(),
                emptied: self.emptied(committee),
                cold: cold.map(|awaited| awaited.explain(|node| self.name(node))),
            })
        };
        self.committees.iter().filter_map(stall).collect()
    }

    fn emptied(&self, committee: &Committee) -> Vec<String> {
        let lists_all = |member: &PublicKey| {
            let seats = self.nodes.get(member).and_then(|node| node.seats.as_ref());
            seats.is_some_and(|seats| seats.total == seats.seats.len())
        };
        let is_empty = |member: &&PublicKey| lists_all(member) && !committee.present.contains_key(*member);
        let empty = Vec::from_iter(committee.members.iter().filter(is_empty).map(|member| self.name(member)));
        if 2 * empty.len() >= committee.members.len() { empty } else { Vec::new() }
    }

    /// The stalls in which any of `nodes` would have a part, were they all stopped.
    pub fn stalls_without(&self, nodes: &[PublicKey]) -> Vec<Stall> {
        let mut stalls = self.stalls(nodes);
        stalls.retain(|stall| self.committees[&stall.committee].concerns(nodes));
        stalls
    }

    /// The committees that would lose their leader with the `stopped` nodes, and in which no other member
    /// `reaches` a quorum. A trial shows only the leader's own links.
    pub fn severed_without(
        &self,
        stopped: &[PublicKey],
        reaches: impl Fn(&PublicKey, &PublicKey) -> bool,
    ) -> Vec<Stall> {
        let stall = |(prefix, committee): (&Prefix, &Committee)| {
            let state =
                |member: &PublicKey| self.is_gated(committee, member).filter(|_| !stopped.contains(member));
            let left = || committee.everyone().filter(|member| state(member).is_some());
            let could_lead = |heir: &PublicKey| {
                committee
                    .has_quorum(|member| state(member).filter(|_| member == heir || reaches(heir, member)))
            };
            let loses_leader = committee.leader.is_some_and(|leader| stopped.contains(&leader));
            (loses_leader && committee.has_quorum(state) && !left().any(could_lead)).then(|| {
                let apart = left().map(|member| self.name(member)).collect();
                Stall {
                    committee: *prefix,
                    waits_for: Vec::new(),
                    vouch: Vec::new(),
                    must_vouch: false,
                    apart,
                    split: None,
                    copied: Vec::new(),
                    restored: Vec::new(),
                    outrun: Vec::new(),
                    emptied: Vec::new(),
                    cold: None,
                }
            })
        };
        self.committees.iter().filter_map(stall).collect()
    }
}

fn shared_names<'a>(nodes: impl Iterator<Item = &'a Node>) -> BTreeSet<String> {
    let mut names = BTreeSet::new();
    nodes.map(|node| &node.name).filter(|name| !names.insert(*name)).cloned().collect()
}

/// The generation of each of the `leaders` that most of its members share. A deposed leader has no such following.
fn followed_generations(nodes: &[Node], leaders: &[&Seat]) -> BTreeMap<Prefix, u64> {
    let mut generations = BTreeMap::new();
    for Seats { node, seats, .. } in nodes.iter().filter_map(|node| node.seats.as_ref()) {
        let voters = seats.iter().filter(|seat| seat.votes && !seat.gated);
        generations.extend(voters.map(|seat| ((seat.committee, *node), seat.generation)));
    }
    let mut followed = BTreeMap::new();
    for Seat { committee, generation, members, .. } in leaders {
        let agrees = |member: &&PublicKey| generations.get(&(*committee, **member)) == Some(generation);
        if 2 * members.iter().filter(agrees).count() > members.len() {
            let latest = followed.entry(*committee).or_insert(*generation);
            *latest = (*latest).max(*generation);
        }
    }
    followed
}

/// The nodes with this name or key. A retired node's name may be its replacement's too.
pub fn find_all<'a>(nodes: impl IntoIterator<Item = &'a Node>, text: &str) -> Result<Vec<&'a Node>> {
    let key = text.parse::<PublicKey>().ok();
    let is_it = |node: &&Node| key.map_or(node.name.eq_ignore_ascii_case(text), |key| key == node.key);
    let found = Vec::from_iter(nodes.into_iter().filter(is_it));
    ensure!(!found.is_empty(), "no node is named {text}: `keelway status --nodes` lists them");
    Ok(found)
}

/// The one node with this name or key.
pub fn find<'a>(nodes: impl IntoIterator<Item = &'a Node>, text: &str) -> Result<&'a Node> {
    let found = find_all(nodes, text)?;
    let keys = || Vec::from_iter(found.iter().map(|node| node.key.to_string())).join(" or ");
    ensure!(found.len() == 1, "more than one node is named {text}: give the key, {}", keys());
    Ok(found[0])
}
