# An interrupted `fallocate` was taken for a failed disk

Scripts: `fallocate-interrupted`
State: fixed

A model that tried faults which other systems have met made one `fallocate` return `EINTR`. The node exited with "the disk failed", and came back gated.

The standard library tries an interrupted call again, and `rustix` does not. `fallocate` and `statvfs` now go through `retry_on_intr`.

`an_interrupted_call_is_made_again` has `strace` interrupt both calls, and fails without the fix. It is skipped where `strace` does not run.
