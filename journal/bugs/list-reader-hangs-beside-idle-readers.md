# A reader of a list stopped for ever beside idle readers

Scripts: `list-reader-hangs-beside-idle-readers`
State: fixed

A model that tested the fix for `many-lots-pass-budget` found it, and that fix had caused it. While other readers of the same client were left unconsumed, a Python reader of two lots stopped after 196 of 602 entries, with no error.

With the budget used up, a group may ask for a page only if it holds nothing. But it held pages behind a gap, which no consumer can take until the gap is asked for.

Such pages no longer keep a group from asking. They still keep it from taking more live pages, so the budget holds.

The test is `a_group_fills_a_gap_while_idle_reads_hold_the_budget` in `crates/protocol/tests/client/groups.rs`. The fix costs nothing.
