# Overload deposes a leader at its first long stall

Scripts: none
State: open for lack of time

A benchmark found it. `workloads/wake-up.toml` fills every processor, and on 0.3.0 it deposed 1 and 7 leaders that had only gone silent. No write was lost.

Followers stretch their waits by their own stalls and by the leader's late answers. A leader that alone is starved for over 325 ms, with no warning, gives them neither.
Until it answers, nothing tells it from one that is frozen, which `patience_is_bounded_and_fades` demands be replaced within 400 ms. So no wait passes both that script and the ignored
`a_leader_that_overload_stalls_once_is_kept`, which shows the fault. What is left to try is to find out why those leaders stall for so long.

That needs the full workload on a host of its own. On a shared and overloaded host, `--scale 0.2` (40 nodes, 20,000 namespaces woken) held bids up for 8.1 s, saved every write and deposed nobody.
