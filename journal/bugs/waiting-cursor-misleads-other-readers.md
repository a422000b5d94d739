# A cursor that waits for a time misled other readers

Scripts: `waiting-cursor-misleads-other-readers`
State: fixed

A model that tested 0.6.0 found it in [the new starts](../starts.md), before they were released. The time was written as a root, so 0.6.0 reported another history. A read of an archive dropped the time, and gave the entries before it.

The text is now `ID:NUMBER:from-TIME`, which 0.6.0 refuses as no cursor. The time has 16 hexadecimal digits, so a line that is cut short is no cursor either. A read of an archive refuses such a cursor, as it does a start at a time.

There is no cost. The tests are `an_archive_refuses_a_cursor_that_waits_for_a_time` and `test_a_saved_place_keeps_a_time_that_has_not_come`.
