# Checking the promises from outside

## The problem

The simulator and the benchmarks share one checker, and that checker shares the product's formats. A mistake common to them would pass every test.
So `outside/` was written by a model that read the brief, the docs, the vectors and `--help`, and none of the source. It is in Python, so nothing can be linked by accident.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which client carries the load | A bare socket client of its own: one request to one node | The SDKs retry, drop stale heads and hide repeats, so they would mask what a node said. They run beside it, as subjects |
| When proofs are checked | Afterwards, from the record | Checking while loading slows the load, and a record could not be judged again or have faults planted in it |
| How order is judged | Against the final log, with the times of all clients on one clock | A search for a linearisation is needless when every entry has a number |
| How fresh a head must be | As new as anything that **any** client had been told | The brief asks only that one client never goes back. The stronger rule holds, so it is checked |
| How links are cut | A proxy at each node's roster address, which holds bytes back | Network namespaces need rights that CI lacks |
| What passes | No violation, and some evidence of each kind | See below: a run whose command-line client never connected would otherwise look much like a good one |

## Does it catch anything?

- Forty faults are planted in records, at least one for each kind of violation that the judge finds. Each must be reported as exactly the promise that it breaks.
- `--faults rollback` plants one in a real network: all disks go back two seconds, with their restart notes. One run gave 10,299 violations of six kinds,
  among them 3,119 acknowledgements of writes that were gone, and batches certified with two roots.
- On a build from before self-repair, `wipe` never ended: the node did not get its seats back.

## What the runs found

The formats page was enough. The first client written from it had its writes saved, and verified every page, certificate and handover, with no correction.

| Seen | Cause |
|---|---|
| A node sent a second verdict under a tag that it had answered | Nothing promises one. The check had assumed it, and now judges every verdict that comes |
| The command line had no network | The check gave `profile add` several `--node` flags. It takes one a call, as its page shows |
| A wiped node takes 14 to 16 s to regain its seats, against under 2 s to recover from other faults | Measured with the default review every 10 s. The check now reviews every second |
