//! What each of a node's three ports does with good and bad callers.

use crate::support::{Net, PATIENCE, agent, eventually, parse};
use keelway_format::wire::{self, Reply, Request};
use keelway_format::{Action, Decline, NotYet, decode_all, encode, version::LATEST};
use keelway_node::config::Tls;
use rustls::pki_types::CertificateDer;
use serde_json::json;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use tungstenite::{Message, WebSocket};

pub fn dial(net: &Net, at: usize) -> TcpStream {
    let stream = TcpStream::connect(net.url(at, "").trim_start_matches("http://")).unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    stream
}

fn socket(net: &Net) -> Option<WebSocket<TcpStream>> {
    socket_at(net, 0)
}

fn socket_at(net: &Net, at: usize) -> Option<WebSocket<TcpStream>> {
    let (mut socket, _) =
        tungstenite::client(net.url(at, wire::PATH).replace("http", "ws"), dial(net, at)).ok()?;
    let first = decode_all(&socket.read().unwrap().into_data()).unwrap();
    assert!(matches!(first[..], [Reply::Hello { network, .. }] if network == net.devnet.network()));
    Some(socket)
}

#[test]
fn bad_bytes_end_their_own_connection_and_no_other() {
    let net = Net::start(3);
    let mut bystander = socket(&net).unwrap();
    for bad in [Message::text("hello"), Message::binary(vec![0xff; 9])] {
        let mut socket = socket(&net).unwrap();
        socket.send(bad).unwrap();
        assert!(
            matches!(socket.read().unwrap(), Message::Close(Some(why)) if why.reason.contains("requests"))
        );
    }
    let mut stranger = TcpStream::connect(net.devnet.nodes()[0].peer_listen).unwrap();
    stranger.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    _ = stranger.read_to_end(&mut Vec::new());

    bystander.send(Message::binary(encode(&Request::Founding))).unwrap();
    assert_eq!(
        bystander.read().unwrap().into_data(),
        encode(&Reply::Founding(net.devnet.founding().clone()))
    );
    assert_eq!(net.save(0, net.create("still", true), Action::data("works")), 2);
}

#[test]
fn a_later_clients_unknown_kind_of_write_is_told_that_the_network_is_outdated() {
    let net = Net::start(1);
    let write = encode(&(0u8, 7u64, [0xffu8; 80]));
    for version in [LATEST + 1, LATEST] {
        let mut socket = socket(&net).unwrap();
        socket.send(Message::binary([encode(&Request::speaks(version)), write.clone()].concat())).unwrap();
        if version > LATEST {
            let told = Reply::Declined { tag: 7, why: Decline::NotYet(NotYet::NetworkOutdated) };
            assert_eq!(socket.read().unwrap().into_data(), encode(&told));
        }
        assert!(matches!(socket.read().unwrap(), Message::Close(Some(_))));
    }
}

#[test]
fn a_client_that_asks_and_never_reads_is_dropped() {
    let net = Net::start(1);
    let mut deaf = socket(&net).unwrap();
    let questions = Message::binary(encode(&Request::Founding).repeat(100_000));
    eventually("the client is dropped", || deaf.send(questions.clone()).is_err());
    let mut metrics = agent().get(format!("http://{}/metrics", net.devnet.nodes()[0].admin)).call().unwrap();
    assert!(metrics.body_mut().read_to_string().unwrap().contains("\nkeelway_slow_clients_total 1\n"));
}

#[test]
fn pongs_that_are_never_read_do_not_pile_up() {
    let net = Net::start(1);
    let mut deaf = socket(&net).unwrap();
    deaf.get_ref().set_write_timeout(Some(std::time::Duration::from_secs(1))).unwrap();
    let ping = Message::Ping(vec![0; 125].into());
    assert!((0..1 << 20).any(|_| deaf.write(ping.clone()).is_err()), "the node took 128 MiB of pings");
    assert_eq!(net.save(0, net.create("still", true), Action::data("works")), 2);
}

#[test]
fn a_connection_over_the_limit_is_told_so_until_another_closes() {
    let net = Net::start(1);
    net.reconfigure(0, |config| config.clients.max_connections = 2);
    let (first, _second) = (socket(&net).unwrap(), socket(&net).unwrap());
    let mut answer = String::new();
    dial(&net, 0).read_to_string(&mut answer).unwrap();
    assert!(answer.starts_with("HTTP/1.1 429") && answer.contains("too_many_connections"), "{answer}");
    drop(first);
    eventually("there is room", || socket(&net).is_some());
}

#[tokio::test]
async fn a_full_node_answers_health_checks_and_tells_other_callers_why_not_over_tls_too() {
    let net = tokio::task::spawn_blocking(|| Net::start(1)).await.unwrap();
    net.reconfigure(0, |config| config.clients.max_connections = 1);
    let mut held = None;
    eventually("the only place is taken", || socket(&net).map(|socket| held = Some(socket)).is_some());
    assert_eq!(agent().get(net.url(0, "/livez")).call().unwrap().status(), 200);
    let key = net.get(0, "/v1/seats").1["node"].as_str().unwrap().to_owned();
    let (http, url) =
        (keelway_node::Http::new(PATIENCE), net.url(0, &format!("#{key}")).replace("http", "https"));
    assert_eq!(http.get::<serde_json::Value>(&url, "/v1/seats").await.unwrap()["node"], key);
    let refusal = http.get::<serde_json::Value>(&url, "/v1/network").await.unwrap_err();
    assert!(format!("{refusal:#}").contains("too_many_connections"), "{refusal:#}");
    let refusal = keelway_client::network_of(&url).await.unwrap_err();
    assert!(refusal.to_string().contains("no more connections"), "{refusal}");
}

#[test]
fn a_renewed_certificate_is_served_without_a_restart() {
    let net = Net::start(1);
    let files =
        Tls { certificate: net.folder.path().join("cert.pem"), key: net.folder.path().join("key.pem") };
    let issue = || {
        let issued = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
        std::fs::write(&files.certificate, issued.cert.pem()).unwrap();
        std::fs::write(&files.key, issued.signing_key.serialize_pem()).unwrap();
        issued.cert.der().clone()
    };
    let serves = |certificate: &CertificateDer<'static>| {
        let mut roots = rustls::RootCertStore::empty();
        roots.add(certificate.clone()).unwrap();
        let config =
            rustls::ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
        let config = config
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        let client =
            rustls::ClientConnection::new(Arc::new(config), "localhost".try_into().unwrap()).unwrap();
        let (mut stream, mut answer) = (rustls::StreamOwned::new(client, dial(&net, 0)), String::new());
        _ = stream
            .write_all(b"GET /livez HTTP/1.0\r\n\r\n")
            .and_then(|()| stream.read_to_string(&mut answer));
        answer.ends_with("live\n")
    };
    let old = issue();
    net.reconfigure(0, |config| config.clients.tls = Some(files.clone()));
    assert!(serves(&old));
    let new = issue();
    eventually("the new certificate is served", || serves(&new));
    assert!(!serves(&old));
}

#[test]
fn the_admin_port_obeys_an_operator_and_no_web_page() {
    let net = Net::start(3);
    let ns = net.create("auction", true);
    let leader = net.leader(0, ns);
    let heir = (leader + 1) % 3;
    let url = format!("http://{}/drain", net.devnet.nodes()[leader].admin);
    assert_eq!(parse(agent().post(url).header("origin", "https://any.example").send_empty()).0, 401);
    assert_eq!(net.devnet.status(leader).unwrap()["draining"], false);

    let transfer = json!({ "committee": "00/0", "to": net.devnet.nodes()[heir].key });
    assert!(net.devnet.command(heir, "transfer", transfer.clone()).unwrap_err().to_string().contains("lead"));
    net.devnet.command(leader, "transfer", transfer).unwrap();
    eventually("the heir leads", || net.leader(0, ns) == heir);
}

/// A lost link starts an election, so readers must not be able to cause one.
#[test]
fn readers_who_ask_for_more_than_a_link_carries_do_not_break_it() {
    const READS: u64 = 16;
    let net = Net::start(3);
    let ns = net.create("large", true);
    net.save(0, ns, Action::data(vec![7; 1 << 20]));
    let gateway = (net.leader(0, ns) + 1) % 3;
    let query = wire::Query::Read { from: 2, limit: 1 };
    let reads = (0..READS).flat_map(|tag| encode(&Request::Query { tag, ns, token: None, query }));
    let reads = Message::binary(Vec::from_iter(reads));
    let mut readers: Vec<_> = (0..16).map(|_| socket_at(&net, gateway).unwrap()).collect();
    readers.iter_mut().for_each(|reader| reader.send(reads.clone()).unwrap());
    for reader in &mut readers {
        let mut answers = 0;
        while answers < READS {
            answers += decode_all::<Reply>(&reader.read().unwrap().into_data()).unwrap().len() as u64;
        }
    }
    for node in net.devnet.nodes() {
        let log = std::fs::read_to_string(&node.log).unwrap();
        assert!(!log.contains("too far behind"), "{log}");
    }
}

/// Each stays far below its own connection's limit, so only the node's budget can drop any.
#[test]
fn many_clients_that_never_read_share_one_budget() {
    let net = Net::start(1);
    let ns = net.create("large", true);
    net.save(0, ns, Action::data(vec![7; 1 << 20]));
    let query = wire::Query::Read { from: 2, limit: 1 };
    let reads = (0..16).flat_map(|tag| encode(&Request::Query { tag, ns, token: None, query }));
    let (reads, mut deaf) = (Message::binary(Vec::from_iter(reads)), Vec::new());
    let metrics = format!("http://{}/metrics", net.devnet.nodes()[0].admin);
    eventually("some are dropped", || {
        if deaf.len() < 200 {
            deaf.push(socket(&net).unwrap());
            deaf.last_mut().unwrap().send(reads.clone()).unwrap();
        }
        let metrics = agent().get(&metrics).call().unwrap().body_mut().read_to_string().unwrap();
        !metrics.contains("\nkeelway_slow_clients_total 0\n")
    });
    assert_eq!(net.save(0, ns, Action::data("still")), 3);
}

#[test]
fn a_client_whose_ranges_come_faster_than_it_takes_them_keeps_its_connection() {
    const READS: u64 = 120;
    let net = Net::start(1);
    let ns = net.create("large", true);
    net.save(0, ns, Action::data(vec![7; 1 << 20]));
    let query = wire::Query::Read { from: 2, limit: 1 };
    let reads = (0..READS).flat_map(|tag| encode(&Request::Query { tag, ns, token: None, query }));
    let mut slow = socket(&net).unwrap();
    slow.send(Message::binary(Vec::from_iter(reads))).unwrap();
    let mut answers = decode_all::<Reply>(&slow.read().unwrap().into_data()).unwrap();
    // Ranges are read in turn, so those have been queued for the connection by the time that this one is answered.
    assert_eq!(net.get(0, &format!("/v1/ns/{ns}/entries?from=2&timeout=60s")).0, 200);
    while answers.len() < READS as usize {
        answers.extend(decode_all::<Reply>(&slow.read().unwrap().into_data()).unwrap());
    }
    let is_busy = |reply: &Reply| matches!(reply, Reply::Declined { why: Decline::Busy { .. }, .. });
    assert!(answers.iter().all(|reply| is_busy(reply) || matches!(reply, Reply::Page { .. })));
    assert!(answers.iter().any(is_busy));
}
