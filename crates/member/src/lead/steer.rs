//! Changes to the committee itself: carve-outs and moves.
//!
//! Each step follows from replicated state alone, so a new leader carries on where the last stopped.
//! A move goes: aim, learners, joint charter, new charter. Each charter is certified and then recorded
//! in the log before the next step, so the chain of handovers has no gap.

use super::Lead;
use crate::CommandError;
use crate::approval::Approvals;
use crate::host::Host;
use crate::messages::batch::Op;
use crate::messages::peer::MemberMessage;
use crate::replica::{Replica, charter};
use keelway_format::{Charter, Member, NsId, Placement, Prefix, PublicKey, limits};
use keelway_marks::{mark, rule};
use keelway_roster::is_within;

/// A parent does work for each unfinished birth whenever it runs, so it starts only this many at once.
const BIRTHS_AT_ONCE: usize = 128;
/// Past this, a namespace waits for a later review.
const MAX_EXPECTANT: usize = 1 << 17;

/// How a replica stands before it makes batches.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Steered {
    /// It does not lead, or may propose nothing now.
    Idle,
    Ready,
    /// It is ready, and its joint charter is certified. It may [leave](Replica::leave_joint) that once the charter is
    /// known outside the committee.
    AtEndOfMove,
}

impl Replica {
    pub fn leave_joint(&mut self, host: &mut Host) {
        if self.raft.leave_joint(host.now.elapsed).is_ok() {
            self.changed_members(host);
        }
    }

    fn changed_members(&mut self, host: &mut Host) {
        mark("core.members_changed");
        self.perform_effects(host);
        self.wake_by(host.now.elapsed);
    }
}

impl Lead {
    pub fn carve(&mut self, prefix: Prefix, replica: &Replica) -> Result<(), CommandError> {
        if replica.committee == prefix || replica.carved.has(&prefix) {
            return Err(CommandError::AlreadyCarved);
        }
        if self.carve_if_possible(prefix, replica) { Ok(()) } else { Err(CommandError::Busy) }
    }

    /// Gives `ns` a committee of its own, now or in its turn. Until then this one orders it.
    pub fn carve_in_turn(&mut self, ns: NsId, replica: &Replica) {
        if replica.committee != Prefix::whole(ns) && self.expectant.len() < MAX_EXPECTANT {
            self.expectant.insert(ns);
            self.start_births(replica);
        }
    }

    /// A change of members waits for all births, so none starts during one.
    fn start_births(&mut self, replica: &Replica) {
        let unfinished = replica.ledger.births.len() + replica.carved.pending_count();
        while !self.expectant.is_empty()
            && unfinished + self.ops.len() < BIRTHS_AT_ONCE
            && !replica.is_moving()
        {
            let ns = self.expectant.pop_first().expect("it is not empty");
            self.carve_if_possible(Prefix::whole(ns), replica);
        }
    }

    fn carve_if_possible(&mut self, prefix: Prefix, replica: &Replica) -> bool {
        let possible = replica.can_carve(&prefix, replica.raft.last_index());
        self.ops.extend(possible.then_some(Op::Carve(prefix)));
        possible
    }

    /// Aims at a repair's choice.
    pub fn aim(
        &mut self,
        nodes: &[PublicKey],
        replica: &Replica,
        host: &mut Host,
    ) -> Result<(), CommandError> {
        let members = self.seats(nodes, replica, host)?;
        self.push_aim(members, replica.ledger.pinned && rule("core.repairs_keep_the_pin"));
        Ok(())
    }

    /// An aim enters the log together with its pin, since a later leader would not know that one is owed.
    fn push_aim(&mut self, members: Vec<Member>, is_pinned: bool) {
        self.ops.push(Op::Aim(members));
        self.ops.extend(is_pinned.then_some(Op::Pin));
    }

    /// Numbers come from the applied state, so no other aim may be on its way.
    fn may_aim(&self, replica: &Replica) -> bool {
        replica.is_checked() && self.coming_aim(replica).is_none()
    }

    /// The latest aim that it has taken on, until that is applied. A change of leader may still lose it.
    pub(crate) fn coming_aim<'a>(&'a self, replica: &'a Replica) -> Option<&'a [Member]> {
        let aim = |op: &'a Op| if let Op::Aim(members) = op { Some(&members[..]) } else { None };
        replica.unapplied_ops().chain(&self.ops).filter_map(aim).last()
    }

    fn seats(
        &self,
        nodes: &[PublicKey],
        replica: &Replica,
        host: &Host,
    ) -> Result<Vec<Member>, CommandError> {
        let distinct = nodes.iter().enumerate().all(|(at, node)| !nodes[..at].contains(node));
        if !distinct || !(1..=limits::MEMBERS).contains(&nodes.len()) {
            return Err(CommandError::BadMembers);
        }
        if !self.may_aim(replica) {
            return Err(CommandError::Busy);
        }
        let config = replica.raft.config();
        let mut numbers = replica.ledger.next_number..;
        let seat = |node: &PublicKey| {
            let disk = host.nodes.get(node).ok_or(CommandError::UnknownNode(*node))?.disk;
            let mut staying = config.voters.iter().chain(&config.learners).copied();
            let seated = staying.find(|member| (member.node, member.disk) == (*node, disk));
            Ok(seated.unwrap_or_else(|| Member {
                number: numbers.next().unwrap_or(u32::MAX),
                node: *node,
                disk,
            }))
        };
        let seats: Vec<Member> = nodes.iter().map(seat).collect::<Result<_, _>>()?;
        if seats.iter().any(|seat| replica.is_unstarted_heir(seat, host)) {
            Err(CommandError::Busy)
        } else {
            Ok(seats)
        }
    }

    /// Aims at an operator's choice, which is then kept.
    pub fn move_to(
        &mut self,
        nodes: &[PublicKey],
        replica: &Replica,
        host: &mut Host,
    ) -> Result<(), CommandError> {
        self.care.look_up_placement(replica, host);
        let is_own = replica.committee.bit_len() == Prefix::WHOLE_ID_BITS;
        let usual = usize::from(host.directory.genesis().settings.members);
        let wrong = match &self.care.placement {
            None if is_own => return Err(CommandError::Busy),
            Some(Placement { members: Some(asked), .. }) => {
                Some(usize::from(*asked)).filter(|asked| *asked != nodes.len())
            }
            // A young network may have fewer nodes than it asks for.
            _ => (nodes.len() < usual.min(replica.raft.config().voters.len())).then_some(usual),
        };
        if let Some(size) = wrong.filter(|_| rule("core.moves_keep_the_size")) {
            return Err(CommandError::WrongSize(size));
        }
        let is_leaving =
            |node: &&PublicKey| host.view.roster.nodes.get(*node).is_some_and(|one| !one.standing.may_sit());
        if let Some(node) = nodes.iter().find(is_leaving).filter(|_| rule("core.moves_shun_drained_nodes")) {
            return Err(CommandError::Drained(*node));
        }
        let sites = self.care.placement.as_ref().map_or(&[][..], |asked| &asked.sites);
        let is_outside = |node: &&PublicKey| host.nodes.get(*node).is_some_and(|one| !is_within(sites, one));
        if let Some(node) = nodes.iter().find(is_outside).filter(|_| rule("core.members_stay_at_their_sites"))
        {
            return Err(CommandError::OutsideSites(*node));
        }
        let members = self.seats(nodes, replica, host)?;
        replica.judge_move(nodes, host)?;
        self.push_aim(members, true);
        Ok(())
    }

    pub(super) fn steer(&mut self, replica: &mut Replica, host: &mut Host) -> Steered {
        // A learner never takes its number again, so it is told only once no later leader can still list it.
        let committed = replica.raft.config_at(replica.raft.commit());
        let is_final = |learner: &mut Member| {
            !committed.is_member(*learner) || !rule("core.dismissals_wait_for_the_commit")
        };
        for learner in self.dismissed.extract_if(.., is_final) {
            host.out.post(replica.envelope(learner), MemberMessage::Dismiss);
        }
        let committee = replica.committee;
        let config = replica.raft.config();
        if host.directory.charter(&committee, config.generation).is_none() {
            self.certify(charter(committee, config));
            return Steered::Ready;
        }
        self.certifying.retain(|one| *one != committee && replica.ledger.births.contains_key(one));
        for child in replica.ledger.births.keys() {
            match host.directory.birth(child) {
                Some(_) if self.certifying.insert(*child) => {
                    self.ops.push(Op::Record(host.directory.chain_end(child, limits::CHAIN_BYTES)))
                }
                None if host.viable.contains(child) || !rule("core.child_commits_first") => {
                    self.certify(charter(committee, config).of_child(*child));
                }
                _ => {}
            }
        }
        self.start_births(replica);
        let carving =
            replica.carved.pending_count() > 0 || self.ops.iter().any(|op| matches!(op, Op::Carve(_)));
        // It names members as they sit now, and one that is removed meanwhile could not take that seat again.
        let aiming = self.ops.iter().any(|op| matches!(op, Op::Aim(_) | Op::Pin))
            && rule("core.queued_aims_hold_a_move");
        if replica.ledger.births.is_empty() && !carving && !aiming {
            return move_on(replica, &mut self.dismissed, &mut self.approvals, host);
        }
        Steered::Ready
    }

    fn certify(&mut self, charter: Charter) {
        if self.certifying.insert(charter.committee) {
            self.ops.push(Op::Certify(charter));
        }
    }
}

/// Takes the next step toward the aim, if it can be taken now.
fn move_on(
    replica: &mut Replica,
    dismissed: &mut Vec<Member>,
    approvals: &mut Approvals,
    host: &mut Host,
) -> Steered {
    let (now, config, aim) = (host.now.elapsed, replica.raft.config(), &replica.ledger.aim);
    if !replica.is_moving() {
        return Steered::Ready;
    }
    // The applied aim may be stale while another is on its way, and name members that have left.
    if replica.unapplied_ops().any(|op| matches!(op, Op::Aim(_))) {
        return Steered::Ready;
    }
    let newcomers: Vec<Member> =
        aim.iter().copied().filter(|member| !config.voters.contains(member)).collect();
    let dropped: Vec<Member> =
        config.learners.iter().copied().filter(|one| !newcomers.contains(one)).collect();
    let stepped = if config.is_joint() {
        return Steered::AtEndOfMove;
    } else if newcomers != config.learners {
        let stepped = replica.raft.set_learners(now, newcomers);
        dismissed.extend(dropped.into_iter().filter(|_| stepped.is_ok()));
        stepped
    } else if let aim = aim.clone()
        && let Some(body) = approvals.gather(replica, host)
        && replica.raft.muster(now, &aim)
    {
        replica.raft.enter_joint(now, aim, body)
    } else {
        replica.wake_by(now + host.tuning.raft.step_down);
        return Steered::Ready;
    };
    if stepped.is_ok() {
        replica.changed_members(host);
    }
    Steered::Ready
}
