//! Keeps a certified head in the index for each namespace that a replica holds.
//!
//! Every batch states the heads that it leaves, and the leader sends the latest certificates to every member. A member
//! holds on to an applied batch's heads until their certificate comes, and then hands both to the index's next update.
//!
//! No certificate comes for a batch of an earlier term, after a restart, or for what an earlier release stored. So a
//! member that may have missed one searches its index for entries that no head covers, and asks the leader to state
//! those heads again in a new batch. Once a search finds none, nothing more is due.
//!
//! A member that stays behind may catch up past every such batch. So one that has caught up since it asked also
//! fetches the heads that the leader has stored.

use crate::frontend::CERTIFICATE_WAIT;
use crate::host::Host;
use crate::job::Work;
use crate::messages::batch::Batch;
use crate::messages::record::{BatchHeads, UncheckedHeads};
use crate::reads::root_at;
use foldhash::HashMap;
use keelway_format::{
    Certificate, Certified, Charter, Claim, Head, ItemTree, NsId, Prefix, Seq, Statement, Time, verify_each,
};
use keelway_marks::{mark, rule};
use keelway_raft::Index;
use keelway_store::{Disk, StoreError};
use std::collections::btree_map::{BTreeMap, Entry};
use std::sync::Arc;
use std::time::Duration;

/// The most certificates that are kept for batches which this member has yet to apply.
const MAX_EARLY: usize = 1024;
const PROVED_IN_A_TURN: usize = 16;
/// A search begins this long after a certificate was missed. By then a busy namespace has a later one.
const SEARCH_AFTER: Duration = Duration::from_millis(500);
/// A search that has found anything is made again after this, and after twice as long each time up to the second.
const SEARCH_AGAIN: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(60));
/// The leader is asked for this many heads at a time, with this pause between.
pub(crate) const ASKED_AT_ONCE: usize = 256;
const ASK_EVERY: Duration = Duration::from_millis(20);

/// The heads that one batch states, with all that proves them but the signatures.
pub(crate) struct Stated {
    statement: Statement,
    signers: Charter,
    tree: Arc<ItemTree>,
    /// Each with its place among the batch's items.
    heads: Vec<(u32, Head)>,
}

/// Heads on their way to the index.
pub struct Signed {
    stated: Stated,
    certificate: Arc<Certificate>,
    /// The network under which to check the signatures, unless this member has checked them already.
    unchecked: Option<NsId>,
    is_journalled: bool,
}

impl Signed {
    pub(crate) fn is_from_leader(&self) -> bool {
        self.unchecked.is_some()
    }

    /// A record for the journal, if the heads are few enough to be proved in a turn.
    pub(crate) fn journal(&mut self) -> Option<UncheckedHeads> {
        let few = Some(&self.stated.heads).filter(|heads| heads.len() <= PROVED_IN_A_TURN)?;
        let heads = Vec::from_iter(few.iter().map(|&(position, head)| self.certify(position, head)));
        let record = UncheckedHeads::new(BatchHeads::pack(&heads).pop()?, &self.claims()?);
        self.is_journalled = true;
        Some(record)
    }

    fn certify(&self, position: u32, item: Head) -> Certified<Head> {
        let (proof, certificate) = (self.stated.tree.prove([position]), self.certificate.clone());
        Certified { item, position, proof, certificate }
    }

    /// The signatures that are still to be checked. None if they could not be a majority.
    fn claims(&self) -> Option<Vec<Claim>> {
        let network = self.unchecked.filter(|_| rule("core.stored_heads_are_checked"));
        network
            .map_or(Some(Vec::new()), |network| self.certificate.claims(&self.stated.signers, network).ok())
    }
}

fn are_good<'a>(batches: impl IntoIterator<Item = &'a Signed>) -> bool {
    let claims: Option<Vec<_>> = batches.into_iter().map(Signed::claims).collect();
    claims.is_some_and(|claims| !verify_each(&claims.concat()).contains(&false))
}

/// The longest head of each namespace, with its batch. Those of one batch are neighbours.
fn longest(batches: &[Signed]) -> Vec<(&Signed, u32, Head)> {
    let (mut longest, mut sizes) = (Vec::new(), HashMap::<NsId, Seq>::default());
    for batch in batches.iter().rev() {
        for &(position, head) in &batch.stated.heads {
            let size = sizes.entry(head.ns).or_default();
            if *size < head.size {
                *size = head.size;
                longest.push((batch, position, head));
            }
        }
    }
    longest
}

/// The longest head of each namespace whose certificate is good. Their signatures are checked together, and the
/// others' only if one of those is false. Returns those that the journal has already, and the rest.
pub(crate) fn prove(mut batches: Vec<Signed>) -> (Vec<Certified<Head>>, Vec<Certified<Head>>) {
    let mut heads = longest(&batches);
    if !are_good(heads.chunk_by(|a, b| std::ptr::eq(a.0, b.0)).map(|heads| heads[0].0)) {
        batches.retain(|batch| are_good([batch]));
        heads = longest(&batches);
    }
    let certify = |is_journalled| {
        let heads = heads.iter().filter(|(batch, ..)| batch.is_journalled == is_journalled);
        heads.map(|&(batch, position, head)| batch.certify(position, head)).collect()
    };
    (certify(true), certify(false))
}

/// The charter under which another member's head must be signed. A committee that a decree has replaced proves nothing
/// about the history that goes on.
pub(crate) fn signers<'a>(head: &Certified<Head>, host: &'a Host) -> Option<&'a Charter> {
    let signed = &head.certificate.statement;
    let charter = host.directory.charter(&signed.committee, signed.generation);
    charter.filter(|_| signed.era() >= host.era_of(head.item.ns))
}

/// Those of another member's heads that their charters have signed, and that are of the entries on this disk.
pub(crate) fn check(
    disk: &Disk,
    network: NsId,
    heads: Vec<(Certified<Head>, Charter)>,
) -> Result<Vec<Certified<Head>>, StoreError> {
    let mut good = Vec::new();
    for (head, charter) in heads {
        let Head { ns, size, root, .. } = head.item;
        if size <= keelway_store::size(disk, ns)?
            && root_at(disk, ns, size)? == Some(root)
            && head.check_inclusion().is_ok()
            && (head.certificate.verify(&charter, network).is_ok() || !rule("core.stored_heads_are_checked"))
        {
            good.push(head);
        }
    }
    Ok(good)
}

/// A search of the index for entries that no certified head covers.
struct Search {
    /// When its next step is due, unless one is out with this token.
    at: Duration,
    token: Option<u64>,
    /// Where it goes on, once it has begun, and the epoch at which the index holds all that was applied then.
    from: Option<NsId>,
    epoch: u64,
    /// Later entries are passed over, since their certificates may be on the way.
    until: Time,
    must_repeat: bool,
    pause: Duration,
}

#[derive(Default)]
pub(crate) struct Heads {
    /// Applied batches, each with the time by which its certificate is due.
    waiting: BTreeMap<Index, (Duration, Stated)>,
    /// The one that has each namespace's latest head, while it waits. The leader sends no certificate of any other.
    latest: HashMap<NsId, Index>,
    /// Certificates of batches that are not applied yet.
    sent: BTreeMap<Index, Arc<Certificate>>,
    search: Option<Search>,
    /// Whether the search has asked for heads. Only then are those of sections with no entries worth keeping.
    has_asked: bool,
    /// Whether a catch-up has since passed over batches, which may have stated them.
    pub has_skipped: bool,
}

impl Heads {
    /// The heads worth keeping of a batch that has just been checked or made, while the tips stand right after it.
    pub fn state(
        &self,
        (statement, signers): (Statement, impl FnOnce() -> Charter),
        tree: &Arc<ItemTree>,
        batch: &Batch,
        host: &Host,
    ) -> Option<Stated> {
        let (mut heads, mut items) = (Vec::new(), 0);
        for section in &batch.header.sections {
            // A section states a verdict for each write, and then its head.
            items += section.writes() as u32 + 1;
            let is_wanted = section.accepted.count > 0 || self.has_asked;
            let tip = is_wanted.then(|| host.spaces.awake(section.ns)).flatten();
            let tip = tip.filter(|tip| tip.log.size() + 1 == section.end());
            heads.extend(tip.map(|tip| (items - 1, tip.log.head(section.time))));
        }
        (!heads.is_empty()).then(|| Stated { statement, signers: signers(), tree: tree.clone(), heads })
    }

    /// The batch at `index` has been applied.
    pub fn applied(&mut self, index: Index, stated: Option<Stated>, host: &mut Host) {
        if let Some(stated) = stated {
            self.latest.extend(stated.heads.iter().map(|(_, head)| (head.ns, index)));
            self.waiting.insert(index, (host.now.elapsed + CERTIFICATE_WAIT, stated));
        }
        self.take_sent(index, host);
    }

    /// Takes certificates from the leader, when this member has applied so far.
    pub fn sent(&mut self, certificates: Vec<Arc<Certificate>>, applied: Index, host: &mut Host) {
        self.sent.extend(certificates.into_iter().map(|one| (one.statement.index, one)));
        self.take_sent(applied, host);
        while self.sent.len() > MAX_EARLY {
            self.sent.pop_first();
        }
    }

    fn take_sent(&mut self, applied: Index, host: &mut Host) {
        while let Some(first) = self.sent.first_entry().filter(|first| *first.key() <= applied) {
            let certificate = first.remove();
            self.certified(certificate, false, host);
        }
    }

    /// Takes the certificate of an applied batch, whose signatures this member has checked or not.
    pub fn certified(&mut self, certificate: Arc<Certificate>, is_checked: bool, host: &mut Host) {
        let statement = certificate.statement;
        if let Entry::Occupied(waiting) = self.waiting.entry(statement.index)
            && waiting.get().1.statement == statement
        {
            let ((_, stated), unchecked) =
                (waiting.remove(), (!is_checked).then(|| host.directory.network()));
            self.settle(&stated);
            host.storage.keep_heads(
                Signed { stated, certificate, unchecked, is_journalled: false },
                host.view.version,
                host.now.elapsed,
            );
        }
    }

    /// The batch waits no longer. Returns whether it has some namespace's latest head.
    fn settle(&mut self, stated: &Stated) -> bool {
        let before = self.latest.len();
        for (_, head) in &stated.heads {
            if self.latest.get(&head.ns) == Some(&stated.statement.index) {
                self.latest.remove(&head.ns);
            }
        }
        let had_latest = self.latest.len() < before;
        if self.latest.is_empty() {
            self.latest = HashMap::default();
        }
        had_latest
    }

    /// A catch-up has passed over the batches up to `time`.
    pub fn caught_up(&mut self, time: Time, now: Duration) {
        self.has_skipped = self.has_asked && rule("core.laggards_fetch_stored_heads");
        self.missed(time, now);
    }

    /// The index may hold entries, stamped up to `time`, for which no certificate will come.
    pub fn missed(&mut self, time: Time, now: Duration) {
        // A log that has stamped nothing has no entries.
        if time == Time(0) || !rule("core.missed_heads_are_restated") {
            return;
        }
        let (at, pause) = (now + SEARCH_AFTER, SEARCH_AGAIN.0);
        let search = self.search.get_or_insert(Search {
            at,
            token: None,
            from: None,
            epoch: 0,
            until: time,
            must_repeat: false,
            pause,
        });
        (search.at, search.until, search.pause) = (search.at.min(at), search.until.max(time), pause);
        search.must_repeat |= search.from.is_some();
    }

    /// Gives up the certificates that are overdue, and goes on with the search if there is a leader to ask. Returns
    /// when to be driven again.
    pub fn drive(&mut self, committee: Prefix, may_ask: bool, host: &mut Host) -> Option<Duration> {
        let now = host.now.elapsed;
        while let Some(first) = self.waiting.first_entry().filter(|first| first.get().0 <= now) {
            let (_, stated) = first.remove();
            if self.settle(&stated) {
                mark("core.head_never_certified");
                self.missed(stated.heads[0].1.time, now);
            }
        }
        let due = self.waiting.first_key_value().map(|(_, (due, _))| *due);
        let Some(search) = self.search.as_mut().filter(|search| may_ask && search.token.is_none()) else {
            return due;
        };
        if search.at <= now && search.from.is_none() {
            (search.from, search.epoch) = (Some(*committee.ids().start()), host.storage.hurry());
        }
        if host.storage.indexed < search.epoch {
            search.at = search.at.max(now + ASK_EVERY);
        }
        let Some(from) = search.from.filter(|_| search.at <= now) else {
            return due.into_iter().chain([search.at]).min();
        };
        let token = *search.token.insert(host.out.token());
        host.out.job(Work::Uncovered { committee, token, from, until: search.until });
        due
    }

    /// Takes a step of the search. Returns whether the leader is to be asked for `found`.
    pub fn searched(&mut self, token: u64, found: &[NsId], next: Option<NsId>, now: Duration) -> bool {
        let Some(search) = self.search.as_mut().filter(|search| search.token == Some(token)) else {
            return false;
        };
        let is_found = !found.is_empty();
        (search.token, search.from, search.at) = (None, next, if is_found { now + ASK_EVERY } else { now });
        search.must_repeat |= is_found;
        self.has_asked |= is_found;
        if next.is_none() && std::mem::take(&mut search.must_repeat) {
            search.at = now + search.pause;
            search.pause = (2 * search.pause).min(SEARCH_AGAIN.1);
        } else if next.is_none() {
            (self.search, self.has_asked, self.has_skipped) = (None, false, false);
        }
        is_found
    }
}
