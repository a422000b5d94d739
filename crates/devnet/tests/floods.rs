//! Under a flood of any kind of request, a node keeps to its memory and saves another namespace's writes.
//!
//! These tests have a program of their own and take turns, so that they starve no other.

#[expect(dead_code, reason = "it is shared with the other tests of processes")]
#[path = "processes/support.rs"]
mod support;

use keelway_format::wire::{self, Query, Reply, Request};
use keelway_format::{
    Action, Change, NsId, Placement, PublicKey, Role, SecretKey, Ticket, Time, decode_all, encode,
};
use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::net::TcpStream;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use support::{Net, peak_bytes, sign};
use tungstenite::{Message, WebSocket, protocol};

/// What `docs/limits.md` allows for clients.
const ALLOWED_BYTES: usize = 768 << 20;
/// What it allows beside that for open requests, which only a flood of large, rightful writes fills.
const OPEN_BYTES: usize = 256 << 20;
/// A sender stops once the node has taken nothing for this long.
const BLOCKED: Duration = Duration::from_millis(500);

fn turn() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::new(());
    TURN.lock().unwrap_or_else(PoisonError::into_inner)
}

fn dial(net: &Net) -> TcpStream {
    let stream = TcpStream::connect(net.url(0, "").trim_start_matches("http://")).unwrap();
    stream.set_read_timeout(Some(support::PATIENCE)).unwrap();
    stream
}

/// A node with a public namespace that has a large policy and large entries.
fn flooded() -> (Net, NsId) {
    let net = Net::start(1);
    let ns = net.create("flooded", true);
    let keys = Vec::from_iter((0..16_384).map(|_| PublicKey(rand::random())));
    net.save(0, ns, Action::change(Change::Grant { role: Role::Writer, keys }));
    (0..4).for_each(|_| _ = net.save(0, ns, Action::data(vec![b'x'; 1_000_000])));
    (net, ns)
}

/// Each link sends `bytes` and reads nothing.
fn withstands(net: &Net, kind: &str, links: impl Iterator<Item = TcpStream>, bytes: &[u8]) {
    let (other, before, links) = (net.create("other", false), peak_bytes(net), Vec::from_iter(links));
    std::thread::scope(|scope| {
        for mut link in &links {
            link.set_write_timeout(Some(BLOCKED)).unwrap();
            scope.spawn(move || link.write_all(bytes));
        }
        assert_eq!(net.save(0, other, Action::data("while it comes")), 2, "{kind}");
    });
    for seq in 3..20 {
        assert_eq!(net.save(0, other, Action::data("while it is served")), seq, "{kind}");
    }
    let grown = peak_bytes(net).saturating_sub(before);
    println!("{kind}: the node grew by {} MiB", grown >> 20);
    let open_bytes = if matches!(kind, "writes" | "whole") { OPEN_BYTES } else { 0 };
    assert!(grown < ALLOWED_BYTES + open_bytes, "{kind}");
}

fn framed(requests: impl Iterator<Item = Request>) -> Vec<u8> {
    let mut socket =
        WebSocket::from_raw_socket(std::io::Cursor::new(Vec::new()), protocol::Role::Client, None);
    socket.send(Message::binary(Vec::from_iter(requests.flat_map(|request| encode(&request))))).unwrap();
    socket.into_inner().into_inner()
}

fn socket(net: &Net) -> WebSocket<TcpStream> {
    tungstenite::client(net.url(0, wire::PATH).replace("http", "ws"), dial(net)).unwrap().0
}

fn sockets(net: &Net, count: usize) -> impl Iterator<Item = TcpStream> {
    (0..count).map(|_| socket(net).into_inner())
}

#[test]
fn of_queries_on_sockets() {
    let _turn = turn();
    let (from, limit) = (3, 1000);
    for query in [
        Query::Read { from, limit },
        Query::ReadOn { from, limit, read: 1 },
        Query::Fill { from, limit },
        Query::Follow,
        Query::Policy { from: 1 },
        Query::Locate,
        Query::PRESENT_DECREE,
    ] {
        let (net, ns) = flooded();
        let ask = |tag| Request::Query {
            tag,
            ns,
            token: None,
            query: if tag == 0 { Query::Follow } else { query },
        };
        withstands(&net, &format!("{query:?}"), sockets(&net, 100), &framed((0..4000).map(ask)));
    }
}

#[test]
fn of_other_requests_on_sockets() {
    let _turn = turn();
    for kind in ["writes", "strangers", "pings", "foundings", "cancels", "tickets", "half messages"] {
        let (net, ns) = flooded();
        let write = |tag, key, len| Request::Write { tag, write: sign(ns, key, Action::data(vec![0; len])) };
        let stranger = SecretKey::from_seed([9; 32]);
        let ticket = Ticket::draft(stranger.public(), Time(0), Time(1));
        let mut bytes = match kind {
            "writes" | "half messages" => framed((0..7).map(|tag| write(tag, &net.owner, 1_000_000))),
            "strangers" => framed((0..200).map(|tag| write(tag, &stranger, 10))),
            "pings" => framed((0..10_000).map(|_| Request::Ping)),
            "foundings" => framed((0..10_000).map(|_| Request::Founding)),
            "cancels" => framed((0..10_000).map(|tag| Request::Cancel { tag })),
            _ => framed((0..10_000).map(|_| Request::Ticket(Box::new(ticket)))),
        };
        bytes.pop_if(|_| kind == "half messages");
        withstands(&net, kind, sockets(&net, if bytes.len() > 5 << 20 { 250 } else { 100 }), &bytes);
    }
}

#[test]
fn connections_that_have_all_the_follows_give_some_up_to_a_newcomer() {
    let (_turn, (net, ns)) = (turn(), flooded());
    let follow = |steps: u64| {
        let mut socket = socket(&net);
        let mut granted = 0;
        for tags in (0..steps).map(|step| step * 1024..(step + 1) * 1024) {
            let ask = |tag| Request::Query { tag, ns, token: None, query: Query::Follow };
            socket.get_mut().write_all(&framed(tags.clone().map(ask))).unwrap();
            let mut open = BTreeSet::from_iter(tags);
            while !open.is_empty() {
                for reply in decode_all(&socket.read().unwrap().into_data()).unwrap() {
                    match reply {
                        Reply::Page { tag, .. } => granted += usize::from(open.remove(&tag)),
                        Reply::Declined { tag, .. } => _ = open.remove(&tag),
                        _ => {}
                    }
                }
            }
        }
        (socket, granted)
    };
    let _heavy = [64; 5].map(follow);
    assert_eq!(follow(1).1, 1024);
}

#[test]
fn a_crowd_is_shown_a_policy_of_200_mb() {
    const SETTINGS: u64 = 100_000;
    let (_turn, (net, ns)) = (turn(), flooded());
    let sites = Vec::from_iter((1..=7).map(|at| format!("site{at:<251}")));
    let action = Action::change(Change::SetPlacement(Placement { sites, ..Placement::default() }));
    let mut socket = socket(&net);
    for first in (0..SETTINGS).step_by(500) {
        let mut open =
            BTreeMap::from_iter((first..first + 500).map(|tag| (tag, sign(ns, &net.owner, action.clone()))));
        while !open.is_empty() {
            let writes = open.iter().map(|(tag, write)| Request::Write { tag: *tag, write: write.clone() });
            socket.get_mut().write_all(&framed(writes)).unwrap();
            let mut unanswered = open.len();
            while unanswered > 0 {
                for reply in decode_all(&socket.read().unwrap().into_data()).unwrap() {
                    unanswered -= match reply {
                        Reply::Verdicts(batch) => {
                            batch.verdicts.iter().filter_map(|one| open.remove(&one.tag)).count()
                        }
                        reply => usize::from(matches!(reply, Reply::Declined { .. })),
                    };
                }
            }
        }
    }
    std::thread::scope(|scope| {
        for _ in 0..100 {
            scope.spawn(|| {
                let (status, policy) = net.get(0, &format!("/v1/ns/{ns}/policy?timeout=60s"));
                assert_eq!((status, &policy["key_count"]), (200, &16_385.into()), "{policy}");
            });
        }
    });
}

fn in_tiny_chunks(head: &str, bytes: usize) -> Vec<u8> {
    format!("{head}Transfer-Encoding: chunked\r\n\r\n{}", "1\r\n \r\n".repeat(bytes)).into()
}

#[test]
fn of_http_calls_and_event_streams() {
    let _turn = turn();
    for (path, accept) in [
        ("", "*/*"),
        ("/head", "*/*"),
        ("/policy", "*/*"),
        ("/entries", "*/*"),
        ("/entries?from=next&wait=5m", "*/*"),
        ("/entries", "text/event-stream"),
    ] {
        let (net, ns) = flooded();
        let call = format!("GET /v1/ns/{ns}{path} HTTP/1.1\r\nAccept: {accept}\r\n\r\n").repeat(10);
        withstands(&net, &format!("{path} {accept}"), (0..400).map(|_| dial(&net)), call.as_bytes());
    }
}

#[test]
fn of_posted_writes() {
    let _turn = turn();
    for (kind, count) in [("whole", 400), ("chunks", 8)] {
        let (net, ns) = flooded();
        let head = format!("POST /v1/ns/{ns}/writes HTTP/1.1\r\n");
        let body = encode(&sign(ns, &net.owner, Action::data(vec![0; 1_000_000])));
        let bytes = match kind {
            "whole" => {
                [format!("{head}Content-Length: {}\r\n\r\n", body.len()).into(), body].concat().repeat(3)
            }
            _ => in_tiny_chunks(&head, 1_000_000),
        };
        withstands(&net, kind, (0..count).map(|_| dial(&net)), &bytes);
    }
}

#[test]
fn of_admin_calls() {
    let _turn = turn();
    for kind in ["status", "metrics", "apps", "may-write", "backup", "block"] {
        let (net, ns) = flooded();
        let node = &net.devnet.nodes()[0];
        let token =
            std::fs::read_to_string(keelway_node::Config::read(&node.config).unwrap().admin_token_file());
        let rest = format!("HTTP/1.1\r\nAuthorization: Bearer {}\r\n", token.unwrap());
        let (count, bytes) = match kind {
            "block" => (
                32,
                in_tiny_chunks(&format!("POST /block {rest}Content-Type: application/json\r\n"), 1_000_000),
            ),
            "may-write" => (
                60,
                format!("GET /may-write?ns={ns}&key={} {rest}\r\n", net.owner.public()).repeat(20).into(),
            ),
            _ => (60, format!("GET /{kind} {rest}\r\n").repeat(200).into()),
        };
        withstands(&net, kind, (0..count).map(|_| TcpStream::connect(node.admin).unwrap()), &bytes);
    }
}
