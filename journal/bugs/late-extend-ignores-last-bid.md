# A first `--extend` ignores the data before it

Scripts: `late-extend-ignores-last-bid`
State: open for lack of time

A model that tested the soft close found it. A namespace closes in 8 s, a bid is saved, and `ns set --extend 10m` follows. A bid 9 s later is refused for good, though the flag's help promised that long after the last data.

From reading, the time of data counts only once an extension has been set.

Counting earlier data is no small change. The rows and trimmed remains that 0.4.0 stored lack the last data's time, so members and auditors could disagree on the close. The flag's help now states the exception.
