# One bound on what a node keeps for absent members

## The problem
A replica keeps applied Raft entries in memory until every member has them, so that a short absence needs no catch-up. In 0.2.0 the bound was 64 MiB for each committee.
With one of three nodes down and 24 busy committees, both survivors grew from 50 to 1,500 MiB, and one that had a memory limit aborted.

## Options
Only the last was built.

| Option | Why not |
|---|---|
| An equal share for each replica | A node with 10,000 replicas would give its one busy committee 13 KiB, and every hiccup would cost a catch-up. |
| Drop the node's oldest entries first | One busy committee would push out the few entries of thousands of quiet ones, and each would need a catch-up. |
| Keep nothing for a member that is silent | It bounds nothing for a member that is slow. |
| **The committee that keeps the most gives way** | Chosen. Each gets all that it needs, or as much as any other. |

The bound is 128 MiB. With 24 committees waiting, each keeps about 5 MiB, which is half a second of 40,000 bids a second for a follower that is only late.

One run of the same trial on a busy host, with a debug build: 20 s after 1,440 MiB were written, the survivors held 210 and 185 MiB, against 12 and 10 MiB with all three up.
