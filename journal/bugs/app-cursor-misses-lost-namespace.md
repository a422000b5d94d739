# An app's reader is not told what a recovery did to the catalog

Scripts: `app-cursor-misses-lost-namespace`, `app-cursor-skips-trim-after-recovery`
State: fixed

A model that tested recovery found it. A recovery lost a lot and its listing. A reader that resumed from its cursor opened only listed namespaces, so it never heard that bids which it had handled were lost.

A reader of a recovered catalog now opens every namespace in which it has a place. An earlier attempt told later lots from old ones by the numbers of their listings, which a recovery gives again, and so passed over a trim. [A missing place](group-skips-trimmed-new-lot.md) now means entry 1, whatever the listing's number.

The test is `test_a_recovery_of_the_catalog_hides_no_loss` in `conformance/test_starts.py`, for all three clients.
