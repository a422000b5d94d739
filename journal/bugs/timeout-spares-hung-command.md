# A pipe's command outlives `timeout -k`, and applies its batch after later ones

Scripts: `timeout-spares-hung-command`
State: open

A model that tested the clients found it, and no release had it. A program of 0.5.0 should run on, or have a step in the changelog.

A job runs under `timeout -k 2 2`, and its command takes 7 s. `pipe` is killed and the command runs on. The next run deals with that batch and a later one, and the first command then appends the old batch behind them.

The command has [a process group of its own](ctrl-c-kills-the-command.md), which neither of `timeout`'s signals reaches. The changelog names only Ctrl-C and prompts.
