# A crowd that falls behind

## The problem

In `restless-crowd.toml` 50,000 connections follow a price on one host. At the first burst they fell 20 to 30 s behind, and never caught up, while their generators used only 3 or 4 cores.

A reader that was behind cost no less for each page than one that was level, and by reading it cost more. The clients of a process shared a cache of 1,024 certificates with one to a slot.
Readers that are spread over some seconds of a burst meet hundreds of certificates in turn, so two that shared a slot were checked again and again, under its lock.

## What is built

- **The Rust client joins the live pages that it finds waiting on a socket** (`client/joined.rs`), as a gateway does for a crowd. Only the last one's certificate and proof are then checked, and they cover every entry.
- **A slot of the cache holds four certificates,** and a look at it takes no exclusive lock.

## What they gain

These ran in turn on 32 cores without IFMA, of which the host kept back up to six. The first build also lacks [the jobs that run in place](client-hand-overs.md), and the changes were not measured apart. Waits are the readers', in ms.

| | Median | p99 | The generators' cores | The nodes' |
|---|---|---|---|---|
| Before | 6,234, 4,997, 9,585 | 20,431, 20,988, 26,395 | 2.7 to 3.7 | 10.7 to 11.8 |
| **After** | **377, 309, 803** | **1,987, 1,720, 3,736** | 12.0 to 13.2 | 11.8 to 12.0 |

All of that gain is in the clients. A lone reader gains only by the joining, since it never meets a certificate twice.

**The step of 500 ms is missed.** In the best run, a calm second's p99 was 200 to 390. It was 1,300 to 1,900 in the bursts, 1,600 as a thousand readers joined from entry 1, and 2,400 as all reconnected. Each backlog then drained within two seconds.

## The limit is the host

Ten prices a second are 500,000 copies. Each takes about 23 µs in a node and 25 in its reader, so **the calm load needs 24 of the 26 to 32 cores.** A burst adds 5 million entries a second to be hashed, and the thousand latecomers read 10 million.
The profile is flat. The kernel has over half of a node's part and a fifth of a reader's, and no function has over 3%. The nodes alone would need a quarter of a core for each thousand readers.

## Not kept

**Fewer copies.** With a budget of 5,000 copies a second in place of 12,500, a fifth of the workload took 4.1 cores in place of 5.8 on a crowded host, in one run each. Its p99 was 666 against 884, and its calm seconds were worse.
That makes every crowd wait up to 200 ms, to spare readers who in practice have processors of their own. A gateway could slow down only while its readers lag, but it cannot see that: what they have not read lies in their own buffers.
