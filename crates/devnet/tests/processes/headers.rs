//! What caches and simple HTTP clients rely on.

use crate::ports::dial;
use crate::support::{Net, agent, parse};
use std::io::{Read, Write};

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

#[test]
fn media_types_are_read_by_their_weights_and_in_any_case() {
    let net = Net::start(1);
    let url = net.url(0, &format!("/v1/ns/{}", net.create("feed", true)));
    for (accept, streams) in [
        ("application/json, text/event-stream;q=0", false),
        ("text/event-stream ; Q=0.5, application/json", false),
        ("text/event-streaming, */*", false),
        ("Text/Event-Stream", true),
        ("application/json;q=0.1, text/event-stream", true),
    ] {
        let answer = agent().get(format!("{url}/entries")).header("accept", accept).call().unwrap();
        assert_eq!(answer.headers()["content-type"] != "application/json", streams, "{accept}");
    }
    let post =
        agent().post(format!("{url}/writes")).header("content-type", "Application/JSON; charset=utf-8");
    assert!(parse(post.send("{}")).1["message"].as_str().unwrap().contains("write_b64"));
}

#[test]
fn only_a_whole_websocket_request_is_upgraded() {
    let net = Net::start(1);
    let whole = "GET /v1/socket HTTP/1.1\r\nHost: a\r\nConnection: keep-alive, Upgrade\r\nUpgrade: WebSocket\r\n\
                 Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n";
    let answer = |request: &str| {
        let (mut stream, mut head) = (dial(&net, 0), [0; 4096]);
        stream.write_all(request.as_bytes()).unwrap();
        let len = stream.read(&mut head).unwrap();
        String::from_utf8_lossy(&head[..len]).into_owned()
    };
    assert!(answer(whole).contains(" 101 "));
    for (right, wrong) in [("GET", "HEAD"), ("1.1", "1.0"), (", Upgrade", ""), (": WebSocket", ": other")] {
        assert!(answer(&whole.replace(right, wrong)).contains(" 426 "), "{wrong}");
    }
    assert!(answer(&whole.replace("13", "99")).contains("sec-websocket-version: 13"));
}
