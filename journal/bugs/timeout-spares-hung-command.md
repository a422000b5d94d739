# A pipe's command outlives `timeout -k`, and applies its batch after later ones

Scripts: `timeout-spares-hung-command`
State: fixed

A model that tested the clients found it, and no release had it. A program of 0.5.0 should run on, or have a step in the changelog.

A job runs under `timeout -k 2 2`, and its command takes 7 s. `pipe` is killed and the command runs on. The next run deals with that batch and a later one, and the first command then appends the old batch behind them.

The command has [a process group of its own](ctrl-c-kills-the-command.md), which neither of `timeout`'s signals reaches. The changelog names only Ctrl-C and prompts.

That group is now led by a shell which waits on a pipe from `keelway`. When that closes, it sends the group SIGTERM, and SIGKILL a second later. So the command also ends when `pipe` alone is killed, which no release did. `PR_SET_PDEATHSIG` would reach only the command's shell, and not its children.

It costs one more process for each batch. The test is `a_command_ends_with_a_killed_pipe` in `crates/keelway/tests/cli/pipes.rs`. The test that [a batch is whole](stopped-pipe-tears-a-line.md) after a kill now reads it in a session of its own.
