//! The end of a round: the network comes back to health, and is held to what it must have kept.

use super::copies::{Copy, allowed_floor, trimmed_to};
use super::disasters::Outage;
use super::seats::{nodes_of, prefix_of, replicas_of};
use super::{NODES, Nodes, Run, Verdict};
use crate::dice::ms;
use crate::script::App;
use crate::world::{Failure, PATIENCE, World};
use keelway_core::ReplicaStatus;
use keelway_format::era_of;
use keelway_marks::mark;
use keelway_protocol::{Answer, Question};
use keelway_roster::{Record, Standing};
use std::collections::BTreeSet;

/// How often each namespace is tried through each node. A try may take 8 s.
const TRIES: usize = 6;

impl Run {
    pub(super) fn settle(&mut self) -> Verdict {
        self.world.tell("the operators see it through");
        self.world.is_watched = true;
        self.retire_in_haste()?;
        self.recover()?;
        let mut late = &self.outage.away - &self.gone;
        if self.gone.len() + late.len() <= (NODES - self.world.plan.members()) / 2 && self.dice.chance(0.3) {
            self.gone.append(&mut late);
        }
        self.retire_gone()?;
        if self.dice.chance(0.5) {
            self.restart_behind_a_partial_cut()?;
        }
        self.gone.iter().for_each(|node| self.world.cut_power(*node));
        if !late.is_empty() {
            self.tend_all()?;
            self.serve()?;
            mark("sim.nodes_return_late");
            self.bring_back(&late);
            self.live(4)?;
            self.recover()?;
        }
        if self.dice.chance(0.3) {
            let begun = self.ledger.begun.clone();
            self.reapply(|decree| begun.contains(decree))?;
        }
        self.tend_all()?;
        self.serve()?;
        self.world.insist("every committee is whole", |world| is_whole(world))?;
        self.wait(ms(0))?;
        let apps =
            Vec::from_iter(self.owners.iter().map(|owner| &owner.app).chain([&self.world.roster]).cloned());
        apps.iter().try_for_each(|app| self.audit(app))?;
        self.await_followers()?;
        self.await_rosters()?;
        self.world.await_quiet()?;
        self.world.is_watched = false;
        self.outage = Outage { away: self.gone.clone(), ..Outage::default() };
        Ok(())
    }

    /// An operator may give up a node that is away before the recovery, while it still has its seats.
    fn retire_in_haste(&mut self) -> Verdict {
        let has_room = self.gone.len() < (NODES - self.world.plan.members()) / 2;
        let away = self.dice.shuffled(&self.outage.away - &self.gone).pop();
        let Some(node) = away.filter(|_| has_room && self.dice.chance(0.3)) else { return Ok(()) };
        mark("sim.member_is_retired_in_haste");
        self.world.cut_power(node);
        self.gone.insert(node);
        let user = self.world.user(&self.present(), false);
        self.world.post_standing(user, node, Standing::Retired);
        self.wait(ms(2_000))?;
        self.world.dismiss(user);
        Ok(())
    }

    /// A recovered roster may have lost an earlier retirement.
    fn retire_gone(&mut self) -> Verdict {
        for node in self.gone.clone() {
            mark("sim.lost_node_is_retired");
            let action = Record::Standing(self.world.key_of(node), Standing::Retired).action();
            let (user, operator) =
                (self.world.user(&self.present(), false), self.world.operator_keys[node].clone());
            self.world.save(user, self.world.network, &operator, action)?;
            self.world.dismiss(user);
        }
        Ok(())
    }

    /// Each namespace must come to save a write through each node that is present, and through the veteran.
    fn serve(&mut self) -> Verdict {
        // The veteran may be among the nodes that are away, with a majority that runs on.
        let is_reached = !self.outage.away.iter().any(|node| self.world.is_running(*node));
        let ways = Vec::from_iter(self.present().into_iter().map(Some).chain(is_reached.then_some(None)));
        self.join_all()?;
        self.ledger.served.clear();
        let mut wanted =
            Vec::from_iter((0..self.owners.len()).flat_map(|at| ways.iter().map(move |via| (at, *via))));
        for _ in 0..TRIES {
            wanted.iter().for_each(|(at, via)| self.write(*at, *via, 1));
            self.world.run_until(PATIENCE, |world| !self.ledger.is_waiting(world))?;
            self.wait(ms(0))?;
            wanted.retain(|(at, via)| !self.ledger.served.contains(&(self.owners[*at].app.ns, *via)));
            if wanted.is_empty() {
                return Ok(());
            }
            self.wait(ms(1_000))?;
        }
        let (at, via) = wanted[0];
        let via = via.map_or("the veteran".into(), |node| format!("n{node}"));
        Err(self.world.stuck(&format!("{:?} saves nothing through {via}", self.owners[at].app.ns)))
    }

    /// Reads the whole log through one node, and demands the same on every member's disk.
    fn audit(&mut self, app: &App) -> Verdict {
        let (user, ns) = (self.world.user(&[self.dice.pick(&self.present())], false), app.ns);
        let Ok(Answer::Head(head)) = self.world.ask(user, app, Question::Head, PATIENCE)? else {
            return Err(self.world.stuck(&format!("{ns:?} has no head")));
        };
        let (era, size, owed) =
            (self.ledger.era(ns), head.item.size, self.ledger.last(ns, self.ledger.era(ns)));
        let fail = |seq, how| Err(Failure::Misnumbered { ns, era, seq, how });
        if head.certificate.statement.era() != era {
            return fail(size, "is served under another era");
        } else if size < owed {
            return fail(size + 1, "is gone");
        }
        let (log, floor) = (self.world.final_log(user, app)?, self.world.floor(user, app)?);
        self.world.dismiss(user);
        self.ledger.entries_read += log.len() as u64;
        log.iter().try_for_each(|entry| self.ledger.enter(ns, era, entry.seq, entry.write.hash()))?;
        let (trimmed, allowed) = (trimmed_to(&log), allowed_floor(&log));
        if floor < trimmed || floor > allowed {
            return fail(floor, "is the first that can be read, which is not what the log's trims say");
        }
        let (ledger, committee) = (&self.ledger, self.seats.owner(ns));
        let mut copies = Ok(Vec::new());
        self.world.insist(&format!("every member holds {ns:?}, and nothing else there"), |world| {
            let led = world.leader(committee).and_then(|leader| world.replica(leader, committee));
            let Some(led) = led else { return false };
            let members = nodes_of(world, led.members).into_iter();
            copies = members.map(|node| Copy::indexed(world, node, ns)).collect::<Result<Vec<_>, _>>();
            copies.iter().flatten().all(|copy| ledger.is_held_by(ns, copy))
        })?;
        // Each copy is whole from its own floor on. Only a retention can have raised the readers' floor meanwhile.
        let (on_disk, mut floor) = (copies?.iter().map(|copy| copy.floor).fold(1, u64::max), floor);
        if floor < on_disk && on_disk <= allowed {
            let user = self.world.user(&self.present(), false);
            floor = self.world.floor(user, app)?;
            self.world.dismiss(user);
        }
        if floor < on_disk { fail(floor, "is given to readers, but a member has dropped it") } else { Ok(()) }
    }

    /// A node that has no seat and no client may not hear that the roster has grown, so only the members are held to it.
    fn await_rosters(&mut self) -> Verdict {
        let size = self.ledger.last(self.world.network, self.ledger.era(self.world.network));
        let seated = Nodes::from_iter(self.seats.living.values().flat_map(|one| one.members.clone()));
        self.world.insist("every member has the same copy of the roster", |world| {
            let copies = seated.iter().filter_map(|node| world.status(*node));
            let copies = BTreeSet::from_iter(copies.map(|status| (status.roster_size, status.roster_root)));
            copies.len() == 1 && copies.iter().all(|(known, _)| *known >= size)
        })?;
        let whole = keelway_format::Prefix::whole(self.world.network);
        let last =
            self.ledger.begun.iter().filter(|decree| decree.replaces(&whole)).max_by_key(|decree| decree.era);
        if last.is_some_and(|decree| self.stewards.raised.contains(decree)) {
            let witnesses =
                Nodes::from_iter(self.world.witnesses_of_raise().into_iter().map(|(node, _)| node));
            if seated.iter().any(|node| self.world.is_running(*node) && !witnesses.contains(node)) {
                return Err(Failure::Tool("a recovery has lost a raise of the version".into()));
            }
        }
        Ok(())
    }

    fn await_followers(&mut self) -> Verdict {
        let end = self.world.now + PATIENCE;
        loop {
            self.wait(ms(100))?;
            let lagging = self.followers.iter().find(|one| {
                let era = self.ledger.era(one.app.ns);
                !one.has_read(era, self.ledger.last(one.app.ns, era))
            });
            match lagging {
                None => return Ok(()),
                Some(one) if self.world.now > end => {
                    return Err(self.world.stuck(&format!("the follower of {:?} stays behind", one.app.ns)));
                }
                Some(_) => {}
            }
        }
    }
}

/// Whether every replica belongs to a committee that has a leader and no move under way, and has all its members back.
fn is_whole(world: &World) -> bool {
    let replicas = Vec::from_iter(world.nodes().map(|node| replicas_of(world, node)));
    let is_whole = |one: &ReplicaStatus| {
        let is_kin = |other: &&ReplicaStatus| {
            prefix_of(other) == prefix_of(one) && era_of(other.generation) == era_of(one.generation)
        };
        replicas.iter().flatten().filter(is_kin).filter(|led| led.leads).any(|led| {
            let is_back =
                |other: &ReplicaStatus| !other.gated && !other.catching_up && other.term == led.term;
            let members = nodes_of(world, led.members.iter().copied());
            led.outgoing.is_empty()
                && led.learners.is_empty()
                && members.into_iter().all(|node| replicas[node].iter().filter(is_kin).any(is_back))
        })
    };
    replicas.iter().flatten().filter(|one| one.applied > 0 && !one.members.is_empty()).all(is_whole)
}
