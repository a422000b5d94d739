# After `rotate-key`, `usage` says that its totals are short

Scripts: `usage-misses-replaced-key`
State: fixed

A model that tested keys and tickets together found it. Once a node has replaced its key, `usage` exits 4 and says that the old key's counts are lacking. They are in the totals, under the new key.

From reading, it asks the retired listing too, whose URL now answers with the new key.

It now passes over a retired key at whose place another node is listed. The test is `the_manual_leads_through_both_changes_of_key_and_a_lapsed_ticket`.
