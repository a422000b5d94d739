use crate::shell::Shell;

fn with_bids() -> Shell {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create bids; seq 100 | keelway write bids --lines");
    shell
}

#[test]
fn a_cursor_passes_nothing_that_only_reached_a_pipe() {
    let shell = with_bids();
    shell.fails(2, "keelway read bids --raw --cursor place", "keelway pipe");
    assert_eq!(shell.ok("keelway read bids --raw --cursor place > got; wc -l < got"), "100");
}

#[test]
fn a_resumed_read_begins_a_line_of_its_own() {
    let shell = with_bids();
    let read = "keelway read bids --raw --cursor place >> got";
    shell.ok(&format!("{read} --to 99; printf 9 >> got; {read}; {read}"));
    assert_eq!(shell.ok("tail -n 4 got"), "98\n9\n99\n100");
}

#[test]
fn the_place_moves_only_when_the_command_succeeds() {
    let shell = with_bids();
    let pipe = |command: &str| format!("keelway pipe bids --cursor place --exec '{command}'");
    shell.fails(1, &pipe("cat > /dev/null; kill -9 $$"), "entries 1 to");
    shell.fails(1, &pipe("head -n 3 > /dev/null; exit 7"), "exit status: 7");
    shell.fails(1, &pipe("no-such-program"), "exit status: 127");
    // This one ends `keelway pipe` itself, in the middle of a batch.
    shell.exits(137, &format!("{}; exit $?", pipe("kill -9 $PPID")));
    assert_eq!(shell.ok(&pipe("cat")), shell.ok("keelway read bids --json"));
    assert_eq!(shell.ok(&pipe("echo again")), "");
    shell.ok("keelway write bids late");
    assert_eq!(shell.json(0, &pipe("cat"))["data"], "late");
}

#[test]
fn a_pipe_follows_and_takes_a_command_that_reads_only_a_part() {
    let shell = with_bids();
    shell.ok("head -c 900000 /dev/zero | keelway write bids");
    shell.ok("keelway pipe bids --from last --exec true");
    let follower = shell.start("keelway pipe bids --from last --follow --exec cat");
    assert_eq!(follower.next().unwrap()["seq"], 102);
    shell.ok("keelway write bids live");
    assert_eq!(follower.next().unwrap()["data"], "live");
}

#[test]
fn a_command_is_never_empty_and_gets_its_whole_batch_though_the_pipe_is_stopped() {
    let shell = with_bids();
    shell.fails(2, "keelway pipe bids --cursor place --exec ' '", "empty");
    shell.ok("head -c 900000 /dev/zero | keelway write bids");
    let last = shell.ok("keelway read bids --from last --json");
    let pipe =
        |command: &str| format!("keelway pipe bids --from last --cursor place --exec '{command}'; exit $?");
    for (signal, code) in [("KILL", 137), ("TERM", 143)] {
        // Only a reader in a session of its own outlives a killed pipe.
        let command = format!("setsid sh -c \"kill -{signal} $PPID; cat\"");
        assert!(shell.exits(code, &pipe(&command)).stdout.trim_end() == last);
    }
    assert_eq!(shell.ok(&pipe("echo again")), "");
}

#[test]
fn only_a_second_signal_to_the_pipes_process_group_reaches_its_command() {
    let shell = with_bids();
    let pipe = |command: &str| format!("setsid -w keelway pipe bids --from last --exec '{command}'; exit $?");
    assert_eq!(shell.exits(143, &pipe("kill -TERM -$PPID; echo finished")).stdout, "finished\n");
    let endless =
        "trap \"echo stopped; exit\" TERM; for n in $(seq 200); do kill -TERM -$PPID; sleep 0.3; done";
    assert_eq!(shell.exits(143, &pipe(endless)).stdout, "stopped\n");
}

#[test]
fn a_command_ends_with_a_killed_pipe() {
    let shell = with_bids();
    for kill in ["kill -KILL -$PPID", "kill -KILL $PPID", "trap \"\" TERM; kill -KILL $PPID"] {
        let pipe = format!("setsid -w keelway pipe bids --exec '{kill}; (sleep 60; echo late)'; exit $?");
        assert_eq!(shell.exits(137, &pipe).stdout, "", "{kill}");
    }
}
