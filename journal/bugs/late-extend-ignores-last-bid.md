# A first `--extend` ignores the data before it

Scripts: `late-extend-ignores-last-bid`
State: open for lack of time

A model that tested the soft close found it. A namespace closes in 8 s, a bid is saved, and `ns set --extend 10m` follows. A bid 9 s later is refused for good, though the flag's help promises that long after the last data.

From reading, the time of data counts only once an extension has been set.
