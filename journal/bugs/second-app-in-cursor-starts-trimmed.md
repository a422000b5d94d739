# A second app's first read fails on a trimmed lot if its cursor file is shared

Scripts: `second-app-in-cursor-starts-trimmed`
State: fixed

A model that tested the fixes to readers of apps found it. One job had saved its places. A second job, for another app, then ran for the first time with the same file. One of its lots had been trimmed before, so it exited 5 and gave none of the ten kept bids. No release had this bug.

A reader that had places but no mark took itself for a consumer of 0.5.0, which is owed every lot without a place from entry 1. It did not ask whose places they were.

Now only a place in a listed namespace shows that the reader has run. If the catalog may have lost listings and no other app's mark is there, any place still counts. The test is `test_another_apps_places_do_not_make_a_first_run_owe_more` in `conformance/test_starts.py`, for all three clients.

Two cases still cannot be told from a cursor of 0.5.0, so they report an older trim: two apps that share both a file and a lot, and a program that gives places for only some lots. As in 0.5.0, a second app with `--from next` starts at the earliest if its file has any place.
