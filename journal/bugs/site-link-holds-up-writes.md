# Readers still held up writes, where a sounding missed their bytes

Scripts: `site-link-holds-up-writes`, `thin-site-link-stops-writer`, `readers-hold-up-writes`
State: fixed

A model that tested the real system found it. Five members stood at three sites, each with one link of 20 Mbit/s, and readers held bids up for 7 to 9 s. Repeated runs of `readers-hold-up-writes` on a loaded host also showed waits of 3.5 s and more.

[The window](readers-hold-up-writes.md) goes by soundings of the fellow members, which were misread in three ways:

- The first answer ended a sounding, and a neighbour's never crosses the thin link. A sounding now needs as many answers as make a majority, and the slowest of those counts.
- A sounding passed ranges that waited in other connections' buffers, or for a connection to be dialled. A log showed answers within 2 ms behind a page of 1 MiB, and 4 MB let out in a tenth of a second.
  Each large range is now followed by a sounding of its own gateway, on the same connection (`core/src/uplink/flight.rs`). At first one page may be on its way, and the allowance grows only by what has arrived.
- A bare sounding that met a neighbour's page made a full link the usual. It now raises the usual no higher than the shortest round trip since the delay began.

The tests are `a_neighbours_quick_answer_does_not_pass_for_a_clear_link`, `soundings_that_pass_the_ranges_let_no_more_of_them_out` and one in `gauge.rs`.

Three things were tried and dropped. A window that grew only by quarters still let waits of 6 s through. Sampling the round trips before any reader came made no clear difference to the worst wait.
Counting every gateway's ranges let a silent one stop the others' reads, so a gateway whose range is a second late is no longer counted (`a_gateway_that_is_slow_to_take_its_ranges_holds_up_no_other`).

A model that tested this fix found that bids still timed out on links of 4 Mbit/s. A page takes 2 s there, so every gateway seemed late, and a page was let out each second.
A range now counts for up to 10 s while the link is not clear, or if the last four all took long, and one that took over a second earns nothing. The test is `pages_that_take_seconds_on_a_thin_link_go_one_at_a_time`.

It costs two small messages for each large range, and a few round trips to the gateway before many ranges flow at once. A slow gateway can keep the others' large ranges waiting for a second, or for 10 s if the link is not clear.
What is left: each member that shares a link can have a page on it, and a member's first sounding can still meet a neighbour's page.
A host that is short of CPU inflated that first round trip too, so [it is now bounded](stall-passes-for-distance.md). Before that, at a load average near 100 on 32 cores, ten runs of `readers-hold-up-writes` had worst waits of 0.2 to 1.5 s. With 54 nodes on four of those cores, one run in 18 passed 2 s, and at a load average of 350 all three did.
Letting only ranges that met no slow sounding earn more made no clear difference, and was dropped.

That window has since been [replaced](../pacing-readers.md), along with the tests of its own workings.
