//! Finds the settings that a node could not run on, before `node init` saves them.

use crate::{Config, logs};
use anyhow::{Context, Result, ensure};
use keelway_client::dial::NodeUrl;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;

/// `old` is what the settings were, if the node is not new. This leaves nothing on the disk.
pub fn check(config: &Config, old: Option<&Config>) -> Result<()> {
    logs::levels(&config.log)?;
    config.tuning()?;
    crate::http::Origins::new(&config.clients.origins)?;
    config.join.iter().try_for_each(|url| NodeUrl::parse(url).map(drop)).context("correct `join`")?;
    if let Some(address) = &config.peers.advertise {
        ensure!(
            can_be_dialled(address),
            "peers.advertise is {address}: write it as the host:port that other nodes dial"
        );
    }
    let (peers, clients, admin) = (config.peers.listen, config.clients.listen, config.admin.listen);
    for (one, other) in [(peers, clients), (peers, admin), (clients, admin)] {
        ensure!(
            !collide(one, other),
            "a node cannot listen at both {one} and {other}: give each a port of its own"
        );
    }
    // A new node's folders are made at once. A changed one may be filled later, as by a move.
    for (new, old) in old.into_iter().flat_map(|old| [(&config.data, &old.data), (&config.notes, &old.notes)])
    {
        if new != old {
            try_folder(new).with_context(|| format!("cannot use the folder {}", new.display()))?;
        }
    }
    Ok(())
}

fn can_be_dialled(address: &str) -> bool {
    let Some((host, port)) = address.rsplit_once(':') else { return false };
    let is_name =
        !host.is_empty() && host.chars().all(|one| one.is_ascii_alphanumeric() || ".-_:[]%".contains(one));
    let is_anywhere = host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_unspecified());
    is_name && !is_anywhere && port.parse().is_ok_and(|port: u16| port > 0)
}

fn collide(one: SocketAddr, other: SocketAddr) -> bool {
    let covers =
        |wide: IpAddr, ip: IpAddr| wide == ip || (wide.is_unspecified() && (wide.is_ipv6() || ip.is_ipv4()));
    one.port() == other.port()
        && one.port() > 0
        && (covers(one.ip(), other.ip()) || covers(other.ip(), one.ip()))
}

/// Fails unless the folder can be written in, or can be made.
fn try_folder(folder: &Path) -> std::io::Result<()> {
    let folder = std::path::absolute(folder)?;
    let nearest = folder.ancestors().find(|one| one.exists()).unwrap_or(&folder);
    tempfile::tempfile_in(nearest).map(drop)
}
