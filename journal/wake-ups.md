# Wake-ups and late threads

## The problem

On 15 virtual machines, the slowest showed 2 to 4 of their 8 cores stolen while they computed on about 2. A bare thread there paused for 9 to 31 ms at the p99, but a follower's checks took 262 to 1,049 ms.
So something in the node multiplied the host's pauses. The first guess was the number of hand-overs between threads, since each wake-up waits for the host.

## A bid's path

These are the wake-ups of a node's own threads that a bid waits for, by reading the code. The kernel has more of its own, in the network and in each flush.

| Step | One thread keeps up | Split | The timers on it |
|---|--:|--:|---|
| The hub reads the bid and sends it | 1 | 3 | Its tick, up to 5 ms, which receipts end. Its pace, up to 2 |
| The follower forwards it | 1 | 3 | Its tick and its pace, 1 ms each in the leader's site and 2 elsewhere |
| The leader checks it | 1 | 4 | Its tick, 1 ms. The next question to the clocks, up to 2 |
| The leader makes the batch and sends it | 1 | 3 | The beat, up to 4 ms |
| A follower checks, flushes and signs | 2 | 5 | The flush that is out |
| The member certifies, and sends receipts and pages | 1 | 3 | |
| The hub passes them on | 1 | 3 | |
| **In all** | **8** | **24** | |

The node took the longer path far too readily. Turns that had lasted 1 ms by the clock went on in the standby thread, which sent every job to a worker. And 5 ms of unbroken work split the node, so each pause of the host was followed by 25 ms or more on the longer path.

## The cause that mattered

**A follower had two jobs out for each worker, with one batch in each.** That is eight batches, or 32 ms of the auction. Once a job's way to its worker and back took as long, the follower checked no faster than its leader made batches, however idle its workers were.

The window now holds 4,096 signatures for each worker, and once a turn has a job for every worker its jobs grow to 1,024 signatures.
In the simulator a leader made a batch every 4 ms, and one follower's threads were up to 60 ms late (`level.rs`).

| | Batches that the follower had applied after 4 s |
|---|--:|
| Two jobs for each worker | 340 of 893 |
| **A window of signatures** | **884 of 893** |

## The other changes

| Change | Why |
|---|---|
| The socket thread goes on with its own turns, and runs two jobs of checks between two looks at its sockets | A budget of work does not run out because the host has paused, as one of time does |
| A node splits once that thread has been busy for 8 ms more than 75% of the time | It was 2 ms more than 60%. A turn with replies for over 1,024 connections makes it wide at once, so that crowds do not wait for that |
| Busy means awake, but counts for at most three times the processor time | See the wrong guesses |
| Other threads' turns count too, and a node stays split while they take half of the time | See the wrong guesses |
| A job goes to the first worker that is awake | It used to wait for one chosen thread. This was not timed alone |
| A link's [remembered keys](packing-writes.md) are fetched 32 at a time | Those look-ups were 6% of a member's time beside its signatures. This was not timed alone |

One build with switches compared the first two with the old limits, on 32 cores without IFMA, for 4 s and once each. Both sides have the first change's budget of work.

| Load | Limits | Members' sleeps a second | Nodes' cores | Readers' median, p99 in ms |
|---|---|--:|--:|---|
| `auction.toml` on 70 nodes | Old | 25,800 | 14.9 | 15.8, 26.6 |
| | New | 14,600 | 13.4 | 14.4, 21.8 |
| | New, but no job in place | 16,200 | 15.0 | 14.6, 21.2 |
| 40,000/s of 64 bytes through 10 gateways | Old | 29,000 | 9.0 | 9.8, 14.5 |
| | New | 18,800 | 8.2 | 11.5, 17.4 |
| The same at 80,000/s | Old | 25,200 | 12.6 | 14.9, 21.8 |
| | New | 17,600 | 11.9 | 16.4, 24.3 |

So a third of the members' sleeps and a twelfth of the processor time are gone. **With few gateways on a calm host that costs about 2 ms,** since one thread now does in turn what several did side by side.

The final limits, without the rule for a heavy core, then took three turns with the build before them. The nodes shared 16 cores with 16 busy loops, at 40,000 bids a second through 10 gateways.
The readers' p99 was 142, 167 and 170 ms, against 259, 149 and 187. **Those ranges overlap, so no gain is shown there.** Every stage is slow on such a host, and it differs from a starved virtual machine in that no core is ever idle.

## The timers

The same build ran `auction.toml` on 70 nodes, once with each setting.

| | Readers' median, p99 | Nodes' cores |
|---|---|--:|
| As it is | 14.4, 21.8 | 13.4 |
| Followers forward with no pace | 15.3, 23.4 | 14.0 |
| That, and members rest half as long | 14.7, 22.3 | 13.8 |
| That, and members never rest | 14.3, 22.4 | 14.1 |
| A beat of 3 ms | 13.3, 20.3 | 15.6 |
| A beat of 2 ms | 11.6, 18.5 | 17.7 |

A bid that leaves a member sooner only waits longer for the beat, and a shorter beat costs a core for each millisecond or less. No timer was changed.

With IFMA, the whole `auction.toml` had a median of 14.4 ms and a p99 of 24.6 on 13.2 cores, in one run of 8 s. The members took 5.7 of those cores, and their checks 2 ms of a bid's wait. So a p99 of 15 on 10 cores needs cheaper gateways and fewer rounds of gathering, and faster checks will not bring it.

## Wrong guesses

- **That fewer threads are always better on a crowded host.** With the nodes on 16 cores beside 16 busy loops, at 60,000 bids a second, the first version had a median of 263 ms against 206 with the old limits.
  A member's socket thread needs 0.6 to 0.7 of a core there, and got half of one. Its processor time said that it had time to spare, and it was full. So the load is now the time for which it is awake.
- **That time awake is enough.** On a host with seven times as many ready threads as cores, gateways that used a tenth of a core went wide. More threads gain nothing there, which is why the processor time still bounds it.
- **That the socket thread sees all the load.** Offered 450,000 writes a second, the members hardly split, because workers and the journal's thread took the turns. They saved 216,000.
  I then counted those turns, but each for no longer than the time since the last look, and under that load they are far longer. At 300,000 a second the p99 was 252 to 613 ms in three runs, against 62 to 69 before, and the leader's standby ran for only four fifths of the time that its turns took. Hence the rule for a heavy core.
- **That a few large costs remain.** Beside its signatures, a leader's profile has only the packing above 5%. Huge pages for the heap doubled a member's memory, and saved no processor time in two pairs of runs on a crowded host.
