# What gathering cost elsewhere

## The problem

0.5.0 [gathers work](gathering.md) to make a busy node cheap. Idle nodes, restarts, catch-up and single clients had not been measured since, and at 50 writes a second a reader's median seemed to have risen by 1 ms.

All figures are of release builds on 32 cores without IFMA, three runs each, in turn. 0.4.0 is `f817d15` and 0.5.0 is `69abb832`. Each used its own load generator and clients.

## A lone write

Only 0.5.0's light load had had a closing time. Here one added line gives 0.4.0's generator one too. The four networks ran side by side, for 5 s.

| A reader's wait in ms | | 0.4.0 | 0.5.0 |
|---|---|---|---|
| 50 a second, three members, no closing time | Median | 2.36, 2.47, 2.27 | 2.88, 2.45, 2.53 |
| | p99 | 3.5, 3.5, 3.3 | 4.2, 3.6, 3.7 |
| With a closing time | Median | 2.60, 2.73, 2.52 | 3.15, 2.67, 2.85 |
| | p99 | 4.0, 4.2, 3.9 | 4.7, 4.2, 4.1 |
| 100 a second, five members in three sites by proxy | Median | 30, 31, 39 | 19, 22, 21 |
| With a closing time | Median | 52, 65, 47 | 57, 65, 63 |

So a closing time costs either release 0.25 ms in one site, and 0.5.0 is slower by between nothing and 0.5 ms. When both releases ran at the same moment, on three nodes, their receipts' medians were 2.13, 2.15, 2.20 and 2.15, 2.13, 2.29 ms. [Three later runs](figures-of-releases.md#the-last-runs-like-for-like) showed no difference either.

`strace` shows the same path in both: client, gateway, leader, follower, one flush, leader, gateway and client. I had guessed at an added hop, and there is none. Two things differ:

- A reply that another thread makes now wakes the socket thread. Writing it in place gained nothing, as the last table shows.
- An update of the index, four times a second, can flush a commit's note of 37 bytes by itself. A write that comes then waits for two flushes. Its share of the tail was not measured.

**Between sites a quiet committee still pays the closing time's round trip,** since its writes go straight to the leader, and only a forwarding follower [takes readings on the way](closing-time.md). The leader's site was left to chance, so those rows compare only roughly.

## What 0.4.0 already did

The rows from `cold.toml` on ran while the 1,200 nodes rested on the same host.

| | 0.4.0 | 0.5.0 |
|---|---|---|
| `idle.toml` with 500,000 namespaces and 70 s of rest: cores | 0.70, 0.71, 0.73 | 0.79, 0.81, 0.82 |
| A node's own memory, MiB | 18.1, 18.0, 17.8 | 18.1, 18.1, 18.1 |
| Thousands created a second | 25, 33, 32 | 54, 53, 53 |
| Cold writes' p99 just afterwards, ms | 21, 25, 29 | **179, 454, 65** |
| `cold.toml` with 200,000: thousands created a second | 94, 89, 90 | 101, 97, 99 |
| A cold write's median, ms | 2.3, 2.3, 2.6 | **2.7, 2.9, 3.1** |
| A warm write's | 2.2, 2.1, 2.3 | **2.5, 2.6, 2.8** |
| `recovery.toml` with 1.44 GB: ready after a restart, s | 0.26, 0.20, 0.24 | 0.16, 0.19, 0.20 |
| Rebuilt, s | 11.1, 10.7, 10.8 | 11.3, 11.4, 11.3 |
| `catch-up.toml` with a million entries: thousands a second | 897, 862, 855 | 861, 828, 850 |

The writes after the creation were timed for only 2 s, so it is not known how long they stay slow.

| One client on `keelway dev`, thousands a second | Writes, 0.4.0 | 0.5.0 | Reads, 0.4.0 | 0.5.0 |
|---|---|---|---|---|
| Rust | 139, 131, 128 | **105, 113, 97** | 1,136, 1,097, 1,211 | 1,350, 1,241, 1,299 |
| Rust, signed ahead and sent to the leader | 155, 158, 147 | 154, 150, 148 | | |
| Rust, 64 KiB | 2.1, 1.9, 2.1 | 1.9, 1.9, 1.8 | 9.4, 9.3, 8.4 | 7.8, 7.6, 8.4 |
| Command line | 165, 139, 156 | **122, 114, 143** | 718, 750, 769 | **593, 592, 339** |
| Python | 97, 94, 105 | **83, 80, 87** | 879, 835, 960 | 977, 981, 958 |
| Python with asyncio | 135, 117, 96 | **88, 90, 73** | 976, 939, 754 | 924, 667, 657 |
| TypeScript, and its third read | 12, 13, 12 | 12, 13, 13 | 200, 187, 189 | 201, 199, 183 |

**One ordered writer has lost a fifth, and the loss is in the nodes.** 0.4.0's command line wrote 156, 150 and 146 thousand a second to its own nodes, and 123, 117 and 128 to 0.5.0's, where 0.5.0's wrote 114, 115 and 121. I blamed the tick, but without it the rates were 117, 117 and 121. The cause is not found. The next thing to compare is a writer on the leader with one on a follower.

The slower `read` is the command's own, since 0.4.0's reads as fast from 0.5.0's nodes as from its own. It now prints each signer in Bech32m. The largest cost on its printing thread is still escaping the payload, which printable ASCII could skip.

## Five changes, each alone

The commit "Try five changes to a write's wait behind switches" and its revert hold them. Runs lasted 3 or 4 s, and waits are to the receipt.

| Load | Change | Median, ms | p99 | Cores |
|---|---|---|---|---|
| 40,000 a second of 64 bytes, on the leader of three | 0.4.0 | 4.4, 4.6, 4.3 | 7.9, 8.2, 7.2 | 7.5, 7.6, 7.5 |
| | None | 5.5, 6.1, 5.6 | 9.2, 10.6, 9.1 | 4.1, 4.1, 4.1 |
| | Batches spaced by the beat, not the flight | 6.2, 6.0, 6.3 | 10.3, 10.4, 10.9 | 4.3, 4.0, 4.4 |
| | No tick | 5.7, 5.2, 5.4 | 9.1, 9.1, 9.2 | 5.2, 4.8, 4.9 |
| 300,000 a second, through four gateways | None | 53, 45, 46 | 90, 82, 81 | 16.5, 15.5, 16.0 |
| | **A follower's check jobs capped at 512 writes** | 50, 38, 46 | **70, 55, 70** | 17.3, 15.7, 16.1 |
| | Batches spaced by the beat | 54, 48, 50 | 78, 72, 88 | 14.8, 14.9, 15.3 |
| `spread.toml` | None | 60, 33, 27 | 246, 109, 86 | 18.4, 21.5, 22.3 |
| | A rest of 0.7 ms that nothing ends, while requests are dense | 54, 28, 24 | 149, 95, 80 | 19.4, 22.6, 22.8 |
| 6,000 scattered writes a second on three nodes | None | 5.8, 4.9, 5.2 | 11.2, 10.1, 12.5 | 4.0, 3.8, 4.0 |
| | That rest | 5.8, 4.9, 5.2 | 11.7, 10.7, 10.8 | 4.0, 3.7, 4.0 |
| 50 a second on three nodes | None | 2.15, 2.13, 2.29 | 3.7, 3.7, 3.8 | 0.15 |
| | Any thread writes a few replies itself | 2.19, 2.19, 2.25 | 4.2, 3.8, 4.0 | 0.15 |

Other tenants disturbed the spread's first runs.

**None is in 0.5.0.** The cap is worth taking: it passed 200 storms, but the simulator's scripts have not run on it. The rest gains less than runs differ, and saves no cores, so its [earlier gain](scattered-writes.md) may have needed the longer rounds that it was tried with. I expected 3 ms from the spacing, and it gave nothing.
