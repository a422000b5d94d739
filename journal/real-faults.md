# Faults on real processes, with no hooks in the node

## The problem

The simulator can't show that sockets, signals, files and the restart note behave as it assumes. Real runs need partitions, slow and full disks and
clock steps, on hosts with no `netem` and no root. And a node that 70 operators run must not have a switch that makes it lie about its disk or clock.

## Partitions

| Option | Verdict |
|---|---|
| `iptables`, network namespaces | Needs privileges that a developer's machine or CI may not give |
| A drop list inside the node | A hook in production code, and it skips the sockets under test |
| **A TCP proxy on each advertised address** | Chosen |

The proxy sees only TLS, so it can't tell who is calling. Each node therefore listens on a loopback address of its own and dials from it,
which a host with several interfaces needs anyway. A cut link holds its bytes and closes nothing. Closing would be the easy case, since a closed
connection starts an election at once, and a real partition is silent.

Its timers are good to about a millisecond, and it adds a hop to every link, so it is used only by workloads that ask for delays or partitions.

## Disks and clocks

`LD_PRELOAD` would need unsafe code and a second artefact, and FUSE needs privileges. The node already takes its disk and wall clock as values.
The benchmark starts the same node through a subcommand of its own, with both wrapped. Only the journal is slowed or filled, not the index.

## Aiming by role

A fault names "the leader" or "the leader's operator", looked up when it strikes. A fault that fails to take effect fails the run.
T5 needs 5,000 namespaces on one leader, and an ID is a hash, so the benchmark tries names until each ID falls under the auction's committee.
A busy namespace may leave its neighbours before the fault, so the report says whether the leader still had them.

## A lost majority, at full size

`no-majority` and `roster-down` ran once each as committed: 200 nodes, 256 committees, a million namespaces and 40,000 bids a second. Builds and simulations ran beside them,
at a load average of 70 to 220, and the auction fell behind by up to 33 s. So they show the promises and say nothing of speed.

| | `no-majority` | `roster-down` |
|---|---|---|
| Killed | Three of the auction's five members, for 4.6 s | Three of the roster's five, for 19.6 s |
| Writes saved, of those sent | All 1,260,000 | All 1,239,000, of which 9,000 created a namespace |
| Violations, with 25.6 million reads checked | None. No bid was both sent and numbered during the outage | None |
| Other namespaces | 1,000 writes a second went on, with p99 287 ms and none longer than 2.7 s | Creations went on, with p99 109 ms |

A few creations, in 12 of the 20 seconds, waited until the roster's members were back. Its committee also orders one ID in 256, which accounts for about 23.
I did not check that they were those. `roster-down` then killed no other leader on purpose, so that run does not show a failover without the roster.

## What these runs can't show

- `reboot` deletes the note, but the page cache survives. Losing unflushed writes takes the simulator, or machines whose power can be cut.
- In the small forms that the tests run, seven nodes hold every committee. Killing a majority of one stops most others too, so those forms show that
  nothing is lost or misnumbered, and only the full forms show that other namespaces go on.

Both ran again on `29934d1`, once each, on a quiet host with 10,000 quiet namespaces, and saved every write with no violation.
`roster-down` had one more fault, which its file now has too, a kill of the auction's leader while the roster's majority was down: the longest wait for a bid was 73 ms, so failover does not need the roster.
A few first writes waited up to 18 s, probably those under the roster's own committee. In `no-majority` other namespaces kept a p99 of 6.5 ms, but the outage of 5 s
left bids waiting up to 12.9 s, so a backlog at full rate drains slowly even here.
