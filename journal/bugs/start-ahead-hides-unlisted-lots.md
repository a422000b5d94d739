# One quiet lot makes a job with `--from N` drop every lot whose listing was trimmed

Scripts: `start-ahead-hides-unlisted-lots`
State: fixed

A model that tested the fixes to readers of apps found it. A job ran `pipe --app house --from 5 --cursor places`, and one lot had fewer than four entries. The catalog was trimmed after the job had read it all. Later runs gave none of the other lot's new bids, and exited 0. 0.5.0 misses them too.

A catalog's mark and a start past a log's end were both spelt `ID:NUMBER:ahead`. So the quiet lot passed for another app's catalog, and the reader [left all unlisted places alone](trimmed-catalog-takes-other-apps-places.md).

A mark is now spelt `ID:NUMBER:listed`. Comparing the number with `--from` would not do, since a later run may lack that flag, and another catalog may be just that long. The test is `test_a_start_past_a_lots_end_is_not_taken_for_another_apps_mark` in `conformance/test_starts.py`, for all three clients.

No release stored marks, so nothing needs migrating, but clients of 0.5.0 cannot parse a cursor that has one. [Notes](app-reader-takes-plain-readers-place.md) have since replaced that guess.
