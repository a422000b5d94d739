# A catalog's place that was moved in PostgreSQL makes every later trim fail

Scripts: `catalogs-row-fails-every-later-trim`
State: open

A model that tested the fixes to consumers found it. A catalog fails only if entries that the group has not read were trimmed, and a place in a table is moved there.

A trim took an unread listing, and the run failed as it should. `--seek` is refused for such a group, and `keelway_places` has no row for the catalog to change, so one was added. The group then read a new lot. After a trim of only what it had read, it exited 5 and reported lost entries again. It showed in 3 of 3 runs. The control, with no row, passed. Release 0.5.0 passes, since it reports no trim of a catalog.

A group's batches never carry the catalog's mark, so the row never moves. In `Seat::resume` it overrides the newer mark in the group's log (`crates/client/src/group/seat.rs`). Deleting the row after one run should avoid it, but nothing says so.

`takeUp` in `sdk/typescript/src/group/worker.ts` has the same order. A cursor file fails at every run after such a trim, also once the lot is listed again, and the manual names no cure for it.
