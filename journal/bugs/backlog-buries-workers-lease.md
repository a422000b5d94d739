# A worker's own backlog makes it miss its lease, or exit

Scripts: `backlog-buries-workers-lease`
State: fixed

A model that tested the clients found it. An app had 40 lots of 1 MB, and its one worker a link of 8 Mbit/s. Without `--follow` it exited 4 after its first batch, and with it entries came twice.

The reader asked for a page of every lot at once, up to the budget of 64 MiB. The verdict on a renewal queued behind 40 s of pages.

Reads with one consumer now share a window. It starts at two pages, doubles in each round trip, and shrinks when a heavy page takes over 2 s. A second connection for the group would have mended only the lease, and left every other write in that queue. The cost is a few round trips at a reader's start. A window that has grown on light pages can still let through one burst of heavy ones. TypeScript had a limit of its own, which held only once it had measured the link, so its readers now start at two pages too.

The tests are `sdk/typescript/test/budget.test.ts`, and `a_group_asks_for_no_more_pages_than_a_thin_link_soon_carries` in `crates/protocol/tests/client/links.rs`.
