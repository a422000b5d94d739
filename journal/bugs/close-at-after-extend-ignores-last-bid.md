# A `--close-at` that follows a first `--extend` ignored the last bid

Scripts: `close-at-after-extend-ignores-last-bid`
State: fixed

A model that tested the clients found it. A namespace closes at the later of `close_at` and its last data's time plus the extension, and the changelog says that a first `--extend` covers the last data before it.

A lot has a bid. Its owner sets `--extend 10m`, and then `--close-at 2s`. A bid 4 s later is refused for good. In the other order the lot stays open. The same happens if the lot had a distant `close_at`, which the owner brings forward.

[The fix](late-extend-ignores-last-bid.md) runs only for a change that sets an extension, and `ClosingBounds::owed_for` owes nothing while `close_at` is missing or later. A later change of `close_at` is never held against the data that the committee does not count.

The client now [adjusts the time](corrected-extend-keeps-lot-open.md) after a change of either. A `close_at` that passes before the adjustment lands still closes the lot. The test is `test_data_from_before_the_first_extension_counts_through_later_changes`.

[The leader now guards both orders](../first-extension.md), and the time goes in the same entry, so that race is gone. The script is unchanged.
