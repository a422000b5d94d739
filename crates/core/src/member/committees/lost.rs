//! Gives up the replicas that hold a history which a confirmed restore has lost.

use super::Committees;
use crate::Event;
use crate::host::Host;
use crate::message::Offer;
use crate::record::{Origin, Record, Row, Step};
use crate::replica::{Replica, Saved};
use bytes::Bytes;
use keelway_format::Prefix;
use keelway_marks::{mark, rule};
use keelway_raft::Vote;

impl Committees {
    /// Puts an empty replica in place of one whose history a restore may have lost. To the other members that is one
    /// more old copy. It takes no offer until the old one's namespaces are forgotten.
    pub(super) fn discard(&mut self, committee: Prefix, host: &mut Host) {
        // An empty replica would know no member without a charter. Its parent starts it again, or has it admitted.
        let is_unchartered = |one: &Prefix| host.directory.latest(one).is_none();
        if is_unchartered(&committee) {
            return self.abandon(committee, host);
        }
        let unborn = self.children(committee).filter(|child| child.raft.gated()).map(|child| child.committee);
        let unborn = unborn.filter(|child| is_unchartered(child) && rule("core.lost_children_are_abandoned"));
        Vec::from_iter(unborn).into_iter().for_each(|child| self.abandon(child, host));
        let Some(mut replica) = self.replicas.remove(&committee) else { return };
        mark("core.discarded");
        if replica.applied > 0 {
            host.restore.eras.set(committee, None, 0);
        }
        replica.perform_effects(host);
        replica.frontend.reset(host);
        let (seat, vote) = (replica.seat, Vote { lifted: None, ..replica.raft.vote().clone() });
        self.vacate(replica, Step::Discard, host);
        if vote.term > 0 {
            host.out.event(Event::Discarded(committee));
        }
        let saved = Saved::new(seat, vote, Origin::default());
        let mut replica = Box::new(Replica::new(committee, saved, host));
        replica.heed_latest_charter(host);
        self.replicas.insert(committee, replica);
        self.dirty.insert(committee);
    }

    /// Whether another seat, in `committee`, above it or below it, may have left entries of it here before the leap to `term`,
    /// or on the other side of a leap from its birth.
    pub(super) fn may_hold_older(&self, committee: Prefix, term: u64, host: &Host) -> bool {
        let is_above = |one: &Prefix| one.is_above(&committee) && rule("core.parents_leave_lost_entries");
        // A parent that has leapt since the birth may have gone back to another history than the child's.
        let born_in = host.directory.handover(&committee, 0).map(|birth| birth.certificate.statement.term);
        let has_leapt_since = |parent: &Replica| {
            parent.raft.era().zip(born_in).is_some_and(|(era, born_in)| era.is_after(born_in))
                && rule("core.restored_parents_leave_other_entries")
        };
        let is_older = |above: &Prefix| {
            let parent = &self.replicas[above];
            is_above(above) && (parent.raft.ends_before_leap(term) || has_leapt_since(parent))
        };
        let may_be_lost = |child: &Replica| {
            child.raft.leader().is_none()
                && child.raft.would_leap(term)
                && rule("core.children_leave_lost_entries")
        };
        // A replica that has caught up since holds the index under it to its own history.
        let ancestors = self.ancestors(committee);
        let is_superseded = |left: &Prefix| {
            ancestors.iter().any(|one| (one == left || left.is_above(one)) && self.replicas[one].applied > 0)
                && rule("core.sound_parents_clear_old_seats")
        };
        self.tombstones.keys().any(|left| *left == committee || is_above(left) && !is_superseded(left))
            || ancestors.iter().any(is_older)
            || self.children(committee).any(may_be_lost)
    }

    /// Whether no replica here has a use for what the index holds of `committee`.
    pub fn is_vacated(&self, committee: &Prefix) -> bool {
        let is_discarded = |one: &Replica| one.applied == 0 && self.has_left(committee, one.seat.member);
        self.get(committee).is_none_or(is_discarded)
    }

    /// A discarded parent would copy its namespaces onto what a lost child has left, so that is forgotten first.
    pub(super) fn abandon_unoffered_children(
        &mut self,
        parent: Prefix,
        offer: &Offer,
        is_bare: bool,
        host: &mut Host,
    ) {
        let raft = &self.replicas[&parent].raft;
        if offer.term < raft.term() || !rule("core.lost_children_are_abandoned") {
            return;
        }
        let mut lost = self.idle_children(parent, offer.term, host);
        lost.retain(|child| {
            // A carve-out from after the leap bears the child again, and says nothing for the old one.
            let is_new = |term| self.replicas[child].raft.would_leap(term);
            // A bare offer does not list its children, so only a carve-out of this very one shows that it is none.
            let covers = |one: &Prefix| one == child || one.is_above(child) && !is_bare;
            let is_proposed_again = !offer.carved.iter().any(covers)
                && offer.carving.iter().any(|(one, term)| covers(one) && is_new(*term))
                && rule("core.new_carve_outs_spare_no_lost_child");
            let is_born_again = offer.ledger.births.get(child).is_some_and(|birth| is_new(birth.term));
            is_proposed_again || is_born_again || !(is_bare || has_child(offer, child))
        });
        if !lost.is_empty() {
            lost.into_iter().for_each(|child| self.abandon(child, host));
            self.touch(&parent).expect("it is seated").end_import();
            host.upkeep.leave(parent, host.storage.sync());
        }
    }

    /// Whether a child that is left would have the offer copied onto its entries, which may be lost ones. Nothing shows
    /// whether it is alive elsewhere, so the parent waits: for its leader to hear of that child, or for the operator.
    pub(super) fn is_blocked_by_a_child(
        &mut self,
        parent: Prefix,
        offer: &Offer,
        is_bare: bool,
        host: &mut Host,
    ) -> bool {
        let is_in_the_way = |child: &&Replica| {
            let may_be_offered = is_bare && !(child.raft.gated() && child.raft.leader().is_none());
            let is_new =
                |(one, term): &(Prefix, u64)| one.is_above(&child.committee) && child.raft.would_leap(*term);
            let is_under_a_new_one =
                is_bare && offer.carving.iter().any(is_new) && rule("core.bare_offers_spare_no_lost_child");
            let is_offered = has_child(offer, &child.committee) && !is_under_a_new_one;
            child.raft.would_leap(offer.term) && !is_offered && !may_be_offered
        };
        let child = self.children(parent).find(is_in_the_way).map(|child| child.committee);
        let Some(child) = child.filter(|_| rule("core.no_copy_onto_a_lost_child")) else { return false };
        mark("core.lost_child_blocks_its_parent");
        if !std::mem::replace(&mut self.touch(&parent).expect("it is seated").is_said_to_be_blocked, true) {
            host.out.event(Event::LostChild { parent, child });
        }
        true
    }

    /// A child whose birth was never certified has numbered nothing, so its parent may have had no cause to discard.
    pub(super) fn abandon_unborn_children(&mut self, parent: Prefix, host: &mut Host) {
        let replica = self.replicas.get_mut(&parent).expect("it was driven");
        if replica.has_sought_lost_children || replica.raft.era_at(replica.applied).is_none() {
            return;
        }
        replica.has_sought_lost_children = true;
        let replica = &self.replicas[&parent];
        let mut lost = self.idle_children(parent, replica.raft.base_at(replica.applied).term, host);
        lost.retain(|child| {
            !(replica.carved.has(child) || replica.carving().any(|one| one == *child || one.is_above(child)))
                && host.directory.latest(child).is_none()
                && rule("core.lost_children_are_abandoned")
        });
        lost.into_iter().for_each(|child| self.abandon(child, host));
    }

    /// The children here that have not heard of the leap to `term`, and have only ever had their parents' members.
    /// One that has moved may be alive, whatever its parent's log says.
    fn idle_children(&self, parent: Prefix, term: u64, host: &Host) -> Vec<Prefix> {
        let idle = self.children(parent).filter(|child| {
            let (raft, directory) = (&child.raft, &host.directory);
            let mut family = directory
                .births_under(child.committee)
                .map(|one| one.item.committee)
                .chain([child.committee]);
            raft.gated()
                && raft.leader().is_none()
                && raft.would_leap(term)
                && raft.config().generation == 0
                && family.all(|one| directory.charter(&one, 1).is_none())
        });
        idle.map(|child| child.committee).collect()
    }

    /// The replicas under `parent`, which is here.
    fn children(&self, parent: Prefix) -> impl Iterator<Item = &Replica> {
        let after = self.replicas.range(parent..).skip(1).map(|(_, replica)| &**replica);
        after.take_while(move |one| parent.is_above(&one.committee))
    }

    fn abandon(&mut self, child: Prefix, host: &mut Host) {
        let Some(replica) = self.replicas.remove(&child) else { return };
        mark("core.lost_child_abandoned");
        host.restore.eras.set(child, None, 0);
        host.viable.remove(&child);
        // Only a discard leaves the tombstone of a seat that is still held.
        if self.tombstones.get(&child) == Some(&replica.seat.member.number)
            && rule("core.abandoned_seats_are_free")
        {
            self.tombstones.remove(&child);
            host.storage.delete(Row::Tombstone(child));
        }
        self.backlog.set(child, 0);
        if let Some(at) = replica.timer {
            self.timers.remove(&(at, child));
        }
        replica.retire(host);
        host.storage.append(&Record::Replica(child, Step::Abandon), Bytes::new());
        let births = Vec::from_iter(host.directory.births_under(child).map(|one| one.item.committee));
        for born in births.into_iter().chain([child]) {
            host.directory
                .forget(&born)
                .iter()
                .for_each(|charter| host.storage.delete(Row::handover(charter)));
            host.learned.insert(born);
        }
        host.storage.touch();
        host.out.event(Event::Left(child));
        self.unsaved.insert(child);
    }
}

fn has_child(offer: &Offer, child: &Prefix) -> bool {
    offer
        .carved
        .iter()
        .chain(offer.carving.iter().map(|(one, _)| one))
        .any(|one| one == child || one.is_above(child))
}
