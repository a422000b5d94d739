//! Under a flood of any kind of request, a node keeps to its memory and serves another namespace.
//!
//! The kinds are read from the source of the protocol and of the routers, so a new one fails here until it has a flood.
//! These tests have a program of their own and take turns, so that they starve no other.

#[expect(dead_code, reason = "it is shared with the other tests of processes")]
#[path = "processes/support.rs"]
mod support;

use keelway_format::recovery::{Call, Step};
use keelway_format::wire::{self, Query, Reply, Request};
use keelway_format::{
    Action, Change, NsId, Placement, Prefix, PublicKey, Reach, Role, SecretKey, Setting, Ticket, Time,
    decode_all, encode,
};
use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::net::TcpStream;
use std::sync::{Mutex, MutexGuard, PoisonError, mpsc};
use std::time::Duration;
use support::{Net, peak_bytes, sign};
use tungstenite::{Message, WebSocket, protocol};

/// What `docs/limits.md` allows for clients.
const ALLOWED_BYTES: usize = 768 << 20;
/// What it allows beside that for open requests, which only a flood of large, rightful writes fills.
const OPEN_BYTES: usize = 256 << 20;
/// A sender stops once the node has taken nothing for this long.
const BLOCKED: Duration = Duration::from_millis(500);

const WIRE: &str = include_str!("../../format/src/wire.rs");
const CLIENT_PORT: [&str; 2] =
    [include_str!("../../node/src/http/mod.rs"), include_str!("../../node/src/console/mod.rs")];
const ADMIN_PORT: &str = include_str!("../../node/src/admin.rs");

/// The variants of one of the protocol's types, and the constants that stand for further ones.
fn kinds_of(name: &str) -> Vec<&'static str> {
    let lines = |start: String| WIRE.split_once(&start).unwrap().1.lines().take_while(|line| *line != "}");
    let variants = lines(format!("pub enum {name} {{")).filter_map(|line| line.strip_prefix("    "));
    let constants = lines(format!("impl {name} {{")).filter_map(|line| line.strip_prefix("    pub const "));
    let words = variants.chain(constants).filter_map(|line| line.split([' ', '(', ',', ':']).next());
    let kinds = Vec::from_iter(words.filter(|word| word.starts_with(char::is_uppercase)));
    assert!(kinds.len() > 8, "only {kinds:?} were found");
    kinds
}

fn paths_in(source: &'static str) -> Vec<&'static str> {
    let path = |call: &'static str| call.trim_start().strip_prefix('"')?.split('"').next();
    let paths = Vec::from_iter(source.split(".route(").skip(1).filter_map(path));
    assert!(!paths.is_empty(), "no route was found");
    paths
}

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

/// Each link sends `bytes` and reads nothing. A node that passes its cap is killed at once, so that it endangers no host.
fn withstands(net: &Net, kind: &str, links: impl Iterator<Item = TcpStream>, bytes: &[u8]) {
    let (other, before, links) = (net.create("other", true), peak_bytes(net), Vec::from_iter(links));
    let cap = ALLOWED_BYTES + if matches!(kind, "Write" | "whole") { OPEN_BYTES } else { 0 };
    let keeps_to_cap = || {
        let grown = peak_bytes(net).saturating_sub(before);
        if grown >= cap {
            net.devnet.kill(0).unwrap();
            panic!("{kind}: the node grew by {} MiB", grown >> 20);
        }
        grown
    };
    std::thread::scope(|scope| {
        let (_flooding, ended) = mpsc::channel::<()>();
        scope.spawn(move || {
            while ended.recv_timeout(Duration::from_millis(5)) == Err(mpsc::RecvTimeoutError::Timeout) {
                keeps_to_cap();
            }
        });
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
        // A page of this size waits for the threads that all HTTP readers share.
        let large = net.save(0, other, Action::data(vec![b'x'; 40_000]));
        let (status, read) = net.get(0, &format!("/v1/ns/{other}/entries?from={large}&timeout=60s"));
        assert_eq!((status, &read["entries"][0]["seq"]), (200, &large.into()), "{kind}");
    });
    println!("{kind}: the node grew by {} MiB", keeps_to_cap() >> 20);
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
    for kind in kinds_of("Query") {
        let query = match kind {
            "Read" => Query::Read { from, limit },
            "ReadOn" => Query::ReadOn { from, limit, read: 1 },
            "Fill" => Query::Fill { from, limit },
            "Follow" => Query::Follow,
            "Policy" => Query::Policy { from: 1 },
            "Locate" => Query::Locate,
            "LocateAfter" => Query::LocateAfter(Reach { committee: Prefix::default(), generation: 0 }),
            "Decree" => Query::Decree { era: 1 },
            "PRESENT_DECREE" => Query::PRESENT_DECREE,
            "TIME" => Query::TIME,
            "DOUBT" => Query::DOUBT,
            _ => panic!("Query::{kind} has no flood"),
        };
        let (net, ns) = flooded();
        let ask = |tag| Request::Query {
            tag,
            ns,
            token: None,
            query: if tag == 0 { Query::Follow } else { query },
        };
        withstands(&net, kind, sockets(&net, 100), &framed((0..4000).map(ask)));
    }
}

/// Sockets whose follows, under tag 0, have had a live page that ends in a large entry of a batch.
fn followers(net: &Net, ns: NsId, count: usize) -> impl Iterator<Item = TcpStream> {
    let await_reply = |socket: &mut WebSocket<TcpStream>, is_it: fn(&Reply) -> bool| {
        while !decode_all(&socket.read().unwrap().into_data()).unwrap().iter().any(is_it) {}
    };
    net.save(0, ns, Action::change(Change::set([Setting::Batches(true)])));
    let mut all = Vec::from_iter((0..count).map(|_| socket(net)));
    for socket in &mut all {
        let follow = Request::Query { tag: 0, ns, token: None, query: Query::Follow };
        socket
            .get_mut()
            .write_all(&framed([Request::speaks(keelway_format::version::LATEST), follow].into_iter()))
            .unwrap();
        await_reply(socket, |reply| matches!(reply, Reply::Page { .. }));
    }
    net.save(0, ns, Action::batch([vec![0], vec![0; 1_000_000]]));
    for socket in &mut all {
        await_reply(socket, |reply| matches!(reply, Reply::Live(page) if page.entries() > 1));
    }
    all.into_iter().map(WebSocket::into_inner)
}

#[test]
fn of_other_requests_on_sockets() {
    let _turn = turn();
    let others = kinds_of("Request").into_iter().filter(|kind| *kind != "Query");
    for kind in others.chain(["strangers", "half messages"]) {
        let (net, ns) = flooded();
        let write = |tag, key, len| Request::Write { tag, write: sign(ns, key, Action::data(vec![0; len])) };
        let stranger = SecretKey::from_seed([9; 32]);
        let repeated = |request: Request| framed(std::iter::repeat_n(request, 10_000));
        let mut bytes = match kind {
            "Write" | "half messages" => framed((0..7).map(|tag| write(tag, &net.owner, 1_000_000))),
            "strangers" => framed((0..200).map(|tag| write(tag, &stranger, 10))),
            "Cancel" => framed((0..10_000).map(|tag| Request::Cancel { tag })),
            "Ping" => repeated(Request::Ping),
            "Founding" => repeated(Request::Founding),
            "Ticket" => {
                repeated(Request::Ticket(Box::new(Ticket::draft(stranger.public(), Time(0), Time(1)))))
            }
            "Recover" => {
                let (node, step) = (net.devnet.nodes()[0].key, Step::Survey { from: Prefix::default() });
                let call = Box::new(Call::new(net.devnet.network(), node, 0, step, None));
                framed((0..10_000).map(|tag| Request::Recover { tag, call: call.clone() }))
            }
            "Newest" => repeated(Request::Newest { tag: 0, after: 0 }),
            "STEWARDS" => repeated(Request::STEWARDS),
            "HELD" => repeated(Request::HELD),
            "ROAMS" => repeated(Request::ROAMS),
            "VISITS" => repeated(Request::VISITS),
            _ => panic!("Request::{kind} has no flood"),
        };
        bytes.pop_if(|_| kind == "half messages");
        match kind {
            "Newest" => withstands(&net, kind, followers(&net, ns, 16), &bytes),
            _ => withstands(&net, kind, sockets(&net, if bytes.len() > 5 << 20 { 250 } else { 100 }), &bytes),
        }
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

/// A public namespace with 131,072 entries of one byte.
fn short_entries(net: &Net) -> NsId {
    let ns = net.create("short", true);
    net.save(0, ns, Action::change(Change::set([Setting::Batches(true)])));
    (0..128).for_each(|_| _ = net.save(0, ns, Action::batch([b"7"; 1024])));
    ns
}

#[test]
fn of_http_calls_and_event_streams() {
    const EVENTS: &str = "Accept: text/event-stream\r\n";
    let _turn = turn();
    let further = ["long polls", "streams", "short entries", "streams of short entries", "idle streams"];
    for kind in CLIENT_PORT.into_iter().flat_map(paths_in).chain(further) {
        let (net, ns) = flooded();
        let get = |path: &str, headers: &str| format!("GET {path} HTTP/1.1\r\n{headers}\r\n");
        let beside = |count| {
            String::from_iter((0..count).map(|at| format!(",{}", net.create(&format!("{at}"), true))))
        };
        let call = match kind {
            "/v1/ns/{id}/writes" => continue, // These are flooded by `of_posted_writes`.
            "/v1/ns/{id}" | "/v1/ns/{id}/head" | "/v1/ns/{id}/policy" | "/v1/ns/{id}/entries" => {
                get(&kind.replace("{id}", &ns.to_string()), "")
            }
            "long polls" => get(&format!("/v1/ns/{ns}/entries?from=next&wait=5m"), ""),
            "streams" => get(&format!("/v1/ns/{ns}/entries"), EVENTS),
            "short entries" => get(&format!("/v1/ns/{}/entries?limit=10000", short_entries(&net)), ""),
            "streams of short entries" => get(&format!("/v1/ns/{}/entries", short_entries(&net)), EVENTS),
            "/v1/events" => get(&format!("/v1/events?ns={ns},{}", short_entries(&net)), ""),
            "idle streams" => get(&format!("/v1/events?from=next&ns={ns}{}", beside(99)), ""),
            "/v1/children" => get(&format!("{kind}?of={}", Prefix::default()), ""),
            "/v1/usage" => get(&format!("{kind}?app={}", net.owner.public()), ""),
            "/v1/stopping" => format!("POST {kind}?id=1&stopping=true HTTP/1.1\r\n\r\n"),
            "/v1/network" | "/v1/nodes" | "/v1/seats" | "/v1/openapi.json" | "/livez" | "/readyz" => {
                get(kind, "")
            }
            "/" | "/console" | "/console/overview.json" => get(kind, ""),
            _ => panic!("{kind} has no flood"),
        };
        let count = if kind == "idle streams" { 800 } else { 400 };
        withstands(&net, kind, (0..count).map(|_| dial(&net)), call.repeat(10).as_bytes());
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
    for kind in paths_in(ADMIN_PORT) {
        let (net, ns) = flooded();
        let node = &net.devnet.nodes()[0];
        let token =
            std::fs::read_to_string(keelway_node::Config::read(&node.config).unwrap().admin_token_file());
        let rest = format!("HTTP/1.1\r\nAuthorization: Bearer {}\r\n", token.unwrap());
        let (count, bytes) = match kind {
            "/block" | "/move" | "/carve" | "/transfer" => (
                32,
                in_tiny_chunks(&format!("POST {kind} {rest}Content-Type: application/json\r\n"), 1_000_000),
            ),
            "/may-write" => (
                60,
                format!("GET /may-write?ns={ns}&key={} {rest}\r\n", net.owner.public()).repeat(20).into(),
            ),
            "/status" | "/metrics" | "/apps" | "/backup" => {
                (60, format!("GET {kind} {rest}\r\n").repeat(200).into())
            }
            // With the token, one of these changes the node for good.
            "/drain" | "/vouch" | "/restart" => {
                (60, format!("POST {kind} HTTP/1.1\r\n\r\n").repeat(200).into())
            }
            _ => panic!("{kind} has no flood"),
        };
        withstands(&net, kind, (0..count).map(|_| TcpStream::connect(node.admin).unwrap()), &bytes);
    }
}
