//! What a namespace takes once a decree has replaced its committee.
//!
//! The new committee may lack the namespace's last entries, so the next number may have been given before.
//! The namespace is frozen until its owners consent to that, with a `Resume` for the committee's era.

use crate::{Decision, Log, Policy};
use keelway_format::{Action, Change, Era, NotYet, PublicKey, Refusal, Verdict, Write};
use keelway_marks::rule;

impl Policy {
    /// Whether the namespace waits for its owners, in a committee of `era`.
    pub fn is_frozen(&self, era: Era) -> bool {
        self.era() < era && rule("recovered-namespaces-freeze")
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
    /// What a committee of `era` makes of the accept function's `decision` on `write`.
    ///
    /// A frozen namespace refuses nothing for ever that its entries do not prove, since the write may be
    /// among those that were lost.
    pub fn in_era(&self, era: Era, write: &Write, decision: Decision) -> Decision {
        let resumes = match &write.body.action {
            Action::Change(change) if let Change::Resume { era, .. } = **change => Some(era),
            _ => None,
        };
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
