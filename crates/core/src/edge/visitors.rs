//! A hub's visitors, and which of them it sends away.

use foldhash::HashMap;
use keelway_peer::Session;
use std::cmp::Reverse;
use std::time::Duration;

/// One count sends away at most this part of the visitors, since each costs the next hub a handshake.
const SHARE_DIVISOR: usize = 8;
/// Fewer than this cost it nothing worth spreading.
const FEW: usize = 32;
/// A client that is told to leave waits up to 4 s for a good moment.
const GONE_WITHIN: Duration = Duration::from_secs(5);

#[derive(Default)]
struct Visitor {
    /// Its [load](super::load) in the present count.
    units: usize,
    /// Some once it has been told to leave.
    gone_by: Option<Duration>,
}

#[derive(Default)]
pub(super) struct Visitors {
    all: HashMap<Session, Visitor>,
}

impl Visitors {
    pub fn len(&self) -> usize {
        self.all.len()
    }

    /// How many have not been sent away.
    pub fn staying(&self) -> usize {
        self.all.values().filter(|visitor| visitor.gone_by.is_none()).count()
    }

    pub fn has(&self, session: Session) -> bool {
        self.all.contains_key(&session)
    }

    pub fn welcome(&mut self, session: Session) {
        self.all.insert(session, Visitor::default());
    }

    pub fn remove(&mut self, session: Session) {
        self.all.remove(&session);
    }

    pub fn charge(&mut self, session: Session, units: usize) {
        self.all.get_mut(&session).into_iter().for_each(|visitor| visitor.units += units);
    }

    /// Starts a count. One that stays on after it was sent away is a client like any other.
    pub fn start_count(&mut self, now: Duration) {
        self.all.retain(|_, visitor| {
            visitor.units = 0;
            visitor.gone_by.is_none_or(|by| now < by)
        });
    }

    /// Sends everybody away.
    pub fn dismiss_all(&mut self, now: Duration) -> Vec<Session> {
        let all = self.busiest();
        all.into_iter().map(|(session, _)| self.dismiss(session, now)).collect()
    }

    /// Sends some away, to take `excess` off a count like this one, and returns each with its part in that. The busiest
    /// go first, since few moves then do, and they bundle well anywhere.
    pub fn shed(&mut self, excess: usize, now: Duration) -> Vec<(Session, usize)> {
        let leaving = self.all.values().filter(|visitor| visitor.gone_by.is_some());
        let mut excess = excess.saturating_sub(leaving.map(|visitor| visitor.units).sum());
        let mut shed = self.busiest();
        shed.truncate(self.share());
        shed.retain(|(_, units)| {
            let left = excess.saturating_sub(*units);
            std::mem::replace(&mut excess, left) > 0
        });
        shed.into_iter().map(|(session, units)| (self.dismiss(session, now), units)).collect()
    }

    fn share(&self) -> usize {
        self.len().div_ceil(SHARE_DIVISOR).max(FEW)
    }

    /// Of those that have not been sent away, with their loads.
    fn busiest(&self) -> Vec<(Session, usize)> {
        let picked = self.all.iter().filter(|(_, visitor)| visitor.gone_by.is_none());
        let mut picked = Vec::from_iter(picked.map(|(session, visitor)| (*session, visitor.units)));
        picked.sort_unstable_by_key(|(session, units)| (Reverse(*units), Reverse(*session)));
        picked
    }

    fn dismiss(&mut self, session: Session, now: Duration) -> Session {
        self.all.entry(session).and_modify(|visitor| visitor.gone_by = Some(now + GONE_WITHIN));
        session
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count(visitors: &mut Visitors, loads: &[usize], second: u64) {
        visitors.start_count(Duration::from_secs(second));
        (0..).zip(loads).for_each(|(nth, units)| visitors.charge(Session(nth), *units));
    }

    fn with(loads: &[usize]) -> Visitors {
        let mut visitors = Visitors::default();
        (0..loads.len() as u64).for_each(|nth| visitors.welcome(Session(nth)));
        count(&mut visitors, loads, 0);
        visitors
    }

    #[test]
    fn the_busiest_are_shed_and_nobody_else_while_they_are_leaving() {
        let (loads, s) = ([900, 1, 1, 200, 1], Duration::from_secs);
        let mut visitors = with(&loads);
        assert_eq!(visitors.shed(1000, s(0)), [(Session(0), 900), (Session(3), 200)]);
        count(&mut visitors, &loads, 4);
        assert_eq!(visitors.shed(1000, s(4)), []);
        count(&mut visitors, &loads, 5);
        assert_eq!((visitors.shed(1000, s(5)).len(), visitors.len()), (3, 3));
    }

    #[test]
    fn a_crowd_leaves_by_eighths() {
        let (mut visitors, s) = (with(&[1; 800]), Duration::from_secs);
        assert_eq!([(); 2].map(|()| visitors.shed(150, s(10)).len()), [100, 50]);
        assert_eq!(visitors.dismiss_all(s(10)).len(), 650);
    }
}
