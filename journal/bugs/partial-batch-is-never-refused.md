# A batch without its first entry timed out, and was never refused

Scripts: `partial-batch-is-never-refused`
State: fixed

A model that tested 0.6.0 found it. Each post of such a write waited out its time-out and ended `unknown`.

The node declined it as malformed. The Rust client, which also serves HTTP, checked only that it had payloads, and so took its own node for a liar. Both now use `Write::is_sendable`. TypeScript was right already.

The test is `a_batch_without_its_first_entry_is_refused_at_once`. It costs nothing.
