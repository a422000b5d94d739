# A backlog stops a group for good if its webhook limits bodies to 1 MiB

Scripts: `backlog-is-too-large-for-webhook`
State: fixed

A model that tested groups and their sinks found it. With 5,000 small bids waiting, each worker got 413 and exited.

A whole batch was one body. It is now split at line ends into bodies of 1 MB, and the size is halved after each 413. A single line that is refused still ends the worker. The place moves only after a batch's last body, so a failure repeats its earlier ones.

The test is `a_batch_is_split_until_the_webhook_takes_its_size` in `crates/keelway/tests/cli/groups.rs`.
