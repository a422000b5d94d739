//! What a member may conclude from an automatic ID that is old enough to be forgotten once its entry is trimmed.
//!
//! Members forget at different moments. So a leader gives no verdict that rests on an ID which any member may have
//! forgotten, and a member that checks an old batch neither denies nor signs what it can no longer repeat.

use super::Tip;
use keelway_format::{Bucket, Hashed, IdKey, Seq, Time, limits};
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

    /// An ordered writer names its last saved write however long it has been idle. It signed this write, which has
    /// yet to expire, long after it learned that one's fate. A named write could be a stale copy.
    pub(super) fn presumes_predecessor(&self, write: &Hashed) -> bool {
        write.id_key().bucket.is_some()
            && write.after.is_some_and(|key| self.may_have_forgotten(key))
            && rule("core.idle_writers_go_on")
    }

    /// Whether a leader may rightly have accepted the write at `time`, though its predecessor is not found here.
    pub(super) fn cannot_deny_predecessor(&self, write: &Hashed, time: Time) -> bool {
        let was_presumed = |key| write.id_key().bucket.is_some() && is_before(key, horizon_at(time));
        write.after.is_some_and(|key| self.may_have_forgotten(key) || was_presumed(key))
            && rule("core.forgotten_predecessors_pass")
    }

    /// Whether this member lacks an ID that the write's verdict may rest on.
    pub(crate) fn cannot_repeat(&self, write: &Hashed) -> bool {
        self.ids.get(&write.id_key()).is_none() && Self::keys(write).any(|key| self.may_have_forgotten(key))
    }

    /// Whether the write may be saved already, so that a leader must not accept it. Only a log time that a recovery
    /// has set back lets it be accepted at all.
    pub(crate) fn may_be_a_repeat(&self, write: &Hashed) -> bool {
        self.may_have_forgotten(write.id_key())
    }

    /// Whether any member may lack an ID that the write's verdict rests on. `floor` gives the retention's.
    pub(crate) fn is_past_recall(&self, write: &Hashed, time: Time, floor: impl Fn() -> Seq) -> bool {
        let is_shaky = |key| {
            is_before(key, horizon_at(time)) && {
                let floor = floor().max(self.log.policy().map_or(1, |policy| policy.floor()));
                floor > 1 && self.ids.get(&key).is_none_or(|seen| seen.seq < floor)
            }
        };
        let rests_on = if self.ids.get(&write.id_key()).is_some() { 1 } else { 2 };
        (self.cannot_repeat(write) || Self::keys(write).take(rests_on).any(is_shaky))
            && rule("core.forgotten_ids_get_no_verdict")
    }
}
