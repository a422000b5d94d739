//! Finds, once, what earlier releases left in the namespaces' policies and in no row.
//!
//! Each member of 0.1.0 and 0.2.0 enforced a retention by itself, so the members' disks can end at different
//! floors. The replicas have the log agree on the highest. Up to 0.3.0, only a leader's memory held a wish for a committee.
//! 0.3.0 left some uses of invitations out of their policies, and up to 0.5.0 trimmed entries counted against tickets.

use super::changes;
use crate::host::Host;
use crate::messages::record::Row;
use keelway_format::{Change, Entry, NsId, Prefix, Seq, Time, Write};
use keelway_log::Policy;
use keelway_marks::rule;
use keelway_roster::version::{FIRST, founded_at};
use keelway_store::{self as store, Disk, StoreError};

const LISTED_AT_ONCE: usize = 4096;

/// What counts here of one namespace's policy. A deleted one has none of it.
#[derive(Default)]
struct Found {
    has_had_a_retention: bool,
    /// Its first entry, and the last that sets a placement.
    placing: Vec<Entry>,
}

impl Host {
    /// Does nothing if an earlier start has looked. It blocks while it reads every namespace's policy.
    pub fn inherit(&mut self, disk: &Disk) -> Result<(), StoreError> {
        if self.apps.has_tickets() && founded_at(self.directory.founding()) == FIRST {
            let apps = self.apps.status(&self.view.roster);
            store::recount(disk, apps.iter().map(|app| (app.app, app.bytes)))?;
        }
        if self.upkeep.retention.has_sought_floors {
            return Ok(());
        }
        let all = Prefix::default().ids();
        let mut next = Some(*all.start());
        while let Some(from) = next {
            let sizes;
            (sizes, next) = store::list(disk, from..=*all.end(), Time(0), LISTED_AT_ONCE)?;
            for (ns, size) in sizes {
                if !self.spaces.skipped_0_3 {
                    mend_policy(disk, ns, store::lost_old_uses(disk, ns)?)?;
                }
                let found = read(disk, ns, size)?;
                if found.has_had_a_retention {
                    self.upkeep.retention.raise(ns, 1, &mut self.storage);
                    self.upkeep.retention.inherit(ns, store::trim_floor(disk, ns)?, &mut self.storage);
                }
                if self.directory.latest(&Prefix::whole(ns)).is_none() && rule("core.wishes_are_inherited") {
                    self.note_wishes(ns, &found.placing);
                }
            }
        }
        self.storage.put_later(Row::FloorsSought, &());
        Ok(())
    }
}

/// Takes those of another member's old uses that fit this disk's copy.
pub(super) fn take_old_uses(disk: &Disk, ns: NsId, theirs: Vec<Entry>) -> Result<(), StoreError> {
    let (size, mut lost) = (store::size(disk, ns)?, Vec::new());
    for entry in
        theirs.into_iter().filter(|entry| (2..=size).contains(&entry.seq) && entry.write.is_old_use())
    {
        let (held, _) = store::read_policy(disk, ns, entry.seq, entry.seq)?;
        let is_in_the_log = match store::read_runs(disk, ns, entry.seq, entry.seq, usize::MAX) {
            Err(StoreError::Trimmed { .. }) => true,
            runs => runs?.first().is_some_and(|run| {
                let is_same =
                    |writes: Vec<Write>| writes.first().is_some_and(|one| one.stripped() == entry.write);
                run.time == entry.time && run.decode().is_ok_and(is_same)
            }),
        };
        if is_in_the_log && held.iter().all(|held| Some(&held.write) == entry.write.redemption().as_ref()) {
            lost.push(entry);
        }
    }
    mend_policy(disk, ns, lost)
}

/// Makes the policy what a member that copied the namespace with these old uses would work out.
fn mend_policy(disk: &Disk, ns: NsId, lost: Vec<Entry>) -> Result<(), StoreError> {
    if lost.is_empty() {
        return Ok(());
    }
    let (mut policy, mut needless, mut from) = (None::<Box<Policy>>, Vec::new(), Some(1));
    while let Some(first) = from {
        let (page, more) = store::read_policy(disk, ns, first, Seq::MAX)?;
        from = page.last().filter(|_| more).map(|last| last.seq + 1);
        let is_in_page = |entry: &&Entry| (first..from.unwrap_or(Seq::MAX)).contains(&entry.seq);
        let mut entries = Vec::from_iter(lost.iter().filter(is_in_page).chain(&page));
        entries.sort_by_key(|entry| entry.seq);
        entries.dedup_by_key(|entry| entry.seq);
        for Entry { seq, write, .. } in entries {
            if write.is_redemption() && policy.as_ref().is_some_and(|policy| !policy.is_first_use(write)) {
                needless.push(*seq);
            } else {
                Policy::fold(&mut policy, write, *seq);
            }
        }
    }
    store::restore_old_uses(disk, ns, lost, &needless)
}

fn read(disk: &Disk, ns: NsId, size: Seq) -> Result<Found, StoreError> {
    let (mut from, mut found) = (1, Found::default());
    loop {
        let (entries, more) = store::read_policy(disk, ns, from, size)?;
        for entry in &entries {
            let has = |is_it: fn(&Change) -> bool| changes(entry).iter().any(is_it);
            if has(|change| *change == Change::Delete) {
                return Ok(Found::default());
            }
            found.has_had_a_retention |= has(|change| matches!(change, Change::SetRetention(_)));
            if entry.seq == 1 || has(|change| matches!(change, Change::SetPlacement(_))) {
                found.placing.truncate(1);
                found.placing.push(entry.clone());
            }
        }
        match entries.last() {
            Some(last) if more => from = last.seq + 1,
            _ => return Ok(found),
        }
    }
}
