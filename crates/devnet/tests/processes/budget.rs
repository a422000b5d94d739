//! What HTTP callers make a node hold or check counts against them.

use crate::support::{Net, agent, eventually, parse, sign};
use keelway_format::{Action, Change, Role, SecretKey, Signature, Signers, encode};
use std::io::Write;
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
fn headers_are_charged_as_they_come() {
    let net = Net::start(1);
    let mut link = connect(&net);
    write!(link, "GET /livez HTTP/1.1\r\nLong: {}", "x".repeat(50_000)).unwrap();
    eventually("they are charged", || metric(&net, "client_memory_bytes") >= 50_000);
    drop(link);
    eventually("they are freed", || metric(&net, "client_memory_bytes") < 50_000);
}

#[test]
fn a_connection_that_has_posted_a_forgery_is_kept_apart() {
    let (net, agent) = (Net::start(1), agent());
    let ns = net.create("lot", false);
    let mut forged = sign(ns, &net.owner, Action::data("a bid"));
    forged.signers = Signers::Key(net.owner.public(), Signature([1; 64]));
    for _ in 0..3 {
        let url = net.url(0, &format!("/v1/ns/{ns}/writes"));
        assert_eq!(parse(agent.post(url).send(encode(&forged))).1["code"], "bad_signature");
    }
    assert!(metric(&net, "quarantined_requests_total") >= 2);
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
