//! One budget for all that a node holds for its clients: replies, pages, their JSON, and requests that have come in part.
//!
//! The levels below rise with how much a use matters, so each finds room when those before it have none. A page that
//! finds no room is not kept, and is asked for again. Work on a page waits for its room. Anything else is charged
//! whatever the level, and past the last level the clients that have held the most for longest are dropped.
//! `journal/readers-memory.md` has the reasons.

use crate::places::{Place, Places, Size};
use crate::standing::Standing;
use bytes::Bytes;
use foldhash::HashMap;
use keelway_format::limits::PAGE_BYTES;
use parking_lot::Mutex;
use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, AtomicIsize, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// Past this, clients that have stalled are dropped.
const CALM_BYTES: usize = 128 << 20;
/// Up to here, a client may hold any number of pages.
const SPARE_BYTES: usize = 160 << 20;
/// Up to here it may hold one, unless it was slow to take its last.
const ONE_PAGE_BYTES: usize = 256 << 20;
/// Up to here, any number of policies may be replayed.
const HISTORY_BYTES: usize = 352 << 20;
/// Up to here a client may hold its [share](Budget::share).
const SHARES_BYTES: usize = 384 << 20;
/// Up to here, pages that are held may be opened and turned into JSON. So those who wait for that never fill it.
const WORK_BYTES: usize = 448 << 20;
/// Past this, clients are dropped until the level of shares is reached.
const ALL_BYTES: usize = 512 << 20;
/// An address is modest while its connections hold no more than this.
const MODEST_BYTES: usize = 24 << 20;
/// Whatever others hold, modest addresses may hold this much in all to take a page, and twice as much to work on one.
const KEPT_FOR_MODEST_BYTES: usize = 24 << 20;
/// Large posted writes may hold this much while they wait for their outcomes.
const POSTED: Size = Size { bytes: 152 << 20, spare_bytes: 24 << 20 };
/// No share is smaller, and none is larger than a large message.
pub const LEAST_SHARE_BYTES: usize = 16 << 10;

/// A client is slow if it took longer than this over its last large message.
const SLOW: Duration = Duration::from_secs(1);
const LARGE_BYTES: usize = 256 << 10;
/// A client has stalled if it holds something, and its socket has not moved `PROGRESS_BYTES` for this long.
const STALL: Duration = Duration::from_secs(5);
const PROGRESS_BYTES: usize = 128 << 10;
const SEARCH_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Budget {
    bytes: AtomicUsize,
    /// What the clients that were dropped have yet to free.
    leaving_bytes: AtomicUsize,
    /// How many accounts hold anything.
    holders: AtomicUsize,
    /// What the modest addresses hold.
    modest_bytes: AtomicIsize,
    posts: Posts,
    pub standing: Standing,
    /// What each address holds.
    addresses: Mutex<HashMap<IpAddr, Weak<AtomicUsize>>>,
    opened: AtomicU64,
    accounts: Mutex<HashMap<u64, Weak<Account>>>,
    /// Those who wait for room take this lock in turn.
    line: tokio::sync::Mutex<()>,
    freed: Notify,
    shortage: Notify,
    crowded: Notify,
}

struct Posts(Arc<Places>);

impl Default for Posts {
    fn default() -> Self {
        Self(Places::new(POSTED))
    }
}

/// What one connection holds.
pub struct Account {
    budget: Arc<Budget>,
    number: u64,
    sessions: AtomicU64,
    has_forged: AtomicBool,
    /// What all the connections from its address hold.
    address_bytes: Arc<AtomicUsize>,
    held: Mutex<Held>,
    dropped: CancellationToken,
}

#[derive(Clone, Copy)]
struct Held {
    own_bytes: usize,
    /// The live pages that it keeps alive. The budget counts each once, as a [`Common`].
    shared_bytes: usize,
    /// When it last held nothing or made progress, and what its socket has moved since.
    since: Instant,
    moved_bytes: usize,
    is_slow: bool,
    /// How many [`Waiting`]s it has, and since when it has had any.
    waits: u32,
    waits_since: Instant,
    is_dropped: bool,
}

/// A charge to one account, which lasts as long as this value.
pub struct Hold {
    account: Arc<Account>,
    own_bytes: usize,
    shared_bytes: usize,
    since: Instant,
}

/// A charge for something that no one client's pace decides, which lasts as long as this value.
pub struct Common(Arc<Budget>, usize);

/// While this value lasts, an account waits for the node. That time does not count toward a stall.
pub struct Waiting(Arc<Account>);

/// A posted write's place. It waits for the node, so it does not stall.
pub struct Posted(Waiting, Option<Place>);

impl Held {
    fn bytes(&self) -> usize {
        self.own_bytes + self.shared_bytes
    }

    fn leaving_bytes(&self) -> usize {
        if self.is_dropped { self.bytes() } else { 0 }
    }

    fn age(&self, now: Instant) -> Duration {
        (if self.waits > 0 { self.waits_since } else { now }) - self.since
    }
}

impl Budget {
    pub fn open_account_at(self: &Arc<Self>, address: IpAddr) -> Arc<Account> {
        let address_bytes = crate::weak::entry(&mut self.addresses.lock(), address);
        self.open(address_bytes)
    }

    #[cfg(test)]
    pub fn open_account(self: &Arc<Self>) -> Arc<Account> {
        self.open_account_at(std::net::Ipv4Addr::LOCALHOST.into())
    }

    fn open(self: &Arc<Self>, address_bytes: Arc<AtomicUsize>) -> Arc<Account> {
        let (budget, number) = (self.clone(), self.opened.fetch_add(1, Relaxed));
        let held = Held {
            own_bytes: 0,
            shared_bytes: 0,
            since: Instant::now(),
            moved_bytes: 0,
            is_slow: false,
            waits: 0,
            waits_since: Instant::now(),
            is_dropped: false,
        };
        let (held, dropped) = (Mutex::new(held), CancellationToken::new());
        let (sessions, has_forged) = Default::default();
        let account =
            Arc::new(Account { budget, number, sessions, has_forged, address_bytes, held, dropped });
        self.accounts.lock().insert(number, Arc::downgrade(&account));
        account
    }

    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    /// Whether clients have begun to pay for each other.
    pub fn is_short(&self) -> bool {
        self.bytes() > CALM_BYTES
    }

    /// Whether more than the whole budget is held, as it can be until the clients that were dropped have gone.
    pub fn is_overdrawn(&self) -> bool {
        self.bytes() > ALL_BYTES
    }

    /// What every client may hold, even while room is short: an even part of the room that is kept for this.
    pub fn share(&self) -> usize {
        let even = (SHARES_BYTES - ONE_PAGE_BYTES) / self.holders.load(Relaxed).max(1);
        even.clamp(LEAST_SHARE_BYTES, LARGE_BYTES)
    }

    pub fn common(self: &Arc<Self>, bytes: usize) -> Common {
        self.bytes.fetch_add(bytes, Relaxed);
        Common(self.clone(), bytes)
    }

    /// The charge for an answer to another node's client, if there is room. `is_behind` says that others wait before it.
    pub fn for_peer(self: &Arc<Self>, bytes: usize, is_behind: bool) -> Option<Common> {
        let level = match (is_behind, bytes <= LEAST_SHARE_BYTES) {
            (false, true) => usize::MAX,
            (false, false) => SHARES_BYTES,
            (true, true) => WORK_BYTES,
            (true, false) => ONE_PAGE_BYTES,
        };
        (self.bytes() + bytes <= level).then(|| self.common(bytes))
    }

    /// Resolves the next time that somebody finds no room.
    pub async fn shortage(&self) {
        self.shortage.notified().await;
    }

    fn staying_bytes(&self) -> usize {
        self.bytes().saturating_sub(self.leaving_bytes.load(Relaxed))
    }

    fn release(&self, bytes: usize) {
        self.bytes.fetch_sub(bytes, Relaxed);
        self.freed.notify_one();
    }

    /// Runs for as long as the node does.
    pub async fn drop_stalled_clients(self: Arc<Self>) {
        loop {
            while self.bytes() <= CALM_BYTES {
                self.crowded.notified().await;
            }
            let now = Instant::now();
            self.shed(CALM_BYTES, |held| held.age(now) >= STALL && held.bytes() > LEAST_SHARE_BYTES);
            tokio::time::sleep(SEARCH_EVERY).await;
        }
    }

    /// Drops clients until the rest hold no more than `level`, first those who have held the most for longest.
    fn shed(&self, level: usize, may_go: impl Fn(&Held) -> bool) {
        let (accounts, now) =
            (Vec::from_iter(self.accounts.lock().values().filter_map(Weak::upgrade)), Instant::now());
        let mut burdens = Vec::from_iter(accounts.iter().filter_map(|account| {
            let held = Some(*account.held.lock())
                .filter(|held| held.bytes() > 0 && !held.is_dropped && may_go(held))?;
            Some((held.bytes() as u128 * (held.age(now).as_millis() + 1), held.bytes(), account))
        }));
        burdens.sort_unstable_by_key(|(burden, ..)| *burden);
        let mut excess = self.staying_bytes().saturating_sub(level);
        while let Some((_, bytes, account)) = burdens.pop_if(|_| excess > 0) {
            excess = excess.saturating_sub(bytes);
            account.drop_client();
        }
    }
}

impl Account {
    pub fn budget(&self) -> &Arc<Budget> {
        &self.budget
    }

    /// Another account of the same client, which is dropped apart from this one.
    pub fn beside(&self) -> Arc<Self> {
        self.budget.open(self.address_bytes.clone())
    }

    /// It is the same for all the connections from one address, while any of them is open.
    pub fn address(&self) -> usize {
        Arc::as_ptr(&self.address_bytes).addr()
    }

    /// Has its connection end, and free all that it holds.
    pub fn drop_client(&self) {
        self.change(|held| held.is_dropped = true);
        self.dropped.cancel();
    }

    pub fn note_forgery(&self) {
        self.has_forged.store(true, Relaxed);
    }

    pub fn has_forged(&self) -> bool {
        self.has_forged.load(Relaxed)
    }

    pub fn wait(self: &Arc<Self>) -> Waiting {
        self.change(|held| {
            if held.waits == 0 {
                held.waits_since = Instant::now();
            }
            held.waits += 1;
        });
        Waiting(self.clone())
    }

    /// A place for the posted write that is all this account holds. Each address's posts of one `kind` are a flow.
    pub async fn post(self: &Arc<Self>, kind: impl std::hash::Hash) -> Option<Posted> {
        let (bytes, flow) = (self.held.lock().bytes(), (kind, self.address()));
        let place = match bytes > LEAST_SHARE_BYTES {
            true => {
                Some(self.dropped.run_until_cancelled(self.budget.posts.0.take(flow, bytes, SLOW)).await??)
            }
            false => None,
        };
        Some(Posted(self.wait(), place))
    }

    /// Whether these bytes leave its address modest, and all such addresses within `kept_bytes`.
    fn is_modest(&self, bytes: usize, kept_bytes: usize) -> bool {
        self.address_bytes.load(Relaxed) + bytes <= MODEST_BYTES
            && bytes.saturating_add_signed(self.budget.modest_bytes.load(Relaxed)) <= kept_bytes
            && self.budget.bytes() + bytes <= ALL_BYTES
    }

    /// The connection's number, and how many sessions it has had before this one.
    pub fn next_session(&self) -> (u64, u64) {
        (self.number, self.sessions.fetch_add(1, Relaxed))
    }

    /// Resolves if the client is dropped for what it holds. Its connection must then free all of that.
    pub async fn dropped(&self) {
        self.dropped.cancelled().await;
    }

    /// Whether there is room for a page of this size.
    pub fn may_take(&self, bytes: usize) -> bool {
        let held = *self.held.lock();
        let (wanted, is_light) = (held.bytes() + bytes, held.bytes() <= LEAST_SHARE_BYTES);
        let level = match () {
            () if is_light && bytes <= LEAST_SHARE_BYTES => return true,
            () if wanted <= self.budget.share() => SHARES_BYTES,
            () if is_light && !held.is_slow => ONE_PAGE_BYTES,
            () => SPARE_BYTES,
        };
        let fits = self.budget.bytes() + bytes <= level
            || (is_light && self.is_modest(bytes, KEPT_FOR_MODEST_BYTES));
        if !fits {
            self.budget.shortage.notify_waiters();
        }
        fits
    }

    /// Whether it may keep pages that it cannot use yet. It may not if they could take the room of the page that it lacks.
    pub fn may_keep(&self, bytes: usize) -> bool {
        self.budget.bytes() + bytes + PAGE_BYTES <= SPARE_BYTES
    }

    /// The size of page of which a client can hold several at once, even while room is short.
    pub fn small_page_bytes(&self) -> usize {
        (self.budget.share() / 4).max(LEAST_SHARE_BYTES / 2)
    }

    pub fn hold(self: &Arc<Self>, bytes: usize) -> Hold {
        self.hold_shared(bytes, 0)
    }

    /// Waits in line for room to work on pages that are held. It must be polled until it ends or is dropped.
    pub async fn hold_in_turn(self: &Arc<Self>, bytes: usize) -> Hold {
        if self.is_modest(bytes, 2 * KEPT_FOR_MODEST_BYTES) {
            return self.hold(bytes);
        }
        let (_waiting, budget) = (self.wait(), &self.budget);
        let _turn = budget.line.lock().await;
        // The largest work must not wait for more room than is kept for work.
        while budget.bytes() + bytes.min(WORK_BYTES - SHARES_BYTES) > WORK_BYTES {
            budget.shortage.notify_waiters();
            budget.freed.notified().await;
        }
        self.hold(bytes)
    }

    /// The same bytes, charged for as long as any part of them is kept.
    pub fn track(self: &Arc<Self>, bytes: Bytes) -> Bytes {
        let hold = self.hold(bytes.len());
        keeping(bytes, hold)
    }

    /// The client's socket has taken or brought this much.
    pub fn note_moved(&self, bytes: usize) {
        self.change(|held| {
            held.moved_bytes += bytes;
            if held.moved_bytes >= PROGRESS_BYTES {
                (held.since, held.moved_bytes) = (Instant::now(), 0);
            }
        });
    }

    /// Also notes that this client keeps `shared_bytes` alive, which are charged as a [`Common`].
    pub fn hold_shared(self: &Arc<Self>, own_bytes: usize, shared_bytes: usize) -> Hold {
        let since = Instant::now();
        self.change(|held| {
            if held.bytes() == 0 {
                (held.since, held.moved_bytes) = (since, 0);
            }
            held.own_bytes += own_bytes;
            held.shared_bytes += shared_bytes;
        });
        self.budget.bytes.fetch_add(own_bytes, Relaxed);
        if self.budget.bytes() > CALM_BYTES {
            self.budget.crowded.notify_one();
        }
        if self.budget.staying_bytes() > ALL_BYTES {
            self.budget.shed(SHARES_BYTES, |_| true);
        }
        Hold { account: self.clone(), own_bytes, shared_bytes, since }
    }

    fn change(&self, change: impl FnOnce(&mut Held)) {
        let mut held = self.held.lock();
        let before = *held;
        change(&mut held);
        let adjust = |total: &AtomicUsize, part: fn(&Held) -> usize| {
            if part(&held) != part(&before) {
                total.fetch_add(part(&held).wrapping_sub(part(&before)), Relaxed);
            }
        };
        adjust(&self.budget.holders, |held| usize::from(held.bytes() > 0));
        adjust(&self.budget.leaving_bytes, Held::leaving_bytes);
        if held.bytes() != before.bytes() {
            let more = held.bytes().wrapping_sub(before.bytes());
            let had = self.address_bytes.fetch_add(more, Relaxed);
            let modest = |bytes: usize| if bytes <= MODEST_BYTES { bytes as isize } else { 0 };
            self.budget.modest_bytes.fetch_add(modest(had.wrapping_add(more)) - modest(had), Relaxed);
        }
    }
}

/// The same bytes, which keep `charge` alive for as long as any part of them is.
pub fn keeping(bytes: Bytes, charge: impl Send + 'static) -> Bytes {
    struct Kept<T>(Bytes, T);
    impl<T> AsRef<[u8]> for Kept<T> {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }
    Bytes::from_owner(Kept(bytes, charge))
}

impl Common {
    /// Whether a larger charge would leave room for the clients' shares.
    pub fn may_grow(&self, bytes: usize) -> bool {
        self.0.bytes() + bytes <= HISTORY_BYTES
    }

    pub fn grow(&mut self, bytes: usize) {
        self.0.bytes.fetch_add(bytes, Relaxed);
        self.1 += bytes;
    }
}

impl Hold {
    /// Ends a charge whose length says nothing of the client's pace.
    pub fn release(mut self) {
        let bytes = std::mem::take(&mut self.own_bytes);
        self.account.change(|held| held.own_bytes -= bytes);
        self.account.budget.release(bytes);
    }

    /// Raises the charge to this much, if it is less.
    pub fn grow_to(&mut self, bytes: usize) {
        if bytes > self.own_bytes {
            self.own_bytes += std::mem::take(&mut self.account.hold(bytes - self.own_bytes).own_bytes);
        }
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        self.0.change(|held| {
            if held.waits == 1 {
                let now = Instant::now();
                held.since = now - held.age(now);
            }
            held.waits -= 1;
        });
    }
}

impl Posted {
    /// Resolves if the write must give up its room.
    pub async fn dropped(&self) {
        let Self(Waiting(account), place) = self;
        match place {
            Some(place) => _ = place.displaced.run_until_cancelled(account.dropped()).await,
            None => account.dropped().await,
        }
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.budget.accounts.lock().remove(&self.number);
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        self.account.change(|held| {
            held.own_bytes -= self.own_bytes;
            held.shared_bytes -= self.shared_bytes;
            if self.own_bytes + self.shared_bytes >= LARGE_BYTES {
                held.is_slow = self.since.elapsed() > SLOW;
            }
        });
        self.account.budget.release(self.own_bytes);
    }
}

impl Drop for Common {
    fn drop(&mut self) {
        self.0.release(self.1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;
    use tokio::time::{advance, sleep};

    const PAGE: usize = 1 << 20;

    /// New clients take one page each, for as long as they may.
    fn crowd(budget: &Arc<Budget>) -> Vec<Hold> {
        let accounts = std::iter::repeat_with(|| budget.open_account());
        accounts.take_while(|account| account.may_take(PAGE)).map(|account| account.hold(PAGE)).collect()
    }

    fn dropped(holds: &[Hold]) -> Vec<usize> {
        (0..holds.len()).filter(|at| holds[*at].account.dropped.is_cancelled()).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn those_who_hold_the_most_go_first_and_no_byte_is_released_twice() {
        let budget = Arc::<Budget>::default();
        let holds = [100, 1, 300, 90, 95].map(|mib: usize| budget.open_account().hold(mib << 20));
        assert_eq!((dropped(&holds), budget.staying_bytes()), (vec![2], 286 << 20));
        drop(holds);
        assert_eq!((budget.bytes(), budget.holders.load(Relaxed)), (0, 0));
    }

    #[tokio::test(start_paused = true)]
    async fn many_who_have_stalled_go_before_a_newcomer_who_holds_more() {
        let budget = Arc::<Budget>::default();
        let stalled = Vec::from_iter((0..500).map(|_| budget.open_account().hold(PAGE)));
        advance(SLOW).await;
        assert_eq!(dropped(&[budget.open_account().hold(13 << 20)]), [0; 0]);
        assert_eq!(dropped(&stalled).len(), 129);
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_leaves_room_for_small_pages_and_only_those_who_stall_lose_theirs() {
        let budget = Arc::<Budget>::default();
        let (holds, newcomer) = (crowd(&budget), budget.open_account());
        assert_eq!(budget.bytes(), ONE_PAGE_BYTES);
        assert!(newcomer.may_take(newcomer.small_page_bytes()));
        assert!(!newcomer.may_take(PAGE));
        tokio::spawn(budget.clone().drop_stalled_clients());
        sleep(STALL / 2).await;
        holds[10..].iter().for_each(|hold| hold.account.note_moved(PROGRESS_BYTES));
        sleep(STALL / 2 + 2 * SEARCH_EVERY).await;
        assert_eq!(dropped(&holds), Vec::from_iter(0..10));
    }

    #[tokio::test(start_paused = true)]
    #[ignore = "open: slow-crowd-holds-its-addresses-room"]
    async fn a_slow_crowd_leaves_its_own_address_room_for_a_large_page() {
        let budget = Arc::<Budget>::default();
        let (holds, newcomer) = (crowd(&budget), budget.open_account());
        tokio::spawn(budget.clone().drop_stalled_clients());
        for _ in 1..PAGE / PROGRESS_BYTES {
            sleep(STALL - SLOW).await;
            holds.iter().for_each(|hold| hold.account.note_moved(PROGRESS_BYTES));
        }
        assert!(newcomer.may_take(PAGE) && dropped(&holds).is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn early_pages_never_take_the_room_of_the_pages_before_them() {
        let budget = Arc::<Budget>::default();
        let accounts = std::iter::repeat_with(|| budget.open_account());
        let early = Vec::from_iter(accounts.take_while(|one| one.may_keep(PAGE)).map(|one| one.hold(PAGE)));
        assert!(early.len() > 100 && early.iter().all(|hold| hold.account.may_take(PAGE)));
    }

    #[tokio::test(start_paused = true)]
    async fn the_room_that_a_slow_client_frees_goes_to_another() {
        let budget = Arc::<Budget>::default();
        let mut holds = crowd(&budget);
        advance(2 * SLOW).await;
        let slow = holds.pop().unwrap().account.clone();
        assert!(!slow.may_take(PAGE) && budget.open_account().may_take(PAGE));
    }

    #[tokio::test(start_paused = true)]
    async fn work_waits_for_room_and_is_not_dropped_for_waiting() {
        let budget = Arc::<Budget>::default();
        let (page, others) = (budget.open_account().hold(MODEST_BYTES), budget.common(WORK_BYTES));
        tokio::spawn(budget.clone().drop_stalled_clients());
        let mut work = Box::pin(page.account.hold_in_turn(PAGE));
        assert!(tokio::time::timeout(2 * STALL, &mut work).await.is_err());
        drop(others);
        assert_eq!(dropped(&[work.now_or_never().unwrap()]), [0; 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn nobody_else_is_dropped_while_those_who_were_free_what_they_share() {
        let budget = Arc::<Budget>::default();
        let (_pages, stalled) = (budget.common(600 << 20), budget.open_account().hold_shared(0, 600 << 20));
        assert_eq!(dropped(&[stalled.account.hold(1), budget.open_account().hold(1)]), [0]);
    }

    #[tokio::test]
    async fn bytes_count_whole_until_their_last_part_is_gone() {
        let budget = Arc::<Budget>::default();
        let part = budget.open_account().track(vec![0; 1000].into()).slice(999..);
        assert_eq!(budget.bytes(), 1000);
        drop(part);
        assert_eq!(budget.bytes(), 0);
    }

    #[tokio::test]
    async fn a_crowd_leaves_another_address_room_for_a_large_page_and_its_json() {
        let budget = Arc::<Budget>::default();
        let (pages, other) = (crowd(&budget), budget.open_account_at([10, 0, 0, 1].into()));
        let _json = pages[0].account.hold(WORK_BYTES - ONE_PAGE_BYTES);
        let mut first_in_line = Box::pin(pages[1].account.hold_in_turn(PAGE));
        assert!((&mut first_in_line).now_or_never().is_none() && other.may_take(PAGE));
        let _page = other.hold(PAGE);
        assert!(!other.may_take(PAGE) && other.hold_in_turn(10 * PAGE).now_or_never().is_some());
    }

    #[tokio::test]
    async fn many_addresses_take_only_what_is_kept_for_the_modest() {
        let budget = Arc::<Budget>::default();
        let (_crowd, others) =
            (crowd(&budget), (0..=255).map(|at| budget.open_account_at([10, 0, 0, at].into())));
        let pages = Vec::from_iter(others.filter(|one| one.may_take(PAGE)).map(|one| one.hold(PAGE)));
        assert_eq!(pages.len() * PAGE, KEPT_FOR_MODEST_BYTES);
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_of_posts_leaves_places_for_small_ones_other_addresses_and_other_namespaces() {
        let budget = Arc::<Budget>::default();
        let post = async |account: Arc<Account>, ns, bytes| (account.hold(bytes), account.post(ns).await);
        let crowd = (0..POSTED.bytes / PAGE).map(|_| post(budget.open_account(), "dead", PAGE));
        let _crowd = futures::future::join_all(crowd).await;
        assert!(post(budget.open_account(), "dead", PAGE).await.1.is_none());
        assert!(post(budget.open_account(), "dead", LEAST_SHARE_BYTES).await.1.is_some());
        let other = post(budget.open_account_at([10, 0, 0, 1].into()), "dead", PAGE).await;
        assert!(other.1.is_some() && post(budget.open_account(), "sound", PAGE).await.1.is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn a_wait_puts_off_a_stall_and_does_not_excuse_it() {
        let budget = Arc::<Budget>::default();
        let holds = [budget.open_account().hold(SPARE_BYTES)];
        tokio::spawn(budget.clone().drop_stalled_clients());
        sleep(STALL / 2).await;
        let waiting = holds[0].account.wait();
        sleep(3 * STALL).await;
        assert_eq!(dropped(&holds), [0; 0]);
        drop(waiting);
        sleep(STALL / 2 + 2 * SEARCH_EVERY).await;
        assert_eq!(dropped(&holds), [0]);
    }
}
