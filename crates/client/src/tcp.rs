//! Dials a host that has several addresses, of which some may be silent (RFC 8305).

use futures::stream::{FuturesUnordered, StreamExt};
use std::net::{IpAddr, SocketAddr};
use std::{io, time::Duration};
use tokio::net::{TcpSocket, TcpStream, ToSocketAddrs, lookup_host};
use tokio::time::timeout;

/// How long one attempt runs before the next joins it.
const HEAD_START: Duration = Duration::from_millis(250);

/// The first connection that any of the host's addresses accepts. `from` is the source address.
pub async fn connect(host: impl ToSocketAddrs, from: Option<IpAddr>) -> io::Result<TcpStream> {
    connect_in_turn(host, from, 0).await
}

/// As [`connect`], for a host that was dialled `turn` times before. Each turn starts at another address, since
/// one that accepts connections may still not serve.
pub async fn connect_in_turn(
    host: impl ToSocketAddrs,
    from: Option<IpAddr>,
    turn: usize,
) -> io::Result<TcpStream> {
    let attempt = async |to| {
        let socket = socket_for(to)?;
        from.map(|ip| socket.bind((ip, 0).into())).transpose()?;
        socket.set_nodelay(true)?;
        socket.connect(to).await
    };
    let mut addresses = alternate_families(lookup_host(host).await?.collect());
    let first = turn.checked_rem(addresses.len()).unwrap_or(0);
    addresses.rotate_left(first);
    let mut untried = addresses.into_iter();
    let (mut attempts, mut failure) = (FuturesUnordered::new(), io::ErrorKind::HostUnreachable.into());
    loop {
        attempts.extend(untried.next().map(attempt));
        match timeout(HEAD_START, attempts.next()).await {
            Ok(Some(Ok(stream))) => return Ok(stream),
            Ok(Some(Err(error))) => failure = error,
            Ok(None) => return Err(failure),
            Err(_) => {}
        }
    }
}

pub fn socket_for(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}

/// Keeps the resolver's order within IPv6 and within IPv4, and takes from each in turn.
fn alternate_families(mut addresses: Vec<SocketAddr>) -> Vec<SocketAddr> {
    let mut seen = [0; 2];
    addresses.sort_by_cached_key(|address| {
        let seen = &mut seen[usize::from(address.is_ipv4())];
        *seen += 1;
        *seen
    });
    addresses
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::net::TcpListener;

    #[tokio::test]
    async fn a_silent_address_does_not_hide_one_that_works() {
        // Once a listener's queue is full, the kernel ignores further dials.
        let silent = TcpSocket::new_v4().unwrap();
        silent.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let silent = silent.listen(0).unwrap();
        let _queued = TcpStream::connect(silent.local_addr().unwrap()).await.unwrap();
        let working = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let addresses = [&silent, &working].map(|listener| listener.local_addr().unwrap());
        let stream = timeout(Duration::from_secs(60), connect(&addresses[..], None)).await.unwrap().unwrap();
        assert_eq!(stream.peer_addr().unwrap(), addresses[1]);
    }

    #[tokio::test]
    async fn each_turn_starts_at_the_next_address() {
        let listeners = [(); 2].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        let addresses = listeners.each_ref().map(|listener| listener.local_addr().unwrap());
        for turn in 0..4 {
            let stream = connect_in_turn(&addresses[..], None, turn).await.unwrap();
            assert_eq!(stream.peer_addr().unwrap(), addresses[turn % 2]);
        }
    }

    #[test]
    fn many_addresses_of_one_family_do_not_hold_up_the_other() {
        let [a, b, c, d] = ["[::1]:1", "[::1]:2", "[::1]:3", "127.0.0.1:4"].map(|text| text.parse().unwrap());
        assert_eq!(alternate_families(vec![a, b, c, d]), [a, d, b, c]);
    }
}
