# Rows that were wrong under sound checksums caused overflows and loops

Scripts: none
State: fixed

Tests that were written for it found them. They make each number in each kind of row small, large or slightly wrong, and then use every function of the store. Others do the same to a table's bytes and to the list of tables.

| What was false | What came of it | Now |
|---|---|---|
| A namespace's count of bytes, too low | It wrapped round, which would let a retention drop everything | Damage |
| A size, a shelf's number, an entry's number, a segment's count or a table's count, near 2^64 | An overflow | Damage |
| The order of a table's keys | A scan went back, so a caller that resumes from its last key could go round for ever | Damage |
| The length of a table's file | The file was made longer, and then freed in millions of steps | Damage |
| A segment's count of bytes in use, too high | The cleaner walked the index again and again, and kept the scrubber from running | It walks such a segment once in each run |

The cost is one comparison of keys for each row that a scan passes.

The tests are `no_false_row_makes_the_store_panic_or_loop`, `a_false_count_of_bytes_in_use_does_not_start_walk_after_walk`, and those in `crates/store/src/tree/false_bytes.rs`. Each failed before its fix.
They change one place at a time, so a fault that takes two false numbers may remain.
