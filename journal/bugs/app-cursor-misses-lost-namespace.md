# An app's reader is not told what a recovery did to the catalog

State: fixed

A recovery lost a lot and its listing. A reader that resumed from its places opened only listed namespaces, so it never heard that the bids which it had handled were lost.
The catalog's place also had no era. A lot that was listed after the recovery, under a number below that place, counted as old, so a trim of its first entries was passed over.

A reader now also opens each namespace whose place is of an earlier era than the catalog. The catalog's place has an era, and after a recovery every namespace with no place is owed from entry 1.
The cost is that a lot which was trimmed before the reader began, and which it had not reached by the recovery, is reported as `trimmed` too.

The test is `test_a_namespace_that_a_recovery_lost_with_its_listing_is_reported` in `conformance/`, for all three clients, alone and in a group.
