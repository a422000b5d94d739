//! The nodes that a client knows, and the order in which it tries them.
//!
//! The user's URLs may be the only ones that work, as behind a load balancer, and the ones that nodes name
//! may be the only ones left, once the first nodes have retired. So the two kinds take turns.
//!
//! The first URL is tried first. After a node that has worked the order of the user's is drawn anew, or clients that share a list
//! would all move to the same node.

use keelway_format::wire::PATH;
use rand::Rng;
use rand::seq::SliceRandom;

/// The most URLs that are kept of those that nodes have named.
const HEARD: usize = 64;
const URL_BYTES: usize = 2048;
/// Those URLs count as out of reach after this many dials in a row without a greeting, or one for each.
const VAIN_DIALS: usize = 7;

pub(crate) struct Nodes {
    given: Ring,
    heard: Ring,
    /// The node in use, or the next to try.
    current: String,
    /// How often a URL that was heard of has been chosen, since one last answered.
    vain_dials: usize,
}

#[derive(Default)]
struct Ring {
    urls: Vec<String>,
    next: usize,
}

impl Ring {
    fn has(&self, url: &str) -> bool {
        self.urls.iter().any(|known| known == url)
    }

    fn turn(&mut self) -> Option<String> {
        let at = self.next.checked_rem(self.urls.len())?;
        self.next = at + 1;
        Some(self.urls[at].clone())
    }
}

/// A dial ignores the scheme's case and the spaces around a URL, so this must too.
fn is_tls(url: &str) -> bool {
    let scheme = url.trim().split_once("://").map_or("", |(scheme, _)| scheme);
    ["https", "wss"].iter().any(|tls| scheme.eq_ignore_ascii_case(tls))
}

/// What is left of a URL without the parts that may differ between two for one node.
fn place(url: &str) -> (bool, String) {
    let rest = url.trim().split_once("://").map_or(url, |(_, rest)| rest);
    let rest = rest.split_once('#').map_or(rest, |(rest, _)| rest);
    (is_tls(url), rest.trim_end_matches('/').trim_end_matches(PATH).to_ascii_lowercase())
}

impl Nodes {
    pub fn new(urls: Vec<String>) -> Self {
        let mut given = Ring::default();
        for url in urls {
            if !given.has(&url) {
                given.urls.push(url);
            }
        }
        let current = given.turn().expect("a client needs a node's URL");
        Self { given, heard: Ring::default(), current, vain_dials: 0 }
    }

    pub fn count(&self) -> usize {
        self.given.urls.len() + self.heard.urls.len()
    }

    pub fn current(&self) -> &str {
        &self.current
    }

    /// The URL in use, if the user gave it.
    pub fn current_if_given(&self) -> Option<&str> {
        Some(self.current()).filter(|url| self.given.has(url))
    }

    /// Whether the URL in use is the only one that the user gave, and no other can be reached.
    pub fn is_only_way(&self) -> bool {
        self.given.urls == [self.current()] && self.vain_dials >= self.heard.urls.len().min(VAIN_DIALS)
    }

    /// The node in use has answered.
    pub fn reached(&mut self) {
        if !self.given.has(&self.current) {
            self.vain_dials = 0;
        }
    }

    /// Chooses the node to try after a connection that had worked. `may_return` says whether the same URL
    /// will do, as it will if the connection was merely closed.
    pub fn start_over(&mut self, may_return: bool, random: &mut impl Rng) {
        if keelway_marks::rule("clients-spread-over-their-list") {
            self.given.urls.shuffle(random);
            self.given.urls.sort_by_key(|url| *url == self.current);
            self.given.next = 0;
        }
        self.choose(may_return || self.given.urls.len() > 1 || !self.given.has(&self.current));
    }

    /// Chooses the node to try after one that did not work.
    pub fn try_another(&mut self) {
        self.choose(!self.given.has(&self.current));
    }

    fn choose(&mut self, is_givens_turn: bool) {
        let ring = if is_givens_turn || self.heard.urls.is_empty() {
            &mut self.given
        } else {
            self.vain_dials = self.vain_dials.saturating_add(1);
            &mut self.heard
        };
        let url = ring.turn().filter(|url| *url != self.current).or_else(|| ring.turn());
        self.current = url.expect("the ring is not empty");
    }

    /// Makes a URL the next to be tried.
    pub fn prefer(&mut self, url: &str) {
        self.current = url.into();
    }

    /// The user's own URL for the node at `url`, if there is one.
    pub fn given_for(&self, url: &str) -> Option<&str> {
        let wanted = place(url);
        self.given.urls.iter().map(String::as_str).find(|given| place(given) == wanted)
    }

    /// Whether a URL that a node named may be dialled. A client that was given only TLS URLs takes no others.
    pub fn may_dial(&self, url: &str) -> bool {
        url.len() <= URL_BYTES && (is_tls(url) || !self.given.urls.iter().all(|known| is_tls(known)))
    }

    /// Adds a URL that a node named, and says whether it is now known. The URL that was named longest ago makes way.
    pub fn admit(&mut self, url: &str) -> bool {
        if self.given.has(url) || self.heard.has(url) {
            return true;
        } else if !self.may_dial(url) {
            return false;
        } else if self.heard.urls.len() == HEARD {
            self.heard.urls.remove(0);
        }
        self.heard.urls.push(url.into());
        true
    }
}
