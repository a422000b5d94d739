//! Tickets, quotas and blocks. An app is the key that signed a namespace's first entry.
//!
//! Where the network has tickets, every member counts what each app has put on its own disk. A limit is for each node,
//! and a leader keeps every member within it by [loans](super::loans). The counts go to disk with the entries that they count.
//!
//! A leader puts an app's tickets in the first batch of its term that concerns the app, and again when they change.
//! A member that skips batches by catching up copies its source's tickets.

use super::allowances::Allowances;
use super::loans::{Borrower, Lender, Shortfall};
use super::rates::{Numbered, Rates, Writer};
use super::recall::Recalls;
use super::renewals::Renewals;
use super::tickets::{Standing, Traffic};
use super::trims::SmallTrims;
use crate::Now;
use crate::messages::loans::{LoanAnswer, LoanRequest, Use};
use crate::messages::notes::{Spent, TicketCursor};
use crate::messages::peer::Got;
use crate::messages::record::Row;
use crate::spaces::Tip;
use crate::storage::Storage;
use foldhash::HashMap;
use keelway_format::{
    Action, Change, Decline, Member, NotYet, NsId, PublicKey, Seq, Ticket, Time, Usage, Write, WriteId,
};
use keelway_log::{Limits, Log, Policy, guard};
use keelway_marks::{mark, rule};
use keelway_roster::Roster;
use keelway_store::{Growth, ID_BYTES, Refund, Remains, Removal};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// A loan takes one round trip to the members.
const LOAN_RETRY_MS: u32 = 5;
const RENEWAL_RETRY_MS: u32 = 40;

/// An app, and what one of its tickets allows.
type Limit = (PublicKey, Use);

/// For each app, the version of its tickets that a leader has put in a batch.
pub(crate) type Told = HashMap<PublicKey, u64>;

#[derive(Default)]
struct App {
    key: PublicKey,
    standing: Standing,
    is_unsaved: bool,
    /// Its key in [`Apps::versions`], or 0 if it has no ticket.
    version: u64,
    small_trims: SmallTrims,
}

/// One app on one node, for its operator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AppStatus {
    pub app: PublicKey,
    /// Created on this node, or copied to it. Only a move away lowers this count.
    pub namespaces: u64,
    /// Less what trims, retention, deletions and moves have freed.
    pub bytes: u64,
    /// See [`Usage`].
    pub written_bytes: u64,
    pub read_bytes: u64,
    /// From the ticket that allows the most bytes.
    pub max_namespaces: Option<u64>,
    pub max_bytes: Option<u64>,
    pub operator: Option<PublicKey>,
    pub blocked: bool,
}

#[derive(Default)]
pub struct Apps {
    /// The roster, which needs no ticket.
    network: NsId,
    has_tickets: bool,
    /// [`crate::Tuning::policy_items`].
    policy_items: u64,
    apps: Vec<App>,
    places: HashMap<PublicKey, usize>,
    /// The place that was looked up last. Writes come in runs, so most need no look-up.
    last: usize,
    unsaved: Vec<usize>,
    /// Whether the cleaner may have left refunds, and the epoch from which the index lacks those that are counted.
    has_refunds: bool,
    refunded_at: u64,
    process: [u8; 16],
    /// The places of the apps that have tickets, in the order of their last changes.
    versions: BTreeMap<u64, usize>,
    /// The tickets shown for apps that have none here. Anybody can show one, so they limit nothing until the app
    /// itself signs a creation.
    offered: HashMap<PublicKey, Standing>,
    /// How far this node has copied each other node's tickets.
    pub copied: HashMap<PublicKey, TicketCursor>,
    arriving: HashMap<NsId, Arriving>,
    pub(super) recalls: Recalls,
    pub(super) renewals: Renewals,
    lender: Lender,
    borrower: Borrower,
    rates: Rates,
    pub allowances: Allowances,
}

/// The parts so far of a copy of trimmed entries.
#[derive(Default)]
struct Arriving {
    app: Option<PublicKey>,
    /// The lengths of its policy entries.
    kept: BTreeMap<Seq, u64>,
}

/// A write as the next entry of `log`, if its key has limits there.
fn limited<'a>(log: &'a Log, write: &'a Write) -> Option<(Numbered<'a>, &'a Limits)> {
    let policy = log.policy()?;
    Some(((write, policy.era(), log.size() + 1), policy.limits_on(write)?))
}

/// The app that a write would create a namespace for.
fn creator(write: &Write) -> Option<PublicKey> {
    matches!(write.body.action, Action::Create(_)).then(|| Some(write.signatures().next()?.0))?
}

/// The roster's policy takes the founding nodes for guests of the steward who signed its first entry, also once
/// that key is a mere operator's. And any inviter can make a guest of a key whose grant has fallen.
fn revokes_another(log: &Log, write: &Write, roster: &Roster) -> bool {
    let Some(Change::Revoke { keys, .. }) = guard(&write.body.action) else { return false };
    !log.policy().is_some_and(|policy| policy.is_governed_by(write))
        && roster.names_another(keys, write.author())
        && rule("core.operators_revoke_their_own")
}

impl Apps {
    /// Whether this is a creation by an app that the operator has blocked.
    pub fn blocks_creation(&self, write: &Write) -> bool {
        creator(write).and_then(|app| self.places.get(&app)).is_some_and(|at| self.apps[*at].standing.blocked)
    }

    /// If this is a creation, the tickets that must go before it.
    pub fn tickets_for(&self, write: &Write) -> Vec<Ticket> {
        creator(write).filter(|_| self.has_tickets()).map_or(Vec::new(), |key| self.tickets_of(key))
    }

    /// All that this node holds for the app, or has been shown.
    pub(super) fn tickets_of(&self, key: PublicKey) -> Vec<Ticket> {
        let held = self.places.get(&key).map(|at| &self.apps[*at].standing);
        held.into_iter().chain(self.offered.get(&key)).flat_map(|one| &one.tickets).copied().collect()
    }
}

impl Apps {
    pub fn new(
        network: NsId,
        has_tickets: bool,
        policy_items: u64,
        saved: Vec<(PublicKey, Standing)>,
        process: [u8; 16],
    ) -> Self {
        let places = saved.iter().enumerate().map(|(at, (key, _))| (*key, at)).collect();
        let apps = saved.into_iter().map(|(key, standing)| App { key, standing, ..App::default() }).collect();
        let rates = Rates::new(u128::from_le_bytes(process) as u64);
        let mut new =
            Self { network, has_tickets, policy_items, apps, places, process, rates, ..Self::default() };
        (0..new.apps.len()).for_each(|at| new.note_tickets(at));
        new
    }

    fn note_tickets(&mut self, at: usize) {
        let (app, next) = (&mut self.apps[at], self.versions.keys().next_back().map_or(1, |last| last + 1));
        if !app.standing.tickets.is_empty() {
            self.versions.remove(&std::mem::replace(&mut app.version, next));
            self.versions.insert(next, at);
        }
    }

    fn find(&mut self, key: PublicKey) -> Option<&mut App> {
        if self.apps.get(self.last)?.key != key {
            self.last = *self.places.get(&key)?;
        }
        self.apps.get_mut(self.last)
    }

    fn change(&mut self, key: PublicKey) -> &mut Standing {
        if self.find(key).is_none() {
            self.last = self.apps.len();
            self.places.insert(key, self.last);
            self.apps.push(App { key, ..App::default() });
        }
        let app = &mut self.apps[self.last];
        if !std::mem::replace(&mut app.is_unsaved, true) {
            self.unsaved.push(self.last);
        }
        &mut app.standing
    }

    pub fn has_tickets(&self) -> bool {
        self.has_tickets
    }

    /// If this is a creation, takes up the tickets that were shown for its signer. The largest becomes its first.
    pub(crate) fn adopt_tickets(&mut self, write: &Write) {
        creator(write).into_iter().for_each(|key| self.adopt(key));
    }

    fn adopt(&mut self, key: PublicKey) {
        let Some(mut offered) = self.offered.remove(&key) else { return };
        offered.tickets.sort_by_key(|ticket| std::cmp::Reverse(ticket.max_bytes));
        for ticket in offered.tickets {
            if self.is_news(&ticket) {
                self.hold(ticket);
            }
        }
    }

    /// As [`Apps::keep`], for a ticket that a client has shown. One that is news is passed on.
    pub(crate) fn offer(&mut self, ticket: Ticket, storage: &mut Storage) -> bool {
        let was_shown = self.offered.get(&ticket.app).is_some_and(|offered| !offered.is_news(&ticket));
        if was_shown || !self.is_news(&ticket) {
            return true;
        } else if !ticket.claim(self.network).holds() {
            return false;
        }
        if self.is_renewal(&ticket) || !rule("core.apps_adopt_their_tickets") {
            self.hold(ticket);
            storage.touch();
        } else {
            self.offered.entry(ticket.app).or_default().keep(ticket);
        }
        self.renewals.start(ticket);
        true
    }

    /// Whether it is news of an app that has a ticket here.
    pub(super) fn is_renewal(&mut self, ticket: &Ticket) -> bool {
        self.find(ticket.app).is_some_and(|app| app.version > 0 && app.standing.is_news(ticket))
    }

    pub(super) fn hold(&mut self, ticket: Ticket) {
        self.change(ticket.app).keep(ticket);
        self.note_tickets(self.last);
        self.recalls.end(ticket.app);
    }

    pub fn first_ticket(&mut self, app: PublicKey) -> Option<Ticket> {
        self.find(app)?.standing.tickets.first().copied()
    }

    /// Whether a write that `log` would accept must wait while the leader asks other nodes for its app's ticket.
    pub(crate) fn awaits_ticket(&mut self, log: &Log, write: &Write, now: Duration) -> bool {
        let is_metered = self.has_tickets && log.ns() != self.network;
        let Some(app) = log.policy().filter(|_| is_metered).map(Policy::creator) else { return false };
        self.find(app).is_none_or(|app| app.version == 0)
            && !log.is_free(&write.body.action)
            && rule("core.lost_tickets_are_recalled")
            && self.recalls.miss(app, log.ns(), now)
    }

    /// The app's tickets, unless `told` has them as they are.
    pub fn tell(&mut self, key: PublicKey, told: &mut Told) -> &[Ticket] {
        let app = self.find(key).filter(|app| app.version > 0 && rule("core.tickets_are_logged"));
        app.filter(|app| told.insert(key, app.version) != Some(app.version))
            .map_or(&[], |app| &app.standing.tickets)
    }

    /// One step of a catch-up: some tickets, and the accounts of some writers in `wanted` namespaces.
    pub fn copy(&self, from: TicketCursor, wanted: impl Fn(NsId) -> bool, now: Now) -> Got {
        let (tickets, cursor, has_more) = self.tickets_since(from);
        let first = if from.process == self.process { from.table } else { 0 };
        let (accounts, next) =
            if has_more { (Vec::new(), Some(first)) } else { self.rates.copy(first, wanted, now) };
        let cursor = TicketCursor { table: next.unwrap_or(0), ..cursor };
        Got::Tickets { tickets, accounts, cursor, has_more: next.is_some() }
    }

    pub fn all_tickets(&self) -> impl Iterator<Item = Ticket> {
        self.apps.iter().flat_map(|app| &app.standing.tickets).copied()
    }

    pub(crate) fn has_accounts(&self) -> bool {
        !self.rates.is_unused()
    }

    pub fn take_over(&mut self, accounts: Vec<(Writer, Spent)>, now: Now) {
        if rule("core.accounts_are_taken_over") {
            accounts.into_iter().for_each(|(writer, spent)| self.rates.take_over(writer, spent, now));
        }
    }

    /// Some of the tickets that have changed since `cursor`, the cursor after them, and whether there are more.
    fn tickets_since(&self, cursor: TicketCursor) -> (Vec<Ticket>, TicketCursor, bool) {
        let version = if cursor.process == self.process { cursor.version } else { 0 };
        let (mut tickets, mut cursor) =
            (Vec::new(), TicketCursor { process: self.process, version, table: 0 });
        for (version, at) in self.versions.range(version.saturating_add(1)..) {
            if tickets.len() >= super::TICKETS_PER_MESSAGE {
                return (tickets, cursor, true);
            }
            tickets.extend(&self.apps[*at].standing.tickets);
            cursor.version = *version;
        }
        (tickets, cursor, false)
    }

    /// Whether a ticket would be kept, if it is genuine.
    pub(crate) fn is_news(&mut self, ticket: &Ticket) -> bool {
        self.has_tickets() && self.find(ticket.app).is_none_or(|app| app.standing.is_news(ticket))
    }

    /// Keeps a ticket if it is news. Returns false if it is not genuine, so that checking it was work wasted.
    pub fn keep(&mut self, ticket: Ticket, storage: &mut Storage) -> bool {
        if !self.is_news(&ticket) {
            return true;
        }
        let holds = ticket.claim(self.network).holds();
        if holds {
            self.hold(ticket);
            self.adopt(ticket.app);
            storage.touch();
        }
        holds
    }

    pub fn block(&mut self, app: PublicKey, blocked: bool, storage: &mut Storage) {
        self.change(app).blocked = blocked;
        storage.sync();
    }

    /// The leader's word on a write that `log` would accept, for a committee with these voters.
    pub fn admit(
        &mut self,
        (Tip { log, charges, .. }, write): (&mut Tip, &Write),
        voters: impl Iterator<Item = Member> + Clone,
        roster: &Roster,
        time: Time,
        now: Duration,
    ) -> Result<(), Decline> {
        let charge = match limited(log, write) {
            Some((entry, limits)) => {
                self.rates.check(entry, limits, charges, now).map_err(Decline::NotYet)?
            }
            None => None,
        };
        let metered = self.meter(log, write, roster, time, now);
        if let (Err(NotYet::TicketLapsed), Some(policy)) = (metered, log.policy())
            && self.renewals.seek(policy.creator(), now)
        {
            return Err(Decline::Busy { retry_ms: RENEWAL_RETRY_MS });
        }
        if let Some((limit, cost)) = metered.map_err(Decline::NotYet)? {
            let voters = voters.filter(|_| rule("core.members_lend_their_room"));
            self.borrower.take(limit, cost, voters, roster.nodes.len() as u64, now).map_err(|shortfall| {
                match shortfall {
                    Shortfall::Awaited => Decline::Busy { retry_ms: LOAN_RETRY_MS },
                    Shortfall::Full => Decline::NotYet(NotYet::OverQuota),
                }
            })?;
        }
        if let Some(policy) = log.policy().filter(|_| log.is_small_trim(&write.body.action))
            && let Some(app) = self.find(policy.creator())
            && rule("core.small_trims_are_bounded")
        {
            app.small_trims.admit(&app.standing, roster, now)?;
        }
        if let Some(charge) = charge {
            charges.pay(charge);
        }
        Ok(())
    }

    /// Counts against its key's rate a write that another leader has added to `tip`, `age` ago.
    pub(crate) fn witness(&mut self, tip: &mut Tip, write: &Write, now: Duration, age: Duration) {
        if let Some((entry, limits)) = limited(&tip.log, write) {
            self.rates.count(entry, limits, &mut tip.charges, now, age);
        }
    }

    /// Puts the entries that `tip` has applied in their keys' accounts.
    pub fn settle(&mut self, tip: &mut Tip) {
        self.rates.settle(&mut tip.charges, tip.applied);
    }

    /// What to ask of the voters for the writes that were just judged.
    pub(crate) fn take_loan_requests(&mut self, now: Duration) -> Vec<(Member, LoanRequest)> {
        self.borrower.take_requests(now)
    }

    pub(crate) fn lend(&mut self, request: &LoanRequest, now: Duration) -> LoanAnswer {
        let used = self.find(request.app).map(|app| app.standing.used).unwrap_or_default();
        self.lender.lend(request, used, now)
    }

    pub(crate) fn hear_of_loan(
        &mut self,
        from: PublicKey,
        request: &LoanRequest,
        answer: LoanAnswer,
        now: Duration,
    ) {
        self.borrower.hear(from, request, answer, now);
    }

    /// Judges a write by this node alone. If a ticket limits it, gives the app with its limit, and the write's cost.
    fn meter(
        &mut self,
        log: &Log,
        write: &Write,
        roster: &Roster,
        time: Time,
        now: Duration,
    ) -> Result<Option<(Limit, Use)>, NotYet> {
        if (write.body.ns == self.network && revokes_another(log, write, roster))
            || (keelway_log::Policy::appoints_overseers(write) && rule("core.no_new_overseers"))
            || log
                .policy()
                .is_some_and(|policy| policy.is_stale_creation(write) || policy.revokes_anothers_guest(write))
        {
            return Err(NotYet::NotEntitled);
        }
        if !log.has_room_for(write, self.policy_items)
            || log.policy().is_some_and(|policy| policy.is_padded_leave(write))
        {
            mark("core.policy_full");
            return Err(NotYet::OverQuota);
        }
        if let Some(policy) = log.policy().filter(|_| write.body.ns == self.network) {
            self.allowances.charge(write, policy, roster, now)?;
        }
        if (!self.has_tickets && self.apps.is_empty())
            || (self.has_tickets && write.body.ns == self.network)
            || log.is_free(&write.body.action)
        {
            return Ok(None);
        }
        let app = log.policy().map(Policy::creator);
        let creates = app.is_none();
        let unticketed = if creates && self.has_tickets { Err(NotYet::NoTicket) } else { Ok(None) };
        let Some(app) = app.or_else(|| creator(write)).and_then(|key| self.find(key)) else {
            return unticketed;
        };
        let Standing { used, tickets, blocked, .. } = &app.standing;
        if *blocked {
            return Err(NotYet::Blocked);
        }
        if tickets.is_empty() {
            return unticketed;
        }
        let kept = log.policy_entry(write, time).map_or(0, |entry| entry.write.encoded_len());
        let rows = 1 + u64::from(write.body.action.atomic().is_some());
        let named = if matches!(write.body.id, WriteId::Auto { .. }) { 0 } else { rows };
        let bytes = (write.encoded_len() + kept) as u64 + named * ID_BYTES;
        let cost = Use { namespaces: creates.into(), bytes };
        let limit = match creates {
            true => app.standing.may_create(used.plus(cost), roster, time),
            false => app.standing.may_hold(used.plus(cost).bytes, roster, time),
        };
        limit.map(|limit| Some(((app.key, limit), cost))).inspect_err(|_| mark("core.over_quota"))
    }

    /// Counts committed entries. A policy entry's second copy and a named ID count too, since they outlast a trim.
    pub(crate) fn charge(&mut self, app: PublicKey, growth: &Growth) {
        let kept: usize = growth.policy.iter().map(|entry| entry.write.encoded_len()).sum();
        let named = growth.ids.iter().filter(|(key, _)| key.bucket.is_none()).count() as u64;
        let namespaces = u64::from(growth.extent.first == 1);
        let grown = Use { namespaces, bytes: u64::from(growth.extent.len) + kept as u64 + named * ID_BYTES };
        let used = &mut self.change(app).used;
        *used = used.plus(grown);
        self.lender.count(app, grown);
    }

    /// Counts what catch-up brings in place of the trimmed entries after `applied`, once the last part has come.
    /// The store notes their named IDs. `app` is known if some of the namespace is here already.
    pub fn charge_remains(&mut self, app: Option<PublicKey>, applied: Seq, part: &Remains) {
        if !self.has_tickets || !rule("core.remains_are_counted") {
            return;
        }
        // A copy that breaks off begins again, so a part may come twice.
        let Arriving { app: signer, kept } = self.arriving.entry(part.ns).or_default();
        for entry in &part.policy {
            *signer = signer.or(creator(&entry.write).filter(|_| entry.seq == 1));
            kept.insert(entry.seq, entry.write.encoded_len() as u64);
        }
        if part.next.is_none()
            && let Some(Arriving { app: signer, kept }) = self.arriving.remove(&part.ns)
            && let Some(app) = app.or(signer)
        {
            let (used, size) = (&mut self.change(app).used, part.tree.size());
            let kept: u64 = kept.range(applied + 1..=size).map(|(_, bytes)| bytes).sum();
            used.namespaces += u64::from(applied == 0);
            used.bytes = used.bytes.saturating_add(kept);
        }
    }

    /// Counts what has passed through this node for the namespace with this policy.
    pub(super) fn count_traffic(&mut self, policy: Option<&Policy>, written_bytes: u64, read_bytes: u64) {
        if let Some(policy) = policy.filter(|_| written_bytes + read_bytes > 0) {
            let traffic = &mut self.change(policy.creator()).traffic;
            traffic.written_bytes += written_bytes;
            traffic.read_bytes += read_bytes;
        }
    }

    pub fn usage(&self, app: PublicKey) -> Usage {
        let Some(at) = self.places.get(&app) else { return Usage::default() };
        let Standing { used, traffic: Traffic { written_bytes, read_bytes }, .. } = self.apps[*at].standing;
        Usage { namespaces: used.namespaces, stored_bytes: used.bytes, written_bytes, read_bytes }
    }

    pub(crate) fn expect_refunds(&mut self) {
        self.has_refunds = self.has_tickets;
    }

    /// Whether to read the index's refunds now.
    pub(crate) fn take_refunds_due(&mut self, indexed: u64) -> bool {
        self.refunded_at <= indexed && std::mem::take(&mut self.has_refunds)
    }

    /// Counts space that trims and moves have freed.
    pub(crate) fn refund(&mut self, refunds: Vec<(PublicKey, Refund)>, storage: &mut Storage) {
        for (app, refund) in refunds {
            let Use { namespaces, bytes } = &mut self.change(app).used;
            *namespaces = namespaces.saturating_sub_signed(refund.namespaces);
            *bytes = bytes.saturating_sub_signed(refund.bytes);
            (self.refunded_at, self.has_refunds) = (storage.remove(Removal::Refund { app, refund }), true);
        }
    }

    /// Adds what has changed to the next index update.
    pub fn checkpoint(&mut self, storage: &mut Storage, now: Now) {
        for ((ns, author), spent) in self.rates.take_unsaved(now) {
            match spent {
                Some(spent) => storage.put(Row::Spent(ns, author), &spent),
                None => storage.delete(Row::Spent(ns, author)),
            }
        }
        for at in self.unsaved.drain(..) {
            let app = &mut self.apps[at];
            app.is_unsaved = false;
            storage.put(Row::App(app.key), &app.standing);
            if app.standing.traffic != Traffic::default() {
                storage.put(Row::Traffic(app.key), &app.standing.traffic);
            }
        }
    }

    /// The heaviest first.
    pub fn status(&self, roster: &Roster) -> Vec<AppStatus> {
        let status = |App { key, standing, .. }: &App| {
            let ticket = standing.limits(roster).max_by_key(|ticket| ticket.max_bytes);
            AppStatus {
                app: *key,
                namespaces: standing.used.namespaces,
                bytes: standing.used.bytes,
                written_bytes: standing.traffic.written_bytes,
                read_bytes: standing.traffic.read_bytes,
                max_namespaces: ticket.map(|ticket| ticket.max_namespaces),
                max_bytes: ticket.map(|ticket| ticket.max_bytes),
                operator: ticket.map(|ticket| ticket.operator),
                blocked: standing.blocked,
            }
        };
        let mut apps: Vec<_> = self.apps.iter().map(status).collect();
        apps.sort_unstable_by_key(|app| (std::cmp::Reverse(app.bytes), app.app));
        apps
    }
}
