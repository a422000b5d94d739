//! TCP sockets, and limits on connections in all and from one address.

use anyhow::{Context, Result};
use foldhash::HashMap;
use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::{io, sync::Arc, time::Duration};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

/// Room for a herd that reconnects at once.
const BACKLOG: u32 = 4096;
/// How long to wait for files to be freed when there are none left.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);
/// The kernel probes a connection that has been silent for this long.
const KEEPALIVE: Duration = Duration::from_secs(60);
/// The kernel gives up on data that is unacknowledged for this long. Left alone, it would be
/// retrying only every few minutes by the time that a long partition heals.
#[cfg(target_os = "linux")]
const UNACKNOWLEDGED: Duration = Duration::from_secs(20);

/// `setting` names the address in the configuration file.
pub fn bind(address: SocketAddr, setting: &str) -> Result<TcpListener> {
    let listen = || {
        let socket = socket_for(address)?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    listen().with_context(|| format!("cannot listen on {address}: free that port, or change {setting}"))
}

pub async fn accept(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok((stream, from)) if tune(&stream).is_ok() => return (stream, from),
            Ok(_) => {}
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

/// Tries each address that `host:port` stands for.
pub async fn connect(address: &str, from: Option<IpAddr>) -> io::Result<TcpStream> {
    let mut failure = io::ErrorKind::HostUnreachable.into();
    for to in tokio::net::lookup_host(address).await? {
        let attempt = async {
            let socket = socket_for(to)?;
            from.map(|ip| socket.bind((ip, 0).into())).transpose()?;
            socket.connect(to).await
        };
        match attempt.await {
            Ok(stream) => return tune(&stream).map(|()| stream),
            Err(error) => failure = error,
        }
    }
    Err(failure)
}

fn socket_for(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}

fn tune(stream: &TcpStream) -> io::Result<()> {
    let socket = SockRef::from(stream);
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED))?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE))?;
    socket.set_tcp_nodelay(true)
}

/// Counts connections. Loopback counts toward the total only.
pub struct Admission {
    max_total: usize,
    max_per_address: usize,
    counts: Mutex<Counts>,
}

#[derive(Default)]
struct Counts {
    total: usize,
    by_address: HashMap<IpAddr, usize>,
}

/// One connection's place, freed on drop.
pub struct Pass(Arc<Admission>, IpAddr);

impl Admission {
    pub fn new(max_total: usize, max_per_address: usize) -> Arc<Self> {
        Arc::new(Self { max_total, max_per_address, counts: Mutex::default() })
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
        counts.total += 1;
        counts.by_address.insert(address, held + 1);
        Some(Pass(self.clone(), address))
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        let mut counts = self.0.counts.lock();
        counts.total -= 1;
        if let Some(held @ 2..) = counts.by_address.remove(&self.1) {
            counts.by_address.insert(self.1, held - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_address_cannot_take_every_place() {
        let admission = Admission::new(4, 1);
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
