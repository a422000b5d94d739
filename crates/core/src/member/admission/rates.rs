//! Holds each key to its namespace's [`Limits`].
//!
//! The leader counts in memory and by its own steady clock, so no step of a clock gives or takes anything. Followers
//! count the batches that they check, so that a new leader goes on from there.

use foldhash::HashMap;
use keelway_format::{Author, NotYet, NsId, Rate, Write};
use keelway_log::Limits;
use keelway_marks::{mark, rule};
use std::hash::BuildHasher;
use std::time::Duration;

/// The accounts are in this many tables, so that growing or sweeping one holds up no batch for long.
const TABLES: usize = 256;
/// A table that would hold more forgets the half of its accounts that would be whole soonest.
const TABLE_ACCOUNTS: usize = 3584;
/// Added to the steady clock, so that an account can date from before this process.
const PAST: Duration = Duration::from_secs(1 << 32);

/// How much of its amounts a key had used at one moment.
#[derive(Clone, Copy, Default)]
struct Account {
    writes: f64,
    bytes: f64,
    at: Duration,
    /// When it will have regained all, and need not be kept.
    whole_at: Duration,
}

type Table = HashMap<(NsId, Author), Account>;

#[derive(Default)]
pub(super) struct Rates {
    /// Empty until some key has a rate.
    tables: Vec<Table>,
    /// Keeps writers from choosing their table.
    salt: u64,
}

/// What a key's account becomes if its write is admitted.
#[must_use]
pub(super) struct Charge {
    table: usize,
    writer: (NsId, Author),
    account: Account,
}

/// How long it takes to regain `used`.
fn regain_ms(rate: Option<Rate>, used: f64) -> u64 {
    rate.map_or(0, |rate| (used * rate.per_ms as f64 / rate.amount as f64).ceil() as u64)
}

impl Rates {
    pub fn new(salt: u64) -> Self {
        Self { tables: Vec::new(), salt }
    }

    /// Whether data is within its limits now. It counts only once its charge is [paid](Rates::pay).
    pub fn check(&self, write: &Write, limits: &Limits, now: Duration) -> Result<Option<Charge>, NotYet> {
        let Limits { max_payload, writes_per_key, bytes_per_key } = *limits;
        let len = write.payload().map_or(0, |payload| payload.len() as u64);
        let largest =
            max_payload.map(u64::from).into_iter().chain(bytes_per_key.map(|rate| rate.amount)).min();
        if let Some(largest) = largest.filter(|largest| len > *largest && rule("core.payloads_are_limited")) {
            mark("core.over_size");
            return Err(NotYet::OverSize { max_payload: largest as u32 });
        }
        if writes_per_key.or(bytes_per_key).is_none() || !rule("core.keys_have_rates") {
            return Ok(None);
        }
        let charge = self.charge(write, limits, PAST + now);
        let Account { writes, bytes, .. } = charge.account;
        let wait_ms =
            |rate: Option<Rate>, used: f64| regain_ms(rate, used - rate.map_or(0, |rate| rate.amount) as f64);
        let retry_ms = wait_ms(writes_per_key, writes).max(wait_ms(bytes_per_key, bytes));
        if retry_ms > 0 {
            mark("core.over_rate");
            // Gateways pace the key by this answer, so a short wait is rounded up to the gap between such writes.
            let gap_ms = regain_ms(writes_per_key, 1.0).max(regain_ms(bytes_per_key, len as f64));
            return Err(NotYet::OverRate { retry_ms: retry_ms.max(gap_ms.min(100)) });
        }
        Ok(Some(charge))
    }

    /// Counts data that another leader admitted `age` ago.
    pub fn count(&mut self, write: &Write, limits: &Limits, now: Duration, age: Duration) {
        if limits.writes_per_key.or(limits.bytes_per_key).is_some() {
            self.pay(self.charge(write, limits, (PAST + now).saturating_sub(age)));
        }
    }

    fn charge(
        &self,
        write: &Write,
        &Limits { writes_per_key, bytes_per_key, .. }: &Limits,
        now: Duration,
    ) -> Charge {
        let len = write.payload().map_or(0, |payload| payload.len() as u64);
        let writer = (write.body.ns, write.author());
        let table =
            (foldhash::quality::FixedState::with_seed(self.salt).hash_one(writer) % TABLES as u64) as usize;
        let before = self.tables.get(table).and_then(|table| table.get(&writer));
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
            (after(writes_per_key, before.writes, 1), after(bytes_per_key, before.bytes, len));
        let whole_in =
            Duration::from_millis(regain_ms(writes_per_key, writes).max(regain_ms(bytes_per_key, bytes)));
        let account = Account { writes, bytes, at: now, whole_at: now.saturating_add(whole_in) };
        Charge { table, writer, account }
    }

    pub fn pay(&mut self, Charge { table, writer, account }: Charge) {
        self.tables.resize_with(TABLES, Table::default);
        let table = &mut self.tables[table];
        if table.len() == table.capacity() && !table.contains_key(&writer) {
            make_room(table, account.at);
        }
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
    use keelway_format::{Action, Body, PublicKey, Signature, Signers, Time, WriteId};

    fn send(rates: &mut Rates, limits: &Limits, key: u32, len: usize, at_ms: u64) -> Result<(), NotYet> {
        let mut signer = PublicKey::default();
        signer.0[..4].copy_from_slice(&key.to_le_bytes());
        let body = Body::new(
            NsId::default(),
            WriteId::Auto { deadline: Time(0), nonce: 0 },
            Action::data(vec![0; len]),
        );
        let write = Write { body, signers: Signers::Key(signer, Signature([0; 64])) };
        rates.check(&write, limits, Duration::from_millis(at_ms)).map(|charge| rates.pay(charge.unwrap()))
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
    fn memory_is_bounded_and_a_crowd_does_not_free_the_heaviest_key() {
        let (rates, limits) = (&mut Rates::default(), &writes(2, 86_400_000));
        (0..2).for_each(|_| send(rates, limits, 0, 0, 0).unwrap());
        (1..1_100_000).for_each(|key| send(rates, limits, key, 0, 1).unwrap());
        assert!(rates.tables.iter().all(|table| table.capacity() <= TABLE_ACCOUNTS));
        assert!(send(rates, limits, 0, 0, 2).is_err());
    }
}
