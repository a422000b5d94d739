//! Serves the follows that want only the newest entry, each when it asks.
//!
//! They are granted and ended as any other follow, so no watcher's rate reaches the committee. No entry is kept for
//! them: each is cut once from the recent pages, which are charged, expire and belong to one era.
//!
//! A request is only noted, and the next poll answers each connection once. A page costs nothing for the watchers that
//! do not get it.

use crate::Gateway;
use crate::sessions::Call;
use keelway_format::wire::{Reply, Tag};
use keelway_format::{Decline, NsId, Seq};
use keelway_marks::{mark, rule};
use keelway_peer::Session;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const FIRST_CALL: Call = (Session(0), 0);

#[derive(Default)]
pub(crate) struct Watchers {
    /// Each with the entry after which it waits for one, if it has asked.
    all: BTreeMap<(NsId, Call), Option<Seq>>,
    /// Those that have asked and stand granted, by that entry.
    ready: BTreeSet<(NsId, Seq, Call)>,
    /// How many of each connection's follows are no watchers.
    others: BTreeMap<(NsId, Session), usize>,
    /// The namespaces that have grown, or been asked for, since the last poll.
    stirred: BTreeSet<NsId>,
}

impl Watchers {
    /// A follow has opened. It wants every page until it asks for the newest.
    pub fn add_follow(&mut self, ns: NsId, session: Session) {
        *self.others.entry((ns, session)).or_default() += 1;
    }

    pub fn remove_follow(&mut self, ns: NsId, call: Call) {
        match (self.all.remove(&(ns, call)), self.others.get_mut(&(ns, call.0))) {
            (Some(after), _) => _ = after.map(|after| self.ready.remove(&(ns, after, call))),
            (None, Some(count @ 2..)) => *count -= 1,
            (None, _) => _ = self.others.remove(&(ns, call.0)),
        }
    }

    /// Makes a follow a watcher that waits for an entry after this one, whatever it was before.
    fn ask(&mut self, ns: NsId, call: Call, after: Seq, is_granted: bool) {
        self.remove_follow(ns, call);
        self.all.insert((ns, call), Some(after));
        self.set_granted(ns, call, is_granted);
        self.stirred.insert(ns);
    }

    /// A watcher whose right is in doubt gets nothing until its next grant.
    pub fn set_granted(&mut self, ns: NsId, call: Call, is_granted: bool) {
        let Some(&Some(after)) = self.all.get(&(ns, call)) else { return };
        if is_granted || !rule("gateway.newest_needs_a_grant") {
            self.ready.insert((ns, after, call));
        } else {
            self.ready.remove(&(ns, after, call));
        }
    }

    /// The namespace has a new page. Returns whether it has watchers.
    pub fn stir(&mut self, ns: NsId) -> bool {
        let is_watched = self.all.range((ns, FIRST_CALL)..).next().is_some_and(|((of, _), _)| *of == ns);
        self.stirred.extend(is_watched.then_some(ns));
        is_watched
    }

    /// Whether a connection has a follow that needs live pages.
    pub fn wants_pages(&self, ns: NsId, session: Session) -> bool {
        self.others.contains_key(&(ns, session))
    }

    /// Takes those that wait for an entry up to `last`, in the order of their connections.
    fn take_due(&mut self, ns: NsId, last: Seq) -> BTreeSet<Call> {
        let due = self.ready.extract_if((ns, 0, FIRST_CALL)..(ns, last, FIRST_CALL), |_| true);
        due.map(|(.., call)| call).inspect(|call| _ = self.all.insert((ns, *call), None)).collect()
    }
}

impl Gateway {
    /// Takes a client's [`keelway_format::wire::Request::Newest`].
    pub fn ask_for_newest(&mut self, session: Session, tag: Tag, after: Seq) {
        let call = (session, tag);
        let Some(open) = self.sessions.get(call).filter(|open| open.follower().is_some()) else { return };
        self.follows.watchers.ask(open.ask.ns(), call, after, open.is_granted);
    }

    pub(crate) fn serve_watchers(&mut self, now: Duration) {
        while let Some(ns) = self.follows.watchers.stirred.pop_first() {
            self.give_newest(ns, now);
        }
    }

    fn give_newest(&mut self, ns: NsId, now: Duration) {
        let streams = &self.follows.streams;
        let (Some(last), Some(era)) = (streams.cursor(ns), streams.get(ns).map(|stream| stream.era)) else {
            return;
        };
        let (mut newest, mut served) = (None, None);
        for call @ (session, tag) in self.follows.watchers.take_due(ns, last) {
            let Some(start) = self.sessions.get(call).and_then(|open| open.start) else { continue };
            let recent = &mut self.follows.recent;
            match newest.get_or_insert_with(|| recent.read((ns, era), last..=last, 0, now)) {
                // A live page is for all of a connection's follows.
                Some(page) if start < last => {
                    if served.replace(session) != Some(session) {
                        self.out.reply(session, Reply::Live(page.clone()));
                    }
                }
                // Only a member can say whether it may still have that entry.
                _ => {
                    mark("gateway.newest_is_gone");
                    self.cancel(session, tag);
                    self.out.decline(session, tag, Decline::Busy { retry_ms: 0 });
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_finds_only_the_granted_watchers_that_are_due() {
        let (mut watchers, ns, session) = (Watchers::default(), NsId([1; 32]), Session(1));
        (0..4).for_each(|_| watchers.add_follow(ns, session));
        for (tag, after, is_granted) in [(0, 4, true), (1, 5, true), (2, 4, false), (0, 3, true)] {
            watchers.ask(ns, (session, tag), after, is_granted);
        }
        assert!(watchers.wants_pages(ns, session));
        watchers.remove_follow(ns, (session, 3));
        assert!(!watchers.wants_pages(ns, session));
        assert_eq!(watchers.take_due(ns, 5), [(session, 0)].into());
        assert_eq!(Vec::from_iter(&watchers.ready), [&(ns, 5, (session, 1))]);
        (0..3).for_each(|tag| watchers.set_granted(ns, (session, tag), true));
        assert_eq!(watchers.take_due(ns, 5), [(session, 2)].into());
        (0..3).for_each(|tag| watchers.remove_follow(ns, (session, tag)));
        assert!(watchers.all.is_empty() && watchers.ready.is_empty() && watchers.others.is_empty());
    }
}
