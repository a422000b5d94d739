//! What a node keeps for callers who do not take their answers.

use crate::support::{Net, agent, eventually, peak_bytes};
use keelway_format::Action;
use std::io::{Read, Write};
use std::net::TcpStream;

#[test]
fn http_callers_who_take_no_answer_are_dropped_once_they_hold_too_much() {
    let net = Net::start(1);
    let (ns, node) = (net.create("feed", true), &net.devnet.nodes()[0]);
    // JSON turns each of these bytes into six.
    (0..5).for_each(|_| _ = net.save(0, ns, Action::data(vec![0; 1_000_000])));
    let call = |_| {
        let mut caller = TcpStream::connect(node.url.trim_start_matches("http://")).unwrap();
        write!(caller, "GET /v1/ns/{ns}/entries?timeout=60s HTTP/1.1\r\nhost: node\r\n\r\n").unwrap();
        caller.read_exact(&mut [0; 12]).unwrap();
        caller
    };
    let _callers = Vec::from_iter((0..20).map(call));
    eventually("some are dropped", || {
        let metrics = agent().get(format!("http://{}/metrics", node.admin)).call();
        !metrics.unwrap().body_mut().read_to_string().unwrap().contains("\nkeelway_slow_clients_total 0\n")
    });
    assert_eq!(net.get(0, &format!("/v1/ns/{ns}/entries?to=2")).0, 200);
}

#[test]
fn a_crowd_that_catches_up_stays_within_the_budget_and_others_go_on() {
    let net = Net::start(1);
    let (ns, node) = (net.create("feed", true), &net.devnet.nodes()[0]);
    (0..200).for_each(|_| _ = net.save(0, ns, Action::data(vec![0; 25_000])));
    let call = |number: usize| {
        let mut caller = TcpStream::connect(node.url.trim_start_matches("http://")).unwrap();
        let accept = ["text/event-stream", "application/json"][number % 2];
        write!(
            caller,
            "GET /v1/ns/{ns}/entries?timeout=60s HTTP/1.1\r\nhost: node\r\naccept: {accept}\r\n\r\n"
        )
        .unwrap();
        caller
    };
    let (before, mut callers) = (peak_bytes(&net), Vec::from_iter((0..240).map(call)));
    for caller in &mut callers {
        // One that has stalled for long may have been dropped by now.
        _ = caller.read_exact(&mut [0; 1000]);
    }
    assert_eq!(net.save(0, ns, Action::data("still")), 202);
    assert_eq!(net.events(0, &format!("/v1/ns/{ns}/entries?to=202&timeout=60s"), None).count(), 202);
    let grown = peak_bytes(&net) - before;
    assert!(grown < 768 << 20, "the node grew by {} MiB", grown >> 20);
}
