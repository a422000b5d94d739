# A member whose disk filled under load kept deleted payloads

Scripts: `full-member-keeps-deleted-payloads`
State: fixed

A model that tested erasure found it. 80 s after a deletion, a full member still held the payloads of its last batch.

It turned away the append that carried the commit index, so that batch was never applied, and erasure spares unapplied batches. It now takes the commit index from the appends and offers that it turns away, as far as their terms prove that its log matches the leader's. If the leader changes before any of those arrives, the batch can still wait until there is room.

The test is `a_member_whose_disk_fills_under_load_erases_its_last_batch_too`.
