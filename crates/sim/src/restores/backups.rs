//! Which backups go back to which nodes, and what the manual then says is kept.

use super::ledger::Kept;
use super::{NODES, Operator, Verdict};
use crate::dice::ms;
use crate::trace::say;
use crate::world::World;
use keelway_format::{NsId, Prefix, PublicKey, Seq};
use keelway_marks::mark;
use keelway_store::memory::Backup;
use std::collections::{BTreeMap, BTreeSet};

/// Certified changes of members: the committee, the generation and the certificate's term.
pub type Moves = BTreeSet<(Prefix, u64, u64)>;

/// What the nodes showed when each last ran.
#[derive(Clone, Default)]
pub struct Seen {
    /// Each committee's members by its leader, and then any others that it is moving from or to.
    pub seats: BTreeMap<Prefix, Vec<Vec<usize>>>,
    pub moves: [Moves; NODES],
    /// Those that the leader of the moved committee knows, and that are thus of the present history.
    pub led_moves: Moves,
    has_replicas: [bool; NODES],
}

impl Seen {
    pub fn look(&mut self, world: &World) {
        let nodes =
            |keys: Vec<PublicKey>| Vec::from_iter(keys.into_iter().filter_map(|key| world.node_with(key)));
        self.led_moves.clear();
        for node in world.nodes() {
            let Some(process) = &world.hosts[node].process else { continue };
            let directory = process.node.directory();
            let handovers = directory.charters().flat_map(|latest| {
                (1..=latest.generation)
                    .filter_map(|generation| directory.handover(&latest.committee, generation))
            });
            self.moves[node] = handovers
                .map(|one| (one.item.committee, one.item.generation, one.certificate.statement.term))
                .collect();
            let replicas = process.node.status(world.clock(node)).replicas;
            self.has_replicas[node] = !replicas.is_empty();
            for one in replicas.into_iter().filter(|one| one.leads) {
                let seats =
                    [one.members, one.outgoing, one.aim].map(nodes).into_iter().filter(|one| !one.is_empty());
                let committee = one.committee.parse().expect("a status names a prefix");
                self.seats.insert(committee, seats.collect());
                let own = |(of, generation, _): &&(Prefix, u64, u64)| {
                    *of == committee && *generation <= one.generation
                };
                self.led_moves.extend(self.moves[node].iter().filter(own));
            }
        }
    }

    pub fn owner(&self, ns: NsId) -> Prefix {
        let covering = self.seats.keys().copied().filter(|committee| committee.covers(ns));
        covering.max_by_key(|committee| committee.bit_len()).unwrap_or_default()
    }

    fn is_seated(&self, node: usize) -> bool {
        self.seats.values().flatten().any(|members| members.contains(&node))
    }

    fn all_moves(&self) -> Moves {
        self.moves.iter().flatten().copied().collect()
    }

    /// Whether the committee has a majority without `lost`, at every step of any move.
    pub fn survives(&self, committee: &Prefix, lost: &BTreeSet<usize>) -> bool {
        let mut seats = self.seats.get(committee).into_iter().flatten();
        seats.all(|members| 2 * members.iter().filter(|node| lost.contains(node)).count() < members.len())
    }

    pub fn all_survive(&self, lost: &BTreeSet<usize>) -> bool {
        self.seats.keys().all(|committee| self.survives(committee, lost))
    }
}

/// Backups of all nodes, made at one instant.
pub struct Moment {
    disks: Vec<Backup>,
    kept: Kept,
    seen: Seen,
}

/// What has been done to disks since the network was last whole.
#[derive(Default)]
pub struct Outage {
    /// The nodes that run on backups or on new disks.
    pub damaged: BTreeSet<usize>,
    pub wiped: BTreeSet<usize>,
    /// Nodes without data that stay off until the others serve again.
    pub absent: BTreeSet<usize>,
    /// Whether some committee has lost its majority.
    pub is_losing: bool,
    pub is_confirmed: bool,
    /// Whether a seat has moved between some of the backups and other nodes' data.
    pub spans_a_move: bool,
    /// Every move that any node has known of, and those among them that restores have undone.
    pub moves: Moves,
    pub undone: Moves,
    /// Those that the backups hold, though a node may not show them before it has a leader.
    pub restored_moves: [Moves; NODES],
}

impl Outage {
    pub fn is_over(&self) -> bool {
        self.damaged.is_empty()
    }
}

impl Operator {
    pub(super) fn back_up(&mut self) {
        say!(self.world, Story, "-- backup {} is made", self.moments.len());
        self.moments.push(Moment {
            disks: self.world.back_up_all(),
            kept: self.ledger.kept.clone(),
            seen: self.seen.clone(),
        });
    }

    pub(super) fn knows_undone(&self, node: usize) -> bool {
        !self.seen.moves[node].is_disjoint(&self.outage.undone)
    }

    pub(super) fn restore_some(&mut self) -> Verdict {
        // A leap tells two restores apart only if some seconds lie between them.
        if self.outage.is_confirmed {
            self.wait(ms(6_000))?;
        }
        self.restore_any();
        Ok(())
    }

    fn restore_any(&mut self) {
        let (node, moment) = (self.dice.below(NODES), self.dice.below(self.moments.len()));
        let committee = self.seen.owner(self.dice.pick(&self.apps).ns);
        let members = self.dice.shuffled(self.seen.seats[&committee][0].clone());
        let nodes = match self.dice.below(8) {
            0 if self.may_wipe(node) => return self.wipe(node),
            0 => vec![node],
            1 | 2 => vec![members[0]],
            3 => members[..=members.len() / 2].to_vec(),
            4 => members,
            5 => Vec::from_iter(0..NODES),
            _ => return self.restore_all(moment),
        };
        let is_mixed = nodes.len() == NODES || self.dice.chance(0.3);
        let pick = |node| (node, if is_mixed { self.dice.below(self.moments.len()) } else { moment });
        let backups = BTreeMap::from_iter(nodes.into_iter().map(pick));
        if !self.restore_part(&backups) {
            self.restore_all(moment);
        }
    }

    fn may_wipe(&self, node: usize) -> bool {
        !self.outage.is_losing && self.seen.all_survive(&(&self.outage.damaged | &[node].into()))
    }

    pub(super) fn wipe(&mut self, node: usize) {
        self.world.wipe(node);
        self.seen.moves[node].clear();
        self.outage.damaged.insert(node);
        self.outage.wiped.insert(node);
    }

    /// Every node that had a seat goes back to one moment. Each other one does too, or is lost, or is off.
    pub(super) fn restore_all(&mut self, moment: usize) {
        mark("sim.all_restored");
        self.outage.moves.extend(self.seen.all_moves());
        let moves = std::mem::take(&mut self.outage.moves);
        self.outage = Outage { is_losing: true, moves, ..Outage::default() };
        for node in 0..NODES {
            let then = &self.moments[moment].seen;
            match self.dice.below(4) {
                _ if then.is_seated(node) || then.has_replicas[node] => self.put_back(node, moment),
                0 => self.wipe(node),
                1 | 2 if !self.seen.has_replicas[node] => {
                    self.world.cut_power(node);
                    self.outage.absent.insert(node);
                }
                _ => self.put_back(node, moment),
            }
        }
        let Moment { kept, seen, .. } = &self.moments[moment];
        (self.ledger.kept, self.seen.seats) = (kept.clone(), seen.seats.clone());
        self.outage.undone = &self.outage.moves - &seen.all_moves();
        self.begin_recovery();
    }

    /// Returns false, and does nothing, if a node that knows an undone move would take part in a confirmed restore.
    fn restore_part(&mut self, backups: &BTreeMap<usize, usize>) -> bool {
        let damaged = &self.outage.damaged | &backups.keys().copied().collect();
        let is_losing = self.outage.is_losing || !self.seen.all_survive(&damaged);
        let moves =
            |node| backups.get(&node).map_or(&self.seen, |at| &self.moments[*at].seen).moves[node].clone();
        if is_losing && (0..NODES).any(|node| !moves(node).is_disjoint(&self.outage.undone)) {
            return false;
        }
        mark(if is_losing { "sim.most_restored" } else { "sim.few_restored" });
        let safe =
            BTreeMap::from_iter(self.apps.iter().map(|app| (app.ns, self.safe_up_to(app.ns, &damaged))));
        let moments = Vec::from_iter(backups.values().map(|at| &self.moments[*at]));
        self.ledger.kept.retain(|(ns, seq), write| {
            *seq <= safe[ns] || moments.iter().all(|moment| moment.kept.get(&(*ns, *seq)) == Some(write))
        });
        let now = self.seen.all_moves();
        self.outage.spans_a_move |= moments.iter().any(|moment| moment.seen.all_moves() != now);
        self.outage.moves.extend(now);
        (self.outage.is_losing, self.outage.is_confirmed) = (is_losing, false);
        backups.iter().for_each(|(node, moment)| self.put_back(*node, *moment));
        self.begin_recovery();
        true
    }

    /// All is kept while a majority survives, and otherwise all that a member with its own disk holds.
    fn safe_up_to(&self, ns: NsId, damaged: &BTreeSet<usize>) -> Seq {
        let committee = self.seen.owner(ns);
        if self.outage.is_losing {
            return 0;
        } else if self.seen.survives(&committee, damaged) {
            return Seq::MAX;
        }
        let sits = |node: &usize| self.seen.seats[&committee].iter().all(|members| members.contains(node));
        let intact =
            (0..NODES).filter(sits).filter(|node| !damaged.contains(node) && self.world.is_running(*node));
        intact.map(|node| self.ledger.held_by(&self.world, node, ns)).max().unwrap_or(0)
    }

    fn put_back(&mut self, node: usize, moment: usize) {
        say!(self.world, Story, "-- n{node} gets backup {moment}");
        let Moment { disks, seen, .. } = &self.moments[moment];
        self.world.restore(node, &disks[node]);
        (self.seen.moves[node], self.seen.has_replicas[node]) =
            (seen.moves[node].clone(), seen.has_replicas[node]);
        self.outage.restored_moves[node] = seen.moves[node].clone();
        self.outage.damaged.insert(node);
        self.outage.absent.remove(&node);
    }

    fn begin_recovery(&mut self) {
        self.restores += 1;
        if self.outage.is_losing {
            self.ledger.give_up(&mut self.world);
        }
        // What the old processes have sent is lost while the files are copied. A failure is reported by the next run.
        _ = self.world.run_for(ms(200));
        if self.dice.chance(0.6) {
            self.start_present();
        }
    }
}
