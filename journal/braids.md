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
- **The strands double on trial, up to 16** (`width.rs`). That takes six round trips in which they were all full, a lost packet, and a round trip under twice its least. They go back unless they then carry 1.3 times as much, and the wait before the next trial doubles.
- **A thin path gets no trial.** A lone strand must carry 32 packets in a round trip, and several strands go back below 6 each, since losses in such small windows end in time-outs.
- **A lossy strand holds only 16 KiB beyond its window.** The rest waits for whichever strand is free first.
- **A strand is stuck after two time-outs in a row.** If nothing else is heard, the braid keeps dialling, for 2 s at a time. The kernel's count tells a cut from a frozen peer, which a missing answer does not.
- **A piece is kept until the peer has taken it,** up to 4 MiB. So either end may close any strand, and what that held goes again on another. A strand carries pieces only once the peer has been heard on it.
- **A strand that has carried nothing for a minute is closed.** The braid ends with its last strand, so a killed peer is noticed as soon as before.

## Figures

The script `slight-loss-caps-committee` was run at 7.8 MB/s, which is the auction's rate: three members 30 ms apart, packets of 1,500 bytes, 97,500 writes of 2,000 bytes.
Each figure is one run on three cores of a host whose load was 17 to 110, so differences under a factor of three mean little. The new builds had no LTO. Waits are a writer's p99, in ms.
The last column is `full-link-gets-more-connections`, which has 10 Mbit/s, a short queue and no other loss.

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
| **And never try a thin path** | **1,075, 1,059**, beside a full build | **97% unsaved** | | | **8 of 8** |

With the last rule and 0.3% lost under reno, every write was saved with a p99 of 17 s. With no loss, 0.6.0 and the first rule had 55 and 63 ms under reno, and 196 and 221 under BBR.
After a cut of 10 s, a site saved again at 0.9 s and its readers were level at 2.0 s, against 6 s and 8 to 20 s.

## Costs, and what is left

- Each piece has 18 bytes of header. Its bytes are copied once more by the sender, and twice by the receiver. A new link takes one more write.
- A peer that stops reading leaves up to 4 MiB in the sender's memory, which the kernel held before. One channel carries at most 4 MiB in a round trip.
- On a lossy path a link takes up to 16 sockets, and as many shares of a bottleneck that has no queue.
- From about 0.3% loss under reno, a strand's window looks like a thin path's, so the auction still fails there. Telling them apart needs another signal, such as the spacing of a burst's acknowledgements. Even 16 strands carry only the auction's rate at 1%.
- Nothing here has run on separate machines, or under cubic.
- Pings and votes still share the order of batches, so they wait when a path is really full.
- BBR's pauses remain.

## Wrong guesses

I thought that a full path always shows a doubled round trip. A [short queue does not](bugs/full-link-gets-more-connections.md), and there 16 strands were far worse than one.
Then I thought that a trial costs a thin link nothing. Two strands already broke it in a third of the runs.
A sample that is taken while the strands keep up measures the demand and not the path, and a new strand's first window makes the next sample look poor. Both made sound trials go back.

The seeded test of strands that are cut at random failed at first. Its made-up connections hid their unsent bytes, but reading for the cause found two real gaps.
A strand could count as settled while bytes still waited above the kernel. And the notice that a strand is closed could be lost with the strand that carried it, so it is now sent again too.
