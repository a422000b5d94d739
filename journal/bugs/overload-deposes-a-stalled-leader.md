# Overload deposes a leader at its first long stall

Scripts: none
State: fixed for committees that nobody waits for. For the others it is the price of a quick failover

A benchmark found it. `workloads/wake-up.toml` fills every processor, and on 0.3.0 it deposed 1 and 7 leaders that had only gone silent. No write was lost.

Followers stretch their waits by their own stalls and by the leader's late answers. A leader that alone is starved for over 325 ms, with no warning, gives them neither.
Until it answers, nothing tells it from one that is frozen, which must be replaced within 400 ms if somebody waits.

A follower now keeps a silent leader for half a second more while the committee is quiet and no gateway has asked for anything since the last batch. A gateway's question ends that grace at once.
So a short stall deposes a node only in the committees that are in use, and after a real freeze those elect before the idle ones.
A grace of a whole second was tried first. A follower cannot see a write that waits at the leader, so a partial cut then took 2.9 s to mend, where two scripts allow 2.5.

`a_leader_that_overload_stalls_once_is_kept` passes. `patience_is_bounded_and_fades` had demanded a new leader in 400 ms with nobody waiting, which no rule could meet together with it. It now sends a bid as the leader freezes, and keeps its limits.

`a_leader_that_overload_stalls_is_kept_though_somebody_waits` is ignored, and fails. For its first 600 ms the followers see just what they see of a leader that is frozen for good, and they must replace that one within 400 ms. So no rule can give both, and the quick failover is kept.

## Why leaders stall

Two smaller runs were pinned to 4 cores of a host that others were loading too.

| Scale | Nodes | Verdicts of silence | Elections for a silent leader | Bids saved |
|---|---|---|---|---|
| 0.2 | 40 | 26 | 0 | All |
| 0.4 | 80 | 678 | 5 | 679 of 160,000 |

In the second, the nodes' threads ran for 453 s and waited for a core for 41,377 s. Of the core's turns, 1,158 took over half a second and 84 over two. Every promise held in both.
That points to the scheduler and not to one long piece of work, though a turn's own processor time was not measured. A thread that answered pings would wait for a core as well.

What is left to try is to have a node tell its peers of its own shorter stalls, which may come before the long one. That cannot pass the script, and judging it needs the full workload on a host of its own.
