# A repeated `ns set --extend --id` undid a later closing time

Scripts: `repeated-extend-undoes-later-close`
State: fixed

A model that tested the clients found it, and no release had it. A change that is repeated under its ID is saved once.

A lot has a bid. Its owner sets `--extend 2h --id ID`, and then `--close-at 1m`. A repeat of the first command prints its old number, and adds an entry that moves the close two hours on.

`Client::extend` in `crates/client/src/extension.rs` looks for uncounted data after every saved outcome, a repeat's too. Its second entry has no ID.

[The later `--close-at`](close-at-after-extend-ignores-last-bid.md) now makes that adjustment itself, so a repeat finds nothing to do. The script first counted that command's own second entry against the repeat, and now reads the log's end just before the repeat. The test is `test_a_first_extension_counts_from_the_data_before_it`.
