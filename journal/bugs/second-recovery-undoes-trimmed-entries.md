# After a second recovery, a reader was told to undo entries that were never lost

Scripts: `second-recovery-undoes-trimmed-entries`
State: fixed

A model that tested recovery found it. Two recoveries came from one backup. Ledgers were told to keep 0 entries, undid five orders that had been trimmed, and could not read them again.

The second recovery lost the first one's `Resume`, which was the only record of where that era began.

A cursor in a recovered namespace now ends with its lineage, such as `@1~0.1~1.7`: era 0 wrote from entry 1, and era 1 from entry 7. Whatever one era wrote in both histories remains. Event IDs carry the same, and HTTP answers have it as `lineage`.

A reader learns its lineage from the `Resume`s that it passes. One that began in the middle of a recovered log fetches the policy when it first meets one, because a `Resume` does not say whether it is its era's first, or which era came before. Fetching the policy at every start was rejected: 200,000 bidders would each fetch megabytes.

That left [a reader that met no `Resume`](mid-log-reader-keeps-nothing.md) without a lineage, so the policy is now fetched at such a start after all.

The tests are `a_reader_keeps_what_came_before_a_resume_that_a_second_recovery_loses` and `test_a_second_recovery_and_a_trim_still_say_what_remains`. The tests that pin a cursor's text now pin the longer one.
