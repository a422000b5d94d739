//! Follows a node's hint that another would carry this client's writes more cheaply.
//!
//! A hint is never trusted. The client dials its URL beside the connection in use, and moves only once that node has
//! greeted it and no request is open. So a false or useless hint delays nothing, and nothing is sent twice.

use crate::api::{Conn, Output};
use crate::calls::NEVER;
use crate::link::Link;
use keelway_format::PublicKey;
use keelway_format::version::LATEST;
use keelway_format::wire::Reply;
use std::time::Duration;

/// A visit is given up after this long, and no other begins sooner.
const VISIT_LASTS: Duration = Duration::from_secs(5);
/// After a move, the client takes no hint for this long. So it does not keep returning to a node that fails it.
const SETTLES_FOR: Duration = Duration::from_secs(60);

/// A second connection, on which nothing is sent.
pub(crate) struct Visit {
    pub conn: Conn,
    pub url: String,
    /// Some once it has greeted.
    pub node: Option<PublicKey>,
}

pub(crate) struct Hints {
    visit: Option<Box<Visit>>,
    /// When the visit ends, and the next may begin.
    until: Duration,
}

impl Hints {
    pub fn new(are_taken: bool) -> Self {
        Self { visit: None, until: if are_taken { Duration::ZERO } else { NEVER } }
    }

    pub fn hear(&mut self, link: &mut Link, url: String) {
        self.expire(link);
        if self.until <= link.now.elapsed && link.nodes.may_dial(&url) && url != link.nodes.current() {
            let conn = link.new_conn();
            link.out.push(Output::Visit(conn, url.clone()));
            (self.visit, self.until) =
                (Some(Box::new(Visit { conn, url, node: None })), link.after(VISIT_LASTS));
        }
    }

    pub fn is_visit(&self, conn: Conn) -> bool {
        self.visit.as_ref().is_some_and(|visit| visit.conn == conn)
    }

    /// Takes what the visited node says.
    pub fn greeted(&mut self, link: &mut Link, reply: &Reply) {
        match (&mut self.visit, reply) {
            (Some(visit), &Reply::Hello { version, network, node, .. })
                if version <= LATEST && network == link.trust.network() =>
            {
                visit.node = Some(node)
            }
            _ => self.end_visit(link),
        }
    }

    pub fn end_visit(&mut self, link: &mut Link) {
        link.out.extend(self.visit.take().map(|visit| Output::Close(visit.conn)));
    }

    /// The connection to move to now, if there is one and the client `is_idle`.
    pub fn poll(&mut self, link: &mut Link, is_idle: bool) -> Option<Box<Visit>> {
        self.expire(link);
        let visit = self.visit.take_if(|visit| is_idle && visit.node.is_some())?;
        keelway_marks::mark("protocol.steered");
        self.until = link.after(SETTLES_FOR);
        Some(visit)
    }

    pub fn deadline(&self) -> Duration {
        if self.visit.is_some() { self.until } else { NEVER }
    }

    fn expire(&mut self, link: &mut Link) {
        if self.until <= link.now.elapsed {
            self.end_visit(link);
        }
    }
}
