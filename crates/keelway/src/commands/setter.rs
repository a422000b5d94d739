//! Sends the settings that a command's flags ask for.
//!
//! The flags alone do not fix a change. A closing time may be a wait, and a retention or a placement is
//! replaced whole, so the part that was not given is copied from the policy. A repeat may therefore differ from
//! its first run, and a copy may be out of date by the time that it lands. So a copy asks for the very next number.
//! A busy namespace never gives it that. There it goes with no condition, unless it could drop data.

use super::{closing, ns::Settings};
use crate::{context::Context, print};
use anyhow::{Context as _, Result};
use keelway_client::{Changes, Outcome, Written};
use keelway_format::{Action, Change, Entry, NsId, Placement, Refusal, Retention, SecretKey, Seq};
use keelway_log::Policy;
use std::mem::discriminant;
use std::sync::Arc;

/// How often a change asks for the very next number, before its namespace is taken to be too busy for that.
const EXACT_TRIES: usize = 8;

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
            if !has_passed(&written) {
                return Ok(written);
            }
            let trail = self.context.trail(self.ns).await?;
            let (policy, head) = trail.policy().zip(trail.head()).context("the namespace has no policy")?;
            (changes, copied_at) = (changes.map(|change| self.over(policy, change)), head.size);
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

    /// `change`, with the parts that were not given taken from `policy`.
    fn over(&self, policy: &Policy, change: &Change) -> Change {
        self.applied_to(&in_force(policy, change))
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
        let policy = trail.policy().context("the namespace has no policy")?;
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
                self.context.client()?.change(self.ns, self.key, safe).await.saved()?;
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
