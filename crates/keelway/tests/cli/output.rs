//! Standard input and output that fail, stall or lose power.

use crate::shell::Shell;

/// Runs the rest of the line with this descriptor made non-blocking, as some parents leave it.
fn non_blocking(handle: &str) -> String {
    format!("perl -MFcntl -e 'fcntl({handle}, F_SETFL, O_NONBLOCK) or die; exec @ARGV'")
}

#[test]
fn results_that_cannot_be_printed_are_no_local_failure() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create log --app house; keelway key new clerk");
    shell.fails(4, "keelway write log bid >/dev/full", "saved at 2, under the ID auto-");
    shell.fails(3, "keelway write log bid --expect-seq 2 --json >/dev/full", "refused");
    shell.fails(4, "keelway app grant house clerk >/dev/full", "cannot print");
    shell.fails(4, "keelway ns create one >/dev/full", "cannot print");
    shell.fails(4, "echo lot | keelway ns create - >/dev/full", "cannot print");

    let said = shell.exits(4, "seq 100000 >lines; keelway write lot --lines <lines >/dev/full").stderr;
    let saved = shell.data("keelway read lot").len();
    assert!(said.contains(&format!("The first {saved} lines are saved. None after line {saved} ")), "{said}");
}

#[test]
fn non_blocking_input_and_output_are_waited_for() {
    let shell = Shell::with_network(3);
    let (input, output) = (non_blocking("STDIN"), non_blocking("STDOUT"));
    shell.ok("keelway ns create log; seq 3000 >lines");
    let slowly = "{ sleep 1; wc -l; }";
    assert_eq!(shell.ok(&format!("{output} keelway write log --lines --json <lines | {slowly}")), "3000");
    assert_eq!(shell.ok(&format!("{output} keelway read log --json | {slowly}")), "3001");
    for flag in ["", "--lines"] {
        shell.ok(&format!("{{ printf b; sleep 1; printf id; }} | {input} keelway write log {flag}"));
    }
    assert_eq!(shell.data("keelway read log --from 3002"), ["bid", "bid"]);
}

#[test]
fn entries_reach_the_disk_before_the_cursor_that_passes_them() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create log; keelway write log bid");
    shell.ok("strace -f -qq -o calls -e 'trace=/^(write|f(data)?sync|rename.*)$' keelway read log --cursor place >archive");
    let (mut unsynced, mut printed, mut passed) = (false, false, false);
    for call in shell.ok("cat calls").lines() {
        if call.contains("write(1,") {
            (unsynced, printed) = (true, true);
        } else if call.contains("sync(1)") || call.contains("sync(1 ") {
            unsynced = false;
        } else if call.contains("rename") && call.contains("place\"") {
            assert!(!unsynced, "{call}");
            passed = printed;
        }
    }
    assert!(passed);
}

#[test]
fn a_bare_carriage_return_joins_no_lines() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create log");
    for text in [r"a\rb\r\n", r"a\rb\n"] {
        shell.fails(1, &format!("printf '{text}' | keelway write log --lines"), "carriage returns alone");
    }
    let said = shell.exits(1, r"printf 'header\na\rb\r' | keelway write log --lines").stderr;
    assert!(said.contains("None after line 1 was sent"), "{said}");
    shell.ok(r"printf 'a\rb\n' | keelway write log --lines --exact");
    assert_eq!(shell.data("keelway read log"), ["header", "a\rb"]);
}

#[test]
fn a_receipt_that_cannot_be_saved_is_no_local_failure_and_can_be_had_again() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create log");
    let full_disk = "trap '' XFSZ; ulimit -f 0; keelway";
    let commands = [("write log bid --id bid", 2), ("ns set log --public --id opening", 3)];
    for (command, seq) in commands {
        let ran = shell.exits(4, &format!("{full_disk} {command} --receipt proof"));
        assert!(ran.stdout.contains(&format!("saved at {seq}")), "{ran:?}");
        assert!(ran.stderr.contains("the receipt is not saved") && !shell.path("proof").exists(), "{ran:?}");
        shell.ok(&format!("keelway {command} --receipt proof"));
        assert_eq!(shell.json(0, "keelway verify proof")["seq"], seq);
        shell.ok("rm proof");
    }
    shell.exits(3, &format!("{full_disk} write log other --id bid --receipt proof"));
}
