# Stored sums of long policies

A policy is the fold of its entries, and a trim is one of them. The pool of 2,097,152 items bounds all others, but a queue that is trimmed after each job adds a trim for ever.
In 0.6.0 every load read them all into one list. With ten million, a member took 5,458 MiB and about 17 s to wake the queue, and [other work stopped](bugs/long-policy-stops-other-work.md).

## Options

| Option | What it gives | Why it is not enough |
|---|---|---|
| Count trims against the pool | A bound | A queue could no longer free its space, and stored logs are already past it |
| Drop spent trims from the index | A short policy | A head commits to every policy entry by a chain, which clients and copies check |
| Fold a page at a time | 112 MiB in place of 5,458 | The first write still took 15 to 23 s. It is kept, for when there is no sum |
| Stand-ins for runs of trims | No encoding of the policy | Not built. Each needs its signers' ranks and counts, and 200,000 guests would still be read for each floor |
| **Store the fold** | The first write after a restart took 0.1 s, in 58 MiB | It is chosen |

## The design

A `Fold` is a sum of policy entries that can be encoded. There are three, so that nobody decodes more than it needs: the retention's history, which is under 50 bytes, the policy with its running hash, and the evidence for a leave.
A `Folding` starts from the stored sum and adds the later entries, in steps that any caller can interrupt.

A member counts the bytes of each awake namespace's policy entries, and has a chore store the sums after each 256 KiB. The chore folds its own copy from the disk. Encoding the tip would have held the core's thread, and the tip may hold entries that are not committed.
Having only a load store what it has read would have been simpler, but a queue that stays awake for a year would then have no sum at its first restart.

A sum that grows with its entries, as one of guests does, is stored again only once as many bytes have followed it. So each entry costs a constant amount, and a load reads at most about twice the sum. Its pages go beside the last sum's and its label comes last, so any stop leaves one whole.

A sum is never the only copy of anything. One that fails its checksum is passed over. So is one that another release stored: 0.7.0 folds a repeated grant otherwise than 0.6.0 did, and a number that somebody must remember to raise would one day let two members judge a write differently.

Release 0.6.0 would leave the rows behind when it forgot a namespace, and would not drop them when it mended a policy. So none is stored until network version 13.

## Figures

Three nodes shared four cores of a crowded host, with their data in memory. 0.6.0 stored a queue of ten million jobs and as many trims, while one member was down. A neighbour in the same committee was written 20 times a second. Each figure is of one run.

| Step | Time | Most memory of a node | The neighbour's slowest write |
|---|---|---|---|
| The absent member copies ten million untrimmed trims from 0.6.0 | 63 s | 619 MiB | 96 ms |
| At version 12, the first write after a restart | 15 and 23 s | 112 MiB | 35 ms |
| A node goes back to 0.6.0, and wakes the queue | 17 s | 5,458 MiB | Not measured |
| At version 12, a backup of 2.2 GiB | 26 s | 153 MiB | 13 ms |
| At version 13, the first write and a read after a restart | 0.1 s, and under 0.05 s | 58 MiB | 3 ms |
| At version 13, the same backup | 15 s | 130 MiB | 33 ms |
| `ns policy`, `ns closing` and `revoke`, each in under 70 MiB | 26 s | 168 MiB | 18 ms |
| After two disks are lost: `recover plan`, in 703 MiB | 68 s | | |
| `recover apply` | 120 s | 440 MiB | |
| `ns resume`, and the first read after it, each in under 70 MiB | 33 and 37 s | | |

The clients' times are those of [fetching every trim](bugs/long-policy-fills-clients.md).

The first run of the backup at version 12 failed. It read the policy in one step, and its caller gave up after 10 s of silence. It now sends an empty claim after each step, which the real one replaces.

`ten-million-trims` does the same on this release alone, with the trims themselves trimmed, and kills any node that passes 1 GiB. In its one whole run the copy took 24 s, a restart 0.8 s, a write 0.11 s, a read 0.01 s and the backup 29 s. The neighbour's slowest write took 60 ms.
The highest peak of a node was 852 MiB. That counts the making of the trims and the copy, and the run does not tell which of them it came from. It took 461 s of the runner's 480, and three runs on more crowded cores ran out of time.
