# After a trim of its catalog, a reader takes another app's entries

Scripts: `trimmed-catalog-takes-other-apps-places`
State: fixed

A model that tested the fixes to groups found it. Two apps kept their places in one file. After any trim or recovery of one catalog, its job read the other app's lots and moved their places, so the other job never got those entries. No release had this bug.

[The fix for trimmed catalogs](trimmed-catalog-drops-namespaces.md) took every place that it was given for one of the app's.

A group now reads an unlisted namespace only if its own log has a place there. Workers of 0.5.0 copied foreign places into that log, so a group forgets those as it begins. A reader outside a group keeps a note for each lot under an ID that names its catalog, so two apps can share a file. Only a file of 0.5.0, in its first run, misses a lot whose listing is gone. Both jobs of a shared file must be upgraded together.

The test is `test_places_of_another_app_are_left_alone` in `conformance/test_starts.py`, for all three clients. `test_jobs_that_share_their_cursors_each_get_just_their_own` trims the listings under a shared file.
