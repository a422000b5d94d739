//! The room for what event streams hold even while they are idle, which addresses share evenly once it is full.

use crate::budget::{Account, Common};
use foldhash::HashMap;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;

/// It is a part of the budget for clients, and too small to make that short by itself.
const ROOM_BYTES: usize = 120 << 20;

#[derive(Default)]
pub struct Standing(Mutex<Holders>);

#[derive(Default)]
struct Holders {
    /// By [`Account::address`].
    addresses: HashMap<usize, Address>,
    bytes: usize,
    numbered: u64,
}

#[derive(Default)]
struct Address {
    /// In their order of arrival.
    streams: BTreeMap<u64, (Arc<Account>, usize)>,
    bytes: usize,
}

/// One stream's room, which lasts as long as this value.
pub struct Stand {
    account: Arc<Account>,
    number: u64,
    _charge: Common,
}

impl Holders {
    fn remove(&mut self, address: usize, number: u64) -> Option<Arc<Account>> {
        let holder = self.addresses.get_mut(&address)?;
        let (account, bytes) = holder.streams.remove(&number)?;
        (holder.bytes, self.bytes) = (holder.bytes - bytes, self.bytes - bytes);
        if holder.streams.is_empty() {
            self.addresses.remove(&address);
        }
        Some(account)
    }
}

impl Stand {
    /// If the room is full, the newest streams of the address that holds the most give way, for as long as it holds more
    /// than this one would. Otherwise a far larger stream of its own address does, since a reverse proxy's callers
    /// share one. Their clients are dropped.
    pub fn take(account: &Arc<Account>, bytes: usize) -> Option<Self> {
        let mut all = account.budget().standing.0.lock();
        let wanted = bytes + all.addresses.get(&account.address()).map_or(0, |own| own.bytes);
        while all.bytes + bytes > ROOM_BYTES {
            let heaviest = all.addresses.iter().max_by_key(|(_, one)| one.bytes);
            let (address, number) = match heaviest.filter(|(_, one)| one.bytes > wanted) {
                Some((address, holder)) => (*address, *holder.streams.keys().next_back()?),
                None => {
                    let own = &all.addresses.get(&account.address())?.streams;
                    let largest = own.iter().max_by_key(|(_, (_, held))| *held);
                    (account.address(), *largest.filter(|(_, (_, held))| *held > 2 * bytes)?.0)
                }
            };
            all.remove(address, number)?.drop_client();
        }
        (all.bytes, all.numbered) = (all.bytes + bytes, all.numbered + 1);
        let (number, own) = (all.numbered, all.addresses.entry(account.address()).or_default());
        own.streams.insert(number, (account.clone(), bytes));
        own.bytes += bytes;
        Some(Self { account: account.clone(), number, _charge: account.budget().common(bytes) })
    }
}

impl Drop for Stand {
    fn drop(&mut self) {
        self.account.budget().standing.0.lock().remove(self.account.address(), self.number);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::budget::Budget;
    use futures::FutureExt;

    #[tokio::test]
    async fn two_addresses_that_want_all_the_room_get_half_each() {
        let budget = Arc::<Budget>::default();
        let fill = |host: u8| {
            let take = || Stand::take(&budget.open_account_at([10, 0, 0, host].into()), ROOM_BYTES / 10);
            Vec::from_iter(std::iter::from_fn(take))
        };
        let (first, second) = (fill(1), fill(2));
        let is_dropped = |stand: &Stand| stand.account.dropped().now_or_never().is_some();
        assert_eq!((first.len(), second.len(), fill(1).len()), (10, 5, 0));
        assert_eq!(first.iter().position(is_dropped), Some(5));
        drop((first, second));
        assert_eq!((budget.bytes(), fill(1).len()), (0, 10));
        let full = fill(1);
        assert!(Stand::take(&budget.open_account_at([10, 0, 0, 1].into()), ROOM_BYTES / 100).is_some());
        assert_eq!(full.iter().position(is_dropped), Some(9));
    }
}
