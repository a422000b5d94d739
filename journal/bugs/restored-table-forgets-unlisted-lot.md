# A restore of the database drops a lot whose listing was trimmed

Scripts: `restored-table-forgets-unlisted-lot`
State: open

A model that tested the fixes to consumers found it. PostgreSQL gets each entry exactly once, and a loss through a trim of the catalog is reported.

A dump was taken, a new lot was booked, the catalog was trimmed, and the dump was restored. The next run exited 0 without a word, with 0 of the lot's 10 bids in the table. Five of them were saved after the restore, and the lag stayed at 5. It showed in 3 of 3 runs. The control, with no trim, booked all 10. Release 0.5.0 loses them too, as it does after any trim of a catalog.

`Seat::resume` takes only those of the group's copies that have no root, and the catalog's mark (`crates/client/src/group/seat.rs`). The lot's copy has a root and its row is gone, so the reader gets neither a place nor a listing. The mark is kept in the group's log, which the restore did not take back, so it says that no listing was missed.

`takeUp` in `sdk/typescript/src/group/worker.ts` has the same rule. From reading, emptying the tables or using a new database does the same. A lot that was trimmed before the group began loses its start in this way, and then fails as trimmed.
