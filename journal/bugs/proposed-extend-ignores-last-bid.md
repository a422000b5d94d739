# A first `--extend` that is proposed ignores the data before it

Scripts: `proposed-extend-ignores-last-bid`
State: open

A model that listed the known faults found it. A bid was saved, and a proposal of `--extend 10m` was submitted before the closing time. A bid 16 s later was refused as `closed`.

This is what [the fix for `ns set`](late-extend-ignores-last-bid.md) leaves. That moves `close_at` in a second entry, which the sender of a proposal may have no right to sign.

No fix has been tried for proposals. That file weighs three cures in the committee's rules.
