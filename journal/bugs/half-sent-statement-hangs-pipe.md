# `pipe` hangs without a word on a connection that goes silent in the middle of a batch

Scripts: `half-sent-statement-hangs-pipe`
State: fixed

A model that tested the fixes to the PostgreSQL sink found it. A worker should leave [a silent connection](silent-database-hangs-pipe.md) after `--timeout`, and go on over a new one.

A TCP proxy stands before the database. One connection goes silent behind it while a batch is on its way, and new connections work. With `--timeout 3s`, the pipe books nothing and prints nothing in 45 s. If the silence begins just before the batch, it goes on after 3 s.

[The fix for slow tables](slow-table-never-books-backlog.md) brought this back. `AT_WORK` in crates/keelway/src/commands/pipe/postgres.rs takes a server that is `active` and waits in `ClientRead` to be at work. `tcp_user_timeout` is meant to end such a link, but the proxy has acknowledged every byte. A pooler or a tunnel does that too.

Also look at a server's process that is stopped, or that waits in `ClientWrite`.

A server that waits for its client no longer counts as at work. The first fix had counted it, to spare thin links, and had relied on TCP's own time-out, which a proxy defeats. Thin links now get [a patience that grows](connection-limit-stops-slow-table.md). A stop also ends any booking after `--timeout`. The test is `test_pipe_gives_up_a_statement_of_which_the_server_has_only_a_part`.
