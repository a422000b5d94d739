//! Backups, and what befalls disks. Unmarked images are used wherever the first three limits allow.

use super::copies::Copy;
use super::seats::{Seats, is_most, nodes_of};
use super::{NODES, Nodes, Run, Verdict};
use crate::dice::ms;
use crate::stewards::Kwb;
use crate::trace::say;
use crate::world::Failure;
use keelway_format::{NsId, Prefix};
use keelway_marks::mark;
use keelway_store::memory::Backup;
use std::collections::BTreeMap;

/// All nodes' disks at one instant.
pub struct Moment {
    disks: Vec<Backup>,
    disk_numbers: [u64; NODES],
    seats: Seats,
}

/// A file of `node backup`, with what its node held before it was begun.
#[derive(Clone)]
pub struct File {
    pub kwb: Kwb,
    pub copies: BTreeMap<NsId, Copy>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    NewDisk,
    /// It keeps its disk, but its seats are dormant.
    NewKey,
    /// Its files are put back from this moment, which it can tell.
    Copy(usize),
    /// It cannot tell this.
    Image(usize),
    /// It keeps its disk, and nobody reaches it but the others that are away.
    Away {
        runs: bool,
    },
}

/// What has been done to nodes since the network was last whole.
#[derive(Clone, Default)]
pub struct Outage {
    /// The nodes that have lost data, until their committees have taken them back.
    pub damaged: BTreeMap<usize, Fate>,
    pub away: Nodes,
    /// Whether some disk that a charter or the roster names does not answer, so that a vouch may be needed.
    pub lacks_a_disk: bool,
}

impl Outage {
    pub fn lost(&self) -> Nodes {
        self.damaged.keys().chain(&self.away).copied().collect()
    }

    fn with(&self, fates: &BTreeMap<usize, Fate>) -> Self {
        let mut next = self.clone();
        for (node, fate) in fates {
            next.lacks_a_disk |= matches!(fate, Fate::Away { .. });
            match fate {
                Fate::Away { .. } => _ = next.away.insert(*node),
                _ => _ = next.damaged.insert(*node, *fate),
            }
        }
        next
    }

    /// Whether most of these nodes are put back, and some of those cannot tell.
    pub fn may_revive(&self, members: &Nodes) -> bool {
        let put_back = self
            .damaged
            .iter()
            .filter(|(_, fate)| matches!(fate, Fate::Copy(_) | Fate::Image(_)))
            .map(|(node, _)| *node);
        is_most(&put_back.collect(), members)
            && members.iter().any(|node| matches!(self.damaged.get(node), Some(Fate::Image(_))))
    }
}

impl Run {
    pub(super) fn namespaces(&self) -> Vec<NsId> {
        self.owners.iter().map(|owner| owner.app.ns).chain([self.world.network]).collect()
    }

    pub(super) fn take_file(&mut self, node: usize) -> Result<File, Failure> {
        let copies = self.namespaces().into_iter().map(|ns| Ok((ns, Copy::on(&self.world, node, ns)?)));
        let mut copies = copies.collect::<Result<BTreeMap<_, _>, Failure>>()?;
        let kwb = self.world.take_backup(node)?;
        // The node may have erased a namespace before the backup came to it.
        for ns in self.namespaces() {
            if Copy::on(&self.world, node, ns)?.size < copies[&ns].size {
                copies.remove(&ns);
            }
        }
        Ok(File { kwb, copies })
    }

    pub(super) fn back_up(&mut self) -> Verdict {
        // A copy that has not run yet is not marked on its disk, and an old image of it would be no moment's.
        if self.outage.damaged.is_empty() {
            say!(self.world, Story, "-- moment {} is kept", self.moments.len());
            self.moments.push(Moment {
                disks: self.world.back_up_all(),
                disk_numbers: self.disk_numbers,
                seats: self.seats.clone(),
            });
        }
        let node = self.dice.below(NODES);
        if self.world.is_running(node) {
            let file = self.take_file(node)?;
            self.stewards.files.push(file);
        }
        Ok(())
    }

    pub(super) fn strike(&mut self) -> Verdict {
        let (ns, kind) = (self.any_namespace(), self.dice.below(10));
        let mut moment = self.dice.below(self.moments.len());
        if kind == 9 {
            self.back_up()?;
            moment = self.moments.len() - 1;
            self.move_away(ns)?;
        }
        let members = self.dice.shuffled(self.seats.living[&self.seats.owner(ns)].members.clone());
        let (nodes, weights) = match kind {
            0 => (vec![members[0]], [1, 1, 1, 0]),
            1..=3 => (members[..=members.len() / 2].to_vec(), [3, 2, 1, 3]),
            4 | 5 => (members, [3, 3, 1, 2]),
            6 | 7 => (Vec::from_iter(0..NODES), self.dice.pick(&[[0, 1, 0, 0], [2, 6, 0, 1], [1, 0, 0, 0]])),
            _ => {
                let then = &self.moments[moment].seats;
                (Vec::from_iter(then.living[&then.owner(ns)].members.clone()), [0, 1, 8, 0])
            }
        };
        let (is_mixed, runs) = (self.dice.chance(0.3), self.dice.chance(0.6));
        let fate = |node| {
            let moment = if is_mixed { self.dice.below(self.moments.len()) } else { moment };
            let fates = [Fate::NewDisk, Fate::Copy(moment), Fate::Image(moment), Fate::Away { runs }];
            (node, self.dice.weighted(&Vec::from_iter(fates.into_iter().zip(weights))))
        };
        let fates = nodes.iter().copied().map(fate).collect();
        self.inflict(fates)?;
        if self.dice.chance(if kind < 8 { 0.2 } else { 0.7 }) { self.leave_alone(nodes) } else { Ok(()) }
    }

    /// The nodes reach only each other and a few more for a while, and are written to.
    fn leave_alone(&mut self, mut nodes: Vec<usize>) -> Verdict {
        nodes.extend(self.dice.shuffled(0..NODES).into_iter().take(self.dice.below(3)));
        self.world.lose_waiting();
        self.world.isolate(&nodes);
        self.start_present();
        for at in 0..self.owners.len() {
            let via = self.dice.pick(&nodes);
            self.write(at, Some(via), 1);
        }
        self.wait(ms(6_000))
    }

    /// Strikes one node, as may happen in the middle of a recovery.
    pub(super) fn strike_one(&mut self, node: usize) -> Verdict {
        let moment = self.dice.below(self.moments.len());
        let fate = self.dice.pick(&[Fate::NewDisk, Fate::Copy(moment), Fate::Image(moment)]);
        self.inflict([(node, fate)].into())
    }

    /// Marks the images if the limits would excuse them, and does nothing if that is not enough.
    fn inflict(&mut self, mut fates: BTreeMap<usize, Fate>) -> Verdict {
        self.wait(ms(0))?;
        fates.retain(|node, _| !self.gone.contains(node));
        if !self.is_within_limits(&self.outage.with(&fates)) {
            fates
                .values_mut()
                .for_each(|fate| *fate = if let Fate::Image(at) = fate { Fate::Copy(*at) } else { *fate });
        }
        let outage = self.outage.with(&fates);
        if !self.is_within_limits(&outage) || outage.away.len() > NODES / 2 {
            return Ok(());
        }
        if self.seats.ever.iter().any(|(_, _, members)| outage.may_revive(members)) {
            mark("sim.former_members_return_from_images");
        }
        say!(self.world, Story, "-- disaster: {fates:?}");
        self.see_disaster(&outage, &fates);
        (self.outage, self.disasters) = (outage, self.disasters + 1);
        for (&node, fate) in &fates {
            let number = match *fate {
                Fate::NewDisk => self.disasters,
                Fate::Copy(at) | Fate::Image(at) => self.moments[at].disk_numbers[node],
                Fate::Away { .. } | Fate::NewKey => self.disk_numbers[node],
            };
            self.outage.lacks_a_disk |= std::mem::replace(&mut self.disk_numbers[node], number) != number;
            match fate {
                Fate::NewDisk => _ = self.restored.remove(&node),
                Fate::Copy(_) | Fate::Image(_) => _ = self.restored.insert(node),
                Fate::Away { .. } | Fate::NewKey => {}
            }
            self.revivals.once_restored.extend(self.restored.get(&node));
            self.renewed.extend((*fate == Fate::NewDisk).then_some(node));
            match *fate {
                Fate::NewDisk => self.world.wipe(node),
                Fate::Copy(at) => self.world.restore(node, &self.moments[at].disks[node]),
                Fate::Image(at) => {
                    // A disk that is swapped under its host's note could pass for the one that last ran.
                    self.world.cut_power(node);
                    self.world.restore_image(node, &self.moments[at].disks[node]);
                }
                Fate::Away { runs: false } => self.world.cut_power(node),
                Fate::Away { runs: true } | Fate::NewKey => {}
            }
        }
        self.mend();
        // What the old processes have sent is lost while the files are copied.
        self.world.run_for(ms(200))?;
        if self.dice.chance(0.7) {
            self.start_present();
        }
        Ok(())
    }

    /// Whether the node runs, and knows the committee's present members.
    pub(super) fn knows(&self, node: usize, prefix: &Prefix) -> bool {
        let process = self.world.hosts[node].process.as_ref();
        let latest = process.and_then(|process| process.node.directory().latest(prefix));
        latest.is_some_and(|charter| charter.generation >= self.seats.living[prefix].generation)
    }

    /// Whether the product promises to see through every image.
    pub(super) fn is_within_limits(&self, outage: &Outage) -> bool {
        let revivable =
            Vec::from_iter(self.seats.ever.iter().filter(|(_, _, members)| outage.may_revive(members)));
        let sound = Nodes::from_iter((0..NODES).filter(|node| !outage.lost().contains(node)));
        let knows = |node: &usize, prefix: &Prefix| self.knows(*node, prefix);
        let named_lost =
            nodes_of(&self.world, self.ledger.begun.iter().flat_map(|one| one.lost.iter().copied()));
        let roots = || self.seats.living.keys().filter(|prefix| prefix.covers(self.world.network));
        let mut informed = &sound - &named_lost;
        informed.retain(|node| roots().all(|prefix| knows(node, prefix)));
        let is_outvoted = |(prefix, _, members): &&(Prefix, _, Nodes)| {
            // An image may list any of the latecomers.
            let late = &self.world.plan.latecomers;
            let unlisted = [&late[..0], &late[..late.len().min(1)], &late[late.len().min(1)..], &late[..]];
            let is_told = |unlisted: &&[usize]| {
                let outsiders =
                    &Nodes::from_iter((0..NODES).filter(|node| !unlisted.contains(node))) - members;
                !outsiders.is_empty() && !is_most(&(&outsiders - &informed), &outsiders)
            };
            !prefix.covers(self.world.network) || unlisted.iter().all(is_told)
        };
        let is_present =
            self.seats.living.values().flat_map(|one| &one.sets).any(|set| outage.may_revive(set));
        let is_remembered = |prefix| sound.iter().any(|node| knows(node, prefix));
        revivable.is_empty()
            || !is_present && revivable.iter().all(is_outvoted) && self.seats.living.keys().all(is_remembered)
    }
}
