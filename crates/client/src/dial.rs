//! Opens a connection to a node's client port, and decides who may be at the other end.
//!
//! Over TLS, a node shows a certificate for the URL's host from an authority that the system trusts, or else its
//! own key. That key must be the one that follows `#` in the URL, or the one that the roster now lists at that
//! host and port. Until then nothing is sent to it but requests for the roster, which is public and certified.
//! Any operator can list any name, so the roster's word does not count where a certificate has been seen.

use crate::identity::Identity;
use crate::metered::Metered;
use crate::{Client, ConnectError, Fault, Options, Trust};
use http::Uri;
use keelway_format::{NodeInfo, PublicKey, wire};
use std::collections::{BTreeSet, HashMap};
use std::error::Error;
use std::sync::{Arc, Mutex};
use tokio_websockets::{Connector, MaybeTlsStream};

pub type Stream = MaybeTlsStream<Metered>;
pub type DialError = Box<dyn Error + Send + Sync>;

/// A host and a port.
type Place = (String, u16);

/// A node's URL, taken apart.
#[derive(Clone, Debug)]
pub struct NodeUrl {
    /// Where its WebSocket is. There may be a path before [`wire::PATH`], for a node behind a proxy.
    pub socket: Uri,
    pub key: Option<PublicKey>,
}

impl NodeUrl {
    pub fn parse(url: &str) -> Result<Self, ConnectError> {
        let parse = || {
            let (scheme, rest) = url.trim().split_once("://")?;
            let (rest, key) = rest.split_once('#').map_or((rest, None), |(rest, key)| (rest, Some(key)));
            let scheme = match scheme.to_ascii_lowercase().as_str() {
                "http" | "ws" if key.is_none() => "ws",
                "https" | "wss" => "wss",
                _ => return None,
            };
            let base = rest.trim_end_matches('/').trim_end_matches(wire::PATH);
            let socket: Uri = format!("{scheme}://{base}{}", wire::PATH).parse().ok()?;
            let key = key.map(str::parse).transpose().ok()?;
            socket.path().ends_with(wire::PATH).then_some(Self { socket, key })
        };
        parse().ok_or_else(|| ConnectError::BadUrl(url.into()))
    }

    pub fn is_tls(&self) -> bool {
        self.socket.scheme_str() == Some("wss")
    }

    pub fn host(&self) -> &str {
        self.socket.host().unwrap_or_default().trim_matches(['[', ']'])
    }

    pub fn port(&self) -> u16 {
        self.socket.port_u16().unwrap_or(if self.is_tls() { 443 } else { 80 })
    }

    fn place(&self) -> Place {
        (self.host().to_ascii_lowercase(), self.port())
    }
}

/// Each `HOST:PORT` that has shown an authority's certificate. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct CertifiedPlaces(Arc<Mutex<BTreeSet<String>>>);

impl CertifiedPlaces {
    pub fn new(places: impl IntoIterator<Item = String>) -> Self {
        Self(Arc::new(Mutex::new(places.into_iter().collect())))
    }

    pub fn all(&self) -> BTreeSet<String> {
        self.0.lock().expect("no panic").clone()
    }

    fn add(&self, url: &NodeUrl) {
        let mut places = self.0.lock().expect("no panic");
        if places.len() < PLACES {
            places.insert(Self::name(url));
        }
    }

    fn name(url: &NodeUrl) -> String {
        let (host, port) = url.place();
        format!("{host}:{port}")
    }
}

/// The default believes only certificates, and keys in URLs.
#[derive(Clone, Default)]
pub struct Dialler {
    /// The network whose roster may vouch for a key.
    trust: Option<Trust>,
    /// Decides alone, for a URL that names no key.
    tls: Option<Arc<rustls::ClientConfig>>,
    /// Whether a founder needs the roster's word as any other node does.
    doubts_founders: bool,
    certified: CertifiedPlaces,
    /// The keys that the roster has vouched for.
    listed: Arc<Mutex<HashMap<Place, PublicKey>>>,
    /// The keys that have replaced those in URLs, by the roster.
    heirs: Arc<Mutex<HashMap<PublicKey, PublicKey>>>,
    /// Where the last dial has begun to read the roster, and not finished.
    looking_up: Arc<Mutex<Option<Place>>>,
    /// How often each host and port has been dialled.
    turns: Arc<Mutex<HashMap<Place, usize>>>,
}

impl Dialler {
    /// It believes the founders, as [`Options::believe_founders`] describes.
    pub fn new(trust: Trust, tls: Option<Arc<rustls::ClientConfig>>) -> Self {
        Self { trust: Some(trust), tls, ..Self::default() }
    }

    pub(crate) fn believing_founders(self, believes: bool) -> Self {
        Self { doubts_founders: !believes, ..self }
    }

    pub(crate) fn remembering(self, certified: CertifiedPlaces) -> Self {
        Self { certified, ..self }
    }

    /// Says so if a dial ran out of time only for want of the roster.
    pub(crate) fn explain(&self, url: &str, why: Fault) -> Fault {
        let unfinished = self.looking_up.lock().expect("no panic").take();
        if why == Fault::Silent && NodeUrl::parse(url).is_ok_and(|url| Some(url.place()) == unfinished) {
            Fault::Closed(format!(
                "it has no certificate, and did not show the roster in time: {NAME_THE_KEY}"
            ))
        } else {
            why
        }
    }

    pub async fn open(&self, url: &NodeUrl) -> Result<Stream, DialError> {
        let turn = self.next_turn(url);
        let connect = |connector| connect(url, connector, turn);
        if !url.is_tls() {
            return connect(Connector::Plain).await;
        }
        if let Some(tls) = self.tls.clone().filter(|_| url.key.is_none()) {
            return connect(Connector::Rustls(tls.into())).await;
        }
        let listed = self.listed.lock().expect("no panic").get(&url.place()).copied();
        let heir = url.key.and_then(|key| self.heirs.lock().expect("no panic").get(&key).copied());
        let identity = Identity::new(heir.or(url.key).or(listed));
        let (error, shown) = match connect(identity.connector()).await {
            Ok(stream) => {
                if url.key.is_none() && identity.is_certified() {
                    self.certified.add(url);
                }
                return Ok(stream);
            }
            Err(error) => (error, identity.refused_key()),
        };
        let (shown, trust) = match (shown, url.key, &self.trust) {
            (None, ..) => return Err(error),
            (Some(shown), Some(named), Some(trust)) if is_heir(url, (named, shown), trust).await => {
                self.heirs.lock().expect("no panic").insert(named, shown);
                return connect(Identity::new(Some(shown)).connector()).await;
            }
            (Some(shown), Some(_), _) => {
                return Err(format!("it has another key than the URL's, {shown}").into());
            }
            _ if self.certified.all().contains(&CertifiedPlaces::name(url)) => {
                return Err(format!("it had a certificate, and now has none that is good ({error}). If that is meant, {NAME_THE_KEY}").into());
            }
            (Some(_), None, None) => return Err(format!("it has no certificate: {NAME_THE_KEY}").into()),
            (Some(shown), None, Some(trust)) => (shown, trust),
        };
        *self.looking_up.lock().expect("no panic") = Some(url.place());
        let is_listed = is_listed(url, shown, trust, self.doubts_founders).await;
        *self.looking_up.lock().expect("no panic") = None;
        if !is_listed? {
            return Err(format!(
                "it has no certificate, and the roster does not list its key at this address: {NAME_THE_KEY}"
            )
            .into());
        }
        self.listed.lock().expect("no panic").insert(url.place(), shown);
        connect(Identity::new(Some(shown)).connector()).await
    }

    fn next_turn(&self, url: &NodeUrl) -> usize {
        let mut turns = self.turns.lock().expect("no panic");
        if turns.len() >= PLACES {
            turns.clear();
        }
        *turns.entry(url.place()).and_modify(|turn| *turn += 1).or_default()
    }
}

/// The most hosts that are remembered. Nodes can name any number.
const PLACES: usize = 1024;
const NAME_THE_KEY: &str = "use the URL with #KEY, which is in the node's card.toml";

async fn connect(url: &NodeUrl, connector: Connector, turn: usize) -> Result<Stream, DialError> {
    let stream = crate::tcp::connect_in_turn((url.host(), url.port()), None, turn).await?;
    Ok(connector.wrap(url.host(), Metered::new(stream)?).await?)
}

/// Whether the roster, as the node at `url` proves it, has replaced the key `named` by `shown`.
async fn is_heir(url: &NodeUrl, (named, shown): (PublicKey, PublicKey), trust: &Trust) -> bool {
    let Ok(client) = believing(url, shown, trust).await else { return false };
    client.proved_roster().await.is_ok_and(|roster| roster.heir(named) == Some(shown))
}

/// A client that takes `key` on trust, and so may ask only for what is public and proved.
async fn believing(url: &NodeUrl, key: PublicKey, trust: &Trust) -> Result<Client, crate::ConnectError> {
    let options = Options::with_trust([format!("{}#{key}", url.socket)], trust.clone());
    Client::connect_with(Options { discover: false, ..options }).await
}

/// Whether the roster has `key` at the host and port of `url`, which is asked for the proof.
async fn is_listed(
    url: &NodeUrl,
    key: PublicKey,
    trust: &Trust,
    doubts_founders: bool,
) -> Result<bool, DialError> {
    let is_there = |listed: &str| NodeUrl::parse(listed).is_ok_and(|listed| listed.place() == url.place());
    let is_it = |node: &NodeInfo| node.key == key && is_there(&node.url);
    let is_founder =
        || !doubts_founders && trust.directory().is_some_and(|known| known.genesis().nodes.iter().any(is_it));
    if is_founder() {
        return Ok(true);
    }
    let client = believing(url, key, trust).await?;
    if is_founder() {
        return Ok(true);
    }
    let roster = client
        .proved_roster()
        .await
        .map_err(|error| format!("cannot look its key up in the roster ({error}): {NAME_THE_KEY}"))?;
    Ok(roster.vouches_for(&key, is_there))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn urls_lead_to_the_socket_or_are_refused() {
        let uri = |url: &str| NodeUrl::parse(url).map(|url| url.socket.to_string()).ok();
        assert_eq!(uri("http://a:1").as_deref(), Some("ws://a:1/v1/socket"));
        assert_eq!(uri(" HTTPS://a/bus/\r\n").as_deref(), Some("wss://a/bus/v1/socket"));
        assert_eq!(uri("ws://[::1]:2/v1/socket").as_deref(), Some("ws://[::1]:2/v1/socket"));
        let key = crate::new_key().public();
        assert_eq!(uri(&format!("https://a:1/#{key}")).as_deref(), Some("wss://a:1/v1/socket"));
        let printed = NodeUrl::parse(&format!("https://a:1#{}", key.printed()));
        assert_eq!(printed.ok().and_then(|url| url.key), Some(key));
        let unchecked = format!("http://a#{key}");
        for bad in ["", "a:1", "ftp://a", "http://", "http://a b", "http://a?x=1", "https://a#ab", &unchecked]
        {
            assert_eq!(uri(bad), None, "{bad}");
        }
    }
}
