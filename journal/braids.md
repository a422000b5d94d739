# Links that lose packets, or are cut

## The problem

Two bugs had one root: a link was one connection, and so no better than the kernel made that.
[At 0.1% loss](bugs/slight-loss-caps-committee.md) a loss-based connection carries a quarter of an auction. [After a cut](bugs/healed-site-returns-slowly.md) it waits about as long again before it next tries.

The floor is this. An auction is 8 MB/s to each follower, which is 193 packets of 1,500 bytes in a round trip of 35 ms. A loss-based window holds about 1.22 / sqrt(loss) packets: 38 at 0.1%, and 12 at 1%. So it takes at least 5 connections, or 16, and more for bursts.
Each loss also holds the stream up for a round trip. At 0.1% that is a fifth of the time, and at 1% nearly always.

## Options

Only the last was built. The others were ruled out by what a node may do, or by [earlier figures](cold-links.md).

| Option | Verdict |
|---|---|
| Ask for BBR | Linux refuses it to an ordinary user unless the host allows it. It also pauses every 10 s |
| Cap the kernel's back-off with `TCP_RTO_MAX_MS` | It needs Linux 6.15, and does nothing for the rate |
| End a link that is stuck | A lost link starts an election and sends every request again. It does nothing for the rate |
| QUIC | Its congestion control is the program's own, but every operator would have to open a UDP port during a rolling upgrade |
| The kernel's multipath TCP | Further subflows need the host's path manager, which needs privileges |
| Spread messages over connections | The core relies on their order, and one batch is already more than one connection carries |
| **Cut the stream into numbered pieces, on as many connections as the path needs** | One mechanism for both bugs, below the messages |

## The design

Each connection of a link between two nodes of version 13 is a braid (`node/src/peers/braid/`). It starts with one strand.

- **A piece goes to the first strand whose window has room,** by the kernel's `TCP_INFO`, and otherwise waits in the node. So the first strands keep growing their windows, and nothing waits in a kernel's queue. This begins when a write does not fit on a path of 2 ms or more.
- **The further strands have an allowance** (`spread.rs`). All together may have 1.5 times as much in flight as a round trip has lately delivered. They double, up to 32, once writes have waited for a round trip with allowance to spare.
- **Heavy losses cut the allowance,** as they would one connection's window: over 3%, and five packets more. It comes back slowly at first, and is then used evenly over each round trip.
- **The last pieces of a strand that stalls go again on another,** after 1.25 round trips. The kernel finds such a loss only by a timer of 200 ms or more.
- **The first strand of a busy link leaves BBR** for cubic or reno, and **further strands ask for it.** If the host refuses, they stay as they are.
- **Pings and votes pass what waits** (`peers/asides.rs`). They are then outside the stream, and can be lost with a strand. On a link that keeps up they stay in order.
- **A strand is stuck after two time-outs in a row.** If nothing else is heard, the braid keeps dialling: every 250 ms if it is busy, and every 2 s if not. The kernel's count tells a cut from a frozen peer, which a missing answer does not.
- **A piece is kept until the peer has taken it,** up to 4 MiB. So either end may close any strand, and what that held goes again on another. A strand carries pieces only once the peer has been heard on it.
- **A strand that has carried nothing for a minute is closed.** The braid ends with its last strand, so a killed peer is noticed as soon as before.
- **A quiet braid does nothing.** It sets a timer only once four pieces have left and nothing has come, and asks the kernel once in 64 KiB.

## On separate machines

Six machines had 30 nodes, packets of 1,500 bytes and 40,000 bids a second. These are a reader's median and p99 in ms, for one run each. Under cubic the nodes could not choose BBR. They ran before the three rules for jitter, reordering and short queues below.

| Loss | Congestion control | 0.6.0 | Strands on trial | **With the allowance** |
|---|---|---|---|---|
| 0.1% | cubic | 70 to 86% unsaved | 119, 430 | **77, 187** |
| 0.1% | BBR | p99 215 to 237 | | **75, 153** |
| 1% | cubic | | | **202, 447**, with every bid saved and no leader lost |

## Each rule's gain

Three members were 35 ms apart on one host, with packets of 1,500 bytes and 7.8 MB/s of writes for 20 s. Each figure is a writer's p99 in ms, from one run on six cores of a host whose load was 15 to 130. So differences under a factor of two mean little. The builds had no LTO.

| Under cubic, with BBR refused | No loss | 0.1% | 1% |
|---|---|---|---|
| 0.6.0 | 59 | | |
| Strands on trial | 47 | 1,449 | **95% unsaved,** and a leader lost |
| An allowance of 1.25 times, with no cut | 115 | 229 | 1,194 |
| And cut in any round trip that loses three packets and 6% | | 301 | 2,481 |
| And cut only by losses that add up | | 131 | |
| And 2 times | | 139, 124 | 528 |
| The same, with no piece sent again for a stall | | 155, and at most 409 in place of 168 | |
| The same, with 64 strands | | | 677 |
| **1.5 times** | **71** | | **534,** or 643 with no piece sent again |

The clean runs had loads of 36, 15, 85 and 93. The last was no worse than BBR's runs beside it, but was not taken in turn with 0.6.0.

| Where BBR is allowed | No loss | 0.1% | 1% |
|---|---|---|---|
| BBR, strands on trial | 199 | 254 | 407 |
| BBR on every strand | 134 | 198 | 292 |
| **BBR, but cubic on the first strand** | **74,** or 75 with reno | **166** | **366** |
| reno on every strand | | 200 | 567 |
| **reno, but BBR on further strands** | | **168** | **418** |

| Harder paths, under cubic at 0.1% | Before | After | The rule |
|---|---|---|---|
| 10 ms of jitter each way | 299 | 256 | |
| 30 ms of jitter each way | 22% unsaved | 4,129 | The round trip may be three times its least, and is measured over 1 to 2 s, not 10 to 20 |
| 2% of the packets 10 ms late | 431 | 194 | A packet that was only late does not count as lost |
| 25% of them | 4,351 | 1,030 | The same |
| 200 Mbit/s for two followers, a queue of 10 ms, and 0.5% lost | 39% unsaved | 5,634, and 19% unsaved at a load of 170 | One overflow makes one cut, and the allowance is then used evenly |
| A round trip of 120 ms | 2,755 | | |
| 2% lost, or 3% at half the rate | 850, or 10,787 | | |

On the thin link of `full-link-gets-more-connections`, long writes had a p99 of 0.21 to 0.34 s with 0.6.0. An allowance with no cut had 0.36 and 2.1 s. With the cut, eleven runs under reno had 0.29 to 0.56 s, and six with BBR on further strands 0.27 to 0.35.

Nine nodes that took 24 lone writes in 21 s called `getsockopt` 13 times with 0.6.0, 513 times when every braid was reviewed every 5 s, and 68 times now. They wrote to sockets 1,004, 1,058 and 1,057 times.

A site was cut off under a light load: both ways for 3, 10, 22 and 28 s, each way alone for 10 s, and with 1% loss. It saved again 0.3 to 0.9 s after the heal, and its readers were level within 1.7 s. No write elsewhere waited over 0.7 s. With 0.6.0, a cut of 10 s took 6 s and 8 to 20 s.

## Strands on trial

The first design doubled the strands, up to 16, and went back unless they carried 1.3 times as much. These runs were 30 ms apart.

| Rule for more strands | reno, 0.1% lost | reno, 1% | BBR, 0.1% | BBR, 1% | The thin link passes |
|---|---|---|---|---|---|
| None: 0.6.0 | **72% unsaved** | **99% unsaved** | 272 | 1,029 | 12 of 12 |
| Double whenever all are full | 283 | 25% unsaved | 97 | 319 | **0 of 6** |
| Double on trial | 2,508 | 45% unsaved | 143 | | 3 of 3 |
| And go back only after two samples behind | 325 | 77% unsaved | | | |
| And hold 16 KiB | 823, 151 | 10% unsaved | | | 1 of 1 |
| And return at once if more had carried more | 252, 926, 255 | | | | 1 of 2 |
| And judge only samples that are behind | 261, 173, 211 | | | | 7 of 8 |
| And go back below 6 packets | 296, 224, 302 | 21% unsaved | 253 | 498 | 9 of 12 |
| And try a thin path only after 8 samples behind | 393, 114, 239 | 97% unsaved | | | 7 of 12 |
| And never try a thin path | 1,075, 1,059 | 97% unsaved | | | 8 of 8 |

## Costs, and what is left

- Each piece has 18 bytes of header. Its bytes are copied once more by the sender, and twice by the receiver.
- A peer that stops reading leaves up to 4 MiB in the sender's memory, which the kernel held before. One channel carries at most 4 MiB in a round trip.
- On a lossy path a link takes up to 32 sockets for each end that sends much, and as many shares of a bottleneck that loses under 3%.
- While writes wait for room, a braid asks the kernel about each busy strand about once a millisecond.
- Where BBR is refused, an auction fails from about 3% loss, and waits seconds on a link that is both lossy and nearly full, or that has 30 ms of jitter. The strands take one or two seconds to grow at 1%.
- Other committees' batches share a link's order with an auction's, and wait as long. So do readings of the clock.
- A ping that passes still waits for the path's own queue, and on a short path for the kernel's.

## Wrong guesses

I thought that a full path always shows a doubled round trip. A [short queue does not](bugs/full-link-gets-more-connections.md), and there 16 strands were far worse than one.
Then I thought that a trial costs a thin link nothing. Two strands already broke it in a third of the runs. The number of strands was the wrong thing to control: what harms a thin link is the bytes in flight.

A limit by the delivered rate seemed enough alone. Two links that share a thin uplink each see all of it now and then, and together they collapsed it. The first cut for that looked at single round trips. But a loss is found a round trip late, so a quiet round trip after a burst showed 20%, and left an allowance of eight packets.

The script for 1% loss passed with the old rule too, which it could not have. It lost its setting when its kit started it afresh, and had been running at 0.1%.

The seeded test of strands that are cut at random failed at first. Its made-up connections hid their unsent bytes, but reading for the cause found two real gaps.
A strand could count as settled while bytes still waited above the kernel. And the notice that a strand is closed could be lost with the strand that carried it, so it is now sent again too.
