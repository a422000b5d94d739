# A reader of a frozen namespace passed over entries that later readers got

Scripts: `frozen-reader-skips-kept-entries`
State: fixed

A model that tested 0.6.0 and this release's fixes found it. A recovery lost the lifting of a `--max-age`. A consumer of the frozen log was told that the aged entries were trimmed, and saved a cursor past them. `resume` repeated the lifting, and every other reader got them.

The leader named a floor that was in no log, which had [fallen before](withheld-floor-falls.md) for another reason. Now it names only the agreed floor, and answers a range that begins with a withheld entry as `frozen`. Serving those entries would break the retention if it stands. Waiting only where the plan saw a lifting would miss one that the owners make while the namespace is shut.

The test is `a_retention_whose_end_may_be_lost_withholds_entries_and_drops_none_until_the_namespace_is_open`. The cost is that a read from `earliest` fails, or waits, until such a namespace opens. A read from a number or a cursor past the aged entries is served.
