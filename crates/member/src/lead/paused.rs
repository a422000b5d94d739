//! Keeps a retention from dropping anything while a recovered namespace awaits its owners.
//!
//! One of the lost entries may have lifted the retention. So the floor stays out of the log, and the leader only
//! withholds aged entries from readers. They come back if the owners lift the retention before they open, so a reader is
//! told to wait for the owners, and never to pass over them.
//!
//! A limit on bytes withholds nothing. Only this leader knows what it has withheld, and while no read gets an aged entry
//! from any leader, the next one would serve those beyond the limit again.

use crate::host::Host;
use crate::replica::Replica;
use keelway_format::{Decline, Era, NotYet, NsId, Retention, Seq, Time, wire::Query};
use keelway_log::Log;
use keelway_marks::{mark, rule};
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Paused {
    floors: BTreeMap<NsId, (Seq, Retention)>,
}

impl Paused {
    /// Whether the namespace's retention is paused, in which case `floor` is withheld. None while the namespace wakes.
    pub fn takes(
        &mut self,
        (ns, retention): (NsId, Retention),
        floor: Seq,
        replica: &Replica,
        host: &mut Host,
    ) -> Option<bool> {
        let era = replica.seat.era();
        if era == 0 || !rule("core.frozen_namespaces_keep_their_entries") {
            return Some(false);
        }
        let tip = host.spaces.want(
            ns,
            replica.committee,
            replica.clock.tip,
            host.now.elapsed,
            &mut host.storage,
        )?;
        let is_paused = tip.log.policy().is_some_and(|policy| policy.awaits_owners(era));
        if is_paused {
            mark("core.retention_paused");
            self.floors.insert(ns, (floor, retention));
            // A reader or the next entry has it looked at again.
            host.upkeep.retention.rest(ns, Time(u64::MAX), host.storage.indexed);
        } else {
            self.floors.remove(&ns);
        }
        Some(is_paused)
    }

    /// Turns away a range that begins with a withheld entry.
    pub fn bar_to(&self, query: Query, log: &Log, era: Era) -> Option<Decline> {
        let Query::Read { from, limit: 1.. } = query.plain() else { return None };
        let (&(floor, retention), policy) = self.floors.get(&log.ns()).zip(log.policy())?;
        (from.max(1) < floor && policy.awaits_owners(era) && policy.retention() == retention)
            .then_some(Decline::NotYet(NotYet::Frozen { era }))
    }
}
