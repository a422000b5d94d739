//! The entries that gateways have missed, and that this member is sending them.
//!
//! A gateway names them when it finds a gap. One whose stream has broken off names its cursor as it asks to follow again,
//! so that they come with its grant. Gateways that lack the same entries share the reads.
//!
//! Each backlog ends in a [`ToGateway::Resent`], however far it has come. The gateway then asks for more, if it got any.

use keelway_format::{NsId, Page, PublicKey, Seq, Time};
use keelway_marks::mark;
use keelway_peer::{Outlook, Part, Terms, ToGateway};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

const MOST_CURSORS: usize = 1 << 17;
const CURSORS_LAST: Duration = Duration::from_secs(5);
/// So many backlogs are read at once.
const MOST_BACKLOGS: usize = 1024;
/// What one question brings.
const MOST_BYTES: usize = 8 << 20;

/// What a subscriber may have.
#[derive(Clone)]
pub struct Grant {
    /// An empty page at a certified head.
    pub end: Arc<Page>,
    pub terms: Terms,
    pub outlook: Outlook,
    /// Entries that were stamped before this have aged out.
    pub aged: Time,
}

/// A namespace, and a number that no other backlog has had.
pub type BacklogId = (NsId, u64);

struct Backlog {
    grant: Grant,
    /// Each with the cursor that it named.
    gateways: Vec<(PublicKey, Seq)>,
    /// The last entry that has been sent, and the last that is wanted.
    sent: Seq,
    until: Seq,
    sent_bytes: usize,
}

#[derive(Default)]
pub struct Backlogs {
    /// The last entry that a gateway has had, and when it said so.
    cursors: BTreeMap<(PublicKey, NsId), (Seq, Duration)>,
    /// When the cursors may next be searched for old ones.
    sweep_at: Duration,
    open: BTreeMap<BacklogId, Backlog>,
    /// Those that need a page, for which none is being read.
    idle: Vec<BacklogId>,
    opened: u64,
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

    /// Opens a backlog from the cursor that the gateway has named, if any. Returns that cursor.
    pub fn granted(&mut self, gateway: PublicKey, grant: Grant, now: Duration) -> Option<Seq> {
        let (had, at) = self.cursors.remove(&(gateway, grant.end.head.item.ns))?;
        (now < at + CURSORS_LAST && self.open(gateway, (had, Seq::MAX), grant)).then_some(had)
    }

    /// Opens a backlog in place of the gateway's last. False if there is nothing to send, or no room.
    pub fn open(&mut self, gateway: PublicKey, (had, until): (Seq, Seq), grant: Grant) -> bool {
        let (ns, until) = (grant.end.head.item.ns, until.min(grant.end.last()));
        self.leave(gateway, ns);
        let mut others = self.open.range_mut((ns, 0)..=(ns, u64::MAX)).map(|(_, backlog)| backlog);
        if let Some(same) = others.find(|other| (other.sent, other.until) == (had, until)) {
            same.gateways.push((gateway, had));
        } else if had < until && self.open.len() < MOST_BACKLOGS {
            self.opened += 1;
            let backlog = Backlog { grant, gateways: vec![(gateway, had)], sent: had, until, sent_bytes: 0 };
            self.open.insert((ns, self.opened), backlog);
            self.idle.push((ns, self.opened));
        } else {
            return false;
        }
        true
    }

    /// A backlog that needs a page, with the first and the last entry that it lacks. The caller owes it a [`Backlogs::read`].
    pub fn next_wanted(&mut self) -> Option<(BacklogId, (Seq, Seq), Grant)> {
        std::iter::from_fn(|| self.idle.pop()).find_map(|id| {
            self.open.get(&id).map(|backlog| (id, (backlog.sent + 1, backlog.until), backlog.grant.clone()))
        })
    }

    /// Takes the page that was wanted, or None if it may not be read.
    pub fn read(
        &mut self,
        id @ (ns, _): BacklogId,
        page: Option<Arc<Page>>,
        mut send: impl FnMut(PublicKey, ToGateway),
    ) {
        let Some(backlog) = self.open.get_mut(&id) else { return };
        if let Some(page) = page {
            mark("feed.backlog_sent");
            (backlog.sent, backlog.sent_bytes) = (page.last(), backlog.sent_bytes + page.payload_bytes());
            let Grant { terms, outlook, .. } = backlog.grant;
            for (gateway, _) in &backlog.gateways {
                send(*gateway, ToGateway::Page { page: page.clone(), terms, part: Part::Missed, outlook });
            }
            if backlog.sent < backlog.until && backlog.sent_bytes < MOST_BYTES {
                return self.idle.push(id);
            }
        }
        for &(gateway, had) in &backlog.gateways {
            send(gateway, ToGateway::Resent { ns, had, end: Some(backlog.grant.end.clone()) });
        }
        self.open.remove(&id);
    }

    fn leave(&mut self, gateway: PublicKey, ns: NsId) {
        let emptied =
            self.open.extract_if((ns, 0)..=(ns, u64::MAX), |_, backlog| backlog.loses_last(gateway));
        emptied.for_each(drop);
    }

    /// The gateway has no more use for this stream.
    pub(crate) fn unsubscribe(&mut self, gateway: PublicKey, ns: NsId) {
        self.cursors.remove(&(gateway, ns));
        self.leave(gateway, ns);
    }

    pub(crate) fn remove_gateway(&mut self, gateway: PublicKey) {
        self.open.retain(|_, backlog| !backlog.loses_last(gateway));
    }

    /// Every gateway has been told to ask again. The cursors stay, since a gateway may have sent its own already.
    pub fn reset(&mut self) {
        (self.open, self.idle) = Default::default();
    }
}

impl Backlog {
    /// Takes a gateway off its list, and returns whether none is left.
    fn loses_last(&mut self, gateway: PublicKey) -> bool {
        self.gateways.retain(|(other, _)| *other != gateway);
        self.gateways.is_empty()
    }
}
