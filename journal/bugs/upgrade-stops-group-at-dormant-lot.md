# After the upgrade, a group of 0.5.0 fails on a lot that had aged out before it began

Scripts: `upgrade-stops-group-at-dormant-lot`
State: fixed

A model that tested upgrades found it. The changelog promises that cursors and groups of 0.5.0 still open, once they have been run to their ends.

A lot with `--max-age` holds no entry when a group and a cursor file first read its app. Both run to the end under 0.5.0. The nodes are upgraded, and the lot takes one bid before the consumers start again. Each then exits 5 with "entries below 3 were trimmed", at every run, and does not give the bid. That bid ages out unless somebody seeks in time. It showed in 3 of 3 runs. It does not show if either release makes all the runs.

0.5.0 stored no place for a lot in which nothing was kept. [An earlier fix](upgrade-skips-trimmed-new-lot.md) took any such lot that has a kept entry now for a new one, which is owed from entry 1.

A lot that has ever had a limit on age now starts at its floor, as in 0.5.0. So entries of a really new one that age out during the upgrade go unreported. Comparing the lot's age with the consumer's places would not do, since those can all be older.

The test is `test_a_lot_that_had_aged_out_under_0_5_0_goes_on` in `conformance/test_notes.py`, for all three clients.
