//! Reads from the last data or from a time, follows of the latest entry, and streams of several namespaces.

use crate::archives::{back_up, recover};
use crate::shell::{Running, Shell, text};
use serde_json::{Value, json};

fn price(running: &Running) -> Value {
    let line = running.next().unwrap();
    json!([line["data"], line["skipped"]])
}

/// Gives each event's data, after its ID as a JSON string.
fn events(shell: &Shell, path: &str, last_id: &str) -> Running {
    let url = text(&shell.nodes()[0]["url"]);
    let get = format!(
        "curl -sN --noproxy '*' -H 'Accept: text/event-stream' -H 'Last-Event-ID: {last_id}' '{url}{path}'"
    );
    let script = format!("{get} | sed -un 's/^id: \\(.*\\)/\"\\1\"/; /^\"/h; /^data: /{{x;p;x;s///p}}'");
    let file = format!("events-{}", rand::random::<u64>());
    std::fs::write(shell.path(&file), script).unwrap();
    shell.start(&format!("sh {file}"))
}

#[test]
fn a_read_starts_at_the_last_data_or_at_a_time_online_and_in_an_export() {
    let shell = Shell::with_network(3);
    let ns = shell.ok("keelway ns create lot");
    shell.ok("for bid in 1 2 3; do keelway write lot $bid; done; keelway ns set lot --public; keelway export lot --out all");
    let (log, url) = (shell.json_lines(0, "keelway read lot"), text(&shell.nodes()[0]["url"]));
    let time = jiff::Timestamp::from_millisecond(log[2]["time"].as_i64().unwrap()).unwrap();
    for (from, first) in
        [("last-data".into(), 3), (time.to_string(), 2), ("1969-01-01T00:00:00-05:00".into(), 0)]
    {
        for source in ["lot", "--export all"] {
            assert_eq!(shell.json_lines(0, &format!("keelway read {source} --from {from}")), log[first..]);
        }
        let answer: Value = shell
            .ok(&format!("curl -sS --noproxy '*' {url}/v1/ns/{ns}/entries?from={from}"))
            .parse()
            .unwrap();
        assert_eq!(answer["entries"], json!(log[first..]));
    }
    assert_eq!(shell.ok("keelway read lot --from 2999-01-01T00:00:00Z"), "");
    shell.fails(2, "keelway read lot --from 2030-01-05T18:00:00", "with its offset");
    shell.fails(2, "keelway read lot --latest 1s", "--follow");
    shell.fails(2, "keelway read lot --latest 1s --follow --to 3", "cannot be used");
}

#[test]
fn a_watcher_gets_the_newest_price_and_is_told_what_it_skipped() {
    let shell = Shell::with_network(3);
    let ns = shell.ok("keelway ns create lot --public --app house");
    shell.ok("seq 5 | keelway write lot --lines");
    let watchers = [shell.start("keelway read lot -f --latest 50ms --json")];
    let stream = events(&shell, &format!("/v1/ns/{ns}/entries?latest=50ms"), "");
    for (id, expected) in [("7", json!(["5", 0])), ("9", json!(["6", 1]))] {
        assert_eq!(stream.next().unwrap(), id);
        watchers.iter().chain([&stream]).for_each(|watcher| assert_eq!(price(watcher), expected));
        shell.ok(&format!("keelway ns set lot --max-payload {id}KB; keelway write lot 6"));
    }
    let resumed = events(&shell, &format!("/v1/ns/{ns}/entries?latest=50ms"), "7");
    assert_eq!((resumed.next().unwrap(), price(&resumed)), (json!("11"), json!(["6", 3])));
}

#[test]
fn one_event_stream_carries_several_namespaces_and_resumes_each() {
    let shell = Shell::with_network(3);
    let ids = ["open --public", "shut", "shown"].map(|name| shell.ok(&format!("keelway ns create {name}")));
    let path =
        format!("/v1/events?ns={}&from=next&token=,,{}", ids.join(","), shell.ok("keelway token shown"));
    let next = |stream: &Running| {
        let (id, data) = (text(&stream.next().unwrap()), stream.next().unwrap());
        (id, text(&data["ns"]), text(if data["code"].is_null() { &data["data"] } else { &data["code"] }))
    };
    let stream = events(&shell, &path, "2,,1");
    assert_eq!(next(&stream), ("2,,1".into(), ids[1].clone(), "not_reader".into()));
    for (at, name, id) in [(0, "open", "3,,1"), (2, "shown", "3,,2"), (0, "open", "4,,2")] {
        shell.ok(&format!("keelway write shut secret; keelway write {name} {id}"));
        assert_eq!(next(&stream), (id.into(), ids[at].clone(), id.into()));
    }
    let resumed = events(&shell, &path, "3,,2");
    assert_eq!(
        std::iter::repeat_with(|| next(&resumed).2).find(|data| data != "not_reader").unwrap(),
        "4,,2"
    );

    // A refusal is told once, and the stream ends when nothing is left of it.
    let url = text(&shell.nodes()[0]["url"]);
    let refused = shell.ok(&format!("curl -sS --noproxy '*' '{url}/v1/events?ns={},{}'", ids[1], ids[2]));
    assert_eq!((refused.matches("event: problem").count(), refused.contains("retry: 60000")), (2, true));

    let too_many = Vec::from_iter((0..101).map(|nth| format!("{nth:064}"))).join(",");
    for wrong in
        [format!("{path},"), format!("/v1/events?ns={too_many}"), format!("/v1/events?ns={0},{0}", ids[0])]
    {
        assert!(shell.ok(&format!("curl -sS --noproxy '*' '{url}{wrong}'")).contains("bad_request"));
    }
}

#[test]
fn an_event_stream_of_several_ends_a_namespace_that_diverged_and_names_the_new_era() {
    let shell = Shell::with_network(3);
    let ns = shell.ok("keelway ns create lot --public");
    back_up(&shell, "one");
    shell.ok("seq 3 | keelway write lot --lines");
    recover(&shell, "one");
    shell.ok("seq 4 9 | keelway write lot --lines");
    let (url, path) = (text(&shell.nodes()[0]["url"]), format!("/v1/events?ns={ns}"));
    let told = shell.ok(&format!("curl -sS -m 60 --noproxy '*' -H 'Last-Event-ID: 5' '{url}{path}'"));
    assert_eq!((told.matches("data: ").count(), told.contains("diverged")), (1, true), "{told}");

    let stream = events(&shell, &path, "2");
    let (id, resumption) = (text(&stream.next().unwrap()), stream.next().unwrap());
    assert!(id.starts_with("3@1~"), "{id}: {resumption}");
    let resumed = events(&shell, &path, &id);
    assert_eq!(resumed.next().and_then(|_| resumed.next()).unwrap()["data"], "4");
}

#[test]
fn a_cursor_gives_nothing_from_before_a_time_that_has_not_come() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create lot --app house");
    for source in ["lot --cursor place", "--app house --cursor places"] {
        let pipe = format!("keelway pipe {source} --from 2999-01-01T00:00:00Z --exec cat");
        assert_eq!(shell.ok(&format!("{pipe}; keelway write lot early >&2; {pipe}")), "");
    }
}
