# An app's mark makes a plain reader of its catalog skip every listing

Scripts: `apps-mark-hides-listings-from-plain-reader`
State: fixed

A model that tested the clients found it, and no release had it. A program that stores its cursors with its results gets each entry exactly once.

A program keeps all its cursors in one table, by namespace. It reads an app, and then the catalog for the lots' names. The second reader gets none of three listings, and no error. Under 0.5.0 it gets all.

The mark stood under the catalog's own ID, so it replaced a plain reader's place there. Outside a group it is now [a note](app-reader-takes-plain-readers-place.md) with an ID of its own, which costs nothing.

The test is `test_jobs_that_share_their_cursors_each_get_just_their_own` in `conformance/test_notes.py`, for all three clients.
