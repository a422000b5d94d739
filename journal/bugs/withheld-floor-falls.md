# A recovered namespace's floor fell as it opened

Scripts: none
State: fixed

The simulator found it, in restore 566661536 on `09b51ef6`: "the floor fell from 8 to 6". A reader of a frozen namespace was told that entries 6 and 7 were trimmed, and skipped them. Three seconds later the namespace was open, and another reader got them.

## Cause

While a recovered namespace awaits its owners, its retention drops nothing, and the leader only withholds entries. That floor is in one leader's memory. It ended with the `Resume`, up to 5 s before the next round agreed on a real one, and it would also end with a change of leader.

| Option | Verdict |
|---|---|
| Keep the withheld floor after the opening | A new leader still forgets it |
| Put it in the log | That is a new kind of entry, for entries that nobody drops |
| **Withhold for age alone** | Chosen. Every leader checks the age at each read, so none serves those entries. A limit on bytes is about space, and withholding frees none |

The test is `a_limit_on_bytes_tells_no_reader_of_a_floor_that_falls_as_the_namespace_opens`, which fails without the rule.

The floor that an age withheld could [fall too](frozen-reader-skips-kept-entries.md), so no reader is told of it now.
