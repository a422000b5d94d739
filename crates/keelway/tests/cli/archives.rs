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
    assert_eq!(shell.data(&format!("{READ} --to 31")), numbers(1..=30));
}

#[test]
fn a_missing_or_damaged_part_stops_both_reads_and_trims() {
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
        ("cp foreign/*/*.export $part", 0, "something other"),
        ("cp vault/*/*from-1-* $part", 2, "something other"),
    ] {
        shell.ok(&format!("part={}; cp $part whole; {harm}", parts[part]));
        shell.fails(6, &format!("{ARCHIVE} --keep 0B"), words);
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
fn a_trim_alone_causes_no_other_and_needs_the_owner() {
    let (shell, _) = three_parts();
    shell.ok("keelway key new clerk; keelway grant lot clerk --role reader");
    shell.ok(ARCHIVE);
    let ns = text(&shell.json(0, "keelway ns show lot")["ns"]);
    let refused = shell.exits(5, &format!("keelway archive {ns} --to vault --keep 0B --key clerk"));
    assert!(refused.stderr.contains("the trim was not saved"), "{}", refused.stderr);
    let runs = [(); 3].map(|()| shell.ok(&format!("{ARCHIVE} --keep 0B")));
    assert_eq!(runs, ["trimmed below 33", "archived entries 33 to 33", ""]);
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

#[test]
fn entries_that_a_recovery_has_replaced_cause_no_trim_and_are_not_read_again() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create lot
        until keelway export lot --backup one.kwb --out export; do
            ((SECONDS < 60)); keelway node backup one.kwb --config home/dev/node1/node.toml --replace
        done");
    shell.ok(&format!("seq 101 106 | keelway write lot --lines; {ARCHIVE}; keelway dev stop"));
    shell.ok(
        "for n in 1 2 3; do keelway dev start node$n --new-disk; done; cp home/dev/keys/steward.key home/keys
        keelway recover plan one.kwb --out plan --timeout 10s; keelway sign plan --key steward
        keelway recover apply plan; keelway ns resume lot; seq 8 | keelway write lot --lines",
    );
    shell.fails(6, &format!("{ARCHIVE} --keep 0B"), "are not the live log's");
    assert_eq!(shell.data("keelway read lot"), numbers(1..=8));

    let told = shell.exits(6, READ).stderr;
    let cursor = told.split("go on from the cursor").nth(1).expect(&told).split_whitespace().next().unwrap();
    let read = format!("echo {cursor} >place; {READ} --raw --cursor place >seen; cat seen");
    assert_eq!(shell.ok(&read), numbers(1..=8).join("\n"));
    shell.ok("keelway ns trim lot --below 6");
    shell.fails(6, &read, "lacks entries 2 to 5");
}
