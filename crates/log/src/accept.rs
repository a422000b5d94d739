//! The accept function.
//!
//! It looks for a duplicate, then for every reason that holds for ever, and only then for reasons
//! that may pass. So a retry always learns its first number, and "refused" never lies: as long as
//! log time does not go back, no later state accepts the same bytes.

use crate::policy::Policy;
use crate::rights;
use keelway_format::limits::{ASKS_FOR_BATCHES, ASKS_FOR_CATALOG};
use keelway_format::{
    Action, Change, DecreeProof, Hashed, NotYet, NsId, Predecessor, Refusal, Seen, Seq, Signers, Time,
    Verdict, Write, WriteId, limits,
};
use keelway_marks::{mark, rule};

/// What the caller has looked up among the namespace's saved writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Known {
    /// The entry under the write's own [`Hashed::id_key`].
    pub own: Option<Seen>,
    /// Whether the predecessor that the write names is saved. True if it names none.
    pub predecessor: bool,
}

impl Known {
    /// A write that is not saved and waits for no other.
    pub const NEW: Self = Self { own: None, predecessor: true };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    /// The write takes the next number.
    Accept,
    Final(Verdict),
    NotYet(NotYet),
}

impl Decision {
    /// Whether the write waits only for entries that a recovery may have lost, and is a change that nobody can make anew
    /// in its place. A leader may then save it again with the withheld entries, just before the resumption that names them.
    pub fn lets_lost_change_land(self, write: &Write) -> bool {
        matches!(self, Self::NotYet(NotYet::SeqAhead { .. } | NotYet::PredecessorMissing))
            && (write.body.action.changes().iter().any(Change::sets_closing)
                || DecreeProof::is_rotation(write))
            && write.resumed_era().is_none()
            && write.body.expect_seq < Some(ASKS_FOR_BATCHES)
            && rule("lost-changes-land-out-of-turn")
    }
}

/// What the entries before a number add up to.
#[derive(Clone, Copy)]
pub(crate) struct Before<'a> {
    pub network: NsId,
    pub size: Seq,
    pub policy: Option<&'a Policy>,
}

impl Before<'_> {
    pub fn judge(self, write: &Hashed, time: Time, known: Known) -> Decision {
        // What a trim has left of an atomic batch is judged where the batch began. Its ID is among the trimmed ones.
        if let earlier @ 1.. = write.body.action.index() {
            return Self { size: self.size.saturating_sub(earlier.into()), ..self }
                .judge_new(write, time, true);
        }
        let Some(seen) = known.own.filter(|_| self.repeats(write, known)) else {
            return match self.judge_new(write, time, known.predecessor) {
                Decision::Accept if known.own.is_some() => Decision::NotYet(NotYet::NotEntitled),
                decision => decision,
            };
        };
        // Trap 6: a saved write stays saved, whatever the policy has become.
        if !rule("duplicate-first")
            && let refused @ Decision::Final(_) = self.judge_new(write, time, known.predecessor)
        {
            return refused;
        }
        Decision::Final(if seen == write.seen_at(seen.seq) {
            mark("log.duplicate");
            Verdict::Saved(seen.seq)
        } else {
            mark("log.conflict");
            Verdict::Refused(Refusal::Conflict { at: seen.last() })
        })
    }

    /// Whether the write's ID is used, and is its signers' own. Anybody can sign as "the owners", and to those who
    /// are not, the answer must show nothing of the entry.
    pub fn repeats(self, write: &Write, known: Known) -> bool {
        known.own.is_some_and(|seen| {
            matches!(write.signers, Signers::Key(..))
                || self.policy.is_some_and(|policy| policy.has_owned_since(&write.signers, seen.seq))
        })
    }

    fn judge_new(self, write: &Write, time: Time, predecessor: bool) -> Decision {
        let ruling = match (&write.body.action, self.policy) {
            (Action::Create(first), Some(policy)) if policy.deleted_at().is_none() => {
                match rights::create(self.network, first, write) {
                    Ok(Ok(())) => return Decision::Final(Verdict::Saved(1)),
                    _ if !rule("creations-are-signed") => return Decision::Final(Verdict::Saved(1)),
                    ruling => match policy.rule_on(write, time) {
                        revoked @ Err(Refusal::Revoked { .. }) => ruling.and(revoked),
                        _ => ruling,
                    },
                }
            }
            (_, Some(policy)) => policy.rule_on(write, time),
            (Action::Create(first), None) => rights::create(self.network, first, write),
            (_, None) => Ok(Err(NotYet::NoNamespace)),
        };
        let both = ruling.and_then(|right| Ok(right.and(self.rule_on_turn(write, time, predecessor)?)));
        match both {
            Ok(Ok(())) => Decision::Accept,
            // Trap 2: the key may yet be granted, and a delayed copy land.
            Ok(Err(NotYet::NotWriter)) if !rule("not-writer-is-not-final") => {
                Decision::Final(Verdict::Refused(Refusal::Malformed))
            }
            Ok(Err(_)) if self.is_told_of_no_catalog(write) => {
                Decision::NotYet(NotYet::SeqAhead { last: ASKS_FOR_CATALOG })
            }
            Ok(Err(why)) => Decision::NotYet(why),
            Err(why) => Decision::Final(Verdict::Refused(why)),
        }
    }

    /// An owner that cannot sign alone can list a namespace, but cannot mark the catalog.
    fn is_told_of_no_catalog(self, write: &Write) -> bool {
        write.body.expect_seq == Some(ASKS_FOR_CATALOG)
            && self.policy.is_some_and(|policy| {
                !policy.is_catalog()
                    && policy.owners().threshold == 1
                    && write.signatures().any(|(key, _)| policy.may_read(Some(&key)))
            })
    }

    /// Rules on the conditions that the write sets itself: its number, deadline and predecessor.
    fn rule_on_turn(self, write: &Write, time: Time, predecessor: bool) -> rights::Ruling {
        let (body, last) = (&write.body, self.size);
        let awaited = body.order.predecessor().filter(|_| !predecessor);
        if body.expect_seq.is_some_and(|seq| seq <= last) {
            return Err(Refusal::SeqPassed { last });
        }
        if body.id.deadline() < time {
            return Err(Refusal::Expired { now: time });
        }
        // The ID of a signing that is missing may be saved by another, so its passing says nothing of the writer's order.
        if matches!(awaited, Some(Predecessor { id: WriteId::Auto { deadline, .. }, signing: None }) if deadline < time)
        {
            mark("log.predecessor-lost");
            return Err(Refusal::PredecessorLost);
        }
        let furthest = time.plus_ms(limits::DEADLINE_AHEAD_MS);
        Ok(if matches!(body.id, WriteId::Auto { deadline, .. } if deadline > furthest) {
            Err(NotYet::DeadlineTooFar { now: time })
        } else if awaited.is_some() {
            Err(NotYet::PredecessorMissing)
        } else if body.expect_seq.is_some_and(|seq| seq > last + 1) {
            let is_told =
                body.expect_seq == Some(ASKS_FOR_BATCHES) && self.policy.is_some_and(Policy::takes_batches);
            Err(NotYet::SeqAhead { last: if is_told { ASKS_FOR_BATCHES } else { last } })
        } else {
            Ok(())
        })
    }
}
