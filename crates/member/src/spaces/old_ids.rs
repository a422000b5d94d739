//! What a member may conclude from an automatic ID that is old enough to be forgotten once its entry is trimmed.
//!
//! Members forget at different moments. So a leader gives no verdict that rests on an ID which any member may have
//! forgotten, and a member that checks an old batch neither denies nor signs what it can no longer repeat.

use super::Tip;
use keelway_format::{Bucket, Hashed, IdKey, Refusal, Seq, Time, Verdict, limits};
use keelway_marks::rule;

fn is_before(key: IdKey, horizon: Bucket) -> bool {
    key.bucket.is_some_and(|bucket| bucket < horizon)
}

/// No member has forgotten an ID from this bucket on, by the time of a batch that it has yet to apply.
fn horizon_at(time: Time) -> Bucket {
    Bucket::of(Time(time.0.saturating_sub(limits::TRIMMED_IDS_KEPT_MS)))
}

impl Tip {
    fn may_have_forgotten(&self, key: IdKey) -> bool {
        is_before(key, self.forgotten_before) && self.ids.get(&key).is_none()
    }

    /// Whether a leader may rightly have accepted the write, though its predecessor is not found here.
    pub(crate) fn cannot_deny_predecessor(&self, write: &Hashed) -> bool {
        write.after.is_some_and(|key| self.may_have_forgotten(key))
            && rule("core.forgotten_predecessors_pass")
    }

    /// Whether this member, which may find that the write `is_open` at `time`, lacks an ID that the leader's verdict
    /// may rest on. One that was old even then, the leader has not found either, unless it was of a kept entry.
    pub(crate) fn cannot_repeat(&self, write: &Hashed, time: Time, is_open: bool) -> bool {
        let own = write.id_key();
        (self.may_have_forgotten(own) && !is_before(own, horizon_at(time)))
            || (is_open && Self::keys(write).any(|key| self.may_have_forgotten(key)))
    }

    /// Whether the write may be saved already, so that a leader must not accept it. Only a log time that a recovery
    /// has set back lets it be accepted at all.
    pub(crate) fn may_be_a_repeat(&self, write: &Hashed) -> bool {
        self.may_have_forgotten(write.id_key())
    }

    /// Whether the write's `verdict` may be wrong, or be one that another member cannot repeat. `floor` gives the
    /// retention's. An ID that is neither found nor forgotten was never saved, and its sender may just have a slow clock.
    pub(crate) fn is_past_recall(
        &self,
        write: &Hashed,
        verdict: Verdict,
        time: Time,
        floor: impl Fn() -> Seq,
    ) -> bool {
        let may_be_gone = |key, seq| {
            is_before(key, horizon_at(time))
                && seq < floor().max(self.log.policy().map_or(1, |policy| policy.floor()))
        };
        let is_past = match (self.ids.get(&write.id_key()), verdict) {
            (Some(seen), _) => may_be_gone(write.id_key(), seen.seq),
            (None, Verdict::Refused(Refusal::PredecessorLost)) => {
                write.after.is_some_and(|key| may_be_gone(key, 1) || self.may_have_forgotten(key))
            }
            (None, _) => self.may_be_a_repeat(write),
        };
        is_past && rule("core.forgotten_ids_get_no_verdict")
    }
}
