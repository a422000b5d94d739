# Many retentions made every retention late

Scripts: `many-retentions-run-late`
State: fixed

A model that tested storage gave 400,000 quiet namespaces a retention of 30 days. Entries with a retention of 1 s were then served for up to 42 s.

A round read every such namespace from the disk, 256 at a time with a pause of 25 ms, and the next round began 5 s after it ended. The cleaner ran only between rounds.

A look now also says when the oldest entry will be due, and the namespace is passed over in memory until then, or until it grows. A round pauses only after it has proposed a floor, rounds are timed from their starts,
and the cleaner has a turn after each step. It costs 16 bytes of memory for each retention. The first round of a new leader still reads every namespace.

`a_retention_is_on_time_beside_many_that_have_nothing_to_drop` fails with the pauses, and `a_retention_with_nothing_to_drop_wakes_when_an_entry_comes_of_age_or_is_added` guards the passing over.
