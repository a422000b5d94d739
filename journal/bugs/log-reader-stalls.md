# A stalled reader of the log froze the node

Scripts: `log-reader-stalls`

State: fixed

A model that tested faults of the host found it. With standard error a full pipe, a node stopped answering at its next log line, and SIGTERM did not end it.

Each thread wrote its own lines, also in the middle of the core's turn and just before an exit.

Lines now go through a bounded queue to a thread of their own (`node/src/logs.rs`), and so do a panic's words. Every exit waits at most half a second for them.
`tracing-appender` was not used, because the panic hook and several exits must flush from any thread.

`a_node_whose_log_is_a_full_pipe_serves_and_stops` shows it. It costs one thread. Lines past 16,384 unread are dropped and counted, and a SIGKILL can lose the last few.
