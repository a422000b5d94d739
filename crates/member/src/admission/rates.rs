//! Holds each key to its namespace's [`Limits`].
//!
//! The leader counts in memory and by its own steady clock, so no step of a clock gives or takes anything. Followers
//! count the batches that they check, so that a new leader goes on from there. Accounts that take long to become
//! whole go into the checkpoints, and to members that catch up.
//!
//! The accounts hold only committed entries. Later ones are [`Pending`] in their namespace's tip, and go with it.

use crate::Now;
use crate::messages::notes::Spent;
use foldhash::HashMap;
use keelway_format::limits::{BATCH_ENTRIES, PAYLOAD_BYTES};
use keelway_format::{Author, Era, NotYet, NsId, Rate, Seq, Time, Write};
use keelway_log::Limits;
use keelway_marks::{mark, rule};
use std::collections::{BTreeSet, VecDeque};
use std::hash::BuildHasher;
use std::time::Duration;

/// The accounts are in this many tables, so that growing or sweeping one holds up no batch for long.
const TABLES: usize = 256;
/// A table that would hold more forgets the half of its accounts that would be whole soonest.
const TABLE_ACCOUNTS: usize = 3584;
/// Added to the steady clock, so that an account can date from before this process.
const PAST: Duration = Duration::from_secs(1 << 32);
/// A restart or a catch-up may forget an account that would be whole within this time.
const FLEETING: Duration = Duration::from_secs(2);

pub(crate) type Writer = (NsId, Author);

/// A write, with the era and the number that it is given.
pub(super) type Numbered<'a> = (&'a Write, Era, Seq);

/// Orders entries across recoveries, which give numbers again.
fn place(era: Era, seq: Seq) -> u64 {
    (u64::from(era) << 48) | seq
}

/// How much of its amounts a key had used at one moment.
#[derive(Clone, Copy, Default)]
struct Account {
    writes: f64,
    bytes: f64,
    at: Duration,
    /// When it will have regained all, and need not be kept.
    whole_at: Duration,
    /// The [`place`] of the last entry that it counts. A copy or a recovery may bring earlier ones again.
    place: u64,
    has_row: bool,
}

impl Account {
    fn spent(&self, now: Now) -> Spent {
        let Self { writes, bytes, at, whole_at, place, .. } = *self;
        let age_ms = (PAST + now.elapsed).saturating_sub(at).as_millis() as u64;
        let lasts_ms = (whole_at - at).as_millis() as u64;
        Spent { writes, bytes, at: Time(now.wall.0.saturating_sub(age_ms)), lasts_ms, place }
    }
}

type Table = HashMap<Writer, Account>;

#[derive(Default)]
pub(super) struct Rates {
    /// Empty until some key has a rate.
    tables: Vec<Table>,
    /// Keeps writers from choosing their table.
    salt: u64,
    /// Those whose rows are out of date.
    unsaved: BTreeSet<Writer>,
}

/// What a key's account becomes if its write is admitted.
#[must_use]
#[derive(Clone, Copy)]
pub(super) struct Charge {
    writer: Writer,
    seq: Seq,
    account: Account,
}

/// The charges for one namespace's entries that are not yet committed.
#[derive(Default)]
pub(crate) struct Pending {
    charges: VecDeque<Charge>,
    latest: HashMap<Author, Charge>,
}

impl Pending {
    pub(super) fn pay(&mut self, charge: Charge) {
        self.latest.insert(charge.writer.1, charge);
        self.charges.push_back(charge);
    }
}

/// How long it takes to regain `used`.
fn regain_ms(rate: Option<Rate>, used: f64) -> u64 {
    rate.map_or(0, |rate| (used * rate.per_ms as f64 / rate.amount as f64).ceil() as u64)
}

impl Rates {
    pub fn new(salt: u64) -> Self {
        Self { salt, ..Self::default() }
    }

    /// Whether data is within its limits now. It counts only once its charge is [paid](Pending::pay).
    pub fn check(
        &self,
        entry @ (write, ..): Numbered<'_>,
        limits: &Limits,
        pending: &Pending,
        now: Duration,
    ) -> Result<Option<Charge>, NotYet> {
        let Limits { max_payload, writes_per_key, bytes_per_key } = *limits;
        let action = &write.body.action;
        let (entries, len) = (u64::from(action.entries()), action.payload_bytes() as u64);
        let largest =
            max_payload.map(u64::from).into_iter().chain(bytes_per_key.map(|rate| rate.amount)).min();
        let is_passed =
            |largest: &u64| len > *largest && action.payloads().any(|one| one.len() as u64 > *largest);
        if let Some(largest) =
            largest.filter(|largest| is_passed(largest) && rule("core.payloads_are_limited"))
        {
            mark("core.over_size");
            return Err(NotYet::OverSize { max_payload: largest as u32 });
        }
        let at_once = |rate: Option<Rate>, most: u64| rate.map_or(most, |rate| rate.amount.min(most));
        let most_entries = at_once(writes_per_key, BATCH_ENTRIES.into());
        let most_bytes = at_once(bytes_per_key, PAYLOAD_BYTES as u64);
        if entries > 1 && (entries > most_entries || len > most_bytes) {
            return Err(NotYet::OverBurst { entries: most_entries as u32, bytes: most_bytes as u32 });
        }
        if writes_per_key.or(bytes_per_key).is_none() || !rule("core.keys_have_rates") {
            return Ok(None);
        }
        let charge = self.charge(entry, limits, pending, PAST + now);
        let Account { writes, bytes, .. } = charge.account;
        let wait_ms =
            |rate: Option<Rate>, used: f64| regain_ms(rate, used - rate.map_or(0, |rate| rate.amount) as f64);
        let retry_ms = wait_ms(writes_per_key, writes).max(wait_ms(bytes_per_key, bytes));
        if retry_ms > 0 {
            mark("core.over_rate");
            // Gateways pace the key by this answer, so a short wait is rounded up to the gap between such writes.
            let gap_ms = regain_ms(writes_per_key, entries as f64).max(regain_ms(bytes_per_key, len as f64));
            return Err(NotYet::OverRate { retry_ms: retry_ms.max(gap_ms.min(100)) });
        }
        Ok(Some(charge))
    }

    /// Counts data that another leader admitted `age` ago.
    pub fn count(
        &self,
        entry @ (write, era, seq): Numbered<'_>,
        limits: &Limits,
        pending: &mut Pending,
        now: Duration,
        age: Duration,
    ) {
        let has_it = |account: &Account| place(era, seq) <= account.place && rule("core.entries_count_once");
        if limits.writes_per_key.or(limits.bytes_per_key).is_some()
            && !self.account((write.body.ns, write.author())).is_some_and(has_it)
        {
            pending.pay(self.charge(entry, limits, pending, (PAST + now).saturating_sub(age)));
        }
    }

    /// Takes in the charges for a namespace's first `size` entries, which are committed.
    pub fn settle(&mut self, pending: &mut Pending, size: Seq) {
        while let Some(Charge { writer, seq, account }) = pending.charges.pop_front_if(|one| one.seq <= size)
        {
            if pending.latest.get(&writer.1).is_some_and(|latest| latest.seq == seq) {
                pending.latest.remove(&writer.1);
            }
            self.keep(writer, account);
            if pending.charges.is_empty() {
                // Frees what a burst took.
                *pending = Pending::default();
            }
        }
    }

    pub fn is_unused(&self) -> bool {
        self.tables.is_empty()
    }

    fn table_of(&self, writer: Writer) -> usize {
        (foldhash::quality::FixedState::with_seed(self.salt).hash_one(writer) % TABLES as u64) as usize
    }

    fn account(&self, writer: Writer) -> Option<&Account> {
        self.tables.get(self.table_of(writer))?.get(&writer)
    }

    /// Takes an account from a checkpoint or another member.
    pub fn take_over(
        &mut self,
        writer: Writer,
        Spent { writes, bytes, at, lasts_ms, place }: Spent,
        now: Now,
    ) {
        let at = (PAST + now.elapsed).saturating_sub(Duration::from_millis(now.wall.0.saturating_sub(at.0)));
        let whole_at = at.saturating_add(Duration::from_millis(lasts_ms));
        if whole_at <= PAST + now.elapsed {
            self.unsaved.insert(writer);
        } else {
            self.keep(writer, Account { writes, bytes, at, whole_at, place, has_row: true });
        }
    }

    /// The rows to put, or else to delete.
    pub fn take_unsaved(&mut self, now: Now) -> impl Iterator<Item = (Writer, Option<Spent>)> {
        std::mem::take(&mut self.unsaved).into_iter().map(move |writer| {
            (writer, self.account(writer).filter(|account| account.has_row).map(|account| account.spent(now)))
        })
    }

    /// The lasting accounts of `wanted` namespaces in some tables from the `first` on, and the next table if there is one.
    pub fn copy(
        &self,
        first: u16,
        wanted: impl Fn(NsId) -> bool,
        now: Now,
    ) -> (Vec<(Writer, Spent)>, Option<u16>) {
        let (mut some, mut seen) = (Vec::new(), 0);
        let mut tables = (0..).zip(&self.tables).skip(first.into());
        while seen < TABLE_ACCOUNTS
            && let Some((_, table)) = tables.next()
        {
            seen += table.len();
            let lasting = table.iter().filter(|(_, one)| one.has_row && one.whole_at > PAST + now.elapsed);
            some.extend(
                lasting.filter(|((ns, _), _)| wanted(*ns)).map(|(writer, one)| (*writer, one.spent(now))),
            );
        }
        some.sort_unstable_by_key(|(writer, _)| *writer);
        (some, tables.next().map(|(next, _)| next))
    }

    fn charge(
        &self,
        (write, era, seq): Numbered<'_>,
        &Limits { writes_per_key, bytes_per_key, .. }: &Limits,
        pending: &Pending,
        now: Duration,
    ) -> Charge {
        let (entries, len) = (write.body.action.entries().into(), write.body.action.payload_bytes() as u64);
        let writer = (write.body.ns, write.author());
        let latest = pending.latest.get(&writer.1).map(|charge| &charge.account);
        let before = self.account(writer).into_iter().chain(latest).max_by_key(|account| account.place);
        let place = before.map_or(0, |account| account.place).max(place(era, seq));
        let before = before.filter(|account| account.whole_at > now).copied().unwrap_or_default();
        let now = now.max(before.at);
        let rested_ms = now.saturating_sub(before.at).as_secs_f64() * 1e3;
        // What was used under an earlier rate counts for at most the whole of this one.
        let after = |rate: Option<Rate>, used: f64, cost: u64| {
            rate.map_or(0.0, |rate| {
                (used.min(rate.amount as f64) - rested_ms * rate.amount as f64 / rate.per_ms as f64).max(0.0)
                    + cost as f64
            })
        };
        let (writes, bytes) =
            (after(writes_per_key, before.writes, entries), after(bytes_per_key, before.bytes, len));
        let whole_in =
            Duration::from_millis(regain_ms(writes_per_key, writes).max(regain_ms(bytes_per_key, bytes)));
        let (whole_at, has_row) = (now.saturating_add(whole_in), whole_in > FLEETING);
        let account = Account { writes, bytes, at: now, whole_at, place, has_row };
        Charge { writer, seq, account }
    }

    /// Stores an account, unless the present one counts later entries.
    fn keep(&mut self, writer: Writer, mut account: Account) {
        if let Some(own) = self.account(writer) {
            if own.place > account.place {
                return;
            }
            account.has_row |= own.has_row;
        }
        self.tables.resize_with(TABLES, Table::default);
        let table = self.table_of(writer);
        let table = &mut self.tables[table];
        if table.len() == table.capacity() && !table.contains_key(&writer) {
            let with_rows =
                Vec::from_iter(table.iter().filter(|(_, one)| one.has_row).map(|(writer, _)| *writer));
            make_room(table, account.at);
            self.unsaved.extend(with_rows.into_iter().filter(|writer| !table.contains_key(writer)));
        }
        self.unsaved.extend(account.has_row.then_some(writer));
        table.insert(writer, account);
    }
}

/// Leaves a table at most half full, so that the work is constant for each account that it takes.
fn make_room(table: &mut Table, now: Duration) {
    let mut kept = Vec::from_iter(table.drain().filter(|(_, account)| account.whole_at > now));
    if kept.len() > TABLE_ACCOUNTS / 2 {
        kept.select_nth_unstable_by_key(TABLE_ACCOUNTS / 2, |(writer, account)| {
            std::cmp::Reverse((account.whole_at, *writer))
        });
        kept.truncate(TABLE_ACCOUNTS / 2);
    }
    *table = Table::with_capacity_and_hasher(2 * kept.len(), Default::default());
    table.extend(kept);
}

#[cfg(test)]
mod tests {
    use super::*;
    use keelway_format::{Action, Body, PublicKey, Signature, Signers, WriteId};

    fn send(rates: &mut Rates, limits: &Limits, key: u32, len: usize, at_ms: u64) -> Result<(), NotYet> {
        let (entry, pending) = ((&data(key, len), 0, at_ms), &mut Pending::default());
        let charge = rates.check(entry, limits, pending, Duration::from_millis(at_ms))?;
        pending.pay(charge.unwrap());
        rates.settle(pending, at_ms);
        Ok(())
    }

    fn data(key: u32, len: usize) -> Write {
        let mut signer = PublicKey::default();
        signer.0[..4].copy_from_slice(&key.to_le_bytes());
        let body = Body::new(
            NsId::default(),
            WriteId::Auto { deadline: Time(0), nonce: 0 },
            Action::data(vec![0; len]),
        );
        Write { body, signers: Signers::Key(signer, Signature([0; 64])) }
    }

    fn writes(amount: u64, per_ms: u64) -> Limits {
        Limits { writes_per_key: Some(Rate { amount, per_ms }), ..Limits::default() }
    }

    #[test]
    fn a_key_gets_its_amount_at_once_and_the_next_write_when_it_is_told() {
        let (rates, limits) = (&mut Rates::default(), &writes(5, 1000));
        assert_eq!((0..9).filter(|_| send(rates, limits, 1, 0, 0).is_ok()).count(), 5);
        assert_eq!(send(rates, limits, 1, 0, 50), Err(NotYet::OverRate { retry_ms: 150 }));
        assert_eq!(send(rates, limits, 2, 0, 50), Ok(()));
        assert_eq!(send(rates, limits, 1, 0, 200), Ok(()));
        assert_eq!(send(rates, &writes(6, 1000), 1, 0, 200), Ok(()), "a higher limit counts at once");
    }

    #[test]
    fn a_key_owes_no_more_than_the_whole_of_a_new_amount() {
        let rates = &mut Rates::default();
        (0..9000).for_each(|_| send(rates, &writes(10_000, 86_400_000), 1, 0, 0).unwrap());
        assert_eq!(send(rates, &writes(1, 1000), 1, 0, 500), Err(NotYet::OverRate { retry_ms: 500 }));
        assert_eq!(send(rates, &writes(1, 1000), 1, 0, 1000), Ok(()));
    }

    #[test]
    fn a_volume_counts_payloads_and_one_that_can_never_fit_is_too_large() {
        let limits =
            &Limits { bytes_per_key: Some(Rate { amount: 100, per_ms: 100_000 }), ..Limits::default() };
        let rates = &mut Rates::default();
        assert_eq!(send(rates, limits, 1, 101, 0), Err(NotYet::OverSize { max_payload: 100 }));
        assert_eq!(send(rates, limits, 1, 70, 0), Ok(()));
        assert_eq!(send(rates, limits, 1, 40, 0), Err(NotYet::OverRate { retry_ms: 10_000 }));
        assert_eq!(send(rates, limits, 1, 30, 0), Ok(()));
    }

    #[test]
    fn copied_accounts_come_in_parts_and_count_no_entry_twice() {
        let (old, new, limits) = (&mut Rates::default(), &mut Rates::new(1), &writes(2, 86_400_000));
        (0..10_000).for_each(|key| send(old, limits, key, 0, 5).unwrap());
        let (mut next, mut parts, now) =
            (Some(0), 0, Now { elapsed: Duration::from_millis(5), wall: Time(9) });
        while let Some(first) = next {
            let some;
            ((some, next), parts) = (old.copy(first, |_| true, now), parts + 1);
            some.into_iter().for_each(|(writer, spent)| new.take_over(writer, spent, now));
        }
        assert_eq!((parts, new.take_unsaved(now).count()), (3, 10_000));
        for key in 0..10_000 {
            let pending = &mut Pending::default();
            new.count((&data(key, 0), 0, 5), limits, pending, now.elapsed, Duration::ZERO);
            new.settle(pending, 5);
            assert_eq!([6, 7].map(|at_ms| send(new, limits, key, 0, at_ms).is_ok()), [true, false]);
        }
    }

    #[test]
    fn a_recovery_counts_its_seed_no_more_and_its_new_entries_under_old_numbers() {
        let (rates, limits, pending) =
            (&mut Rates::default(), &writes(3, 86_400_000), &mut Pending::default());
        let (write, now) = (&data(1, 0), Duration::from_millis(9));
        send(rates, limits, 1, 0, 9).unwrap();
        let mut has_room_after = |era, seq| {
            rates.count((write, era, seq), limits, pending, now, Duration::ZERO);
            rates.settle(pending, seq);
            rates.check((write, 1, seq + 1), limits, pending, now).is_ok()
        };
        assert_eq!([(0, 9), (1, 4), (1, 5)].map(|(era, seq)| has_room_after(era, seq)), [true, true, false]);
    }

    #[test]
    fn memory_is_bounded_and_a_crowd_does_not_free_the_heaviest_key() {
        let (rates, limits) = (&mut Rates::default(), &writes(2, 86_400_000));
        (0..2).for_each(|_| send(rates, limits, 0, 0, 0).unwrap());
        (1..1_100_000).for_each(|key| send(rates, limits, key, 0, 1).unwrap());
        assert!(rates.tables.iter().all(|table| table.capacity() <= TABLE_ACCOUNTS));
        assert!(send(rates, limits, 0, 0, 2).is_err());
    }
}
