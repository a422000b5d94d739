//! What owners have said about their committees' moves: the size that they ask for, and their consents.
//!
//! A restart forgets all of it.

use crate::host::Host;
use keelway_format::{Consent, Move, NsId, Owners, Prefix};
use keelway_marks::rule;
use std::collections::BTreeMap;
use std::time::Duration;

/// The parts of a namespace's policy by which a move of its own committee is judged.
#[derive(Clone)]
pub(crate) struct Mandate {
    pub size: Option<u8>,
    pub owners: Owners,
}

impl Mandate {
    pub fn of(policy: &keelway_log::Policy) -> Self {
        Self { size: policy.placement().members, owners: policy.owners().clone() }
    }
}

#[derive(Default)]
pub struct Mandates {
    /// The namespaces that are being woken for a judgement, and when that was last asked for.
    waking: BTreeMap<NsId, Duration>,
    /// Each is copied as its namespace wakes, since that may sleep again before the judgement is repeated.
    read: BTreeMap<NsId, (Option<Mandate>, Duration)>,
    /// The consents that came with the last request to move each committee, which may be worthless.
    pub offered: BTreeMap<Prefix, Vec<Consent>>,
    /// The last that were found to allow a move.
    pub proven: BTreeMap<Prefix, (Move, Vec<Consent>)>,
}

impl Mandates {
    /// The mandate of a namespace that sleeps, or None until it has been woken.
    pub(crate) fn of_sleeper(&mut self, ns: NsId, now: Duration) -> Option<Option<Mandate>> {
        let read = self.read.get(&ns).filter(|_| rule("core.mandates_outlast_a_sleep"));
        if read.is_none() {
            self.waking.insert(ns, now);
        }
        read.map(|(mandate, _)| mandate.clone())
    }

    /// The replica of `committee` has gone.
    pub fn leave(&mut self, committee: &Prefix) {
        self.offered.remove(committee);
        self.proven.remove(committee);
        self.read.remove(committee.ids().start());
    }

    pub(crate) fn policy_changed(&mut self, ns: NsId) {
        self.read.remove(&ns);
    }

    pub fn forget_before(&mut self, time: Duration) {
        self.waking.retain(|_, at| *at >= time);
        self.read.retain(|_, (_, at)| *at >= time);
    }

    pub(crate) fn consents_to(&self, asked: &Move) -> Option<&Vec<Consent>> {
        self.proven
            .get(&asked.committee)
            .filter(|(allowed, _)| allowed == asked)
            .map(|(_, consents)| consents)
    }
}

impl Host {
    pub fn copy_woken_mandates(&mut self) {
        let Mandates { waking, read, .. } = &mut self.steering.mandates;
        waking.retain(|ns, _| {
            let Some(tip) = self.spaces.tip(*ns) else { return true };
            // Entries that are not applied may yet be cut, and until then the namespace stays awake.
            if tip.applied == tip.log.size() {
                read.insert(*ns, (tip.log.policy().map(Mandate::of), self.now.elapsed));
            }
            false
        });
    }
}
