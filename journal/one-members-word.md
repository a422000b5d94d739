# Catch-up does not take one member's word

## The problem

Entries prove themselves, but their absence does not. A leader whose index had lost a namespace listed the others, a newcomer copied those, and the two were a majority that had never heard of it.
[The new index](index-tree.md) finds such damage. A bug that loses rows would still pass every checksum, so the copy needs a check of its own.

## Namespaces

| Option | Verdict |
|---|---|
| A certified count or digest of the committee's namespaces | A copy is only at least as new as its offer, so sums do not match, and a carve-out would have to split them |
| Compare with a majority | It blocks whenever the member that is catching up is needed for that majority |
| **List again from a second voter, and fetch what more it has** | Chosen. It is the same code with another source |

A learner waits for a witness, since its move needs a majority of the voters anyway. A voter waits half a second. With one of three dead it is the missing member, and a live majority must go on.
**So a lagging voter whose only live peer has lost rows unnoticed still copies the loss.**

My first witness agreed at once, and one with a stuck index then held a move up for 5 s. It now answers through its index's queue, so the quickest disk wins.

## IDs

Every entry has exactly one ID, so a copy of trimmed entries must bring one for each number. That needs no second member, only a bit for each entry while the copy lasts.
Nothing yet shows that a trimmed *policy* entry is missing, until the member's heads differ from the others'.

## Outrunning the log

Each round copies what was written during the last, so at a fixed 150 MiB/s a faster log is never reached. Raising the rate would cost every ordinary repair its gentleness.
From the third round in a row, the rate now doubles each time. In the simulator, with a log at twice the rate, a move ends after 5.6 s, and without this it never does.

I first counted only the leader's rounds, and the test still failed. The witness is ahead too, so its pass is a round like any other.
