# An SDK's cursor for an app forgets that a read from `next` has begun

Scripts: `sdk-app-cursor-forgets-its-start`
State: fixed

A model that tested the clients found it. The app had no lot in a job's first run, and the second run skipped five bids.

A cursor with no places was taken for no cursor. [An earlier fix](app-cursor-forgets-its-start.md) had mended only the command line, with a blank line in its file.

Every app's cursor now has a line for the catalog, which says that the reader has begun. It is spelt as a place that ends in `:listed`, so it fits every table and parser of cursors, and a catalog that lists itself is still read whole.

The test is `test_the_cursor_of_an_app_with_no_lot_keeps_its_start` in `conformance/test_starts.py`, for all three clients.
