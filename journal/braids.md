# Links that lose packets, or are cut

## The problem

Two bugs had one root: a link was one connection, and so no better than the kernel made that.
[At 0.1% loss](bugs/slight-loss-caps-committee.md) a loss-based connection carries a quarter of an auction. [After a cut](bugs/healed-site-returns-slowly.md) it waits about as long again before it next tries.

## Options

Only the last was built. The others were ruled out by what a node may do, or by [earlier figures](cold-links.md).

| Option | Verdict |
|---|---|
| Ask for BBR | Linux refuses it to an ordinary user unless the host allows it. It also pauses every 10 s: see the clean links below |
| Cap the kernel's back-off with `TCP_RTO_MAX_MS` | It needs Linux 6.15, and does nothing for the rate |
| End a link that is stuck | A lost link starts an election and sends every request again. It does nothing for the rate |
| QUIC | Its congestion control is the program's own, but every operator would have to open a UDP port during a rolling upgrade |
| The kernel's multipath TCP | Further subflows need the host's path manager, which needs privileges |
| Spread messages over connections | The core relies on their order, and one batch is already more than one connection carries |
| **Cut the stream into numbered pieces, on as many connections as the path needs** | One mechanism for both bugs, below the messages. The core and the simulator know nothing of it |

## The design

Each connection of a link between two nodes of version 13 is a braid (`node/src/peers/braid/`). It starts with one strand.

- **A piece goes to the first strand whose window has room,** by the kernel's `TCP_INFO`. So the first strands stay full and keep growing their windows, and a piece seldom waits in a kernel's queue.
- **The strands double, up to 16,** when all are full, one has lost packets, and the round trip is under twice its least. A path that is itself full has a queue, and more strands would only lengthen that. A frozen peer leaves the window empty.
- **A strand is stuck after two time-outs in a row.** If nothing else is heard, the braid dials once a second. The kernel's count tells a cut from a frozen peer, which a missing answer does not.
- **A piece is kept until the peer has taken it,** up to 4 MiB. So either end may close any strand, and what that held goes again on another. A strand carries pieces only once the peer has been heard on it.
- **A strand that has carried nothing for a minute is closed.** The braid ends with its last strand, so a killed peer is noticed as soon as before.

## Figures

The script `slight-loss-caps-committee` was run at 7.8 MB/s, which is the auction's rate: three members 30 ms apart, packets of 1,500 bytes, 97,500 writes of 2,000 bytes.
Each figure is one run on three cores of a crowded host, with the two builds in turn. The new build had no LTO. Waits are a writer's, in ms.

| Loss | Congestion control | 0.6.0: median, p99 | Braids: median, p99 |
|---|---|---|---|
| None | reno | 41, 55 | 43, 63 |
| None | BBR | 40, 196 | 40, 221 |
| 0.1% | reno | **72% unsaved** | 95, 283 |
| 0.1% | BBR | 55, 272 | 40, 97 |
| 1% | reno | **99% unsaved** | **25% unsaved** |
| 1% | BBR | 118, 1,029 | 104, 319 |

At the script's own 5.4 MB/s and 0.1% with reno, every write was saved with a p99 of 110 ms. The runs with loss overlapped large builds, and the last had a load of 110 on 32 cores.
After a cut of 10 s, a site saved again at 0.9 s and its readers were level at 2.0 s, against 6 s and 8 to 20 s.

## Costs, and what is left

- Each piece has 18 bytes of header. Its bytes are copied once more by the sender, and twice by the receiver. A new link takes one more write.
- A peer that stops reading leaves up to 4 MiB in the sender's memory, which the kernel held before. One channel carries at most 4 MiB in a round trip.
- On a lossy path a link takes up to 16 sockets, and as many shares of a bottleneck that has no queue.
- At 1% loss, 16 strands under reno carry about the auction's rate and no more.
- Pings and votes still share the order of batches, so they wait when a path is really full.
- BBR's pauses on clean links remain, since strands are added only after a loss.

## Wrong guesses

The seeded test of strands that are cut at random failed at first. Its made-up connections hid their unsent bytes, but reading for the cause found two real gaps.
A strand could count as settled while bytes still waited above the kernel. And the notice that a strand is closed could be lost with the strand that carried it, so it is now sent again too.
