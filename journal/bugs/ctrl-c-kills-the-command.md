# Ctrl-C on `pipe --exec` kills the command in the middle of its batch

Scripts: `ctrl-c-kills-the-command`
State: fixed

A model that tested groups and their sinks found it. A terminal signals the whole process group, and the command was in it.

The command now has a process group of its own, and [ends with the pipe](timeout-spares-hung-command.md). Having it ignore SIGINT would not do: many programs set their own handler, and GNU `timeout` sends SIGTERM to the group. The cost is that the command cannot prompt on the terminal.

The test is `only_a_second_signal_to_the_pipes_process_group_reaches_its_command` in `crates/keelway/tests/cli/pipes.rs`.
