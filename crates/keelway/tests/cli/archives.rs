//! Archives in a folder. `crates/archive/check` has those in S3.

use crate::shell::{Shell, text};

const ARCHIVE: &str = "keelway archive lot --to vault";
const READ: &str = "keelway read lot --archive vault";

/// Entries 2 to 31 are the numbers 1 to 30, in three parts.
fn three_parts() -> (Shell, [String; 3]) {
    let shell = Shell::with_network(3);
    let ns = text(&shell.json(0, "keelway ns create lot")["ns"]);
    let parts = [1, 11, 21].map(|first| {
        shell.ok(&format!("seq {first} {} | keelway write lot --lines", first + 9));
        format!("vault/{ns}/{}", text(&shell.json(0, ARCHIVE)["part"]))
    });
    (shell, parts)
}

fn numbers(range: std::ops::RangeInclusive<u32>) -> Vec<String> {
    range.map(|number| number.to_string()).collect()
}

#[test]
fn a_read_joins_the_archive_and_the_live_log() {
    let (shell, parts) = three_parts();
    assert_eq!(shell.json(0, &format!("{ARCHIVE} --keep 1B"))["floor"], 22);
    shell.ok("seq 31 35 | keelway write lot --lines");
    assert_eq!(shell.data("keelway read lot"), numbers(21..=35));
    assert_eq!(shell.data(READ), numbers(1..=35));
    assert_eq!(shell.data(&format!("{READ} --from 5 --to 15")), numbers(4..=14));
    assert_eq!(shell.data(&format!("{READ} --from 35")), numbers(33..=35));
    shell.ok(&format!("{READ} --raw --cursor place --to 7 >>seen; {READ} --raw --cursor place >>seen"));
    shell.ok(r#"keelway pipe lot --archive vault --exec cat | jq -r 'select(.kind == "data").data' >piped"#);
    shell.ok("seq 35 | cmp - seen; cmp seen piped");
    shell.ok(&format!("keelway verify {}; [[ $(stat -c %a vault) == 700 ]]", parts[1]));
    shell.fails(5, "keelway read lot --archive elsewhere", "no archive");
    shell.fails(2, "keelway read lot --archive ftp://vault", "a folder, or s3://");
    shell.fails(2, "keelway archive lot --to s3:/vault", "a folder, or s3://");
    shell.fails(2, &format!("{READ} --from last"), "from a number");

    shell.ok("keelway dev stop");
    let alone = shell.exits(0, &format!("{READ} --to 31 --raw --timeout 1s"));
    assert_eq!(Vec::from_iter(alone.stdout.lines()), numbers(1..=30));
    assert!(alone.stderr.contains("no node answers"), "{}", alone.stderr);
}

#[test]
fn a_missing_part_stops_reads_and_a_damaged_one_trims_too() {
    let (shell, parts) = three_parts();
    shell.ok(
        "keelway ns create other; seq 10 | keelway write other --lines; keelway archive other --to foreign",
    );
    for (harm, part, words) in [
        ("rm $part", 0, "lacks entries 1 to 11"),
        ("rm $part", 1, "lacks entries 12 to 21"),
        ("truncate -s -1 $part", 1, "is damaged"),
        (
            "printf damage | dd of=$part bs=1 seek=$(($(stat -c %s $part) - 1000)) conv=notrunc",
            0,
            "is damaged",
        ),
        ("cp foreign/*/*/*.export $part", 0, "something other"),
        ("cp vault/*/*/*from-1-* $part", 2, "something other"),
    ] {
        shell.ok(&format!("part={}; cp $part whole; {harm}", parts[part]));
        if !words.starts_with("lacks") {
            shell.fails(6, &format!("{ARCHIVE} --keep 0B"), words);
        }
        let read = shell.exits(6, &format!("{READ} --raw"));
        assert!(read.stderr.contains(words), "{harm}: {}", read.stderr);
        assert_eq!(Vec::from_iter(read.stdout.lines()), numbers(1..=10 * part as u32), "{harm}");
        shell.ok(&format!("cp whole {}", parts[part]));
    }
    assert_eq!(shell.data("keelway read lot"), numbers(1..=30));

    shell.ok(&format!("{ARCHIVE} --keep 0B; rm {}", parts[2]));
    shell.fails(6, &format!("{READ} --from 22"), "lacks entries 22 to 31");
    shell.fails(6, ARCHIVE, "entries 22 to 31 were trimmed");
}

#[test]
fn a_run_fills_the_holes_that_the_live_log_can_before_it_trims() {
    let (shell, parts) = three_parts();
    for lost in [&parts[..1], &parts[1..2], &parts[..2]] {
        shell.ok(&format!("rm {}; {ARCHIVE}", lost.join(" ")));
        assert_eq!(shell.data(READ), numbers(1..=30));
    }
    shell.ok("rm vault/*/era-0/*-from-1-*");
    assert_eq!(shell.json_lines(0, &format!("{ARCHIVE} --keep 0B")).last().unwrap()["floor"], 32);
    assert_eq!(shell.data(READ), numbers(1..=30));
}

#[test]
fn a_run_that_can_fill_only_some_of_a_hole_says_so_and_trims_nothing() {
    let (shell, parts) = three_parts();
    shell.ok(&format!("rm {}; keelway ns trim lot --below 16", parts[1]));
    let said = shell.exits(6, &format!("{ARCHIVE} --keep 0B")).stderr;
    assert!(said.contains("entries 12 to 15 were trimmed"), "{said}");
    shell.fails(6, &format!("{ARCHIVE} --keep 0B"), "entries 12 to 15 were trimmed");
    assert_eq!(shell.data("keelway read lot"), numbers(15..=30));
    shell.ok("keelway ns trim lot --below 32");
    assert_eq!(shell.data(&format!("{READ} --from 16")), numbers(15..=30));
}

#[test]
fn the_parts_below_the_floor_may_be_moved_away() {
    let (shell, parts) = three_parts();
    shell.ok(&format!("{ARCHIVE} --keep 1B; rm {}", parts[..2].join(" ")));
    shell.ok(&format!("{ARCHIVE} --keep 0B"));
    assert!(shell.data("keelway read lot").is_empty());
    assert_eq!(shell.data(&format!("{READ} --from 22")), numbers(21..=30));
}

#[test]
fn a_run_that_starts_while_its_folder_is_away_trims_nothing() {
    let (shell, _) = three_parts();
    let job = format!("{ARCHIVE} --keep 0B");
    shell.ok(&format!("{job}; mv vault volume; keelway write lot 31"));
    for _ in 0..2 {
        shell.fails(1, &job, "mount its volume");
    }
    shell.ok(&format!("rm -r vault; mv volume vault; {job}"));
    assert_eq!(shell.data(READ), numbers(1..=31));
    shell.ok("keelway write lot 32; keelway archive lot --to new; keelway archive lot --to new --keep 0B");
    assert_eq!(shell.data("keelway read lot --archive new"), ["32"]);
}

#[test]
fn nor_does_one_that_would_make_the_first_trim_or_finds_an_archive_under_the_mount_point() {
    let (shell, _) = three_parts();
    let job = format!("{ARCHIVE} --keep 0B");
    shell.ok(&format!("{ARCHIVE} --keep 1GB; {ARCHIVE} --keep 1GB; mv vault volume; keelway write lot 31"));
    shell.fails(1, &job, "mount its volume");
    shell.ok(ARCHIVE);
    shell.fails(1, &job, "mount its volume");
    assert_eq!(shell.data("keelway read lot"), numbers(1..=31));
    // The archive may move, and then its new path is known too.
    shell.ok("keelway archive lot --to volume --keep 1GB; mv volume moved; keelway archive lot --to volume");
    shell.fails(1, "keelway archive lot --to volume --keep 0B", "mount its volume");
    shell.ok(&format!("rm -r vault; mv moved vault; {job}"));
    assert_eq!((shell.data("keelway read lot"), shell.data(READ)), (vec![], numbers(1..=31)));
}

#[test]
fn nor_does_the_very_first_run() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create lot; keelway write lot 1; mkdir -m 700 point; ln -s point link");
    for place in ["point", "point/history", "point/history/lots", "link/history", "absent/history"] {
        shell.fails(1, &format!("keelway archive lot --to {place} --keep 0B"), "mount its volume");
    }
    shell.ok("[[ -z $(ls -A point) && ! -e absent ]]");
    assert_eq!(shell.data("keelway read lot"), ["1"]);
    shell.ok(
        "keelway archive lot --to point/history/lots; keelway archive lot --to point/history/lots --keep 0B",
    );
    assert!(shell.data("keelway read lot").is_empty());
    assert_eq!(shell.data("keelway read lot --archive point/history/lots"), ["1"]);
}

#[test]
fn a_new_archive_may_trim_a_log_that_has_only_aged() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create lot --max-age 1s; keelway write lot 1");
    while !shell.data("keelway read lot").is_empty() {}
    shell.ok(&format!("keelway ns set lot --max-age 1h; keelway write lot 2; {ARCHIVE} --keep 0B"));
    assert_eq!(shell.data(READ).last().unwrap(), "2");
}

#[test]
fn an_archive_refuses_a_cursor_that_waits_for_a_time() {
    let (shell, _) = three_parts();
    shell.ok("keelway pipe lot --from 2999-01-01T00:00:00Z --cursor place --exec true; grep -q :from- place");
    shell.fails(2, "keelway pipe lot --archive vault --cursor place --exec cat", "waits for a time");
}

#[test]
fn a_follow_stores_nothing_while_its_folder_is_away() {
    let (shell, _) = three_parts();
    let archiver = shell.start(&format!("{ARCHIVE} --follow --part-age 0s --json 2>said"));
    shell.ok("keelway write lot 31");
    assert_eq!(archiver.next().unwrap()["last_seq"], 32);
    // An unmounted volume leaves an empty folder.
    shell.ok("mv vault volume; mkdir vault; keelway write lot 32");
    shell.ok("until grep -q 'mount its volume' said; do [[ -z $(ls vault) ]]; sleep 0.05; done");
    shell.ok("mv -T volume vault");
    assert_eq!(archiver.next().unwrap()["last_seq"], 33);
    shell.ok("keelway ns trim lot --below 34");
    assert_eq!(shell.data(READ), numbers(1..=32));
}

#[test]
fn a_following_reader_outlasts_the_loss_of_its_folder_and_of_the_nodes() {
    let (shell, _) = three_parts();
    shell.ok("keelway write lot 31");
    let sink = "cat >>got; until [ -e go ]; do sleep 0.05; done";
    let _reader = shell
        .start(&format!("keelway pipe lot --archive vault --follow --timeout 3s --exec '{sink}' 2>said"));
    let until = |test: &str| shell.ok(&format!("until {test}; do ((SECONDS < 60)); sleep 0.05; done"));
    until("[[ -s got ]]");
    shell.ok("keelway dev stop; mv vault volume; mkdir vault; touch go");
    until("grep -q 'mount its volume.*Trying again' said");
    shell.ok("mv -T volume vault");
    until("grep -v 'mount its volume\\|taken its place' said | grep -q 'Trying again'");
    shell.ok("keelway dev --detach");
    until(r#"grep -q '"data":"31"' got"#);
    shell.ok(r#"jq -r 'select(.kind == "data").data' got | cmp - <(seq 31)"#);
}

#[test]
fn a_request_to_a_bucket_that_is_down_is_signed_anew() {
    let (shell, runtime) = (Shell::with_network(3), tokio::runtime::Runtime::new().unwrap());
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let (address, first) = (listener.local_addr().unwrap(), std::sync::Arc::new(std::sync::OnceLock::new()));
    let answer = async move |headers: axum::http::HeaderMap| {
        if *first.get_or_init(|| headers["x-amz-date"].clone()) == headers["x-amz-date"] {
            (axum::http::StatusCode::SERVICE_UNAVAILABLE, "<Code>SlowDown</Code>")
        } else {
            (axum::http::StatusCode::NOT_FOUND, "<Code>NoSuchBucket</Code>")
        }
    };
    runtime.spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    let env = format!(
        "AWS_ACCESS_KEY_ID=a AWS_SECRET_ACCESS_KEY=b AWS_ALLOW_HTTP=true AWS_ENDPOINT=http://{address}"
    );
    shell.fails(
        1,
        &format!("keelway ns create lot >&2; {env} keelway archive lot --to s3://vault"),
        "no such bucket",
    );
}

#[test]
fn a_trim_alone_causes_no_other_and_needs_the_owner() {
    let (shell, _) = three_parts();
    shell.ok("keelway key new clerk; keelway grant lot clerk --role reader");
    shell.ok(ARCHIVE);
    let ns = text(&shell.json(0, "keelway ns show lot")["ns"]);
    let refused = shell.exits(5, &format!("keelway archive {ns} --to vault --keep 0B --key clerk"));
    assert!(refused.stderr.contains("the trim was not saved"), "{}", refused.stderr);
    let runs = [(); 3].map(|()| shell.ok(&format!("{ARCHIVE} --keep 0B")));
    // The first run may or may not see its own trim.
    let said = Vec::from_iter(runs[..2].iter().flat_map(|run| run.lines()));
    assert_eq!((said, &*runs[2]), (vec!["trimmed below 33", "archived entries 33 to 33"], ""));
}

#[test]
fn followers_that_trims_overtake_go_back_to_the_archive() {
    let (shell, _) = three_parts();
    let reader = shell.start(&format!("{READ} --follow --json --from 31"));
    let next = || std::iter::from_fn(|| reader.next()).find(|entry| entry["kind"] == "data").unwrap();
    shell.ok("keelway write lot live");
    assert_eq!([next(), next()].map(|entry| text(&entry["data"])), ["30", "live"]);
    let slow = shell.start(&format!("{ARCHIVE} --follow --part-age 0s --json"));
    assert_eq!(slow.next().unwrap()["last_seq"], 32);
    slow.signal("STOP");
    reader.signal("STOP");
    // The restart empties the reader's connection.
    shell.ok("keelway dev stop; keelway dev --detach");
    let archiver = shell.start(&format!("{ARCHIVE} --follow --keep 0B --part-age 0s --json"));
    let saved = shell.json_lines(0, "seq 100 | keelway write lot --lines");
    let last = saved[99]["seq"].as_u64();
    while archiver.next().unwrap()["floor"].as_u64() <= last {}
    reader.signal("CONT");
    assert_eq!(Vec::from_iter((0..100).map(|_| text(&next()["data"]))), numbers(1..=100));

    drop(archiver);
    slow.signal("CONT");
    let last = shell.json(0, "keelway write lot last")["seq"].as_u64();
    while slow.next().expect("the other archiver goes on")["last_seq"].as_u64() < last {}
}

#[test]
fn parts_that_two_archivers_cut_differently_read_as_one() {
    let (shell, _) = three_parts();
    shell.ok("cp -r vault twin; seq 31 35 | keelway write lot --lines; keelway archive lot --to twin");
    shell.ok(&format!("seq 36 40 | keelway write lot --lines; {ARCHIVE}"));
    shell.ok("seq 41 45 | keelway write lot --lines; keelway archive lot --to twin; cp -r twin/. vault");
    assert_eq!(shell.json(0, &format!("{ARCHIVE} --keep 0B"))["floor"], 47);
    assert_eq!(shell.data(READ), numbers(1..=45));
}

/// Saves a backup, named `name`, that holds all of `lot`.
pub fn back_up(shell: &Shell, name: &str) {
    shell.ok(&format!(
        r#"last=$(keelway ns show lot --json | jq .last_seq)
        until keelway export lot --backup {name} --out {name}.export --replace &&
            [[ $(keelway read --export {name}.export --from last --json | jq .seq) == $last ]]; do
            ((SECONDS < 60)); keelway node backup {name} --config home/dev/node1/node.toml --replace
        done"#
    ));
}

/// Loses every disk, and with them all that is not in that backup.
pub fn recover(shell: &Shell, backup: &str) {
    shell.ok(&format!(
        "keelway dev stop; for n in 1 2 3; do keelway dev start node$n --new-disk; done
        cp home/dev/keys/steward.key home/keys; keelway recover plan {backup} --out {backup}.plan --timeout 10s
        keelway sign {backup}.plan --key steward; keelway recover apply {backup}.plan; keelway ns resume lot"
    ));
}

/// Entries 2 to 6 are 1 to 5, and only archived. A recovery has lost the six after the trim, 101 to 106, which are
/// archived too, and `place` is a cursor after them. Since then 6 to 13 were saved, as entries 9 to 16.
fn after_a_loss() -> Shell {
    let shell = Shell::with_network(3);
    shell.ok(&format!("keelway ns create lot; seq 5 | keelway write lot --lines; {ARCHIVE} --keep 0B"));
    back_up(&shell, "one");
    shell.ok(&format!("seq 101 106 | keelway write lot --lines; {ARCHIVE}; {READ} --cursor place >seen"));
    recover(&shell, "one");
    shell.ok("seq 6 13 | keelway write lot --lines");
    shell
}

/// What a consumer with the cursor in `place` is told to go on from.
fn told(shell: &Shell) -> String {
    let said = shell.exits(6, &format!("{READ} --cursor place >seen")).stderr;
    said.split("go on from the cursor").nth(1).expect(&said).split_whitespace().next().unwrap().into()
}

#[test]
fn after_a_recovery_no_reader_gets_a_lost_entry_from_the_archive() {
    let shell = after_a_loss();
    let read = format!("echo {} >place; {READ} --raw --cursor place >seen; cat seen", told(&shell));
    assert_eq!(shell.ok(&read), numbers(6..=13).join("\n"));
    assert_eq!(shell.data(READ), numbers(1..=13));
    assert_eq!(shell.data(&format!("{READ} --to 10")), numbers(1..=7));
    assert_eq!(shell.data(&format!("{READ} --from 3@1")), numbers(2..=13));
    shell.fails(6, &format!("{READ} --from 11@0"), "recovered the namespace");

    shell.ok("keelway ns trim lot --below 12@1");
    shell.fails(6, &read, "lacks entries 8 to 11");
    shell.fails(6, &format!("{ARCHIVE} --keep 0B"), "are not the live log's");
    assert_eq!(shell.data("keelway read lot"), numbers(9..=13));
}

#[test]
fn an_archive_goes_on_through_recoveries_and_reads_as_the_log_that_remains() {
    let shell = after_a_loss();
    let live = shell.ok("keelway read lot --cursor live >lines --json; cat lines");
    shell.ok(&format!("{ARCHIVE} --keep 0B"));
    assert!(shell.data("keelway read lot").is_empty());
    assert_eq!(shell.data(READ), numbers(1..=13));
    // The eras of the entries, and the lineage in the cursor, are those that a live read gives.
    assert_eq!(shell.ok(&format!("{READ} --to 16 --cursor own --json >lines; tail -n +7 lines")), live);
    shell.ok("cmp own live");
    assert!(told(&shell).contains(":7"));

    let follower = shell.start(&format!("{ARCHIVE} --follow --keep 0B --part-age 0s --json"));
    let trim_all = |first, last| {
        let saved = shell.json_lines(0, &format!("seq {first} {last} | keelway write lot --lines"));
        let last = saved.last().unwrap()["seq"].as_u64();
        while follower.next().expect("it outlasts the recovery")["floor"].as_u64() <= last {}
    };
    trim_all(14, 15);
    back_up(&shell, "two");
    trim_all(201, 209);
    recover(&shell, "two");
    trim_all(16, 18);
    assert_eq!(shell.data(READ), numbers(1..=18));
}

#[test]
fn the_place_before_the_first_batch_can_be_resumed_after_any_start() {
    let shell = after_a_loss();
    shell.ok(ARCHIVE);
    for (from, first) in [("earliest", 1), ("4", 3), ("12", 9), ("17", 14), ("99", 14)] {
        let pipe = format!("keelway pipe lot --archive vault --cursor from-{from} --from {from} --exec");
        shell.ok(&format!("{pipe} false || true"));
        assert_eq!(shell.data(&format!("{pipe} cat")), numbers(first..=13));
    }
}

#[test]
fn a_trim_that_was_checked_before_a_recovery_drops_nothing_after_it() {
    let shell = Shell::with_network(3);
    // The folder is claimed before the backup, so no later entry is the archiver's own.
    shell.ok(&format!("keelway ns create lot; {ARCHIVE} --keep 1GB"));
    back_up(&shell, "one");
    shell.ok("seq 101 106 | keelway write lot --lines");
    let stale = shell.start(&format!("{ARCHIVE} --follow --keep 1B --part-age 0s --json"));
    assert_eq!(stale.next().unwrap()["last_seq"], 8);
    // The next part makes that one due. The archiver stops about when it would trim it.
    shell.ok("keelway write lot 107");
    assert_eq!(stale.next().unwrap()["last_seq"], 9);
    stale.signal("STOP");
    recover(&shell, "one");
    shell.ok("seq 8 | keelway write lot --lines");
    stale.signal("CONT");
    while !stale.next().expect("it goes on")["part"].as_str().is_some_and(|part| part.starts_with("era-1")) {}
    assert_eq!(shell.data("keelway read lot"), numbers(1..=8));
    assert_eq!(shell.data(READ), numbers(1..=8));
}

#[test]
fn archivers_that_race_for_the_same_names_all_succeed() {
    let shell = Shell::with_network(3);
    shell.ok(&format!(
        "keelway ns create lot
        for round in $(seq 0 10 90); do
            seq $((round + 1)) $((round + 10)) | keelway write lot --lines; racers=()
            for _ in 1 2 3 4; do {ARCHIVE} --keep 1B & racers+=($!); done
            for racer in ${{racers[@]}}; do wait $racer; done
        done"
    ));
    assert_eq!(shell.data(READ), numbers(1..=100));
}

#[test]
fn an_archive_outlasts_its_namespace() {
    let (shell, _) = three_parts();
    shell.ok("keelway ns delete lot");
    let read = shell.exits(5, &format!("{READ} --raw"));
    assert!(read.stderr.contains("was deleted"), "{}", read.stderr);
    assert_eq!(Vec::from_iter(read.stdout.lines()), numbers(1..=30));
}
