# A stall passed for distance, and readers then held up writes

Scripts: `readers-hold-up-writes`
State: fixed

That script and `thin-site-link-stops-writer` each failed once on a loaded host. A model then ran the first with all nine nodes and twelve busy loops on one core. The worst waits of four runs were 0.7 to 2.0 s, and 0.2 s in two runs without readers, so the harness was not to blame.

The simulator showed a cause. A node takes its first round trip to a fellow member for the usual one, and lets readers fill twice that. If a stall fell into that round trip, no later one was quick enough to correct it, since each waited behind the readers.
After one stall of 0.8 s, bids on a host that was well again waited up to 2.9 s. They waited 0.4 s if the same stall missed the sounding.

The first round trip now counts as 150 ms at most. A longer path is measured again once the window has been shut for 2 s, as one that suddenly grows is.

`a_stall_during_the_first_sounding_does_not_pass_for_distance` fails without the rule, and `members_that_are_very_far_apart_slow_their_readers_only_at_first` guards its cost.

With the fix, six runs on such a core had worst waits of 0.3 to 1.2 s, though the host was less busy by then.

Readers start more slowly where members are about 300 ms or more apart. A first read of 16 MB took 3.4 s in place of 1.7 s with a delay of 280 ms, and 12.4 s in place of 4.4 s with 500 ms. With 100 ms nothing changed.
A starved node also allows readers [up to 100 ms](starved-node-takes-a-queue-for-none.md) more of its link, and a write still waits for the pages that are on it.

That window has since been [replaced](../pacing-readers.md), along with the tests of its own workings.
