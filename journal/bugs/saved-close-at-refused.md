# A saved closing time was told refused a day later

Scripts: `saved-close-at-refused`
State: fixed

A model that tested the clients found it. A `close_at` that was repeated under its ID, over a day after its time, was refused by the client itself, though it was in the log.

The guard against times in seconds ran before signing, also for an ID that might be saved.

With an ID, such a change now goes out expecting a number that no log reaches. It gets its first number if it has one, and is otherwise refused as before.
The tests are in `conformance/test_changes.py` and `crates/protocol/tests/client/outcomes.rs`.
