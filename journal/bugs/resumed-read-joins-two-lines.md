# A resumed `read --cursor` joins its first entry to a torn line

Scripts: `resumed-read-joins-two-lines`
State: open

A model that tested the clients found it. With `read --cursor`, an entry may be printed again after a crash and is never skipped, and with `--json` each result is one line. The command itself advises appending its output to a file.

A follow appended to a disk that filled, and exited 1 in the middle of entry 30. Once there was room, the same command printed entry 30 straight after that fragment, moved its cursor and exited 0. No line of the file then decodes to entry 30, and no later run prints it. This showed in 6 of 6 runs. SIGTERM during a backlog of 5 kB entries left such joined lines in 4 of 5 runs. The control, with room and no signal, passed.

`Out` in `crates/keelway/src/print.rs` writes whenever its buffer is full, and `read` defers no signal. At its start, `crates/keelway/src/commands/read.rs` does not look whether the file that it appends to ends a line. Ending or cutting the torn line there would pass the script.

With `--raw` the joined line is a payload that nobody wrote, and nothing marks it. The results of `write --lines` can tear in the same way. `stopped-pipe-tears-a-line` was this fault in `pipe`.
