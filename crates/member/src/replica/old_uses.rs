//! Has the members agree on which uses of invitations are [old](keelway_format::Expiry).
//!
//! One that replayed or copied such a use under 0.3.0 stored a redemption, so its policy hash differs, and nothing on its
//! own disk shows that. Only 0.2.0 and earlier made old uses, so a member that holds one is right. It says so while the
//! namespace is in use, and the others fetch what they lack.

use super::Replica;
use crate::host::Host;
use crate::messages::peer::{MemberMessage, Want};
use keelway_format::{Entry, Member, NsId, Seq};
use keelway_marks::rule;
use std::time::Duration;

const TELL_EVERY: Duration = Duration::from_secs(1);

impl Replica {
    /// A batch that concerns `ns` has been checked.
    pub(super) fn tell_of_old_uses(&self, ns: NsId, host: &mut Host) {
        let now = host.now.elapsed;
        let is_due = |(_, at): &&mut (Seq, Duration)| *at <= now && rule("core.old_uses_are_shared");
        let Some((last, at)) = host.spaces.old_uses.get_mut(&ns).filter(is_due) else { return };
        *at = now + TELL_EVERY;
        for member in self.raft.config().members().filter(|member| *member != self.seat.member) {
            host.out.post(self.envelope(member), MemberMessage::OldUse(ns, *last));
        }
    }

    /// Entry `last` is the last old use that `from` holds.
    pub(super) fn on_old_use(&self, from: Member, ns: NsId, last: Seq, host: &mut Host) {
        let held = host.spaces.old_uses.get(&ns).map_or(0, |(held, _)| *held);
        if held < last && host.spaces.awake(ns).is_some_and(|tip| last <= tip.applied) {
            let want = Want::OldUses(ns, held + 1);
            host.out.post(self.envelope(from), MemberMessage::Fetch { stamp: 0, token: 0, want });
        }
    }

    pub(super) fn on_old_uses(&self, ns: NsId, entries: Vec<Entry>, host: &mut Host) {
        if self.owns(ns) && !entries.is_empty() {
            host.upkeep.mends.insert(ns, (host.storage.hurry(), entries));
        }
    }

    /// The stored policy of `ns` has changed. Returns whether this replica has batches for it, which it then checks again.
    pub(crate) fn check_again(&mut self, ns: NsId, host: &mut Host) -> bool {
        let is_concerned = self.unapplied_sections().any(|section| section.ns == ns);
        if is_concerned {
            self.rewind(host);
        }
        is_concerned
    }
}
