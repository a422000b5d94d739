//! Sends the settings that a command's flags ask for.
//!
//! The flags alone do not fix a change. A closing time may be a wait, and a retention or a placement is
//! replaced whole, so the part that was not given is copied from the policy. A repeat may therefore differ from
//! its first run, and a copy may be out of date by the time that it lands. So a copy asks for the very next number.
//! A busy namespace never gives it that. There a copy that could drop data is refused, and any other goes under an
//! ID that has the leader guard it. One whose ID is not free for that goes with no condition, and is mended afterward.

use super::{closing, ns::Settings};
use crate::{context::Context, print};
use anyhow::{Context as _, Result};
use keelway_client::{Changes, Outcome, Written};
use keelway_format::{
    Action, Change, Entry, NotYet, NsId, Placement, Refusal, Retention, SecretKey, Seq, Time, WriteId,
};
use keelway_log::{Guard, Policy, name_of_copy};
use std::mem::discriminant;
use std::sync::Arc;

/// How often a change asks for the very next number, before its namespace is taken to be too busy for that.
const EXACT_TRIES: usize = 8;
/// How often a guarded change is sent. Only another change of the same setting makes it fail.
const GUARDED_TRIES: usize = 8;

pub struct Setter<'a> {
    pub context: &'a Context,
    pub ns: NsId,
    pub key: &'a Arc<SecretKey>,
    pub settings: &'a Settings,
}

impl Setter<'_> {
    /// `copied_at` is the log's size when the parts were copied. It is None if the user has set a condition.
    pub async fn send(&self, mut changes: Changes, copied_at: Option<Seq>) -> Result<Written> {
        let copies = changes.list().iter().any(|change| self.settings.copies_into(change));
        let Some(mut copied_at) = copied_at.filter(|_| copies) else { return self.repeat(changes).await };
        let has_passed =
            |written: &Written| matches!(written.outcome, Outcome::Refused(Refusal::SeqPassed { .. }));
        // The command's own entries take the next number too.
        for _ in 1..EXACT_TRIES + changes.list().len() {
            let next = |change: &Change| self.settings.copies_into(change).then_some(copied_at + 1);
            let written = self.repeat(changes.clone().each_expecting(next)).await?;
            if is_stale(&written) {
                print::note("Nothing can be saved under this ID any more: repeat the command without --id.");
            }
            if !has_passed(&written) {
                return Ok(written);
            }
            (changes, copied_at) = self.copy_again(changes).await?;
        }
        let mut tries = 1..GUARDED_TRIES;
        while let (None, [change]) = (changes.id(), changes.list())
            && !self.settings.copies_a_limit_into(change)
        {
            let written = self.send_guarded(change.clone(), copied_at).await?;
            if !is_stale(&written) || tries.next().is_none() {
                return Ok(written);
            }
            (changes, copied_at) = self.copy_again(changes).await?;
        }
        let next = |change: &Change| self.settings.copies_a_limit_into(change).then_some(copied_at + 1);
        let written = self.repeat(changes.clone().each_expecting(next)).await?;
        if has_passed(&written) {
            print::note(
                "The namespace is too busy to change one limit of its retention and be sure of the other: \
                 give both --max-age and --max-size.",
            );
        }
        if let Ok(last) = written.saved()
            && let Err(error) = self.mend(changes.list(), copied_at, last).await
        {
            print::note(format_args!(
                "It may have undone another command's change ({error:#}): see `keelway ns policy`."
            ));
        }
        Ok(written)
    }

    /// The changes, with the parts that were not given taken from the policy of now, and the log's size at that.
    async fn copy_again(&self, changes: Changes) -> Result<(Changes, Seq)> {
        let trail = self.context.trail(self.ns).await?;
        let (policy, head) = trail.policy().zip(trail.head()).context("the namespace has no policy")?;
        Ok((changes.map(|change| self.applied_to(&in_force(policy, change))), head.size))
    }

    /// The leader turns it away if its setting has changed since the log had this size.
    async fn send_guarded(&self, change: Change, copied_at: Seq) -> Result<Written> {
        let name = name_of_copy(rand::random(), Guard::Own, copied_at);
        let id = WriteId::Named { deadline: Time(0), name }.to_string();
        let changes = Changes::new(vec![change]).named(Some(id));
        Ok(self.context.client()?.change_all(self.ns, self.key, &changes).await)
    }

    fn applied_to(&self, change: &Change) -> Change {
        match change {
            Change::SetRetention(old) => Change::SetRetention(self.settings.retention(*old)),
            Change::SetPlacement(old) => Change::SetPlacement(self.settings.placement(old.clone())),
            other => other.clone(),
        }
    }

    /// If what was `sent` has undone a change that came after `copied_at`, makes that change again. Other commands'
    /// stale copies, before or after this one's, hold the same old value, and so hide nothing.
    async fn mend(&self, sent: &[Change], copied_at: Seq, last: Seq) -> Result<()> {
        let trail = self.context.trail(self.ns).await?;
        let (policy, head) = trail.policy().zip(trail.head()).context("the namespace has no policy")?;
        let meanwhile = trail.entries().iter().filter(|entry| copied_at < entry.seq && entry.seq <= last);
        let meanwhile = Vec::from_iter(meanwhile.filter_map(change_of));
        for stale in sent.iter().filter(|change| self.settings.copies_into(change)) {
            let before = &meanwhile[..meanwhile.iter().rposition(|change| *change == stale).unwrap_or(0)];
            let rivals = before.iter().filter(|change| discriminant(**change) == discriminant(stale));
            let Some(meant) = rivals.map(|change| self.applied_to(change)).rfind(|meant| meant != stale)
            else {
                continue;
            };
            let now = in_force(policy, stale);
            let mended = restored(&now, stale, &meant);
            let safe = keeping_no_less(&mended, &now);
            if safe != mended {
                print::note(
                    "Another command set a tighter limit at the same moment, and it is not in force: see `keelway ns policy`.",
                );
            }
            if safe != now {
                self.send_guarded(safe, head.size).await?.saved()?;
            }
        }
        Ok(())
    }

    /// Where a change conflicts with an entry that the same flags could have made, goes on with that entry's.
    async fn repeat(&self, mut changes: Changes) -> Result<Written> {
        let client = self.context.client()?;
        loop {
            let written = client.change_all(self.ns, self.key, &changes).await;
            let Outcome::Refused(Refusal::Conflict { at }) = written.outcome else { return Ok(written) };
            let entries = client.policy(self.ns, self.context.access()?).await?.entries;
            let earlier =
                entries.iter().find(|entry| entry.seq == at && self.fulfils(entry)).and_then(change_of);
            let replaces =
                |earlier: &Change, own: &Change| discriminant(earlier) == discriminant(own) && earlier != own;
            let Some(earlier) =
                earlier.filter(|earlier| changes.list().iter().any(|own| replaces(earlier, own)))
            else {
                return Ok(written);
            };
            print::note(format_args!(
                "An earlier run saved this as entry {at}: {}",
                Action::change(earlier.clone())
            ));
            changes = changes.map(|own| if replaces(earlier, own) { earlier } else { own }.clone());
        }
    }

    /// Whether this entry's change, of a kind that the flags do not fix, is as they ask.
    fn fulfils(&self, entry: &Entry) -> bool {
        match change_of(entry) {
            Some(Change::CloseAt(_)) => {
                self.settings.closing_wait().is_some_and(|wait| closing::closing_after(entry, wait).is_some())
            }
            Some(Change::SetRetention(saved)) => self.settings.retention(*saved) == *saved,
            Some(Change::SetPlacement(saved)) => self.settings.placement(saved.clone()) == *saved,
            _ => false,
        }
    }
}

fn is_stale(written: &Written) -> bool {
    written.outcome == Outcome::NotYet(NotYet::StaleCopy)
}

fn change_of(entry: &Entry) -> Option<&Change> {
    if let Action::Change(change) = &entry.write.body.action { Some(change) } else { None }
}

/// What `policy` has for the setting that `change` makes.
fn in_force(policy: &Policy, change: &Change) -> Change {
    match change {
        Change::SetRetention(_) => Change::SetRetention(policy.retention()),
        Change::SetPlacement(_) => Change::SetPlacement(policy.placement().clone()),
        other => other.clone(),
    }
}

/// `now`, with each part that is still as in `stale` taken from `meant`.
fn restored(now: &Change, stale: &Change, meant: &Change) -> Change {
    fn part<T: Clone + PartialEq>(now: &T, stale: &T, meant: &T) -> T {
        if now == stale { meant } else { now }.clone()
    }
    use Change::{SetPlacement, SetRetention};
    match (now, stale, meant) {
        (SetRetention(now), SetRetention(stale), SetRetention(meant)) => SetRetention(Retention {
            max_age_ms: part(&now.max_age_ms, &stale.max_age_ms, &meant.max_age_ms),
            max_bytes: part(&now.max_bytes, &stale.max_bytes, &meant.max_bytes),
        }),
        (SetPlacement(now), SetPlacement(stale), SetPlacement(meant)) => SetPlacement(Placement {
            own_committee: part(&now.own_committee, &stale.own_committee, &meant.own_committee),
            members: part(&now.members, &stale.members, &meant.members),
            sites: part(&now.sites, &stale.sites, &meant.sites),
        }),
        _ => now.clone(),
    }
}

/// A tighter limit that seems to have been undone may be another command's stale copy, and it would drop data.
fn keeping_no_less(mended: &Change, now: &Change) -> Change {
    let (Change::SetRetention(mended), Change::SetRetention(now)) = (mended, now) else {
        return mended.clone();
    };
    let looser = |one: Option<u64>, other: Option<u64>| Some(one?.max(other?));
    Change::SetRetention(Retention {
        max_age_ms: looser(mended.max_age_ms, now.max_age_ms),
        max_bytes: looser(mended.max_bytes, now.max_bytes),
    })
}
