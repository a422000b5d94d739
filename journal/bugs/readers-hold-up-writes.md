# Readers held up writes on a member's link

Scripts: `readers-hold-up-writes`
State: fixed

Three simulator scripts showed it when followers began to serve gateways, and were then ignored. On a link that carried twice the replication, a dozen reading gateways held bids up for over a second, and for ever if they could reach no follower.

A member handed every page and range to its link at once, where batches and signatures then waited behind them. A leader sent its readers away only once batches were 50 ms late, and served them in full until they had gone.
Followers had the same fault, so moving readers to them could stall a committee too.

A node now lets only a window of readers' bytes onto its link (`core/src/uplink/`). A sounding follows them to its fellow members, and the window halves when that takes 50 ms more than twice as long as one with no reader's bytes before it.
So distance, a slow peer and the writers' own traffic do not count against readers for long. The same soundings tell a leader that its link is full, and it sends readers away once batches are 10 ms late.
Its echoes, which did that before, were removed at first. They also measure its distances, and without them `lead-circles-under-load` failed in two runs of four, so they are back.

Sending heads in place of pages had been tried, and failed: readers fetched the same bytes as ranges. Here both wait for one window, and a page is dropped only after a second.
The first window was freed by each answer at once. That passed the simulator, whose link is one queue. On real connections a sounding passes the bytes in other sockets' buffers, so megabytes left before any delay showed. A window now lasts at least 20 ms.
The usual round trip was also measured again as soon as the window was empty, which could be behind those buffers. A full link may then pass for a clear one, and one run in five had a bid wait 3.6 s. It is now measured again only after 2 s of the least window.

The three scripts in `traps/members.rs` now run, unchanged. `traps/uplinks.rs` adds followers' links, ranges, and a revocation behind pages that wait.

It costs two kinds of message between nodes, and 20 ms or a round trip of delay for readers each time that their traffic first doubles past 256 KiB in that time. If the way to all fellow members suddenly gets 50 ms longer, readers are slowed for about 3 s.
On real processes with links of 20 Mbit/s, bids that had timed out were saved within 1.5 s in nine runs on a loaded host, with medians of 22 to 146 ms. The readers got 0.9 to 2.4 MB/s of the 6 that are spare.
What is left: a write can wait for the window that is already on the link, and a node's replies to its own clients are outside the window.

That window has since been [replaced](../pacing-readers.md), along with the tests of its own workings.
