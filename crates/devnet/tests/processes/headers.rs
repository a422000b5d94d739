//! What caches and simple HTTP clients rely on.

use crate::support::{Net, agent};

#[test]
fn no_answer_of_the_api_may_be_cached_and_a_stream_names_its_charset() {
    let net = Net::start(1);
    let (ns, absent) = (net.create("feed", true), "0".repeat(64));
    for path in
        [&format!("/v1/ns/{ns}/head"), &format!("/v1/ns/{absent}"), "/v1/nodes", "/readyz", "/nowhere"]
    {
        assert_eq!(
            agent().get(net.url(0, path)).call().unwrap().headers()["cache-control"],
            "no-store",
            "{path}"
        );
    }
    let stream =
        agent().get(net.url(0, &format!("/v1/ns/{ns}/entries"))).header("accept", "text/event-stream");
    assert_eq!(stream.call().unwrap().headers()["content-type"], "text/event-stream; charset=utf-8");
}

#[test]
fn a_bearer_may_be_written_in_any_case() {
    let net = Net::start(1);
    let url = net.url(0, &format!("/v1/ns/{}/head", net.create("private", false)));
    let status =
        |value: &str| agent().get(&url).header("authorization", value).call().unwrap().status().as_u16();
    assert_eq!([status("bearer garbled"), status("Basic garbled")], [400, 403]);
}
