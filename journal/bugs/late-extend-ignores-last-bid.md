# A first `--extend` ignored the data before it

Scripts: `late-extend-ignores-last-bid`
State: fixed

A model that tested the soft close found it. A namespace closes in 8 s, a bid is saved, and `ns set --extend 10m` follows. A bid 9 s later was refused for good. A committee counts the time of data only once an extension has been set.

| Cure | Trouble |
|---|---|
| Count the earlier data | The rows that 0.4.0 stored lack its time |
| Count it as of the entry that sets the extension | Members judge refused writes again at a restart, so they would reject a committed batch. A closed lot could open |
| Do that only for a new kind of entry | Every bidder with a client of 0.5.0 would stall at that entry, in the last minutes of a lot |
| **Have the client move `close_at`** | Chosen. No rule and no format changes |

A client that has saved an extension now reads the policy. If the last data came before the first extension, and would have kept the lot open longer, it sets `close_at` to that data's time plus the extension. That entry expects the next number, so it undoes no other change. It follows from the log alone, so repeating an interrupted call finishes it.

It costs a read of the policy for each extension that is set. [Proposals](proposed-extend-ignores-last-bid.md) and [later changes](corrected-extend-keeps-lot-open.md) needed more. A lot that closes between the two entries stays closed.

The test is `test_a_first_extension_counts_from_the_data_before_it`.
