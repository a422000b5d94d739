//! Free ports, safe from other networks that start at the same moment.
//!
//! Ports come in blocks from below the range that the kernel gives to outgoing connections. A block
//! is claimed by listening on its first port, and only if all of it is free. So a block stays a
//! network's own while that network's owner or any of its nodes in the block runs.

use anyhow::{Result, ensure};
use std::net::{Ipv4Addr, TcpListener};

const FIRST_PORT: u16 = 10_240;
const PAST_LAST_PORT: u16 = 32_768;
const BLOCK_PORTS: u16 = 64;

/// Free ports, and the claims that keep others off them.
pub fn reserve(count: usize) -> Result<(Vec<u16>, Vec<TcpListener>)> {
    let mut blocks: Vec<u16> = (FIRST_PORT..PAST_LAST_PORT).step_by(BLOCK_PORTS.into()).collect();
    let start = rand::random_range(0..blocks.len());
    blocks.rotate_left(start);
    let (mut ports, mut claims) = (Vec::new(), Vec::new());
    for first in blocks {
        let rest = first + 1..first + BLOCK_PORTS;
        let is_free = || rest.clone().all(|port| probe(port).is_ok());
        // The first look keeps this from holding, even for a moment, a claim that a running network's owner wants back.
        if ports.len() < count
            && is_free()
            && let Some(claim) = listen(first)
            && is_free()
        {
            ports.extend(rest);
            claims.push(claim);
        }
    }
    ensure!(
        ports.len() >= count,
        "this host lacks {count} free ports: stop another network, or use fewer nodes"
    );
    Ok((ports, claims))
}

/// Claims again the blocks of a network that is being reopened, where they are not claimed.
pub fn reclaim(ports: impl Iterator<Item = u16>) -> Vec<TcpListener> {
    ports.filter_map(|port| listen(port - port % BLOCK_PORTS)).collect()
}

/// Binds without listening, so that a copy of the socket in a child that another thread is starting
/// cannot keep a node off its port.
fn probe(port: u16) -> std::io::Result<()> {
    let socket = tokio::net::TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind((Ipv4Addr::LOCALHOST, port).into())
}

fn listen(port: u16) -> Option<TcpListener> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    #[test]
    fn networks_that_start_at_once_share_no_port() {
        let threads: Vec<_> = (0..8).map(|_| std::thread::spawn(|| super::reserve(500).unwrap())).collect();
        let reserved: Vec<_> = threads.into_iter().map(|thread| thread.join().unwrap()).collect();
        let ports: Vec<_> = reserved.iter().flat_map(|(ports, _)| ports).collect();
        assert!(ports.len() >= 4000);
        assert_eq!(ports.iter().collect::<BTreeSet<_>>().len(), ports.len());
    }
}
