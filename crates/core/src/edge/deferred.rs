//! A herd's writes, before their signatures are checked.
//!
//! Once the gateway holds plenty of a namespace's checked writes, checking another at once gains nothing.
//! So the rest wait here in order, and are checked as those get credit: in large groups, which cost less
//! than half as much, and at the leader's pace, not the herd's.
//!
//! If clients give up and send again, the oldest write is always the one that is about to be given up, and no answer
//! would come in time. So a write goes last once it has waited half as long as the last one that its connection
//! cancelled. That moves no other connection's writes back.

use crate::intake::Unchecked;
use foldhash::HashMap;
use keelway_format::NsId;
use keelway_format::wire::Tag;
use keelway_peer::Session;
use std::collections::BTreeMap;
use std::time::Duration;

/// Each is looked at on every poll. Any further herd is checked as it comes.
const NAMESPACES: usize = 64;

/// Whether a write has been put last, and its number in the order of arrival.
type Place = (bool, u64);

#[derive(Default)]
pub(crate) struct Deferred {
    herds: BTreeMap<NsId, BTreeMap<Place, (Tag, Unchecked)>>,
    calls: HashMap<(Session, Tag), (NsId, u64)>,
    /// How long each connection's last cancelled write had waited. It is forgotten when no herd is left.
    patience: HashMap<Session, Duration>,
    arrivals: u64,
    bytes: usize,
}

impl Deferred {
    /// Whether a write to `ns` must wait here. `is_stocked` says whether the gateway holds plenty.
    pub fn takes(&self, ns: NsId, is_stocked: bool) -> bool {
        self.herds.contains_key(&ns) || (is_stocked && self.herds.len() < NAMESPACES)
    }

    pub fn push(&mut self, ns: NsId, tag: Tag, write: Unchecked) {
        (self.bytes, self.arrivals) = (self.bytes + write.bytes, self.arrivals + 1);
        self.calls.insert((write.asker.session, tag), (ns, self.arrivals));
        self.herds.entry(ns).or_default().insert((false, self.arrivals), (tag, write));
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn namespaces(&self) -> Vec<NsId> {
        self.herds.keys().copied().collect()
    }

    pub fn cancel(&mut self, session: Session, tag: Tag, now: Duration) {
        let Some(&(ns, arrival)) = self.calls.get(&(session, tag)) else { return };
        let write = self.remove(ns, (false, arrival)).or_else(|| self.remove(ns, (true, arrival)));
        if let Some(write) = write.filter(|_| !self.herds.is_empty()) {
            self.patience.insert(session, now.saturating_sub(write.came_at));
        }
    }

    pub fn pop(&mut self, ns: NsId, now: Duration) -> Option<Unchecked> {
        let herd = self.herds.get_mut(&ns)?;
        loop {
            let first = herd.first_entry().expect("an empty herd is removed");
            let (place @ (is_last, arrival), (_, write)) = (*first.key(), first.get());
            let patience = self.patience.get(&write.asker.session);
            if is_last || patience.is_none_or(|patience| now <= write.came_at + *patience / 2) {
                return self.remove(ns, place);
            }
            let doomed = first.remove();
            herd.insert((true, arrival), doomed);
        }
    }

    fn remove(&mut self, ns: NsId, place: Place) -> Option<Unchecked> {
        let herd = self.herds.get_mut(&ns)?;
        let (tag, write) = herd.remove(&place)?;
        self.bytes -= write.bytes;
        self.calls.remove(&(write.asker.session, tag));
        if herd.is_empty() {
            self.herds.remove(&ns);
        }
        if self.herds.is_empty() {
            *self = Self::default();
        }
        Some(write)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use keelway_format::{PublicKey, wire::Request};
    use keelway_peer::Asker;

    #[test]
    fn a_write_that_will_soon_be_given_up_goes_last_and_a_patient_one_keeps_its_place() {
        let (mut deferred, ns, ms) = (Deferred::default(), NsId([1; 32]), Duration::from_millis);
        let (hasty, patient) = (Session(1), Session(2));
        for (session, came_ms) in [(hasty, 0), (hasty, 100), (patient, 200), (hasty, 300), (hasty, 900)] {
            let asker = Asker::direct(PublicKey::default(), session);
            deferred.push(ns, came_ms, Unchecked::new(asker, None, Request::Ping, ms(came_ms)));
        }
        deferred.cancel(hasty, 0, ms(1000));
        let mut next = || deferred.pop(ns, ms(1000)).map(|write| write.came_at);
        assert_eq!([next(), next(), next()], [200, 900, 100].map(|came| Some(ms(came))));
        deferred.cancel(hasty, 300, ms(1000));
        assert_eq!((deferred.bytes(), deferred.namespaces().len()), (0, 0));
    }
}
