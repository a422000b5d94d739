//! Pipes, hostile payloads, and files as people save them.

use crate::shell::{Shell, text};
use std::{fs, os::unix::fs::PermissionsExt};

#[test]
fn lines_keep_their_order_and_their_bytes() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create many; keelway ns create odd; keelway ns create exact");
    let results = shell.json_lines(0, "seq 20000 | keelway write many --lines");
    assert!(results.iter().map(|result| result["seq"].as_u64().unwrap()).eq(2..=20001));
    assert_eq!(shell.ok("keelway read many --raw"), shell.ok("seq 20000"));

    fs::write(shell.path("odd"), b"\xef\xbb\xbfa\r\n\r\n\n\xff\0\r\n b\tc \nlast").unwrap();
    assert_eq!(shell.json_lines(0, "keelway write odd --lines <odd").len(), 6);
    assert_eq!(shell.exits(0, "keelway read odd --raw").bytes, b"a\n\n\n\xff\0\n b\tc \nlast\n");
    assert_eq!(shell.json(0, "keelway read odd --from 5 --to 5")["data_b64"], "/wA=");
    shell.ok(r"printf '\n b\rc \n' >>odd; keelway write exact --lines --exact <odd");
    shell.ok("keelway read exact --raw | cmp - odd");

    assert_eq!(shell.exits(4, "yes | keelway write exact --lines | head -n 1").stderr, "");
    let piped = shell.exits(0, "keelway read many | head -n 1; keelway read many --from last -f | head -n 1");
    assert_eq!((piped.stdout.lines().count(), piped.stderr.as_str()), (2, ""));
}

#[test]
fn a_line_that_fails_is_named_and_none_after_it_lands() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create log; { echo a; echo b; head -c 2000000 /dev/zero; echo; echo c; } >lines");
    let ran = shell.exits(3, "keelway write log --lines <lines");
    assert!(ran.stderr.contains("line 3: refused") && ran.stderr.contains("after line 3"), "{}", ran.stderr);
    assert_eq!(ran.stdout.lines().count(), 3);
    assert_eq!(shell.data("keelway read log"), ["a", "b"]);

    shell.ok("keelway ns close log");
    let results = shell.json_lines(3, "echo $'x\\ny\\nz' >lines; keelway write log --lines <lines");
    assert_eq!(results.iter().map(|result| text(&result["outcome"])).collect::<Vec<_>>(), ["refused"; 3]);
}

#[test]
fn results_come_while_the_input_is_still_open() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create log; mkfifo pipe");
    let (writer, reader) = (
        shell.start("keelway write log --lines --json <pipe"),
        shell.start("keelway read log --from 2 -f --json"),
    );
    let mut pipe = fs::File::create(shell.path("pipe")).unwrap();
    for seq in 2..5 {
        std::io::Write::write_all(&mut pipe, b"bid\n").unwrap();
        assert_eq!(writer.next().unwrap()["seq"], seq);
        assert_eq!(reader.next().unwrap()["seq"], seq);
    }
    drop(pipe);
    assert_eq!(writer.finish(), (vec![], Some(0)));
}

#[test]
fn a_payload_cannot_steer_a_terminal_or_forge_a_line() {
    let shell = Shell::with_network(3);
    let payload = "\x1b]0;title\x07\r\n9  forged\u{9b}2J\u{202e}";
    fs::write(shell.path("payload"), payload).unwrap();
    shell.ok("keelway ns create log; keelway write log <payload");
    for read in ["keelway read log --from 2", "keelway read log --from 2 --json"] {
        let shown = shell.ok(read);
        assert!(shown.chars().all(|c| c == ' ' || c.is_ascii_graphic()), "{shown:?}");
    }
    assert_eq!(shell.data("keelway read log"), [payload]);
}

#[test]
fn a_cursor_resumes_where_the_last_read_ended() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create log; keelway ns create other; seq 3 | keelway write log --lines");
    let read = r#"resume() { keelway read log --cursor place "$@" > got && cat got; }; resume"#;
    assert_eq!(shell.data(&format!("{read} --to 3")), ["1", "2"]);
    assert_eq!(shell.data(read), ["3"]);
    assert_eq!(shell.ok(read), "");
    shell.ok("keelway write log 4");
    assert_eq!(shell.data(read), ["4"]);
    shell.fails(1, "keelway read other --cursor place", "use another file");
}

#[test]
fn key_lists_read_the_same_however_they_were_saved() {
    let shell = Shell::offline();
    let keys = ["a", "b", "c"].map(|name| text(&shell.json(0, &format!("keelway key new {name}"))["key"]));
    let invite = format!("keelway invite {0} --network {0} --key a --keys-from keys", "ab".repeat(32));
    let [a, b, c] = &keys;
    let windows = format!("\u{feff}{}\r\n\r\n  {b}\t# Bo\r\n\"{c}\",\r\n{a}", a.to_uppercase());
    let utf16: Vec<u8> = windows.encode_utf16().flat_map(u16::to_le_bytes).collect();
    for file in [
        format!("{a}\n{b}\nc\n").into_bytes(),
        windows.into_bytes(),
        utf16,
        shell.ok("keelway key show a; keelway key show b | tr a-z A-Z; keelway key show c").into(),
        shell.ok("keelway key list").into(),
    ] {
        fs::write(shell.path("keys"), file).unwrap();
        let read: Vec<_> = shell.json_lines(0, &invite).iter().map(|line| text(&line["key"])).collect();
        assert_eq!(read, keys);
    }
    fs::write(shell.path("keys"), format!("{a}\n\n{}\n", &b[1..])).unwrap();
    for words in ["keys, line 3", "it has 63", "keelway key show"] {
        shell.fails(1, &invite, words);
    }
    fs::write(shell.path("keys"), format!("{a},{b}")).unwrap();
    shell.fails(1, &invite, "line 1: it has several columns");
    fs::write(shell.path("keys"), "\n").unwrap();
    shell.fails(1, &invite, "has no keys");
}

#[test]
fn keys_are_private_and_never_replaced() {
    let shell = Shell::offline();
    let key = shell.json(0, "umask 0; keelway key new alice");
    let mode = |path| fs::metadata(path).unwrap().permissions().mode() & 0o777;
    assert_eq!((mode(text(&key["file"]).into()), mode(shell.path("home/keys"))), (0o600, 0o700));
    shell.fails(1, "keelway key new alice", "exists");
    shell.fails(2, "keelway key new ../alice", "a name is");
    assert_eq!(shell.json(0, "keelway key show alice"), key);
    assert!(shell.ok("keelway completions bash").contains("may-write"));
}

#[test]
fn every_start_works_on_a_trimmed_namespace() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create log; seq 4 | keelway write log --lines; keelway ns trim log --below 4");
    let plain = shell.exits(0, "keelway read log --raw --cursor place > got && cat got");
    assert_eq!((&*plain.stdout, &*plain.stderr), ("3\n4\n", "Entries 1 to 3 have been trimmed.\n"));
    assert_eq!(shell.json(0, "keelway read log --from last")["kind"], "trim");
    assert_eq!(shell.ok("keelway read log --from next"), "");
    shell.fails(5, "keelway read log --from 1", "read from 4");
    shell.ok("keelway write log a; keelway ns trim log --below 8");
    shell.fails(5, "keelway read log --cursor place", "read from 8");
}
