# A resumed `read --cursor` joins its first entry to a torn line

Scripts: `resumed-read-joins-two-lines`
State: fixed

A model that tested the clients found it. A follow appended to a disk that filled, and exited in the middle of entry 30. The next run printed that entry straight after the fragment, so no line of the file decoded to it. SIGTERM during a backlog left such lines too.

Output is written whenever its buffer is full, `read` deferred no signal, and it never looked at how the file ended.

With a cursor and a file as its output, `read` now finishes its batch before a signal ends it, and first ends a line that an earlier run left open. Cutting the fragment off would be tidier, but it could be a whole entry that an editor saved with no line end, and that entry would be lost. So after a crash or a full disk the fragment stays as a line of its own, with a warning. With `--raw` it can look like a payload.

The test is `a_resumed_read_begins_a_line_of_its_own` in `crates/keelway/tests/cli/pipes.rs`.
