# Hand-overs in the Rust client and the load generator

## The problem

A virtual machine that loses half of its cores to other tenants [sets the auction's p99](where-the-time-goes.md) through its own clients. Each wake-up of a sleeping thread there may wait for the host.
The generator took 0.6 cores of each machine. These were its hand-overs between threads, by reading.

| | Before | Now |
|---|---|---|
| A bid | A pacer wakes for it, and wakes a worker. With five or more on one connection, also to the pool and back | One tick of 1 ms wakes its thread, for all the bids that are due |
| A receipt | The socket wakes a worker, which wakes others if several sockets are ready | The socket wakes its thread |
| A page | The socket wakes a worker. Past 64 KiB, also to the pool and back, and perhaps to another worker for the reader | The socket wakes the readers' thread |

The floor is one wake-up for each. 64 KiB is 4 ms of the spike's bids, so **the pool was used just when the machine was late.** Its threads also wake each other, and yield in a loop before they sleep. On a crowded host the generator had 15 threads queued for a processor on average in one run, while it ran on half a core.

The client has no timer that gathers lone writes, and its other timers do not come due while answers flow.

## What is built

- **A connection does up to 2 ms of work in each turn itself** (`client/jobs.rs`), which is 100 signatures or about 2,500 entries. More than that goes to the pool, and while the pool has some of its jobs it keeps only the smallest.
- **Each of the generator's threads keeps its own connections' schedule** (`peers/duel/src/threads.rs`). There is one for each 3,000 writes a second, and one for the readers.
  The timer's tick makes a bid up to 2 ms late. That counts as its wait, since waits still run from the intended time, and every receipt and page is still checked.
- **Live pages that have waited together [are joined](crowds-that-fall-behind.md),** so a reader that has paused checks one certificate for all of them.

## What each gains

Ten generators sent 2,700 bids a second each on one crowded host with IFMA, in turn. These are the counts of one of them. The waits of those runs were the host's, from 62 ms to 4 s with any build.

| | Switches of context a second | Cores |
|---|---|---|
| Before | 6,558, 5,184, 6,458, 6,119 | 0.38, 0.44, 0.37, 0.47 |
| The client's change alone | 4,219, 5,300, 4,441, 4,833 | 0.32, 0.47, 0.34, 0.45 |
| And one thread for all writers | 844, 475 | 0.32, 0.28 |
| **And two, as for the auction** | **2,237, 2,927, 1,056** | **0.28, 0.27, 0.34** |

So about a third of the switches that went are the client's, and **the rest of the gain is the generator's own.**

On 15 machines that lost 19 to 30 cores, the generators took 6.9 to 8.1 cores in five runs, against 9.8 and 10.2 before. **No gain in the p99 is shown:** it was 247 and 4,273 ms before, and 224 to 10,213 after, with other changes in three of those. The runs of seconds had their causes at the members.
The generator's own lateness rose from 7 and 12 ms at the p99 to between 13 and 77. It now includes the wait for the connection's thread, which used to come after a bid counted as sent.

One client's highest rates did not move. On 32 cores without IFMA, three runs each gave 100,000 to 123,000 ordered writes a second before and 96,000 to 121,000 after, and 1.4 to 2.0 million entries read against 1.6 to 1.9.

## Not kept

- **One thread for all writers** has the fewest switches. But a bid takes it 88 µs, of which a third is the signature, so the spike would fill it on a machine at half its speed.
- **The same change in `keelway bench`.** It signs beforehand, and its pacers are exact to the microsecond, which a wait of 3 ms on one host needs. It gains only by the client's part.
