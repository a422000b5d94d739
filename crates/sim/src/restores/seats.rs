//! Who sits where, as an observer of all nodes has seen it.

use super::Nodes;
use crate::world::World;
use keelway_core::ReplicaStatus;
use keelway_format::{Decree, Era, Member, NsId, Prefix, PublicKey, era_of, first_generation};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Default)]
pub struct Committee {
    pub generation: u64,
    pub members: Nodes,
    /// Those, and any others that it is moving from or to.
    pub sets: BTreeSet<Nodes>,
    /// Whether all its members have been seen with its data. A new committee may lose its majority before that.
    pub is_established: bool,
}

#[derive(Clone, Default)]
pub struct Seats {
    /// The committees that no era which has begun replaces.
    pub living: BTreeMap<Prefix, Committee>,
    /// Every set of members that any committee has had, or has aimed at.
    pub ever: BTreeSet<(Prefix, Era, Nodes)>,
}

pub fn is_most(some: &Nodes, of: &Nodes) -> bool {
    2 * some.intersection(of).count() > of.len()
}

pub fn prefix_of(replica: &ReplicaStatus) -> Prefix {
    replica.committee.parse().expect("a status names a prefix")
}

pub fn nodes_of(world: &World, keys: impl IntoIterator<Item = PublicKey>) -> Nodes {
    keys.into_iter().filter_map(|key| world.host_of(key)).collect()
}

pub fn replicas_of(world: &World, node: usize) -> Vec<ReplicaStatus> {
    world.status(node).map_or(Vec::new(), |status| status.replicas)
}

/// The node's replicas, with each move still under way until its end is certified. Until then that entry can be lost.
fn seats_of(world: &World, node: usize) -> Vec<ReplicaStatus> {
    let Some(process) = &world.hosts[node].process else { return Vec::new() };
    let mut replicas = replicas_of(world, node);
    for one in &mut replicas {
        if let Some(joint) = process.node.directory().latest(&prefix_of(one))
            && !joint.outgoing.is_empty()
            && joint.generation + 1 == one.generation
        {
            one.generation = joint.generation;
            one.outgoing = joint.outgoing.iter().map(|member| member.node).collect();
        }
    }
    replicas
}

pub fn disk_of(world: &World, node: usize) -> Option<keelway_format::DiskId> {
    keelway_store::disk_id(&world.hosts[node].disk).ok()
}

/// The latest of these decrees' eras that replaces the prefix.
pub fn era_at(decrees: &[Decree], prefix: &Prefix) -> Era {
    decrees.iter().filter(|decree| decree.replaces(prefix)).map(|decree| decree.era).max().unwrap_or(0)
}

impl Committee {
    /// Whether it has a majority without `lost`, at every step of any move.
    pub fn survives(&self, lost: &Nodes) -> bool {
        self.is_established && self.sets.iter().all(|set| is_most(&(set - lost), set))
    }
}

impl Seats {
    pub fn look(&mut self, world: &World, begun: &[Decree]) {
        for new in begun.iter().flat_map(Decree::charters) {
            let members = nodes_of(world, new.members.iter().map(|member| member.node));
            self.see(new.committee, first_generation(new.era()), [members]);
        }
        for one in world.nodes().flat_map(|node| seats_of(world, node)).filter(|one| !one.members.is_empty())
        {
            let sets =
                [&one.members, &one.outgoing, &one.aim].map(|keys| nodes_of(world, keys.iter().copied()));
            self.see(prefix_of(&one), one.generation, sets);
            let is_everywhere =
                one.leads && one.members.iter().all(|key| one.stored.get(key).is_some_and(|at| *at > 0));
            let known = self.living.get_mut(&prefix_of(&one)).expect("it has just been seen");
            known.is_established |= is_everywhere && known.generation == one.generation;
        }
        self.living.retain(|prefix, one| era_of(one.generation) >= era_at(begun, prefix));
    }

    /// The first set is the members.
    fn see<const N: usize>(&mut self, prefix: Prefix, generation: u64, sets: [Nodes; N]) {
        let known = self.living.entry(prefix).or_default();
        if generation > known.generation || known.members.is_empty() {
            *known = Committee {
                generation,
                members: sets[0].clone(),
                sets: BTreeSet::new(),
                is_established: known.is_established && era_of(generation) == era_of(known.generation),
            };
        }
        for set in sets.into_iter().filter(|set| !set.is_empty()) {
            known.sets.extend((generation == known.generation).then(|| set.clone()));
            self.ever.insert((prefix, era_of(generation), set));
        }
    }

    pub fn owner(&self, ns: NsId) -> Prefix {
        let covering = self.living.keys().copied().filter(|committee| committee.covers(ns));
        covering.max_by_key(|committee| committee.bit_len()).expect("some committee covers every ID")
    }

    /// Whether the node runs, and has rejoined every committee that seats it or that it has a replica of.
    /// A seat under its former key or disk is dead for as long as a charter names it. So a change of key begins only
    /// where that and one more member can be spared.
    pub fn has_taken_back(&self, world: &World, node: usize) -> bool {
        let replicas = replicas_of(world, node);
        let has_replica = |prefix: &Prefix, known: &Committee| {
            replicas.iter().any(|one| prefix_of(one) == *prefix && one.generation >= known.generation)
        };
        let mut seats =
            self.living.iter().filter(|(_, known)| known.sets.iter().any(|set| set.contains(&node)));
        let (key, disk) = (world.key_of(node), disk_of(world, node));
        let is_old_seat =
            |one: &Member| world.host_of(one.node) == Some(node) && (one.node, Some(one.disk)) != (key, disk);
        let names_old_seat = |prefix: &Prefix| {
            let process = world.hosts[node].process.as_ref();
            let latest = process.and_then(|process| process.node.directory().latest(prefix));
            latest.is_some_and(|latest| latest.everyone().any(is_old_seat))
        };
        world.is_running(node)
            && !replicas.iter().any(|one| names_old_seat(&prefix_of(one)))
            && replicas.iter().all(|one| !one.gated && !one.catching_up && one.leader.is_some())
            && seats.all(|(prefix, known)| has_replica(prefix, known))
    }

    /// The committees that these nodes do not lead, or have no majority of. An idle leader is slow to notice that.
    pub fn leaderless(&self, world: &World, nodes: &[usize]) -> Vec<Prefix> {
        let has_most = |keys: &[PublicKey]| {
            is_most(&nodes.iter().copied().collect(), &nodes_of(world, keys.iter().copied()))
        };
        let leaders = nodes.iter().flat_map(|node| replicas_of(world, *node)).filter(|one| {
            one.leads && has_most(&one.members) && (one.outgoing.is_empty() || has_most(&one.outgoing))
        });
        let led = BTreeSet::from_iter(leaders.map(|one| (prefix_of(&one), era_of(one.generation))));
        let unled =
            self.living.iter().filter(|(prefix, one)| !led.contains(&(**prefix, era_of(one.generation))));
        unled.map(|(prefix, _)| *prefix).collect()
    }
}
