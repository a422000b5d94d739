//! Commands that are stopped while their writes are open.

use crate::shell::{Shell, text};
use std::{fs, io::Write};

#[test]
fn every_line_that_is_saved_before_a_signal_has_its_result() {
    let shell = Shell::with_network(3);
    shell.ok("seq 2000000 >lines");
    for signal in ["TERM", "INT"] {
        shell.ok(&format!("keelway ns create {signal}"));
        let writer = shell.start(&format!("keelway write {signal} --lines --json <lines 2>said"));
        assert_eq!(writer.next().unwrap()["seq"], 2);
        writer.signal(signal);
        let (results, code) = writer.finish();
        let count = results.len() + 1;
        assert!(code.is_none() && count < 2_000_000, "{code:?} after {count} lines");
        assert!(results.iter().all(|result| result["outcome"] == "saved"));
        assert_eq!(shell.json(0, &format!("keelway write {signal} last"))["seq"], count + 2);
        assert!(shell.ok("cat said").contains(&format!("None after line {count} was sent")));
    }
}

#[test]
fn a_line_that_a_signal_cuts_short_is_not_written() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create log; mkfifo pipe");
    let writer = shell.start("keelway write log --lines --json <pipe");
    let mut pipe = fs::File::create(shell.path("pipe")).unwrap();
    pipe.write_all(b"100\n20").unwrap();
    assert_eq!(writer.next().unwrap()["seq"], 2);
    writer.signal("INT");
    drop(pipe);
    assert_eq!(writer.finish(), (vec![], None));
    assert_eq!(shell.data("keelway read log"), ["100"]);
}

#[test]
fn a_stopped_write_and_a_stopped_proxy_answer_for_what_they_sent() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create log");
    let proxy = shell.start("keelway proxy --json");
    let served = proxy.next().unwrap();
    let pids = shell.nodes().iter().map(|node| node["pid"].to_string()).collect::<Vec<_>>().join(" ");
    shell.ok(&format!("kill -STOP {pids}"));

    // Curl sends the body once the proxy has begun to handle the request, and then says so.
    let post = shell.start(&format!(
        "curl -sv --noproxy '*' -H 'Expect: 100-continue' -H 'Authorization: Bearer {}' -d a {}/v1/ns/log/entries 2>trace",
        text(&served["token"]),
        text(&served["url"])
    ));
    shell.ok("timeout 60 bash -c 'until grep -qs \"100 Continue\" trace; do sleep 0.02; done'");
    let write = shell.start("keelway write log b --json");
    write.await_handler();
    write.signal("TERM");
    proxy.signal("TERM");
    shell.ok(&format!("kill -CONT {pids}"));

    let (written, code) = write.finish();
    assert_eq!((text(&written[0]["outcome"]).as_str(), code), ("saved", None));
    assert_eq!(post.finish().0[0]["outcome"], "saved");
    assert_eq!(proxy.finish(), (vec![], None));
}

#[test]
fn a_stopped_proxy_sends_no_more_of_a_batch_and_answers_for_all_of_it() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create log; seq -f %0700g 10000 | jq -Rn '{writes: [{data: inputs}]}' >batch");
    let proxy = shell.start("keelway proxy --json 2>said");
    let served = proxy.next().unwrap();
    let pids = shell.nodes().iter().map(|node| node["pid"].to_string()).collect::<Vec<_>>().join(" ");
    shell.ok(&format!("kill -STOP {pids}"));
    let post = shell.start(&format!(
        "curl -sv --noproxy '*' -H 'Expect: 100-continue' -H 'Authorization: Bearer {}' -d @batch {}/v1/ns/log/batch 2>trace",
        text(&served["token"]),
        text(&served["url"])
    ));
    shell.ok("timeout 60 bash -c 'until grep -qs \"100 Continue\" trace; do sleep 0.02; done'");
    proxy.signal("TERM");
    shell.ok(&format!(
        "timeout 60 bash -c 'until grep -qs Stopping said; do sleep 0.02; done'; kill -CONT {pids}"
    ));

    let outcomes = post.finish().0[0].as_array().unwrap().clone();
    let sent = outcomes.iter().filter(|outcome| outcome["id"].is_string()).count();
    assert!(sent < outcomes.len());
    assert_eq!((outcomes.len(), shell.data("keelway read log").len()), (10_000, sent));
}

#[test]
fn a_read_that_a_stopped_proxy_cuts_short_never_looks_whole() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create log");
    let proxy = shell.start("keelway proxy --json");
    let served = proxy.next().unwrap();
    let curl = format!(
        "curl -sN --noproxy '*' -H 'Authorization: Bearer {}' {}/v1/ns/log/entries",
        text(&served["token"]),
        text(&served["url"])
    );
    // An answer in HTTP/1.0 has no end but that of its connection.
    assert_eq!(shell.ok(&format!("{curl} --http1.0 -o /dev/null -w '%{{http_code}}'")).trim(), "505");
    let follow = shell.start(&format!("{curl}?follow=true"));
    assert_eq!(follow.next().unwrap()["seq"], 1);
    proxy.signal("TERM");
    assert_ne!(follow.finish().1, Some(0));
}

#[test]
fn a_stopped_submission_or_creation_answers_and_every_sent_change_has_an_id() {
    let shell = Shell::with_network(3);
    shell.ok("keelway key new bob; keelway ns create lot --app shop; keelway grant lot bob");
    shell.ok("keelway ns close lot --propose plan; keelway sign plan");
    let pids = shell.nodes().iter().map(|node| node["pid"].to_string()).collect::<Vec<_>>().join(" ");
    for command in ["submit plan", "ns create other --public"] {
        shell.ok(&format!("kill -STOP {pids}"));
        let running = shell.start(&format!("keelway {command} --json"));
        running.await_handler();
        running.signal("TERM");
        shell.ok(&format!("kill -CONT {pids}"));
        let (results, code) = running.finish();
        assert_eq!((text(&results[0]["outcome"]).as_str(), code), ("saved", None));
    }
    assert!(shell.json(0, "keelway submit plan")["id"].is_string());
    assert!(shell.json(3, "keelway ns create other --public=false")["id"].is_string());
    assert!(shell.json_lines(0, "keelway app revoke shop bob").iter().all(|result| result["id"].is_string()));
}

#[test]
fn the_echo_of_a_signal_is_no_second_signal_but_a_later_one_is() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create log");
    let pids = shell.nodes().iter().map(|node| node["pid"].to_string()).collect::<Vec<_>>().join(" ");
    for (pause, results) in [("", 1), ("sleep 1;", 0)] {
        shell.ok(&format!("kill -STOP {pids}; mkfifo said{results}"));
        // The repeat waits until the first signal has been taken, or the two could merge.
        let notes = shell.start(&format!(
            "bash -c 'exec <said{results}; read; read pid <pid; {pause} kill $pid; sleep 1; kill -CONT {pids}; cat >/dev/null'"
        ));
        let write =
            shell.start(&format!("bash -c 'echo $$ >pid; exec keelway write log a --json 2>said{results}'"));
        write.await_handler();
        write.signal("TERM");
        let (written, code) = write.finish();
        notes.finish();
        assert_eq!((written.len(), code), (results, None));
    }
}
