//! What a namespace takes once a decree has replaced its committee.
//!
//! The new committee may lack the namespace's last entries, so the next number may have been given before.
//! The namespace is frozen until its owners consent to that, with a `Resume` for the committee's era.

use crate::{Decision, Log, Policy};
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{Body, Entry, Era, NotYet, PublicKey, Refusal, Seq, Verdict, Write};
use keelway_marks::rule;

/// The eras after 0 in which a log has gone on, each with the number of its first entry.
///
/// That is its `Resume`, unless this names an earlier entry as [the last that was kept](Body::kept). The entries
/// between them were held back until then, and may not be those that an earlier era saved under their numbers. If the
/// `Resume` also expects its number, they are instead the trimmed start of an atomic batch whose end was lost.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Eras {
    beginnings: Vec<(Era, Seq)>,
    /// The last entry before each such batch, and the last that the log has of it.
    cut_batches: Vec<(Seq, Seq)>,
}

/// The first number of the era that this write begins at `seq`, after one that began at `former`.
pub fn era_begins_at(write: &Write, seq: Seq, former: Seq) -> Seq {
    let kept =
        write.body.kept().filter(|kept| (former..seq).contains(kept) && rule("resume-names-what-was-kept"));
    kept.map_or(seq, |kept| kept + 1)
}

impl Eras {
    pub fn of(policy_entries: &[Entry]) -> Self {
        let mut eras = Self::default();
        policy_entries.iter().for_each(|entry| _ = eras.see(&entry.write, entry.seq));
        eras
    }

    /// Takes in the next policy entry, and returns whether it begins an era.
    pub(crate) fn see(&mut self, write: &Write, seq: Seq) -> bool {
        let Some(era) = write.resumed_era().filter(|era| *era > self.last()) else { return false };
        let first = era_begins_at(write, seq, self.beginnings.last().map_or(1, |(_, first)| *first));
        self.beginnings.push((era, first));
        self.cut_batches
            .extend((first < seq && write.body.expect_seq.is_some()).then(|| (first - 1, seq - 1)));
        true
    }

    pub fn last(&self) -> Era {
        self.beginnings.last().map_or(0, |(era, _)| *era)
    }

    pub fn beginnings(&self) -> &[(Era, Seq)] {
        &self.beginnings
    }

    /// The entry after which a reader goes on that keeps those up to `kept`. It passes over a batch that was cut.
    pub fn goes_on_after(&self, kept: Seq) -> Seq {
        self.cut_batches.iter().find(|(before, _)| *before == kept).map_or(kept, |(_, last)| *last)
    }

    /// Up to which number the log's entries are known to be those that a client of `era` was shown.
    ///
    /// A log is that era's own from its `Resume` up to a later one. A log that was recovered from a copy with no
    /// such `Resume` may have parted from that era's anywhere.
    pub fn shared_with(&self, era: Era) -> Seq {
        if era > 0 && self.beginnings.iter().all(|(resumed, _)| *resumed != era) {
            return 0;
        }
        self.beginnings.iter().find(|(resumed, _)| *resumed > era).map_or(Seq::MAX, |(_, first)| first - 1)
    }
}

impl Policy {
    pub fn eras(&self) -> &Eras {
        &self.eras
    }

    /// Whether a number in a write now stands for another entry than in the era that it was signed for.
    ///
    /// Only a leader asks this. Logs of 0.5.0 hold such writes, and followers and auditors must go on taking them.
    fn has_renumbered(&self, body: &Body) -> bool {
        body.order.era() != self.era()
            && body.kept().is_none()
            && body.action.last_named(body.expect_seq).max(body.order.since().unwrap_or(0))
                > self.eras.shared_with(body.order.era())
            && rule("numbers-name-their-era")
    }

    /// Whether the namespace waits for its owners, in a committee of `era`. A deleted one has no later entry to lose.
    pub fn is_frozen(&self, era: Era) -> bool {
        self.era() < era && self.deleted_at().is_none() && rule("recovered-namespaces-freeze")
    }

    /// Whether it is frozen, or its owners have resumed it shut and may still be repeating lost changes.
    pub fn awaits_owners(&self, era: Era) -> bool {
        self.is_frozen(era) || self.is_shut()
    }

    /// [`Policy::may_read`] in a committee of `era`. A revocation may be among the lost entries.
    pub fn may_read_in(&self, era: Era, key: Option<&PublicKey>) -> bool {
        if self.is_frozen(era) { self.admits_while_shut(key) } else { self.may_read(key) }
    }

    pub(crate) fn admits_while_shut(&self, reader: Option<&PublicKey>) -> bool {
        self.is_public() || reader.is_some_and(|key| self.is_owner(key))
    }
}

impl Log {
    /// Why a leader holds back a write that [`Log::in_era`] accepts, if it does.
    pub fn other_era(&self, write: &Write) -> Option<NotYet> {
        self.policy()?.has_renumbered(&write.body).then_some(NotYet::OtherEra)
    }

    /// What a committee of `era` makes of the accept function's `decision` on `write`.
    ///
    /// A frozen namespace refuses nothing for ever that its entries do not prove, since the write may be
    /// among those that were lost.
    pub fn in_era(&self, era: Era, write: &Write, decision: Decision) -> Decision {
        let resumes = write.resumed_era();
        let is_frozen = self.policy().is_some_and(|policy| policy.is_frozen(era));
        match decision {
            Decision::Final(
                Verdict::Saved(_) | Verdict::Refused(Refusal::Conflict { .. } | Refusal::Deleted { .. }),
            ) => decision,
            _ if resumes == Some(era) || (resumes.is_some() && !rule("resume-names-its-era")) => decision,
            _ if is_frozen => Decision::NotYet(NotYet::Frozen { era }),
            Decision::Accept if resumes.is_some() => Decision::NotYet(NotYet::NotEntitled),
            _ => decision,
        }
    }
}
