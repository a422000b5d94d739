# A first `--extend` ignores the data before it

Scripts: `late-extend-ignores-last-bid`
State: fixed

A model that tested the soft close found it. A namespace closes in 8 s, a bid is saved, and `ns set --extend 10m` follows. A bid 9 s later is refused for good, though the flag's help promised that long after the last data.

The time of data counted only once an extension had been set. The rows and trimmed remains that 0.4.0 stored lack that time, so members and auditors could not have agreed on it.

Now earlier data counts as of the entry that first sets an extension. That is never before the last bid, so nobody gets less than the whole extension. It needs nothing old: policy entries are kept for ever, and a gap in their numbers shows that there was data.
Counting that entry with or without data would be simpler, but `--close-at 60s --extend 2m` would then keep a lot with no bids open for two minutes.

`a_first_extension_counts_from_itself_if_there_is_data` tests both cases, live and after a restart. The random histories hold the rule against the checker's own.
