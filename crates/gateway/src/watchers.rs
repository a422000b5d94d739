//! Serves the follows that want only the newest entry, each when it asks.
//!
//! They are granted and ended as any other follow, so no watcher's rate reaches the committee. No entry is kept for
//! them: each is cut from the recent pages, which are charged, expire and belong to one era.

use crate::Gateway;
use crate::sessions::Call;
use keelway_format::wire::{Reply, Tag};
use keelway_format::{Decline, NsId, Seq};
use keelway_marks::{mark, rule};
use keelway_peer::Session;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

#[derive(Default)]
pub(crate) struct Watchers {
    all: BTreeSet<(NsId, Call)>,
    /// Those that wait for an entry after this one.
    asking: BTreeMap<(NsId, Call), Seq>,
    /// The namespaces that have grown since those were last looked at.
    stirred: BTreeSet<NsId>,
}

impl Watchers {
    pub fn remove(&mut self, ns: NsId, call: Call) {
        self.all.remove(&(ns, call));
        self.asking.remove(&(ns, call));
    }

    /// The namespace has a new page. Returns whether it has watchers.
    pub fn stir(&mut self, ns: NsId) -> bool {
        let is_watched = self.all.range((ns, (Session(0), 0))..).next().is_some_and(|(of, _)| *of == ns);
        self.stirred.extend(is_watched.then_some(ns));
        is_watched
    }

    /// Whether a connection with these follows needs no live pages.
    pub fn are(&self, ns: NsId, mut follows: impl Iterator<Item = Call>) -> bool {
        follows.all(|call| self.all.contains(&(ns, call)))
    }
}

impl Gateway {
    /// Takes a client's [`keelway_format::wire::Request::Newest`].
    pub fn ask_for_newest(&mut self, session: Session, tag: Tag, after: Seq, now: Duration) {
        let call = (session, tag);
        let Some(ns) =
            self.sessions.get(call).filter(|open| open.follower().is_some()).map(|open| open.ask.ns())
        else {
            return;
        };
        self.follows.watchers.all.insert((ns, call));
        self.follows.watchers.asking.insert((ns, call), after);
        self.give_newest(ns, vec![(call, after)], now);
    }

    pub(crate) fn serve_watchers(&mut self, now: Duration) {
        while let Some(ns) = self.follows.watchers.stirred.pop_first() {
            let asking = self.follows.watchers.asking.range((ns, (Session(0), 0))..);
            let asking =
                asking.take_while(|((of, _), _)| *of == ns).map(|((_, call), after)| (*call, *after));
            self.give_newest(ns, asking.collect(), now);
        }
    }

    fn give_newest(&mut self, ns: NsId, asking: Vec<(Call, Seq)>, now: Duration) {
        let streams = &self.follows.streams;
        let (Some(last), Some(era)) = (streams.cursor(ns), streams.get(ns).map(|stream| stream.era)) else {
            return;
        };
        let mut newest = None;
        for (call @ (session, tag), _) in asking.into_iter().filter(|(_, after)| *after < last) {
            // One whose right is in doubt asks again after its next grant.
            let Some(start) = self
                .sessions
                .get(call)
                .filter(|open| open.is_granted || !rule("gateway.newest_needs_a_grant"))
                .and_then(|open| open.start)
            else {
                continue;
            };
            self.follows.watchers.asking.remove(&(ns, call));
            let recent = &mut self.follows.recent;
            match newest.get_or_insert_with(|| recent.read((ns, era), last..=last, 0, now)) {
                Some(page) if start < last => self.out.reply(session, Reply::Live(page.clone())),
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
