# A repeated `ns set --extend --id` undoes a later closing time

Scripts: `repeated-extend-undoes-later-close`
State: open

A model that tested the clients found it, and no release had it. A change that is repeated under its ID is saved once.

A lot has a bid. Its owner sets `--extend 2h --id ID`, and then `--close-at 1m`. A repeat of the first command prints its old number, and adds an entry that moves the close two hours on.

`Client::extend` in `crates/client/src/extension.rs` looks for uncounted data after every saved outcome, a repeat's too. Its second entry has no ID. The cure depends on that of [the later `--close-at`](close-at-after-extend-ignores-last-bid.md).
