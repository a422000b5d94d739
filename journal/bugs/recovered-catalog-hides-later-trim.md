# After a recovery of a catalog, a trim of unread listings is not reported

Scripts: `recovered-catalog-hides-later-trim`
State: fixed

A model that tested the clients found it. Readers of apps give each entry or report its loss, and a catalog whose unread entries were trimmed fails.

A recovery loses five entries of a catalog that a job had read. A lot is then listed, and its listing is trimmed. The job exits 0 without that lot's bids. If the recovery loses nothing, it exits 5.

The catalog's mark had no era, so its old number passed for one of the new log. It now names its era, and counts only up to the next `Resume`.

That costs a read of the policy whenever a trimmed catalog is opened. The policy also shows which trimmed entries were changes. So a catalog with `--max-age` no longer fails its consumers when only a grant or a setting has aged out unread.

The tests are `test_a_recovery_hides_no_lost_lot_and_no_later_trim` and `test_a_catalog_that_has_lost_only_changes_fails_nobody` in `conformance/test_notes.py`, for all three clients.
