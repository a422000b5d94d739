# A time beat a saved cursor, and entries were skipped

Scripts: `start-time-makes-cursor-skip`
State: fixed

A model that tested 0.6.0 found it. A job that ran with `--cursor FILE --from "$(date -Is)"` never got the bids that came while it was down. The same held for an app, for `Last-Event-ID`, for the proxy's `cursor`, and for `resume` with `since` in each client.

A time was a filter beside the start. Each caller replaced the start with the saved place and left the filter on.

The reader itself now drops the time when it starts at a cursor, so no caller has a part in it. A reader of an app drops it once it has run. [The design](../starts.md) has the options.

A place that is saved before its time has come keeps that time, in place of its root. A client of 0.6.0 takes such a cursor for one that has diverged.

The tests are the two `test_a_saved_place_beats_every_start…` in `conformance/test_ageing.py`, and `test_a_saved_place_keeps_a_time_that_has_not_come` beside them.
