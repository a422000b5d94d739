# A call that met the end of its client could wait for ever

Scripts: none
State: fixed

A model that repeated the tests on a loaded host found it. In about one seed in 1,000 of Python's `test_named_writes_land_once_however_they_are_retried`, `aclose` never returned.

Closing in Python sends the connection's task a flush from the caller's thread, while another thread may be ending that task. Tokio accepts a message and queues it in two steps, and a receiver that is dropped between them leaves the message in the channel for as long as any sender lives.
The waiting caller holds a sender. A write or a read of the Rust client could be stranded in the same way, if it met `close` or the end of the runtime.

The task now closes its channel as it ends, and takes every message that was accepted, which tells each caller. It costs nothing.

The test is `no_flush_outlasts_a_client_that_ends_while_other_threads_call_it`, which failed in 8 of 8 runs without the fix.
