//! Serves the follows that want only the newest data entry, each when it asks.
//!
//! They are granted and ended as any other follow, but get no live pages. The gateway keeps each namespace's last page
//! with data, and cuts the entry from it once for all who ask. So a reader that is not asking costs a page nothing, and
//! no reader's rate reaches the committee.

use crate::Gateway;
use crate::outbox::Outbox;
use crate::sessions::Call;
use crate::slices::Index;
use foldhash::{HashMap, HashSet};
use keelway_format::latest::Sent;
use keelway_format::wire::{Reply, Tag};
use keelway_format::{NsId, Page, Seq};
use keelway_marks::{mark, rule};
use keelway_peer::Session;
use std::collections::BTreeSet;
use std::sync::Arc;

#[derive(Default)]
pub(crate) struct Samplers(HashMap<NsId, Sampled>);

/// A namespace that has such follows.
#[derive(Default)]
struct Sampled {
    samplers: HashMap<Call, Sampler>,
    granted: HashSet<Call>,
    /// Those that have asked, and have had all that there is.
    asking: BTreeSet<Call>,
    /// The largest head that has passed through this gateway.
    size: Seq,
    news: Option<News>,
}

#[derive(Default)]
struct Sampler {
    /// Its grants and answers cover the entries up to here.
    told: Seq,
    sent: Sent,
}

struct News {
    /// The newest data entry, or the last of some entries that this gateway has missed.
    seq: Seq,
    is_missed: bool,
    page: Arc<Page>,
    /// Whether `page` is cut to that entry, or to nothing if it was missed.
    is_cut: bool,
}

impl Samplers {
    /// The follow has been granted at a head of this size.
    pub fn grant(&mut self, ns: NsId, call: Call, size: Seq) {
        let sampled = self.0.entry(ns).or_default();
        sampled.granted.insert(call);
        let sampler = sampled.samplers.entry(call).or_default();
        sampler.told = sampler.told.max(size);
    }

    pub fn has_granted(&self, ns: NsId) -> bool {
        self.0.get(&ns).is_some_and(|sampled| !sampled.granted.is_empty())
    }

    /// The follow's right is in doubt. It asks again when it gets its next grant.
    pub fn suspend(&mut self, ns: NsId, call: Call) {
        let Some(sampled) = self.0.get_mut(&ns).filter(|_| rule("gateway.latest_needs_a_grant")) else {
            return;
        };
        sampled.asking.remove(&call);
        sampled.granted.remove(&call);
    }

    /// Forgets a follow that is suspended.
    pub fn remove(&mut self, ns: NsId, call: Call) {
        let Some(sampled) = self.0.get_mut(&ns) else { return };
        sampled.samplers.remove(&call);
        if sampled.samplers.is_empty() {
            self.0.remove(&ns);
        }
    }

    /// Takes a page that every granted follow may have.
    pub fn publish(&mut self, page: &Arc<Page>, out: &mut Outbox) {
        let (ns, size) = (page.head.item.ns, page.head.item.size);
        let Some(sampled) = self.0.get_mut(&ns).filter(|sampled| size > sampled.size) else { return };
        let follows_a_gap = page.left.size() > std::mem::replace(&mut sampled.size, size);
        let (seq, is_missed) = match last_data(page) {
            _ if page.last() < size => (size, true),
            Some(seq) => (seq, false),
            None if follows_a_gap && rule("gateway.latest_tells_of_gaps") => (page.left.size(), true),
            None => return,
        };
        sampled.news = Some(News { seq, is_missed, page: page.clone(), is_cut: false });
        std::mem::take(&mut sampled.asking).into_iter().for_each(|call| sampled.ask(call, out));
    }
}

impl Sampled {
    fn ask(&mut self, call @ (session, tag): Call, out: &mut Outbox) {
        let Some(sampler) = self.samplers.get_mut(&call).filter(|_| self.granted.contains(&call)) else {
            return;
        };
        let news = self.news.as_mut().filter(|news| news.seq > sampler.told);
        match news.and_then(|news| news.tell(sampler, tag)) {
            Some(reply) => out.reply(session, reply),
            None => _ = self.asking.insert(call),
        }
    }
}

impl News {
    /// None if the page is malformed.
    fn tell(&mut self, sampler: &mut Sampler, tag: Tag) -> Option<Reply> {
        if !std::mem::replace(&mut self.is_cut, true) {
            self.page = Arc::new(self.cut()?);
        }
        sampler.told = self.seq;
        if self.is_missed {
            mark("gateway.latest_was_missed");
            return Some(Reply::Page { tag, page: self.page.clone() });
        }
        mark("gateway.latest_sent");
        Some(Reply::Latest { tag, latest: Box::new(sampler.sent.shorten(&self.page)?) })
    }

    fn cut(&self) -> Option<Page> {
        let page = &*self.page;
        if self.is_missed {
            Some(Page { left: page.open().ok()?.1, runs: Vec::new(), ..page.clone() })
        } else {
            Index::of(page)?.cut(page, self.seq, self.seq)
        }
    }
}

fn last_data(page: &Page) -> Option<Seq> {
    let mut end = page.last();
    page.runs.iter().rev().find_map(|run| {
        end -= Seq::from(run.count);
        let at = run.decode().ok()?.iter().rposition(|write| write.payload().is_some())?;
        Some(end + 1 + at as Seq)
    })
}

impl Gateway {
    /// Takes a client's [`keelway_format::wire::Request::Latest`].
    pub fn ask_latest(&mut self, session: Session, tag: Tag) {
        if let Some(open) = self.sessions.get((session, tag))
            && let Some(sampled) = self.follows.samplers.0.get_mut(&open.ask.ns())
        {
            sampled.ask((session, tag), &mut self.out);
        }
    }
}
