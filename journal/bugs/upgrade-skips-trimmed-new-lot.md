# A consumer of 0.5.0 passes over a trim in a lot that was added since its last run

Scripts: `upgrade-skips-trimmed-new-lot`
State: fixed

A model that tested the fixes to groups found it. 0.5.0 stored no starts, so its groups and cursors began anew, at each unread lot's floor.

Such a consumer lacks a place in an older lot only if nothing was kept there. So a lot with kept entries is now owed from entry 1. One with none still starts at its end: it cannot be told from a lot that aged out long ago, and an app may have thousands of those.

The test is `test_places_that_0_5_0_stored_go_on` in `conformance/test_starts.py`, for all three clients.
