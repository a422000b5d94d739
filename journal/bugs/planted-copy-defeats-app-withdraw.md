# A former owner's false copy defeated later withdrawals

Scripts: `planted-copy-defeats-app-withdraw`
State: fixed

A model that tested 0.6.0 found it. A lot's copy of a withdrawal says how far the catalog had come. Sweeps believed any key that owned the lot at the time, so one that named a far entry made all later withdrawals look copied.

A copy now counts only up to the catalog's present end, and a former owner's only for the time in which it owned the catalog.

It is tested by `a_former_owners_copy_counts_for_no_later_withdrawal`. It costs nothing.
