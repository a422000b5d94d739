//! Whatever text a caller sends, it gets an answer, and the node runs on.

use crate::support::{Net, agent};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};

const NUMBERS: [&str; 12] = [
    "0",
    "1",
    "2",
    "-1",
    "1000",
    "0.5",
    "4294967295",
    "4294967296",
    "9223372036854775808",
    "18446744073709551614",
    "18446744073709551615",
    "18446744073709551616",
];
const WORDS: [&str; 14] = [
    "s",
    "ms",
    "ns",
    "y",
    "%C2%B5s",
    "%20",
    "%00",
    "%ff",
    "%F0%9F%98%80",
    ".",
    "_",
    "next",
    "last",
    "earliest",
];

#[test]
fn a_time_that_only_just_overflows_is_a_bad_request() {
    let net = Net::start(1);
    let ns = net.create("feed", true);
    for query in ["head?timeout", "policy?timeout", "entries?wait"] {
        assert_eq!(net.get(0, &format!("/v1/ns/{ns}/{query}={}s1000ms", u64::MAX)).0, 400);
    }
}

/// A panic would show as a connection that closes with no answer, or in the log. This build checks for overflow.
#[test]
fn random_parameters_are_all_answered() {
    let net = Net::start(1);
    let (ns, mut dice) = (net.create("feed", true), ChaCha8Rng::seed_from_u64(1));
    let calls: [(String, &[&str]); 7] = [
        (format!("/v1/ns/{ns}/entries"), &["from", "to", "limit", "token", "timeout"]),
        (format!("/v1/ns/{}/entries", "0".repeat(64)), &["from", "wait"]),
        (format!("/v1/ns/{ns}/head"), &["token", "timeout"]),
        (format!("/v1/ns/{ns}/policy"), &["token", "timeout"]),
        (format!("/v1/ns/{ns}"), &["timeout"]),
        ("/v1/nodes".into(), &["limit", "site"]),
        ("/v1/seats".into(), &["limit"]),
    ];
    let text = |dice: &mut ChaCha8Rng| -> String {
        let parts = *[1, 1, 1, 2, 4].choose(dice).unwrap() + usize::from(dice.random_ratio(1, 8));
        let first = usize::from(dice.random_ratio(1, 8));
        (first..first + parts).map(|at| *[&NUMBERS[..], &WORDS][at % 2].choose(dice).unwrap()).collect()
    };
    let agent = agent();
    for _ in 0..3000 {
        let (path, names) = &calls[dice.random_range(0..2 * calls.len()).saturating_sub(calls.len())];
        let count = dice.random_range(1..=3);
        let names: Vec<_> = names.sample(&mut dice, count).collect();
        let query: Vec<_> = names.iter().map(|name| format!("{name}={}", text(&mut dice))).collect();
        let url = net.url(0, &format!("{path}?{}", query.join("&")));
        let mut request = agent.get(&url);
        if dice.random_ratio(1, 4) {
            request = request.header("accept", "text/event-stream");
        }
        let place = dice.random_ratio(1, 4).then(|| text(&mut dice));
        if let Some(place) = &place {
            request = request.header("last-event-id", place);
        }
        request.call().unwrap_or_else(|error| panic!("{url} after {place:?}: {error}"));
    }
    assert_eq!(net.get(0, &format!("/v1/ns/{ns}/head")).0, 200);
    let log = std::fs::read_to_string(net.devnet.nodes()[0].config.with_file_name("node.log")).unwrap();
    assert!(!log.contains("panicked"), "{log}");
}
