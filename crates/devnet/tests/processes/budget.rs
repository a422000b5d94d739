//! What HTTP callers make a node hold or check counts against them.

use crate::support::{Net, agent, eventually, now, sign};
use keelway_format::{Action, Change, Role, SecretKey, Signature, Signers, Ticket, Token, encode};
use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;

fn metric(net: &Net, name: &str) -> u64 {
    let url = format!("http://{}/metrics", net.devnet.nodes()[0].admin);
    let text = agent().get(url).call().unwrap().into_body().read_to_string().unwrap();
    let value = text.lines().find_map(|line| line.strip_prefix(&format!("keelway_{name} ")));
    value.unwrap().parse().unwrap()
}

fn connect(net: &Net) -> TcpStream {
    TcpStream::connect(net.url(0, "").trim_start_matches("http://")).unwrap()
}

#[test]
fn a_posted_write_is_charged_while_it_waits() {
    let net = Net::start(3);
    let ns = net.create("lot", false);
    (1..3).for_each(|at| net.devnet.kill(at).unwrap());
    let (body, before) =
        (encode(&sign(ns, &net.owner, Action::data(vec![0; 1_000_000]))), metric(&net, "requests_total"));
    let head = format!(
        "POST /v1/ns/{ns}/writes?timeout=5m HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}\r\n\r\n",
        body.len()
    );
    let mut link = connect(&net);
    link.write_all(&[head.as_bytes(), &body].concat()).unwrap();
    eventually("the core has the write", || metric(&net, "requests_total") > before);
    assert!(metric(&net, "client_memory_bytes") >= 1_000_000);
}

#[test]
fn a_posted_write_that_was_taken_outlasts_a_shortage_of_memory() {
    let net = Net::start(3);
    let ns = net.create("lot", false);
    (1..3).for_each(|at| net.devnet.kill(at).unwrap());
    let body = encode(&sign(ns, &net.owner, Action::data(vec![0; 1_000_000])));
    let post = |part: &[u8]| {
        let (mut link, len) = (connect(&net), body.len());
        write!(link, "POST /v1/ns/{ns}/writes?timeout=5m HTTP/1.1\r\nContent-Length: {len}\r\n\r\n").unwrap();
        link.write_all(part).unwrap();
        link.set_nonblocking(true).unwrap();
        link
    };
    let waits = |link: &TcpStream| link.peek(&mut [0]).is_err_and(|why| why.kind() == ErrorKind::WouldBlock);
    let (before, taken) = (metric(&net, "requests_total"), post(&body));
    eventually("the core has the write", || metric(&net, "requests_total") > before);
    // Each is younger and smaller, so it would give way later.
    let stalled = Vec::from_iter((0..400).map(|_| post(&body[..400_000])));
    eventually("stalled callers give way", || !stalled.iter().all(waits));
    assert!(waits(&taken));
}

#[test]
fn headers_are_charged_as_they_come() {
    let net = Net::start(1);
    let mut link = connect(&net);
    write!(link, "GET /livez HTTP/1.1\r\nLong: {}", "x".repeat(50_000)).unwrap();
    eventually("they are charged", || metric(&net, "client_memory_bytes") >= 50_000);
    drop(link);
    eventually("they are freed", || metric(&net, "client_memory_bytes") < 50_000);
}

#[test]
fn headers_stay_charged_while_their_call_lasts() {
    let net = Net::start(1);
    let (ns, mut link, long) = (net.create("lot", true), connect(&net), "x".repeat(50_000));
    write!(link, "GET /v1/ns/{ns}/entries HTTP/1.1\r\nAccept: text/event-stream\r\nLong: {long}\r\n\r\n")
        .unwrap();
    link.read_exact(&mut [0; 12]).unwrap();
    assert!(metric(&net, "client_memory_bytes") >= 50_000);
}

#[test]
fn a_tls_handshake_is_charged_as_it_comes() {
    let net = Net::start(1);
    let (mut link, mut hello) = (connect(&net), vec![0; 60_000]);
    hello[..4].copy_from_slice(&[1, 0, 0xff, 0]);
    for part in hello.chunks(15_000) {
        link.write_all(&[&[0x16, 3, 1], &15_000_u16.to_be_bytes()[..], part].concat()).unwrap();
    }
    eventually("it is charged", || metric(&net, "client_memory_bytes") >= 50_000);
}

/// A reverse proxy would give the connection to its next caller.
#[test]
fn a_forgery_is_the_last_request_of_its_connection() {
    let net = Net::start(1);
    let ns = net.create("lot", false);
    let mut forged = sign(ns, &net.owner, Action::data("a bid"));
    let (honest, ticket) = (encode(&forged), Ticket::draft(net.owner.public(), now(), now()));
    forged.signers = Signers::Key(net.owner.public(), Signature([1; 64]));
    let token = Token::sign(&net.owner, net.devnet.network(), now().plus_ms(60_000));
    for (call, body, expected) in [
        (format!("POST /v1/ns/{ns}/writes?"), encode(&forged), "bad_signature"),
        (format!("POST /v1/ns/{ns}/writes?ticket={ticket}&"), honest, "saved"),
        (format!("GET /v1/ns/{ns}/head?token={token}&"), Vec::new(), "not_reader"),
    ] {
        let head = format!("{call}timeout=60s HTTP/1.1\r\nContent-Length: {}\r\n\r\n", body.len());
        let (mut link, mut answer) = (connect(&net), String::new());
        link.write_all(&[head.as_bytes(), &body].concat()).unwrap();
        link.read_to_string(&mut answer).unwrap();
        assert!(answer.contains("connection: close") && answer.contains(expected), "{answer}");
    }
}

#[test]
fn a_policy_of_many_entries_is_replayed_whole() {
    let net = Net::start(1);
    let ns = net.create("room", true);
    for _ in 0..300 {
        let keys = vec![SecretKey::from_seed(rand::random()).public()];
        net.save(0, ns, Action::change(Change::Grant { role: Role::Writer, keys }));
    }
    assert_eq!(net.get(0, &format!("/v1/ns/{ns}/policy?timeout=60s")).1["key_count"], 1 + 300);
}
