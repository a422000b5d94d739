# `--new-disk` refuses a founder whose journal is gone, and says that it never ran

Scripts: `missing-journal-bars-new-disk`
State: fixed

A model that tested the operator's tools found it. docs/storage.md promises that `--new-disk` cures a damaged folder, such as one with a missing segment, and deletes nothing.

A founder that has saved writes loses its journal's files, and keeps its index. A start with `--new-disk` fails: the folder "is a copy of a founder's folder that had never run". It says to "empty the folder, which holds no data". It showed in 2 of 2 runs, and twice under random damage. With the index lost instead, `--new-disk` works.

`has_run` in crates/node/src/origin.rs looks only at the journal's names. `by_own_files` in crates/node/src/departure.rs then stops the start before the store can say that the journal is missing.

An operator who obeys also deletes `archive/` and any `set-aside` folder, which may be last copies. From reading, a `--new-disk` that fails between setting the data aside and making the first segment, as on a full disk, leads to the same advice.

**The fix.** An empty journal no longer counts as one that has never run. The test is `a_founder_whose_journal_is_gone_is_left_for_the_store_to_judge`.
