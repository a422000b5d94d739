//! Reading a whole app, alone and in a group. `examples/settle` has the tests that need PostgreSQL.

use crate::relay::relayed;
use crate::shell::{Shell, text};
use keelway_format::wire::{Query, Reply, Request};
use keelway_format::{Decline, NotYet};
use serde_json::Value;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

/// An app of `count` lots with no data.
fn with_lots(count: usize) -> Shell {
    let shell = Shell::with_network(3);
    shell.ok(&format!("seq -f lot%g {count} | keelway ns create - --app house"));
    shell
}

/// Checks that each namespace's entries come as 1, 2, 3 and on, and returns how many namespaces there are.
#[track_caller]
fn whole(lines: &[Value]) -> usize {
    let mut last = BTreeMap::new();
    for line in lines {
        let seq = last.entry(text(&line["ns"])).or_insert(0);
        *seq += 1;
        assert_eq!(line["seq"], *seq, "{line}");
    }
    last.len()
}

fn lines_of(shell: &Shell, files: &str) -> Vec<Value> {
    shell.ok(&format!("cat {files}")).lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// Waits until the group's lag, as JSON, meets a condition in jq.
fn await_lag(shell: &Shell, condition: &str) {
    shell.ok(&format!(
        "until keelway pipe --app house --group g --lag --json | jq -e '{condition}'; do ((SECONDS < 60)); sleep 0.1; done"
    ));
}

#[test]
fn an_app_is_read_whole_and_one_bad_namespace_stops_no_other() {
    let shell = with_lots(5);
    shell.ok(
        "for n in 1 2 3 4; do seq 3 | keelway write lot$n --lines; done; keelway write house 'no listing'",
    );
    let all = shell.json_lines(0, "keelway read --app house");
    assert_eq!((whole(&all), all.len()), (5, 17));
    assert_eq!(shell.data("keelway read --app house --from last"), ["3"; 4]);

    shell.ok("keelway key new clerk; for ns in house lot1 lot2 lot3; do keelway grant $ns clerk --role reader; done");
    shell.ok("keelway ns trim lot2 --below 4; keelway ns delete lot3");
    let ran = shell.exits(5, "keelway read --app house --key clerk --raw | sort");
    assert_eq!(ran.stdout, "1\n2\n3\n3\n");
    assert!(ran.stderr.contains("2 of the namespaces could not be read"), "{}", ran.stderr);
}

#[test]
fn a_follow_takes_up_later_namespaces_and_those_that_it_is_granted_later() {
    let shell = with_lots(2);
    shell.ok("keelway key new clerk; for ns in house lot1; do keelway grant $ns clerk --role reader; done");
    let follower = shell.start("keelway read --app house --follow --json --key clerk");
    let mut lines = vec![follower.next().unwrap()];
    shell.ok("keelway grant lot2 clerk --role reader; keelway ns create later --app house --public; keelway write later bid");
    let total = shell.json_lines(0, "keelway read --app house").len();
    lines.extend((1..total).map(|_| follower.next().unwrap()));
    assert_eq!(whole(&lines), 3);
}

#[test]
fn an_apps_places_are_kept_in_a_file_whose_last_line_may_be_torn() {
    let shell = with_lots(3);
    let pipe = "keelway pipe --app house --from next --cursor places --exec cat";
    assert_eq!(shell.ok(pipe), "");
    shell.ok("keelway write lot1 one; printf %s:9 $(keelway ns show lot1 --json | jq -r .ns) >> places");
    shell.ok("keelway ns create later --app house; keelway write later two");
    shell.fails(1, "keelway pipe --app house --cursor places --exec false", "has not moved");
    let mut got = shell.data(pipe);
    got.sort();
    assert_eq!((got, shell.ok(pipe)), (vec!["one".into(), "two".into()], String::new()));
}

#[test]
fn a_file_of_one_unended_line_that_is_no_place_is_refused_and_kept() {
    let shell = with_lots(1);
    shell.fails(1, "printf secret >token; keelway read --app house --cursor token >out", "in token");
    assert_eq!(shell.ok("cat token"), "secret");
}

#[test]
fn an_apps_places_outlast_a_change_of_line_ends() {
    let shell = with_lots(3);
    let pipe = "keelway pipe --app house --cursor places --exec cat";
    shell.ok(pipe);
    // As 0.5.0 saved them, without the catalog's line.
    for edit in ["cat", "tr '\\n' '\\r'", "sed 's/$/\\r/'"] {
        shell.ok(&format!("text=$(grep -v listed places | {edit}); printf %s \"$text\" > places"));
        assert_eq!(shell.ok(pipe), "", "{edit}");
    }
    shell.ok("echo > places");
    assert_eq!(whole(&shell.json_lines(0, &format!("{pipe} --from next"))), 3);
}

#[test]
fn a_lot_that_is_down_when_a_follow_begins_starts_where_it_was_then() {
    let shell = with_lots(1);
    let lot = text(&shell.json(0, "keelway ns show lot1")["ns"]);
    for (from, first) in [("next", "new"), ("last", "old")] {
        // The catalog's head, whose time counts, is then later than these.
        shell.ok(
            "rm -f places; seq 9 | keelway write lot1 --lines; keelway write lot1 old; keelway write house x",
        );
        let is_down = AtomicBool::new(true);
        let meddle = |request: &Request| match request {
            Request::Query { tag, ns, .. } if ns.to_string() == lot && is_down.load(SeqCst) => {
                Some(Reply::Declined { tag: *tag, why: Decline::Unavailable })
            }
            _ => None,
        };
        relayed(&shell, meddle, |flags| {
            let follower = shell.start(&format!(
                "keelway pipe --app house --from {from} --follow --cursor places --exec cat --timeout 5s {flags}"
            ));
            shell.ok("until [ -e places ]; do ((SECONDS < 60)); sleep 0.1; done; keelway write lot1 new");
            is_down.store(false, SeqCst);
            assert_eq!(follower.next().unwrap()["data"], first);
        });
    }
}

#[test]
fn a_lot_that_is_down_when_a_group_begins_hides_no_later_trim() {
    let (shell, is_down) = (with_lots(1), AtomicBool::new(true));
    let lot = text(&shell.json(0, "keelway ns show lot1")["ns"]);
    let meddle = |request: &Request| match request {
        Request::Query { tag, ns, .. } if ns.to_string() == lot && is_down.load(SeqCst) => {
            Some(Reply::Declined { tag: *tag, why: Decline::Unavailable })
        }
        _ => None,
    };
    relayed(&shell, meddle, |flags| {
        let _worker = shell.start(&format!(
            "keelway pipe --app house --group g --follow --exec true --timeout 5s {flags} 2> said"
        ));
        await_lag(&shell, ".workers != []");
        shell.ok("seq 3 | keelway write lot1 --lines; keelway ns trim lot1 --below 4");
        is_down.store(false, SeqCst);
        shell.ok("until grep trimmed said; do ((SECONDS < 60)); sleep 0.1; done");
    });
}

#[test]
fn a_following_worker_waits_for_its_first_node() {
    let shell = with_lots(1);
    let pids = Vec::from_iter(shell.nodes().iter().map(|node| node["pid"].to_string())).join(" ");
    shell.ok(&format!("kill -STOP {pids}"));
    let worker = shell.start("keelway pipe lot1 --group g --follow --exec cat --timeout 2s 2> said");
    shell.ok(&format!(
        "trap 'kill -CONT {pids}' EXIT; until [ -s said ]; do ((SECONDS < 60)); sleep 0.1; done"
    ));
    assert_eq!(worker.next().unwrap()["seq"], 1);
}

fn is_save(request: &Request) -> bool {
    let is_save = |payload: &[u8]| payload.starts_with(br#"{"op":"save""#);
    matches!(request, Request::Write { write, .. } if write.payload().is_some_and(|payload| is_save(payload)))
}

#[test]
fn a_following_worker_sends_the_same_commit_until_the_quota_has_room() {
    let (shell, mut commits) = (with_lots(1), Vec::new());
    let meddle = |request: &Request| match request {
        Request::Write { tag, write } if is_save(request) => {
            commits.push(write.body.id);
            (commits.len() < 4)
                .then_some(Reply::Declined { tag: *tag, why: Decline::NotYet(NotYet::OverQuota) })
        }
        _ => None,
    };
    relayed(&shell, meddle, |flags| {
        let worker =
            shell.start(&format!("keelway pipe lot1 --group g --follow --lease 1h --exec cat {flags}"));
        assert_eq!(worker.next().unwrap()["seq"], 1);
        shell.ok("keelway write lot1 bid");
        assert_eq!(worker.next().unwrap()["seq"], 2);
    });
    assert_eq!(commits[..4], [commits[0]; 4]);
}

#[test]
fn a_worker_that_is_stopped_during_a_renewal_commits_its_finished_batch() {
    let shell = with_lots(1);
    let meddle = |request: &Request| {
        if is_save(request) && shell.path("pid").exists() && !shell.path("go").exists() {
            shell.ok("touch go; sleep 1; kill $(cat pid); sleep 0.5");
        }
        None
    };
    let command = "echo $PPID > new; mv new pid; until [ -e go ]; do sleep 0.05; done; cat";
    let pipe = "keelway pipe lot1 --group g --lease 30s --exec";
    let ran = relayed(&shell, meddle, |flags| {
        shell.exits(143, &format!("{pipe} '{command}' --follow {flags}; exit $?"))
    });
    assert_eq!((ran.stdout.lines().count(), shell.ok(&format!("{pipe} cat"))), (1, String::new()));
}

#[test]
fn a_following_worker_of_one_namespace_outlasts_a_failure_that_can_pass() {
    let shell = with_lots(1);
    let (lot, mut has_joined) = (text(&shell.json(0, "keelway ns show lot1")["ns"]), false);
    let is_reported = || std::fs::read_to_string(shell.path("said")).unwrap().contains("private");
    let meddle = |request: &Request| {
        has_joined |= matches!(request, Request::Write { .. });
        match request {
            Request::Query { tag, ns, query: Query::Follow, .. }
                if has_joined && ns.to_string() == lot && !is_reported() =>
            {
                Some(Reply::Declined { tag: *tag, why: Decline::NotReader })
            }
            _ => None,
        }
    };
    relayed(&shell, meddle, |flags| {
        let worker = shell.start(&format!("keelway pipe lot1 --group g --follow --exec cat {flags} 2> said"));
        assert_eq!(worker.next().unwrap()["seq"], 1);
    });
    assert!(is_reported());
}

#[test]
fn a_groups_place_moves_only_when_the_command_succeeds() {
    let shell = with_lots(20);
    for source in ["--app house", "lot1"] {
        let pipe = |command: &str| format!("keelway pipe {source} --group g --lease 2s --exec '{command}'");
        shell.fails(1, &pipe("exit 7"), "exit status: 7");
        shell.exits(137, &format!("{}; exit $?", pipe("kill -9 $PPID")));
        let steady = |command: &str| pipe(command).replace("2s", "1m");
        assert_eq!(
            shell.ok(&format!("{} | sort", steady("cat"))),
            shell.ok(&format!("keelway read {source} --json | sort"))
        );
        assert_eq!(shell.ok(&steady("echo again")), "");
        shell.ok("keelway write lot1 late");
        let lag = shell.json(0, &format!("keelway pipe {source} --group g --lag"));
        assert_eq!((&lag["lag"], &lag["workers"]), (&1.into(), &Value::Array(vec![])));
        assert_eq!(shell.data(&steady("cat")), ["late"]);
        let place = format!("{}:{}", text(&lag["behind"][0]["ns"]), lag["behind"][0]["seq"]);
        shell.ok(&format!("keelway pipe {source} --group g --seek {place}"));
        assert_eq!(shell.data(&steady("cat")), ["late"]);
    }
    shell.fails(2, "keelway pipe lot1 --group $(keelway ns create lot2) --exec cat", "not of a group");
    shell.fails(2, "keelway pipe lot1 --group '' --exec cat", "1 to 128 bytes");
    shell.fails(5, "keelway pipe absent --group g --exec cat", "no such namespace");
}

#[test]
fn workers_that_come_and_go_share_the_app_and_repeat_nothing() {
    let shell = with_lots(200);
    let start = |name: &str| {
        shell.start(&format!(
            "keelway pipe --app house --group g --follow --lease 5m --exec 'flock all tee -a all >> {name}'"
        ))
    };
    let workers = ["a", "b", "c"].map(start);
    await_lag(&shell, ".lag == 0 and ([.workers[].shares] | sort) == [21, 21, 22]");
    shell.ok("rm -f a b c; seq -f later%g 200 | keelway ns create - --app house");
    await_lag(&shell, ".lag == 0");
    assert!(["a", "b", "c"].iter().all(|name| whole(&lines_of(&shell, name)) > 20));

    workers[0].signal("TERM");
    shell.ok("seq -f last%g 100 | keelway ns create - --app house");
    await_lag(&shell, ".lag == 0 and [.workers[].shares] == [32, 32]");
    assert_eq!(whole(&lines_of(&shell, "all")), 500);
}

#[test]
fn a_frozen_worker_loses_its_shares_and_comes_back_under_a_higher_fence() {
    let shell = with_lots(1);
    let start = || {
        shell.start("keelway pipe --app house --group g --follow --lease 2s --exec 'jq -c \".fence = $KEELWAY_FENCE\"'")
    };
    let until = |worker: &crate::shell::Running, data: &str| {
        shell.ok(&format!("keelway write lot1 {data}"));
        let line = std::iter::from_fn(|| worker.next()).find(|line| line["data"] == data).unwrap();
        await_lag(&shell, ".lag == 0");
        line["fence"].as_u64().unwrap()
    };
    let frozen = start();
    let first = until(&frozen, "one");
    frozen.signal("STOP");
    let second = until(&start(), "two");
    frozen.signal("CONT");
    assert!(first < second && second < until(&frozen, "three"));
}

#[test]
fn a_long_group_is_cut_back_to_a_snapshot_that_keeps_its_places() {
    let shell = with_lots(10);
    let pipe = "keelway pipe --app house --group g --exec cat";
    shell.ok(pipe);
    let group = text(&shell.json(0, "keelway pipe --app house --group g --lag")["group"]);
    for _ in 0..2 {
        shell.ok(&format!(
            "for n in 1 2; do head -c 900000 /dev/zero | keelway write {group}; done; keelway write lot1 bid"
        ));
        assert_eq!(shell.data(pipe), ["bid"]);
        assert!(shell.ok(&format!("keelway read {group} --raw")).len() < 10_000);
        assert_eq!(shell.ok(pipe), "");
    }
    shell.ok(&format!("keelway ns trim {group} --below $(keelway ns show {group} --json | jq .last_seq)"));
    shell.fails(5, pipe, "use a new group");
}

/// A webhook's URL, and the bodies that it has been sent. `status` is given their count and the last.
fn webhook(status: fn(usize, &str) -> u16) -> (String, Arc<Mutex<Vec<String>>>, tokio::runtime::Runtime) {
    let (runtime, bodies) = (tokio::runtime::Runtime::new().unwrap(), Arc::new(Mutex::new(Vec::new())));
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let (url, seen) = (format!("http://{}/", listener.local_addr().unwrap()), bodies.clone());
    let answer = async move |body: String| {
        let mut seen = seen.lock().unwrap();
        seen.push(body.clone());
        (axum::http::StatusCode::from_u16(status(seen.len(), &body)).unwrap(), [("location", "/")])
    };
    runtime.spawn(
        axum::serve(listener, axum::Router::new().route("/", axum::routing::post(answer))).into_future(),
    );
    (url, bodies, runtime)
}

#[test]
fn a_webhook_gets_a_batch_again_until_it_takes_it() {
    let (shell, (url, bodies, _server)) =
        (with_lots(1), webhook(|count, _| [302, 400, 503, 429, 204][count - 1]));
    let pipe = format!("keelway pipe lot1 --group g --to {url}");
    shell.fails(1, &pipe, "302");
    shell.fails(1, &pipe, "400");
    shell.ok(&format!("{pipe}; {pipe}"));
    assert_eq!(*bodies.lock().unwrap(), vec![shell.ok("keelway read --app house --json") + "\n"; 5]);
}

#[test]
fn a_batch_is_split_until_the_webhook_takes_its_size() {
    let (shell, (url, bodies, _server)) =
        (with_lots(1), webhook(|_, body| if body.len() > 2000 { 413 } else { 200 }));
    let pipe = format!("keelway pipe lot1 --group g --to {url}");
    shell.ok(&format!("seq 100 | keelway write lot1 --lines; {pipe}"));
    let taken: String = bodies.lock().unwrap().drain(..).filter(|body| body.len() <= 2000).collect();
    assert_eq!(taken, shell.ok("keelway read --app house --json") + "\n");
    shell.ok("seq 1000 | keelway write lot1");
    shell.fails(1, &pipe, "413");
}

#[test]
fn a_seek_begins_a_group_only_if_asked_to() {
    let shell = with_lots(1);
    let lot = text(&shell.json(0, "keelway ns show lot1")["ns"]);
    shell.ok("keelway write lot1 old; keelway write lot1 new");
    let pipe = "keelway pipe lot1 --group boosk";
    for _ in 0..2 {
        shell.fails(5, &format!("{pipe} --seek {lot}:2"), "no group of that name");
    }
    shell.ok(&format!("{pipe} --seek {lot}:1 --new; {pipe} --seek {lot}:2"));
    assert_eq!(shell.data(&format!("{pipe} --exec cat")), ["new"]);
}

#[test]
fn a_seek_ends_the_tries_of_a_batch_that_the_webhook_cannot_take() {
    let (shell, (url, bodies, _server)) =
        (with_lots(1), webhook(|_, body| if body.contains("poison") { 500 } else { 200 }));
    let lot = text(&shell.json(0, "keelway ns show lot1")["ns"]);
    shell.ok("keelway write lot1 poison");
    let _worker = shell.start(&format!("keelway pipe --app house --group g --follow --to {url}"));
    while !bodies.lock().unwrap().concat().contains("poison") {
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
    shell.ok(&format!("keelway pipe --app house --group g --seek {lot}:2; keelway write lot1 later"));
    await_lag(&shell, ".lag == 0");
    assert!(bodies.lock().unwrap().last().unwrap().contains("later"));
}

#[test]
fn a_bad_entry_is_named_and_only_a_dead_letter_gets_the_group_past_it() {
    let (shell, (url, bodies, _server)) =
        (with_lots(3), webhook(|_, body| if body.contains("poison") { 400 } else { 200 }));
    let lot = text(&shell.json(0, "keelway ns show lot2")["ns"]);
    shell.ok("keelway write lot2 poison; for n in 1 2 3; do keelway write lot$n bid$n; done");
    let taken = || {
        let bodies = bodies.lock().unwrap();
        let all: String = bodies.iter().filter(|body| !body.contains("poison")).cloned().collect();
        ["bid1", "bid2", "bid3"].map(|bid| all.matches(bid).count())
    };
    let pipe = format!("keelway pipe --app house --group g --to {url}");
    shell.fails(
        1,
        &pipe,
        &format!("namespace {lot}: the place has not moved past entry 2: the webhook answered 400"),
    );
    assert_eq!(taken(), [1, 0, 1]);

    shell.fails(2, &format!("{pipe} --dead-letter dead"), "create it");
    shell.fails(2, &format!("{pipe} --dead-letter house"), "of their own");
    shell.fails(2, &format!("{pipe} --tries 0"), "at least 1");
    shell.fails(2, &format!("{pipe} --from 3"), "`next`");
    let before = bodies.lock().unwrap().len();
    shell.ok(&format!("keelway ns create dead; {pipe} --dead-letter dead --tries 4"));
    let is_alone = |body: &&String| body.contains("poison") && body.lines().count() == 1;
    let tries = bodies.lock().unwrap()[before..].iter().filter(is_alone).count();
    assert_eq!((tries, taken()), (4, [1, 1, 1]));
    assert_eq!(shell.ok("keelway read dead --raw | jq -r .data"), "poison");
}

#[test]
fn a_command_that_asks_for_another_try_or_cannot_run_makes_no_dead_letter() {
    let shell = with_lots(1);
    let pipe = "keelway pipe --app house --group g --dead-letter dead --tries 1 --closes --exec";
    shell.ok("keelway ns create dead; keelway ns close lot1");
    shell.fails(1, &format!("{pipe} ./absent"), "127");
    let lines =
        shell.json_lines(0, &format!("{pipe} 'echo >> runs; [ $(wc -l < runs) -gt 3 ] || exit 75; cat'"));
    assert_eq!(Vec::from_iter(lines.iter().map(|line| text(&line["kind"]))), ["create", "close", "closed"]);
    assert_eq!(shell.ok("keelway read dead --raw"), "");
}

#[test]
fn a_webhook_is_told_who_calls_and_may_name_the_date_of_the_next_try() {
    let (shell, runtime) = (with_lots(1), tokio::runtime::Runtime::new().unwrap());
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("http://{}/", listener.local_addr().unwrap());
    let answer = async |headers: axum::http::HeaderMap| {
        let is_named =
            headers.get("user-agent").is_some_and(|agent| agent.as_bytes().starts_with(b"keelway/"));
        let status = axum::http::StatusCode::from_u16(if is_named { 503 } else { 403 }).unwrap();
        (status, [("retry-after", "Fri, 01 Jan 2100 00:00:00 GMT")])
    };
    runtime.spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    let _worker = shell.start(&format!("keelway pipe lot1 --group g --follow --to {url} 2> said"));
    // That date is billions of seconds away.
    shell.ok("until grep -E 'Unavailable. Trying again in [0-9]{10}.[0-9] s' said; do ((SECONDS < 60)); sleep 0.1; done");
}

#[test]
fn an_unusual_answer_holds_up_one_lot_unless_an_empty_body_gets_it_too() {
    let shell = with_lots(2);
    shell.ok("keelway ns create dead; keelway write lot1 poison; keelway write lot2 bid");
    let pipe =
        |url: &str| format!("keelway pipe --app house --group g --dead-letter dead --tries 1 --to {url}");
    let (locked, _, _server) = webhook(|_, _| 403);
    shell.fails(1, &format!("{} --follow", pipe(&locked)), "403");
    let (walled, bodies, _server) = webhook(|_, body| match body {
        "" => 502,
        _ if body.contains("poison") => 403,
        _ => 200,
    });
    shell.fails(1, &pipe(&walled), "has not moved past entry 2");
    assert!(bodies.lock().unwrap().iter().any(|body| body.contains("bid") && !body.contains("poison")));
    assert_eq!(shell.ok("keelway read dead --raw"), "");
}

#[test]
fn workers_that_are_killed_as_they_wait_for_their_sink_make_no_dead_letter() {
    let shell = with_lots(1);
    shell.ok("keelway ns create dead");
    // It asks for another try five times, and then kills its worker.
    let command = "echo >> runs; [ $(wc -l < runs) -lt 6 ] || kill -9 $PPID; exit 75";
    let pipe = "keelway pipe lot1 --group g --lease 1s --dead-letter dead --exec";
    for _ in 0..5 {
        shell.exits(137, &format!("rm -f runs; {pipe} '{command}'; exit $?"));
    }
    assert_eq!(shell.json_lines(0, &format!("{pipe} cat"))[0]["seq"], 1);
    assert_eq!(shell.ok("keelway read dead --raw"), "");
}
