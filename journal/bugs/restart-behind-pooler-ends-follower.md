# Behind pgbouncer, a restart of PostgreSQL ends a following pipe

Scripts: `restart-behind-pooler-ends-follower`
State: fixed

A model that tested the clients found it. The changelog says that following workers wait out restarts of PostgreSQL, and that `pipe` works behind a pooler.

PostgreSQL is stopped for 5 s while pgbouncer stays up with its default settings, in transaction or session mode. The pipe exits 1 with "server login has been failing, try again later (server_login_retry)", and books nothing more. Connected directly, it goes on.

pgbouncer gives its own errors the code 08P01, those that pass too. `can_pass` in `crates/keelway/src/commands/pipe/postgres.rs` takes every 08P01 for a refused login.

It now reads pgbouncer's words, and waits out a lost server, a full pool and a time-out. Passing every 08P01 after a first good login would have hidden a changed password for ever. It costs nothing. The test is `test_pipe_waits_out_a_poolers_lost_server_and_not_its_refusal` in `examples/settle/test_database.py`.
