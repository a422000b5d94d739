# The core runs on whichever thread has its input

[Gathering](gathering.md) has since replaced the four I/O threads, the rush and the standby's deadline.

## The problem
In the auction a gateway sees about 800 writes a second, so nearly every write arrives alone at a sleeping
process. Its cost is then mostly wake-ups, and 200 processes share the host's cores. The leader has the
opposite load: it needs large turns, and several threads for its sockets.

## Options
| Option | A lone write on a gateway |
|---|---|
| A. One thread for the core, fed by a queue | socket → core → worker → core → socket |
| B. A combining lock, with every job on the pool | socket and core → worker and core → socket |
| C. B, and a job of one or two signatures runs in place when no other is out | one thread |
| D. C with one I/O thread | one thread |

All four were one binary with a switch. 16 nodes, three members, 300 writes/s through one node, no
readers, three alternating rounds. The host had a load average of 39 to 59 on 32 cores, so the counts
mean much more than the times. The table gives voluntary context switches and CPU for each write. The
gateway's column counts only the runs in which it was not a member, and their number is in brackets.

| Option | Gateway | Leader | Follower |
|---|---|---|---|
| A | 9.2 to 9.4; 471 to 535 µs (3) | 15.8 to 16.3 | 10.1 to 10.7 |
| B | 4.9; 358 to 404 µs (2) | 10.7 to 11.7 | 6.8 to 7.8 |
| **C** | **2.2; 293 µs (1)** | 9.7 to 10.1 | 6.1 to 6.8 |
| D | 1.7 to 2.0; 217 to 223 µs (2) | 6.3 to 7.2 | 4.6 to 5.7 |

Two is about the floor for a gateway: one wake-up for the write and one for its verdict. C's median wait
for a receipt was below A's in each round (2.18 against 2.51 ms, 1.57 against 2.61, 2.26 against 2.78).
The p99s, and all runs at 8,000 writes/s, varied more between rounds than between options, and decide nothing.

## The choice
C, with four I/O threads. D is cheaper when idle, but one thread would then do all of a leader's TLS and
its sends to 50 gateways. That was not measured under load; `io_threads = 1` is there for a pure gateway.

- **A standby thread** bounds how long a borrowed thread is kept. The journal's thread takes one turn,
  and a socket's takes turns for 100 µs. The first version counted three turns, but Tokio keeps the last
  task that a thread woke for that thread, so an append could wait behind two long turns. That change is
  argued, not measured.
- **The standby also keeps the deadline**, on a condition variable, since Tokio's timers step by 1 ms and
  batches are paced at half of that. It is woken only when the deadline moves earlier.
- **Workers** were at first Tokio's blocking pool. [Following a bid](following-a-bid.md) says why they are now a pool of the node's own, and why a busy leader goes back to option A.
- **A turn only appends to outboxes.** Waking writers and workers, encoding and TLS come after it.
  With 200,000 writes/s offered to three nodes, this crate, Tokio and TLS together had 0.6% of a profile in
  which signatures and hashes had 19% and the core 5%. The busy host saved 80,000/s of them.

## Idle
| Nodes | Threads | Resident, median | CPU of all | Ready after |
|---|---|---|---|---|
| 200 | 7 | 14.9 MiB | 0.09 cores | 1.3 s |
| 1,200 | 7 | 16.4 MiB | 0.45 cores | 26 s |

These are with the system's allocator and no namespaces, one run each. The driver has no periodic timer.

## Surprises
- With mimalloc and transparent huge pages, the same idle node held 36 MiB, and under load 9% of a profile
  was the kernel clearing pages. Without huge pages it held 19 MiB.
- Over half of the CPU of starting 40 nodes was AWS-LC seeding its generator from CPU jitter, about 50 ms a
  process, inside the first handshake. It now starts beside recovery. Only a build-time variable removes it.
