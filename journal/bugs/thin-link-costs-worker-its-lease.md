# On a thin link, a worker loses its lease behind its own pages

Scripts: `thin-link-costs-worker-its-lease`
State: open for lack of time

A model that tested the clients of 0.6.0 found it. At 800 kbit/s a lone `pipe --group` exits 4 with nothing delivered, and a following worker repeats entries. At 2 Mbit/s it holds.

By reading, a reader starts with two pages of 1 MiB on any link (`protocol/src/groups.rs`), so the verdict on a renewal waits behind them past the lease. No fix has been tried. The first pages should be small, and grow with the link's measured rate.
