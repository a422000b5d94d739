//! Keeps out the handovers of a history that a confirmed restore has lost.
//!
//! A node that was off during the restore still holds them. To learn one would be to give up a seat or a child's
//! namespaces, with all that has been saved there since. Only a leader of that history shows that it is not lost after
//! all, and the restored members then give way.

use crate::batch::Op;
use crate::committees::Committees;
use crate::host::Host;
use crate::record::Row;
use crate::replica::Replica;
use keelway_format::{Charter, Handover, Prefix, PrefixMap};
use keelway_marks::{mark, rule};
use keelway_raft::Era;
use std::collections::BTreeSet;

/// Any peer can claim to lead. A true leader says so again in each round.
const MOST_LED: usize = 4096;

#[derive(Default)]
pub(crate) struct Eras {
    /// The committees here that have gone on from a restore, and the generation of each.
    restored: PrefixMap<(Era, u64)>,
    /// Those for which a node that knows more than this one has spoken as the leader.
    led_elsewhere: BTreeSet<Prefix>,
    /// Chains that begin with a birth, or a first move, which only the parent's replica can judge.
    doubted: Vec<Vec<Handover>>,
}

impl Eras {
    pub fn set(&mut self, committee: Prefix, era: Option<Era>, generation: u64) {
        // What a leader said before a restore, or to an earlier seat, shows nothing of who lives now.
        if era.is_some() && era != self.of(committee) && rule("core.claims_to_lead_end_with_the_era") {
            self.led_elsewhere.remove(&committee);
        }
        match era {
            Some(era) => _ = self.restored.insert(committee, (era, generation)),
            None if self.restored.contains_key(&committee) => _ = self.restored.remove(&committee),
            None => {}
        }
    }

    pub fn of(&self, committee: Prefix) -> Option<Era> {
        self.restored.get(&committee).map(|(era, _)| *era)
    }

    pub fn covers(&self, committee: Prefix) -> bool {
        self.restored.longest(*committee.ids().start()).is_some()
    }

    pub fn hear_leader(&mut self, committee: Prefix) {
        if self.covers(committee) && rule("core.living_histories_prevail") {
            if self.led_elsewhere.len() >= MOST_LED {
                self.led_elsewhere.clear();
            }
            self.led_elsewhere.insert(committee);
        }
    }

    /// Whether to stop short of `chain`, whose first handover is news.
    pub fn holds_back(&mut self, chain: &[Handover]) -> bool {
        let (charter, term) = (&chain[0].item, chain[0].certificate.statement.term);
        let committee = charter.committee;
        if self.restored.is_empty() || self.led_elsewhere.contains(&committee) {
            return false;
        }
        // A child that is to be born again has its era in memory alone, so after a restart its parent judges for it.
        let is_parents = charter.generation == 1
            && !self.restored.contains_key(&committee)
            && rule("core.lost_moves_wait_for_the_rebirth");
        if charter.generation > 0 && !is_parents {
            let is_lost =
                |(era, generation): &(Era, u64)| era.is_after(term) && charter.generation > *generation;
            let is_lost = self.restored.get(&committee).is_some_and(is_lost);
            return is_lost.then(|| mark("core.lost_charter_ignored")).is_some();
        }
        let is_doubtful =
            self.restored.covering(*committee.ids().start()).any(|(_, (era, _))| era.is_after(term))
                && rule("core.lost_births_are_ignored");
        is_doubtful.then(|| self.doubted.push(chain.to_vec())).is_some()
    }
}

/// Learns the doubted births that the parent's log holds, or whose children it can bear again. Those that cannot be
/// judged yet are dropped, and come again.
pub(crate) fn judge_births(committees: &Committees, host: &mut Host) {
    for chain in std::mem::take(&mut host.restore.eras.doubted) {
        let (child, birth) = (&chain[0].item, &chain[0].certificate.statement);
        let era_of = |committee| host.restore.eras.of(committee).filter(|era| era.is_after(birth.term));
        let nearest = committees.ancestors(child.committee).first().and_then(|parent| committees.get(parent));
        let restored = nearest.and_then(|parent| Some((parent, era_of(parent.committee)?)));
        let carves = |op: &Op| matches!(op, Op::Carve(one) if *one == child.committee || one.is_above(&child.committee));
        let is_carving = restored.is_some_and(|(parent, _)| parent.unapplied_ops().any(carves));
        let lacking = restored.filter(|(parent, _)| !is_carving && !parent.carved.has(&child.committee));
        if child.generation > 0 {
            let born_with = host.directory.charter(&child.committee, 0).map(|birth| &birth.members);
            let is_reborn = restored.is_some_and(|(parent, _)| {
                (is_carving || lacking.is_some() || parent.ledger.births.contains_key(&child.committee))
                    && born_with == Some(&parent.raft.config().voters)
            });
            if is_reborn {
                mark("core.lost_charter_ignored");
            } else if host.learn_one(&chain[0]).is_ok() {
                host.learn(&chain[1..]);
            }
            continue;
        }
        // Its own parent is lost too, and has yet to be born again here.
        let is_orphan = committees.get(&birth.committee).is_none()
            && (lacking.is_some() || era_of(birth.committee).is_some())
            && !host.restore.eras.led_elsewhere.contains(&birth.committee);
        // The log is bearing a child of that name, whose own certificate has yet to come.
        let is_namesake = restored.is_some_and(|(parent, _)| {
            let birth = parent.ledger.births.get(&child.committee);
            birth.is_some_and(|birth| birth.config.voters != child.members)
                && parent.raft.config().voters != child.members
                && rule("core.lost_births_do_not_pass_for_namesakes")
        });
        if (is_carving || is_orphan) && rule("core.lost_births_wait_for_their_parents") {
            mark("core.lost_birth_waits");
        } else if is_namesake
            || lacking.is_some_and(|(parent, _)| parent.raft.config().voters != child.members)
        {
            mark("core.lost_birth_ignored");
        } else if host.learn_one(&chain[0]).is_ok() {
            if let Some((_, era)) = lacking {
                host.restore.eras.set(child.committee, Some(era), 0);
            }
            host.learn(&chain[1..]);
        }
    }
}

/// Whether the certificate of this child's birth is from before a restore, and so shows nothing of who holds it now.
pub(crate) fn is_born_again(child: Prefix, host: &Host) -> bool {
    let Some(birth) = host.directory.handover(&child, 0).map(|birth| birth.certificate.statement) else {
        return false;
    };
    host.restore.eras.of(birth.committee).is_some_and(|era| era.is_after(birth.term))
        && host.directory.charter(&child, 1).is_none()
        && rule("core.reborn_children_commit_first")
}

/// Has a newcomer that has caught up forget the children that it knew of and its committee has lost. They are then
/// news to it, as to the other members. As the leader it would hand them their namespaces.
///
/// Any member forgets one that it has learned in order to bear it again, once the parent has other members.
pub(crate) fn forget_lost_births(committees: &Committees, parent: &Replica, host: &mut Host) {
    let (directory, seat) = (&host.directory, parent.seat);
    let mut charters = (seat.generation..).map_while(|one| directory.charter(&parent.committee, one));
    // A charter of an undone move may name it too, and then says nothing of when it got this seat.
    let config = parent.raft.config_at(parent.applied);
    let agrees = |charter: &Charter| charter.members == config.voters && charter.outgoing == config.outgoing;
    let is_seated = config.is_voter(seat.member)
        && directory.charter(&parent.committee, config.generation).is_none_or(agrees)
        || !rule("core.undone_moves_seat_nobody");
    let first = charters.find(|charter| is_seated && charter.everyone().any(|member| *member == seat.member));
    // Whoever sat through the restore has its births from before the confirmation, or from living children.
    let seated_in = match first.map(|charter| charter.generation) {
        None => parent.raft.era_at(parent.applied),
        Some(0) => None,
        Some(generation) => directory
            .handover(&parent.committee, generation)
            .and_then(|handover| Era::of(handover.certificate.statement.term)),
    };
    let members = directory.latest(&parent.committee).map(|latest| &latest.members);
    let is_carved_later = |child: &Prefix| {
        parent.unapplied_ops().any(|op| matches!(op, Op::Carve(one) if one == child || one.is_above(child)))
    };
    let (mut lost, mut verdict) = (Vec::new(), None::<(Prefix, bool)>);
    for birth in directory.births_under(parent.committee) {
        let child = birth.item.committee;
        if verdict.is_none_or(|(eldest, _)| !eldest.is_above(&child)) {
            let family = || directory.births_under(child).map(|one| one.item.committee).chain([child]);
            let is_before =
                |era: Option<Era>| era.is_some_and(|era| era.is_after(birth.certificate.statement.term));
            let is_doubtful = if is_before(seated_in) {
                rule("core.newcomers_forget_lost_births")
            } else {
                is_before(parent.raft.era_at(parent.applied))
                    && members != Some(&birth.item.members)
                    && family().all(|one| directory.charter(&one, 1).is_none())
                    && rule("core.moves_forget_lost_births")
            };
            let is_lost = is_doubtful
                && !parent.carved.has(&child)
                && !is_carved_later(&child)
                && !family().any(|one| {
                    committees.get(&one).is_some() || host.restore.eras.led_elsewhere.contains(&one)
                });
            verdict = Some((child, is_lost));
        }
        lost.extend(verdict.filter(|(_, is_lost)| *is_lost).map(|_| child));
    }
    for child in lost {
        mark("core.lost_birth_forgotten");
        host.restore.eras.set(child, None, 0);
        host.directory.forget(&child).iter().for_each(|charter| host.storage.delete(Row::handover(charter)));
        host.storage.touch();
        host.learned.insert(child);
    }
}
