# Overload deposes a leader at its first long stall

Scripts: none
State: open for lack of time

A benchmark found it. `workloads/wake-up.toml` fills every processor, and on 0.3.0 it deposed 1 and 7 leaders that had only gone silent. No write was lost.

Followers stretch their waits by their own stalls and by the leader's late answers. A leader that alone is starved for over 325 ms, with no warning, gives them neither.
Until it answers, nothing tells it from one that is frozen, which `patience_is_bounded_and_fades` demands be replaced within 400 ms. So no wait passes both that script and the ignored
`a_leader_that_overload_stalls_once_is_kept`, which shows the fault.

Both scripts save one bid and then freeze the leader, with no further request. For 400 ms the followers see the same in both, and one demands a new leader by then while the other forbids it.
Deposing a leader only while somebody waits for it would pass the ignored script and fail the other. It would also do nothing for the workload, in which somebody always waits.

It shares no cause with [slow flushes](slow-flushes-pass-the-lead.md). There a leader judged its own jobs, and had earlier flushes to go by. Here its followers judge its silence, and have nothing.

## Why leaders stall

Two smaller runs were pinned to 4 cores of a host that others were loading too.

| Scale | Nodes | Verdicts of silence | Elections for a silent leader | Bids saved |
|---|---|---|---|---|
| 0.2 | 40 | 26 | 0 | All |
| 0.4 | 80 | 678 | 5 | 679 of 160,000 |

In the second, the nodes' threads ran for 453 s and waited for a core for 41,377 s. Of the core's turns, 1,158 took over half a second and 84 over two. Every promise held in both.
That points to the scheduler and not to one long piece of work, though a turn's own processor time was not measured. A thread that answered pings would wait for a core as well.

What is left to try is to have a node tell its peers of its own shorter stalls, which may come before the long one. That cannot pass the script, and judging it needs the full workload on a host of its own.
