# A first `--extend` that is proposed ignores the data before it

Scripts: `proposed-extend-ignores-last-bid`
State: fixed

A model that listed the known faults found it. A bid was saved, and a proposal of `--extend 10m` was submitted before the closing time. A bid 16 s later was refused as `closed`.

This is what [the fix for `ns set`](late-extend-ignores-last-bid.md) leaves. That moves `close_at` in a second entry, which the sender of a proposal may have no right to sign.

`submit` now makes that entry with its own key. If the key may read and not do that, it exits 5, and names the time to propose. A key that may not even read learns nothing, and nor does an SDK's `submit`. Rust has `adjust_closing` for that.

One more cure in the committee was weighed: marking the entry in its nonce, which old clients can decode. They would then call an open lot closed. And nodes of 0.5.0 would commit the marked entry under the old rule, and reject their own batches once upgraded.

[The leader now guards a first extension](../first-extension.md), whoever submits it, and `adjust_closing` is gone.

The test is `test_data_from_before_the_first_extension_counts_through_later_changes`.
