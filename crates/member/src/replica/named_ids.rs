//! Adds a second voter's named IDs to a copy of trimmed entries, where its source has forgotten the automatic ones.
//!
//! No [tally](super::tally) can show that such a copy lacks a named ID, whose write could then land twice. So the gap
//! ends only once both members' IDs are filed. A voter that hears from nobody goes on without them, as it does elsewhere.

use super::Replica;
use super::witness::{DOUBT_LASTS, Peers, VOTER_WAITS, Verdict};
use crate::host::Host;
use crate::messages::peer::{MemberMessage, Span, Want};
use keelway_format::{Fingerprint, Member, NsId, Seq};
use keelway_marks::{mark, rule};
use keelway_roster::version::V0_7;
use keelway_store::{NamedIds, Remains};
use std::collections::VecDeque;
use std::time::Duration;

#[derive(Default)]
pub(super) struct SecondIds {
    /// One answer's parts. It may reach into the gaps that come next.
    parts: VecDeque<NamedIds>,
    /// How far the IDs of one namespace have been filed.
    after: Option<(NsId, Fingerprint)>,
    /// The namespace that has them all.
    whole: Option<NsId>,
    asked: Option<Asked>,
    /// The voter that answered last. Only that one is asked at first.
    voter: Option<Member>,
}

struct Asked {
    token: u64,
    since: Duration,
    again_at: Duration,
}

/// The entries after `applied` whose automatic IDs this last part of a copy may lack.
fn doubted(part: &Remains, applied: Seq) -> Option<Span> {
    let to = part.forgotten.through;
    (part.next.is_none() && applied < to).then_some(Span { ns: part.ns, from: applied + 1, to })
}

impl SecondIds {
    pub fn hear(&mut self, voter: Member, token: u64, parts: Vec<NamedIds>) {
        if self.asked.take_if(|asked| asked.token == token && !parts.is_empty()).is_some() {
            (self.parts, self.voter) = (parts.into(), Some(voter));
        }
    }

    /// Files what has come for the first of `gaps`, which follows entry `applied`, and asks for the rest.
    pub fn complete(
        &mut self,
        (gaps, applied): (&VecDeque<Remains>, Seq),
        peers: &mut Peers,
        replica: &Replica,
        host: &mut Host,
    ) -> Verdict {
        let has_second = !peers.is_alone && peers.others().next().is_some() && host.version() >= V0_7;
        let gap = gaps.front().filter(|_| has_second && rule("core.named_ids_come_from_two_voters"));
        let Some((gap, span)) = gap.and_then(|gap| Some((gap, doubted(gap, applied)?))) else {
            return Verdict::MayPass;
        };
        while self.whole != Some(gap.ns)
            && let Some(part) = self.parts.pop_front()
        {
            if part.ns == gap.ns {
                self.after = part.last_read.map(|last| (gap.ns, last));
                self.whole = part.last_read.is_none().then_some(gap.ns);
                let notes_refunds = host.apps.has_tickets() && rule("core.overtaken_ids_are_counted");
                part.before(gap).into_iter().for_each(|part| host.storage.file(part, notes_refunds));
            }
        }
        if self.whole == Some(gap.ns) {
            mark("core.named_ids_compared");
            return Verdict::MayPass;
        }
        let now = host.now.elapsed;
        let is_new = self.asked.is_none();
        let asked =
            self.asked.get_or_insert_with(|| Asked { token: host.out.token(), since: now, again_at: now });
        if asked.since + 2 * VOTER_WAITS <= now && peers.go_on_alone() {
            return Verdict::Waits(Some(now));
        } else if asked.since + DOUBT_LASTS <= now {
            return Verdict::Unconfirmed;
        } else if asked.again_at <= now {
            asked.again_at = now + VOTER_WAITS;
            let spans = Vec::from_iter(
                [span].into_iter().chain(gaps.iter().skip(1).filter_map(|one| doubted(one, 0))),
            );
            let after = self.after.filter(|(ns, _)| *ns == gap.ns).map(|(_, last)| last);
            let known = self.voter.filter(|known| is_new && peers.others().any(|voter| voter == *known));
            for voter in peers.others().filter(|voter| known.is_none_or(|known| known == *voter)) {
                let want = Want::NamedIds(peers.index, spans.clone(), after);
                host.out.post(
                    replica.envelope(voter),
                    MemberMessage::Fetch { stamp: 0, token: asked.token, want },
                );
            }
        }
        Verdict::Waits(Some(asked.again_at))
    }

    /// The gap has ended. Its namespace may have another.
    pub fn end_gap(&mut self) {
        (self.whole, self.after, self.asked) = (None, None, None);
    }
}
