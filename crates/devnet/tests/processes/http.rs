//! The HTTP API.

use crate::support::{Net, agent, now, parse, sign};
use base64::{Engine, engine::general_purpose::STANDARD};
use keelway_format::{Action, Change, Grants, NsId, Role, SecretKey, Signature, Signers, Token, encode};
use keelway_format::{Setting, Time};
use serde_json::{Value, json};
use std::io::{BufRead, BufReader};

fn numbers(answer: &Value) -> Vec<u64> {
    answer["entries"].as_array().unwrap().iter().map(|entry| entry["seq"].as_u64().unwrap()).collect()
}

#[test]
fn ranges_and_long_polls_give_consecutive_entries_through_any_node() {
    let net = Net::start(6);
    let ns = net.create("auction", true);
    for at in 0..6 {
        assert_eq!(net.save(at, ns, Action::data(format!("bid {at}"))), at as u64 + 2);
    }
    net.save(0, ns, Action::data(&b"\xff\n"[..]));
    let read = |at, query: &str| net.get(at, &format!("/v1/ns/{ns}/entries?{query}")).1;
    for at in 0..6 {
        assert_eq!(numbers(&read(at, "")), [1, 2, 3, 4, 5, 6, 7, 8]);
    }
    let part = read(1, "from=3&limit=2");
    assert_eq!((numbers(&part), &part["next"], &part["last_seq"]), (vec![3, 4], &json!(5), &json!(8)));
    assert_eq!(part["entries"][0]["data"], "bid 1");
    assert_eq!(numbers(&read(2, "from=6&to=7")), [6, 7]);
    assert_eq!(numbers(&read(2, "from=7&wait=30s")), [7, 8]);
    assert_eq!(read(3, "from=last")["entries"][0]["data_b64"], "/wo=");
    for query in ["from=9", "from=next", "from=9&wait=50ms"] {
        assert_eq!(read(4, query), json!({ "entries": [], "next": 9, "last_seq": 8 }), "{query}");
    }
    assert_eq!(numbers(&read(4, &format!("from={}", u64::MAX))), [0; 0]);
    std::thread::scope(|scope| {
        let poll = scope.spawn(|| read(5, "from=9&wait=60s"));
        net.save(1, ns, Action::data("late"));
        assert_eq!(numbers(&poll.join().unwrap()), [9]);
    });
    assert_eq!(net.get(2, &format!("/v1/ns/{ns}/head")).1["last_seq"], 9);
    assert_eq!(net.get(2, "/v1/nodes?limit=4").1["nodes"].as_array().unwrap().len(), 4);
    assert_eq!(net.get(2, "/v1/network").1["network"], json!(net.devnet.network()));
}

#[test]
fn an_event_stream_outlives_its_leader_and_resumes_on_another_node() {
    let net = Net::start(3);
    let ns = net.create("auction", true);
    let leader = net.leader(0, ns);
    let (near, far) = ((leader + 1) % 3, (leader + 2) % 3);
    let path = format!("/v1/ns/{ns}/entries?from=1&to=5");
    let mut events = net.events(near, &path, None);
    let forged = "x\n\nid: 99\ndata: {}\n\n";
    net.save(far, ns, Action::data(forged));
    assert_eq!(events.next().unwrap().id, 1);
    assert_eq!(events.next().unwrap().data["data"], forged);
    net.devnet.kill(leader).unwrap();
    net.save(far, ns, Action::data("after"));
    assert_eq!(events.next().unwrap().id, 3);
    let resumed = net.events(far, &path, Some(3));
    (0..3).for_each(|_| _ = net.save(near, ns, Action::data("more")));
    assert_eq!(resumed.map(|event| event.id).collect::<Vec<_>>(), [4, 5]);
    let again =
        agent().get(net.url(far, &path)).header("accept", "text/event-stream").header("last-event-id", "5");
    assert_eq!(again.call().unwrap().status(), 204);
}

#[test]
fn a_stream_that_is_not_read_holds_up_no_writer_and_loses_no_entry() {
    let net = Net::start(3);
    let ns = net.create("bulk", true);
    let events = net.events(1, &format!("/v1/ns/{ns}/entries?to=61"), None);
    (0..60).for_each(|_| _ = net.save(0, ns, Action::data(vec![b'x'; 500_000])));
    assert!(events.map(|event| event.id).eq(1..=61));
}

#[test]
fn a_private_namespace_needs_a_token_and_a_revocation_ends_its_stream() {
    let net = Net::start(3);
    let (ns, reader) = (net.create("private", false), SecretKey::from_seed([8; 32]));
    let path = |expires| format!("/v1/ns/{ns}/entries?token={}", Token::sign(&reader, ns, expires));
    let good = path(now().plus_ms(600_000));
    assert_eq!(net.get(1, &format!("/v1/ns/{ns}/entries")).1["code"], "not_reader");
    assert_eq!(net.get(1, &good).0, 403);
    net.save(0, ns, Action::change(Change::Grant { role: Role::Reader, keys: vec![reader.public()] }));
    assert_eq!(numbers(&net.get(1, &good).1), [1, 2]);
    assert_eq!(net.get(1, &path(keelway_format::Time(1))).1["code"], "token_expired");
    let events = net.events(1, &good, Some(2));
    net.save(0, ns, Action::change(Change::Revoke { keys: vec![reader.public()], grants: Grants::Stand }));
    net.save(0, ns, Action::data("secret"));
    let events: Vec<_> = events.collect();
    assert!(events.iter().all(|event| event.id <= 3), "{events:?}");
    let last = events.last().unwrap();
    assert_eq!((last.name.as_str(), &last.data["code"]), ("problem", &json!("not_reader")));
    let resumed = net.events(1, &path(keelway_format::Time(1)), Some(2)).next().unwrap();
    assert_eq!((resumed.name.as_str(), &resumed.data["code"]), ("problem", &json!("token_expired")));
}

#[test]
fn a_stream_on_a_node_that_reaches_no_majority_says_so_and_may_be_resumed() {
    let net = Net::start(3);
    let ns = net.create("feed", true);
    let path = format!("/v1/ns/{ns}/entries?timeout=2s");
    let leader = net.leader(0, ns);
    let mut events = net.events(leader, &path, None);
    assert_eq!(events.next().unwrap().id, 1);
    (0..3).filter(|at| *at != leader).for_each(|at| net.devnet.kill(at).unwrap());
    let last = events.last().unwrap();
    assert_eq!((last.name.as_str(), &last.data["code"]), ("problem", &json!("unavailable")));
    let again = net.events(leader, &path, Some(1)).next().unwrap();
    assert_eq!((last.id, again.id, again.name.as_str()), (1, 1, "problem"), "the reader keeps its place");
}

#[test]
fn a_write_says_its_outcome_and_what_is_needed_to_recover() {
    let net = Net::start(3);
    let (ns, alice) = (net.create("auction", true), SecretKey::from_seed([8; 32]));
    let outcome = |write| {
        let (status, answer) = net.post(1, write);
        (status, json!([answer["outcome"], answer["seq"], answer["code"], answer["at"]]))
    };
    let [bid, late, mut forged] = ["bid", "late", "forged"].map(|text| sign(ns, &alice, Action::data(text)));
    forged.signers = Signers::Key(net.owner.public(), Signature([1; 64]));
    assert_eq!(outcome(&bid), (403, json!(["not_yet", null, "not_writer", null])));
    net.save(0, ns, Action::change(Change::Grant { role: Role::Writer, keys: vec![alice.public()] }));
    assert_eq!(outcome(&bid), (200, json!(["saved", 3, null, null])));
    net.save(0, ns, Action::change(Change::Revoke { keys: vec![alice.public()], grants: Grants::Stand }));
    assert_eq!(outcome(&late), (409, json!(["refused", null, "revoked", 4])));
    assert_eq!(outcome(&forged), (422, json!(["refused", null, "bad_signature", null])));

    let url = net.url(2, &format!("/v1/ns/{ns}/writes?receipt=true"));
    let (_, repeat) =
        parse(agent().post(url).send_json(json!({ "write_b64": STANDARD.encode(encode(&bid)) })));
    assert_eq!(repeat["seq"], 3);
    let receipt = STANDARD.decode(repeat["receipt_b64"].as_str().unwrap()).unwrap();
    let check = |chunks: Vec<_>| chunks.into_iter().map(keelway_log::audit::Chunk::check).collect();
    keelway_log::audit::verify(net.devnet.network(), &receipt[..], check, |_| ()).unwrap();

    net.devnet.kill(0).unwrap();
    net.devnet.kill(2).unwrap();
    let url = net.url(1, &format!("/v1/ns/{ns}/writes?timeout=300ms"));
    let (status, alone) = parse(agent().post(url).send(encode(&sign(ns, &net.owner, Action::data("alone")))));
    assert_eq!((status, &alone["outcome"]), (503, &json!("unknown")));
}

#[test]
fn a_first_extension_that_misses_the_last_bid_is_told_the_close_that_would_do() {
    const DAY_MS: u64 = 86_400_000;
    let net = Net::start(1);
    let ns = net.create("lot", true);
    net.save(0, ns, Action::data("bid"));
    let bid_at =
        net.get(0, &format!("/v1/ns/{ns}/entries?from=last")).1["entries"][0]["time"].as_u64().unwrap();
    let post = |close_at| {
        let settings = [Setting::CloseAt(Some(Time(close_at))), Setting::Extend(Some(DAY_MS))];
        net.post(0, &sign(ns, &net.owner, Action::change(Change::set(settings))))
    };
    let (status, early) = post(bid_at + DAY_MS - 1);
    assert_eq!((status, &early["outcome"], &early["code"]), (409, &json!("not_yet"), &json!("closes_early")));
    assert_eq!(early["close_at"], bid_at + DAY_MS);
    assert_eq!(post(bid_at + DAY_MS).1["outcome"], "saved");
}

#[test]
fn every_mistake_has_a_documented_code_and_a_hint() {
    let net = Net::start(1);
    let (ns, absent) = (net.create("auction", true), NsId([1; 32]));
    let document = net.get(0, "/v1/openapi.json").1;
    let check = |(status, problem): (u16, Value), expected: (u16, &str)| {
        assert_eq!((status, problem["code"].as_str().unwrap()), expected, "{problem}");
        assert!(problem["hint"].is_string() && problem["message"].is_string());
        let codes = &document["components"]["schemas"]["Problem"]["properties"]["code"]["enum"];
        assert!(codes.as_array().unwrap().contains(&problem["code"]));
    };
    for query in ["from=-1", "form=1", "limit=0", "wait=1year", "token=abc", "to=x"] {
        check(net.get(0, &format!("/v1/ns/{ns}/entries?{query}")), (400, "bad_request"));
    }
    for tail in ["", "/head", "/entries"] {
        check(net.get(0, &format!("/v1/ns/{absent}{tail}")), (404, "no_namespace"));
        check(net.get(0, &format!("/v1/ns/auction{tail}")), (400, "bad_request"));
    }
    check(net.get(0, "/v2"), (404, "no_such_path"));
    check(net.get(0, "/v1/socket"), (426, "not_websocket"));
    check(net.get(0, &format!("/v1/ns/{ns}/writes")), (405, "wrong_method"));
    let post = |ns, body: &[u8]| parse(agent().post(net.url(0, &format!("/v1/ns/{ns}/writes"))).send(body));
    check(post(ns, b"{\"bid\": 100}"), (400, "not_a_write"));
    check(post(absent, &encode(&sign(ns, &net.owner, Action::data("")))), (400, "bad_request"));
    check(net.post(0, &sign(ns, &net.owner, Action::data(vec![0; (1 << 20) + 1]))), (413, "too_large"));

    let token = keelway_format::Token::sign(&net.owner, net.devnet.network(), now().plus_ms(600_000));
    let usage = format!("usage?app={}&token={token}", net.owner.public());
    for (path, calls) in document["paths"].as_object().unwrap() {
        let filled = path.replace("{id}", &ns.to_string()).replace("usage", &usage);
        let url = net.url(0, &filled.replace("events", &format!("events?ns={ns}")));
        let status = agent().get(url).call().unwrap().status();
        assert_eq!(status, if calls["get"].is_object() { 200 } else { 405 }, "{path}");
    }
}

#[test]
fn pages_of_any_origin_may_call_unless_origins_are_listed() {
    let net = Net::start(1);
    let allowed = |origin| {
        let preflight = agent().options(net.url(0, "/v1/network")).header("origin", origin);
        let answer = preflight.header("access-control-request-method", "GET").call().unwrap();
        answer.headers().contains_key("access-control-allow-origin")
    };
    assert!(allowed("https://any.example"));
    net.reconfigure(0, |config| config.clients.origins = vec!["https://app.example".into()]);
    assert!(allowed("https://app.example") && !allowed("https://any.example"));
}

#[test]
fn a_write_whose_predecessor_is_not_saved_is_told_so() {
    let net = Net::start(1);
    let ns = net.create("orders", true);
    let [first, second] = ["first", "second"].map(|text| sign(ns, &net.owner, Action::data(text)));
    let second = keelway_format::Body { order: keelway_format::Order::After(first.body.id), ..second.body }
        .sign(&net.owner);
    let (status, answer) = net.post(0, &second);
    assert_eq!(
        (status, &answer["outcome"], &answer["code"]),
        (409, &json!("not_yet"), &json!("predecessor_missing"))
    );
    assert_eq!([&first, &second].map(|write| net.post(0, write).0), [200; 2]);
}

#[test]
fn a_stream_of_several_takes_its_tokens_as_a_bearers_and_names_every_start_at_once() {
    let net = Net::start(3);
    let lots = Vec::from_iter((0..20).map(|at| net.create(&format!("lot {at}"), at > 0)));
    let token = Token::sign(&net.owner, lots[0], now().plus_ms(600_000));
    let names = Vec::from_iter(lots.iter().map(NsId::to_string)).join(",");
    let call = agent().get(net.url(0, &format!("/v1/events?ns={names}&from=next&timeout=60s")));
    let answer = call.header("authorization", format!("Bearer {token}{}", ",".repeat(19))).call().unwrap();
    net.save(1, lots[0], Action::data("a private bid"));
    let mut lines = BufReader::new(answer.into_body().into_reader()).lines().map(Result::unwrap);
    assert_eq!(lines.next().unwrap(), format!("id: {}", ["1"; 20].join(",")));
    assert!(lines.find(|line| line.starts_with("data: ")).unwrap().contains("a private bid"));
}
