# `pipe` with an empty command moves the cursor past every entry

Scripts: `empty-exec-skips-entries`
State: fixed

A model that tested the command line found it. `keelway pipe orders --cursor place --exec "$HANDLER"`, with that variable unset, exits 0. The next run, with a real command, gets none of the 21 entries.

The shell takes an empty command for one that has succeeded.

**The fix.** A blank command is bad usage. The test is `a_command_is_never_empty_and_gets_its_whole_batch_though_the_pipe_is_stopped`.
