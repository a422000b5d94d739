//! Catch-up on a full disk, which has no room for data.
//!
//! A member that is killed forgets which entries of its log's tail were committed, so catch-up brings them again.
//! Its journal has their very bytes already, and the index can point to those.

use super::Replica;
use crate::host::Host;
use crate::messages::batch::{Batch, is_data};
use crate::messages::record::Record;
use bytes::Bytes;
use keelway_format::{NsId, Run, Seq};
use keelway_marks::{mark, rule};
use keelway_store::{Growth, Pos, Remains};
use std::collections::BTreeMap;

/// The runs of entries that are not applied, by the number of their first, each with its place in the journal.
struct Tail(BTreeMap<(NsId, Seq), (Run, Pos)>);

impl Tail {
    /// Where the journal has these writes, the first of which is numbered `first`.
    fn find(&self, ns: NsId, first: Seq, writes: &Bytes) -> Option<Pos> {
        let ((_, from), (run, at)) = self.0.range((ns, 0)..=(ns, first)).next_back()?;
        let (None, rest) = run.skip_apart(first - from).ok()? else { return None };
        let offset = run.writes.len() - rest.writes.len();
        run.writes.get(offset..)?.starts_with(writes).then_some(Pos(at.0 + offset as u64))
    }
}

/// Whether these trimmed entries were all changes of policy, which a full member would have taken from the log too.
pub(super) fn needs_no_room(remains: &Remains) -> bool {
    remains.next.is_none()
        && remains.ids.len() <= remains.policy.len()
        && rule("core.full_members_pass_changes")
}

impl Replica {
    /// Applies what a checked copy adds, and stores only the part that the journal lacks. If that has any data, it
    /// does nothing and returns false.
    pub(super) fn apply_without_room(&self, copy: &Batch, growths: Vec<Growth>, host: &mut Host) -> bool {
        let runs = self.unapplied_batches().flat_map(|(batch, body)| {
            batch.sections().filter(|(section, _)| section.accepted.count > 0).map(move |(section, at)| {
                ((section.ns, section.first), (batch.entries((section, at)), Pos(body.0 + at as u64)))
            })
        });
        let (tail, mut found) = (Tail(runs.collect()), Vec::new());
        for growth in growths {
            let extent = growth.extent;
            let writes = copy.data.slice(extent.at.0 as usize..).slice(..extent.len as usize);
            let at =
                tail.find(growth.ns, extent.first, &writes).filter(|_| rule("core.held_data_needs_no_room"));
            let run = Run { time: extent.time, count: extent.count, writes };
            if at.is_none() && run.writes().map_or(true, |writes| writes.iter().any(is_data)) {
                return false;
            }
            found.push((growth, run.writes, at));
        }
        for (mut growth, writes, at) in found {
            let at = at.inspect(|_| mark("core.copy_found_in_the_tail"));
            let at = at.unwrap_or_else(|| host.storage.append(&Record::Import, writes.clone()).body);
            growth.extent.at = Pos(0);
            host.apply(growth, &writes, at);
        }
        true
    }
}
