# A recovery revived a replaced recovery key

Scripts: `resume-revives-replaced-recovery-key`
State: fixed

A model that tested 0.6.0 found it. The change of recovery keys lay behind a bad byte, and only the steward's summary named it. The leaked key took the namespace after `ns resume`, and could have while it was frozen.

`resume` now repeats the commitment like [any other setting](../resumption.md#every-kind-of-change). That is too late for a frozen namespace, and its owner's key may be gone. So from network version 13 [the seed](../withheld-entries.md) also tells the members which commitments may take over. It holds the owner's lost change too, which the leader saves just before the new key's takeover, so that the log explains itself to an auditor.

The tests are `a_takeover_of_a_frozen_namespace_counts_only_under_the_latest_commitment` and `test_only_the_latest_recovery_key_takes_over_a_frozen_app`. Below version 13 the former key counts until the owners resume.
