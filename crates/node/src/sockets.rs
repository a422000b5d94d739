//! Limits on open sockets: for the process, for each port, and for each address.

use anyhow::{Result, ensure};
use foldhash::HashMap;
use parking_lot::Mutex;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// The open files that no connection may take. Storage caches up to 320, and the rest are for its new files,
/// the console's calls and the runtime.
const RESERVED_FILES: usize = 512;
const MIN_FILES: usize = 1024;

/// The open files that connections share.
pub struct Sockets {
    total: usize,
    open: AtomicUsize,
}

/// How full the node may be, in eighths, for a connection of each kind to be let in.
#[derive(Clone, Copy)]
pub enum Share {
    Clients = 6,
    /// Connections to the peer port that have yet to prove a key.
    Strangers = 7,
    /// Links to other nodes, and the admin port.
    All = 8,
}

/// One of the [`Sockets`], freed on drop.
pub struct Place(Arc<Sockets>);

impl Sockets {
    /// `files` is the process's limit on open files.
    pub fn within(files: u64) -> Result<Arc<Self>> {
        let files = usize::try_from(files).unwrap_or(usize::MAX);
        ensure!(
            files >= MIN_FILES,
            "a node needs {MIN_FILES} open files and may have {files}: raise `ulimit -Hn`"
        );
        Ok(Arc::new(Self { total: files - RESERVED_FILES, open: AtomicUsize::new(0) }))
    }

    pub fn allowed(&self, share: Share) -> usize {
        self.total / Share::All as usize * share as usize
    }

    pub fn take(self: &Arc<Self>, share: Share) -> Option<Place> {
        let one_more = |open| (open < self.allowed(share)).then_some(open + 1);
        self.open.fetch_update(Relaxed, Relaxed, one_more).ok().map(|_| Place(self.clone()))
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.0.open.fetch_sub(1, Relaxed);
    }
}

/// Counts one port's connections. Loopback counts toward the total only.
pub struct Admission {
    sockets: Arc<Sockets>,
    share: Share,
    max_total: usize,
    max_per_address: usize,
    counts: Mutex<Counts>,
}

#[derive(Default)]
struct Counts {
    total: usize,
    by_address: HashMap<IpAddr, usize>,
}

/// One connection's part in a port's count, freed on drop.
pub struct Pass {
    admission: Arc<Admission>,
    /// For IPv6, its /64.
    pub address: IpAddr,
    place: Arc<Place>,
}

impl Pass {
    /// The socket's place in the process's count, which may outlast its part in the port's.
    pub fn place(&self) -> Arc<Place> {
        self.place.clone()
    }
}

impl Admission {
    pub fn new(sockets: Arc<Sockets>, share: Share, max_total: usize, max_per_address: usize) -> Arc<Self> {
        Arc::new(Self { sockets, share, max_total, max_per_address, counts: Mutex::default() })
    }

    pub fn admit(self: &Arc<Self>, from: IpAddr) -> Option<Pass> {
        let address = match from.to_canonical() {
            // One IPv6 subscriber has a whole /64.
            IpAddr::V6(ip) if !ip.is_loopback() => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
            ip => ip,
        };
        let mut counts = self.counts.lock();
        let held = counts.by_address.get(&address).copied().unwrap_or(0);
        if counts.total >= self.max_total || held >= self.max_per_address && !address.is_loopback() {
            return None;
        }
        let place = self.sockets.take(self.share)?;
        counts.total += 1;
        counts.by_address.insert(address, held + 1);
        Some(Pass { admission: self.clone(), address, place: place.into() })
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        let mut counts = self.admission.counts.lock();
        counts.total -= 1;
        if let Some(held @ 2..) = counts.by_address.remove(&self.address) {
            counts.by_address.insert(self.address, held - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clients_leave_room_for_handshakes_and_both_for_links() {
        let sockets = Sockets::within(1024).unwrap();
        let fill = |share| Vec::from_iter(std::iter::from_fn(|| sockets.take(share)));
        let held = [Share::Clients, Share::Strangers, Share::All].map(fill);
        assert_eq!(held.each_ref().map(Vec::len), [384, 64, 64]);
        drop(held);
        assert_eq!(fill(Share::Clients).len(), 384);
    }

    #[test]
    fn one_address_cannot_take_every_place() {
        let admission = Admission::new(Sockets::within(1024).unwrap(), Share::Clients, 4, 1);
        let admit = |address: &str| admission.admit(address.parse().unwrap());
        let first = admit("192.0.2.1").unwrap();
        assert!(admit("::ffff:192.0.2.1").is_none());
        let _subscriber = admit("2001:db8::1").unwrap();
        assert!(admit("2001:db8::2").is_none());
        let _local = [admit("127.0.0.1").unwrap(), admit("127.0.0.1").unwrap()];
        assert!(admit("127.0.0.1").is_none());
        drop(first);
        assert!(admit("192.0.2.1").is_some());
    }
}
