# On a thin link, a worker lost its lease behind its own pages

Scripts: `thin-link-costs-worker-its-lease`
State: fixed

A model that tested the clients of 0.6.0 found it. At 800 kbit/s a lone `pipe --group` exited 4 with nothing delivered, and a following worker repeated entries. At 2 Mbit/s it held.

A reader began with two pages of 1 MiB on any link, so the verdict on a renewal waited behind them past the lease. Each new claim asked for them again.

The first pages of a worker, or of any reader of an app, now have 32 entries. In Rust each page then sets the limit to what the link carries in a second, and one page of 256 KiB within a second ends it (`protocol/src/slow_start.rs`). A read that a floor has moved has no limit, since it must stay ahead of that floor. TypeScript already sized a namespace's later pages by the link, and asked for what comes in 4 s. Its worker still lost its lease in one run of ten, on a crowded host, where a pause can make the link seem thrice as fast. So a worker asks for 1.5 s.

A second connection for the lease would hold for any size of entry, but would double each worker's connections.

A query counts entries, not bytes, so entries of over about 20 kB still fill the first two pages for longer than a lease at that rate. Such a link needs a longer `--lease` and `--timeout`.

It costs a backlog one or two round trips at its start. The tests are `a_group_asks_for_few_entries_until_it_knows_its_link`, `pages_stay_short_on_a_thin_link_and_are_soon_full_on_any_other` and "a worker's first pages are short".
