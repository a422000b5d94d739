//! How to connect, and why that can fail.

use crate::dial::CertifiedPlaces;
use keelway_format::{Era, NsId, limits};
use keelway_protocol::{Fault, Trust, Tuning};
use std::sync::{Arc, mpsc};
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Options {
    /// The nodes to go through: `http://`, `https://`, `ws://` or `wss://`. The first is tried first, and a client that
    /// loses its node draws another at random.
    pub urls: Vec<String>,
    /// The network. Clients with clones of one [`Trust`] share the work of checking its proofs.
    pub trust: Trust,
    /// How long connecting, a write, or one page of a read may take.
    pub timeout: Duration,
    /// Whether committee members that the client hears of become nodes to fail over to.
    pub discover: bool,
    /// Whether the client keeps to its node while a committee is busy. Otherwise it moves to a hub that the node names, if
    /// that is among `urls`, or if `discover` is set and the hub's operator runs that node or a member.
    pub stay: bool,
    /// Whether a founder's key counts at its first address without a look at the roster, and so also once it has
    /// retired. It is for operators' tools, which send nothing private and must work while the roster is down.
    pub believe_founders: bool,
    /// The latest era in which a creation also resumes its new namespace, which would otherwise start frozen.
    /// Setting it accepts that a namespace of the same name may have been lost in that recovery.
    pub accept_era: Era,
    pub tuning: Tuning,
    /// In place of the system's root certificates and the roster, for URLs that name no key.
    pub tls: Option<Arc<rustls::ClientConfig>>,
    /// Where a URL that names no key must show a certificate, since it has before.
    pub certified: CertifiedPlaces,
    /// Is told of each node that sends something false. The client leaves that node, and goes on through another.
    pub lies: Option<mpsc::Sender<ConnectError>>,
}

impl Options {
    pub fn new(urls: impl IntoIterator<Item = impl Into<String>>, network: NsId) -> Self {
        Self::with_trust(urls, Trust::new(network))
    }

    pub fn with_trust(urls: impl IntoIterator<Item = impl Into<String>>, trust: Trust) -> Self {
        Self {
            urls: urls.into_iter().map(Into::into).collect(),
            trust,
            timeout: Duration::from_millis(limits::DEFAULT_DEADLINE_MS),
            discover: true,
            stay: false,
            believe_founders: false,
            accept_era: 0,
            tuning: Tuning::default(),
            tls: None,
            certified: CertifiedPlaces::default(),
            lies: None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConnectError {
    #[error("no node to connect to: give at least one URL")]
    NoUrls,
    #[error(
        "{0:?} is not a node's URL: write it as https://HOST:PORT, https://HOST:PORT#KEY or http://HOST:PORT"
    )]
    BadUrl(String),
    /// No node could be used. This is the last one tried.
    #[error("cannot use {url}: {why}")]
    Failed { url: String, why: Fault },
    #[error("the client was shut down")]
    Stopped,
}
