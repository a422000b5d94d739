//! What a gateway has missed between two subscriptions, at this member or at another.
//!
//! The gateway says where its stream broke off. Once one of its follows is granted, the entries from there to the grant's
//! head go first, and all else in its stream waits behind them. Gateways that lack the same entries share the reads.
//!
//! A backlog always ends in a page that reaches the head. If the entries are slow to come, trimmed or too many, that page
//! is empty, and the readers ask for them by themselves.

use keelway_format::{NsId, Page, PublicKey, Seq, Time};
use keelway_marks::mark;
use keelway_peer::{Outlook, Part, Terms, ToGateway};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

const MOST_CURSORS: usize = 1 << 17;
const CURSORS_LAST: Duration = Duration::from_secs(5);
/// So many namespaces' backlogs are read at once.
const MOST_BACKLOGS: usize = 1024;
const MOST_BYTES: usize = 32 << 20;
/// Live pages wait no longer than this, so that no gateway takes its source for one that keeps them back.
const MOST_WAIT: Duration = Duration::from_millis(750);

/// A follow that has been granted.
#[derive(Clone)]
pub struct Grant {
    /// An empty page at its head.
    pub end: Arc<Page>,
    pub terms: Terms,
    pub outlook: Outlook,
    /// Entries that were stamped before this have aged out.
    pub aged: Time,
}

impl Grant {
    fn message(&self, page: Arc<Page>) -> ToGateway {
        ToGateway::Page { page, terms: self.terms, part: Part::Same, outlook: self.outlook }
    }
}

/// A namespace, the last entry that its gateways had, and the size at which they were granted.
pub type BacklogId = (NsId, Seq, Seq);

struct Backlog {
    grant: Grant,
    gateways: Vec<PublicKey>,
    /// The last entry that has been sent, and the size of all those.
    sent: (Seq, usize),
    is_reading: bool,
    due: Duration,
}

#[derive(Default)]
pub struct Backlogs {
    /// The last entry that a gateway has had, and when it said so.
    cursors: BTreeMap<(PublicKey, NsId), (Seq, Duration)>,
    /// When the cursors may next be searched for old ones.
    sweep_at: Duration,
    open: BTreeMap<BacklogId, Backlog>,
    /// What waits behind a backlog.
    held: BTreeMap<(PublicKey, NsId), Vec<ToGateway>>,
}

impl Backlogs {
    pub fn resume(&mut self, gateway: PublicKey, cursors: Vec<(NsId, Seq)>, now: Duration) {
        if self.sweep_at <= now {
            self.sweep_at = now + CURSORS_LAST;
            self.cursors.retain(|_, (_, at)| now < *at + CURSORS_LAST);
        }
        let cursors = cursors.into_iter().take(MOST_CURSORS - self.cursors.len());
        self.cursors.extend(cursors.map(|(ns, had)| ((gateway, ns), (had, now))));
    }

    /// Opens a backlog, if the gateway lacks entries before the grant.
    pub fn granted(
        &mut self,
        gateway: PublicKey,
        grant: Grant,
        now: Duration,
        send: impl FnMut(PublicKey, ToGateway),
    ) {
        let (ns, size) = (grant.end.head.item.ns, grant.end.head.item.size);
        let Some((had, at)) = self.cursors.remove(&(gateway, ns)).filter(|(had, _)| *had < size) else {
            return;
        };
        let has_begun = self.open.get(&(ns, had, size)).is_some_and(|backlog| backlog.sent.0 > had);
        if has_begun
            || at + CURSORS_LAST <= now
            || self.open.len() >= MOST_BACKLOGS
            || self.held.contains_key(&(gateway, ns))
        {
            return self.pass(gateway, ns, grant.message(grant.end.clone()), send);
        }
        let backlog =
            Backlog { grant, gateways: Vec::new(), sent: (had, 0), is_reading: false, due: now + MOST_WAIT };
        self.open.entry((ns, had, size)).or_insert(backlog).gateways.push(gateway);
        self.held.insert((gateway, ns), Vec::new());
    }

    /// Sends a message of a namespace's stream, or keeps it until the gateway's backlog has gone.
    pub(crate) fn pass(
        &mut self,
        gateway: PublicKey,
        ns: NsId,
        message: ToGateway,
        mut send: impl FnMut(PublicKey, ToGateway),
    ) {
        match self.held.get_mut(&(gateway, ns)) {
            Some(held) => held.push(message),
            None => send(gateway, message),
        }
    }

    /// The backlogs that need a page, each with its first entry. The caller owes each a call of [`Backlogs::read`].
    pub fn take_wanted(&mut self) -> Vec<(BacklogId, Seq, Grant)> {
        let idle = self.open.iter_mut().filter(|(_, backlog)| !backlog.is_reading);
        Vec::from_iter(idle.map(|(id, backlog)| {
            backlog.is_reading = true;
            (*id, backlog.sent.0 + 1, backlog.grant.clone())
        }))
    }

    /// Takes the page that was wanted, or None if it may not be read.
    pub fn read(
        &mut self,
        id: BacklogId,
        page: Option<Arc<Page>>,
        mut send: impl FnMut(PublicKey, ToGateway),
    ) {
        let Some(backlog) = self.open.get_mut(&id) else { return };
        let Some(page) = page else { return self.close(id, send) };
        // It may have been read for an earlier backlog of the same entries, under another grant.
        if (page.left.size(), &page.head) != (backlog.sent.0, &backlog.grant.end.head) {
            return;
        }
        mark("feed.backlog_sent");
        (backlog.sent, backlog.is_reading) = ((page.last(), backlog.sent.1 + page.payload_bytes()), false);
        backlog.gateways.iter().for_each(|gateway| send(*gateway, backlog.grant.message(page.clone())));
        if page.last() == id.2 || backlog.sent.1 >= MOST_BYTES {
            self.close(id, send);
        }
    }

    /// Gives up the backlogs that are overdue, and returns when the next will be.
    pub fn expire(&mut self, now: Duration, mut send: impl FnMut(PublicKey, ToGateway)) -> Option<Duration> {
        for id in
            Vec::from_iter(self.open.iter().filter(|(_, backlog)| backlog.due <= now).map(|(id, _)| *id))
        {
            self.close(id, &mut send);
        }
        self.open.values().map(|backlog| backlog.due).min()
    }

    fn close(&mut self, id @ (ns, _, size): BacklogId, mut send: impl FnMut(PublicKey, ToGateway)) {
        let Some(Backlog { grant, gateways, sent, .. }) = self.open.remove(&id) else { return };
        for gateway in gateways {
            if sent.0 < size {
                mark("feed.backlog_given_up");
                send(gateway, grant.message(grant.end.clone()));
            }
            self.held.remove(&(gateway, ns)).into_iter().flatten().for_each(|message| send(gateway, message));
        }
    }

    /// The gateway has no more use for this stream.
    pub(crate) fn unsubscribe(&mut self, gateway: PublicKey, ns: NsId) {
        self.cursors.remove(&(gateway, ns));
        if self.held.remove(&(gateway, ns)).is_some() {
            let emptied = self.open.extract_if((ns, 0, 0)..=(ns, Seq::MAX, Seq::MAX), |_, backlog| {
                backlog.gateways.retain(|other| *other != gateway);
                backlog.gateways.is_empty()
            });
            emptied.for_each(drop);
        }
    }

    pub(crate) fn remove_gateway(&mut self, gateway: PublicKey) {
        let its = self.held.range((gateway, NsId([0; 32]))..=(gateway, NsId([0xff; 32])));
        Vec::from_iter(its.map(|((_, ns), _)| *ns)).into_iter().for_each(|ns| self.unsubscribe(gateway, ns));
    }

    /// Every gateway has been told to ask again. The cursors stay, since a gateway may have sent its own already.
    pub fn reset(&mut self) {
        (self.open, self.held) = Default::default();
    }
}
