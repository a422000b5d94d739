//! Listening, dialling, and how soon the kernel gives a connection up.

use anyhow::{Context, Result};
use socket2::{SockRef, TcpKeepalive};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::{io, time::Duration};
use tokio::net::{TcpListener, TcpStream, ToSocketAddrs, lookup_host};

/// Room for a herd that reconnects at once.
const BACKLOG: u32 = 4096;
/// How long a start waits for the addresses of the node's own name.
const LOOKUP: Duration = Duration::from_secs(2);
/// How long to wait for files to be freed when there are none left.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);
/// A silent connection ends once this many keepalive probes in a row are lost.
const PROBES: u32 = 4;

/// The most that the kernel keeps for a client beyond what is in flight. By default that grows to megabytes, which no
/// budget counts.
#[cfg(target_os = "linux")]
const UNSENT_BYTES: u32 = 64 << 10;

/// How the kernel tells that the other end has gone.
#[derive(Clone, Copy)]
pub struct Patience {
    /// The silence before the first probe, and the time between probes.
    idle: Duration,
    interval: Duration,
    /// Whether the kernel holds only [`UNSENT_BYTES`] for it.
    holds_little: bool,
}

impl Patience {
    /// A link on which anything is sent is watched by its pulse. A node may have a thousand others that are idle, and
    /// the probes only keep firewalls from forgetting those.
    pub const PEER: Self =
        Self { idle: Duration::from_secs(120), interval: Duration::from_secs(5), holds_little: false };
    /// A reader may pause for as long as it likes.
    pub const CLIENT: Self =
        Self { idle: Duration::from_secs(60), interval: Duration::from_secs(15), holds_little: true };

    fn apply(self, stream: &TcpStream) -> io::Result<()> {
        let socket = SockRef::from(stream);
        #[cfg(target_os = "linux")]
        if self.holds_little {
            socket.set_tcp_notsent_lowat(UNSENT_BYTES)?;
        }
        // Connections that were opened together must not all be probed together.
        let idle = rand::random_range(self.idle..self.idle * 3 / 2);
        let keepalive = TcpKeepalive::new().with_time(idle).with_interval(self.interval);
        socket.set_tcp_keepalive(&keepalive.with_retries(PROBES))?;
        socket.set_tcp_nodelay(true)
    }
}

/// Where to listen for those who dial `advertised`. If that has only IPv6 addresses, `0.0.0.0` stands for `[::]`.
pub async fn covering(listen: SocketAddr, advertised: Option<impl ToSocketAddrs>) -> SocketAddr {
    let Some(host) = advertised.filter(|_| listen.ip() == Ipv4Addr::UNSPECIFIED) else { return listen };
    let Ok(Ok(mut found)) = tokio::time::timeout(LOOKUP, lookup_host(host)).await else { return listen };
    if found.all(|one| one.is_ipv6()) { (Ipv6Addr::UNSPECIFIED, listen.port()).into() } else { listen }
}

/// `setting` names the address in the configuration file.
pub fn bind(address: SocketAddr, setting: &str) -> Result<TcpListener> {
    let listen = || {
        let socket = keelway_client::tcp::socket_for(address)?;
        socket.set_reuseaddr(true)?;
        if address.is_ipv6() {
            SockRef::from(&socket).set_only_v6(false)?;
        }
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    listen().with_context(|| format!("cannot listen on {address}: free that port, or change {setting}"))
}

pub async fn accept(listener: &TcpListener, patience: Patience) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok((stream, from)) if patience.apply(&stream).is_ok() => return (stream, from),
            Ok(_) => {}
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

/// Dials the peer port at `host:port`.
pub async fn connect(address: &str, from: Option<IpAddr>) -> io::Result<TcpStream> {
    connect_in_turn(address, from, 0).await
}

/// As [`connect`]. `turn` picks the one of the host's addresses that is tried first.
pub async fn connect_in_turn(address: &str, from: Option<IpAddr>, turn: usize) -> io::Result<TcpStream> {
    let stream = keelway_client::tcp::connect_in_turn(address, from, turn).await?;
    Patience::PEER.apply(&stream).map(|()| stream)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_link_outlasts_lost_probes_and_a_client_may_pause() {
        let listener = bind(([127, 0, 0, 1], 0).into(), "").unwrap();
        let link = connect(&listener.local_addr().unwrap().to_string(), None).await.unwrap();
        let link = SockRef::from(&link);
        // With such a limit, Linux would end the connection at the first lost probe past it.
        assert_eq!((link.tcp_keepalive_retries().unwrap(), link.tcp_user_timeout().unwrap()), (4, None));
        let (client, _) = accept(&listener, Patience::CLIENT).await;
        assert_eq!(SockRef::from(&client).tcp_user_timeout().unwrap(), None);
    }
}
