# Overload: keep the excess at the edge

> The windows and the leader's warnings were replaced in 0.3.0 by [credit](credit.md), and urgency now [comes from rights](urgency.md).

## The problem
The first node had bounded queues and nothing else. A full queue answered "busy", the client backed off, and every retry had its signature checked
twice, at the gateway and at the leader, only to be turned away again. A leader offered 200,000 writes a second gave 536,000 such answers for
800,000 writes. Worse, a gateway sends everything again when a batch goes uncertified, which is most likely when the leader is already behind.

## Herds
1. **Busy and back-off alone.** It collapses: see the table.
2. **One window for each committee.** Not built. A namespace that is loading 500,000 keys would fill it, and stop its neighbours at that gateway.
3. **A window for each namespace that shrinks to 32 when answers slow by 20 ms.** It drains, but I guessed wrong that delay means our own queue. On a busy
   host most delay is somebody else's, and the rate was about what the windows' floor allows.
4. **The same, but delay alone never takes it below 128, and a delay that lasts becomes the norm.** Only "busy" goes lower. Built.

The `herd` workload cut to 200,000 keys, 20 nodes and 15 gateways, with 1,000 writes a second to neighbours. One run each, dev profile, on 14 cores
that other builds kept at a load of 60 to 130, so the nodes had 1.5 to 3 cores in all. The last row is also on a later commit. Only the shape means anything.

| | Herd saved | Longest wait | Neighbours' p50 | Largest node |
|---|---|---|---|---|
| 1. No window | 112,549 | never | 14.1 s, and 88 never | 441 MiB |
| 3. First window | all | 25.8 s | 3.3 s | 259 MiB |
| 4. Final window | all | 8.7 s | 0.5 s | 285 MiB |

A window exists only while a committee owes more than 128 answers, so an ordinary write pays a comparison for it.

## A herd's neighbours
On a quiet host the full herd drained in time, and its neighbours waited over half a second. My guess was the first-come intake. That was one of five causes.
I found the others with a line for each batch and each long turn of the core, and with `perf` samples matched to those turns.

`herd` on 32 cores with IFMA, release builds. The figure is the neighbours' p99 in the second of the burst, one for each run. Each row adds to those above.
All but the last had a short warm-up and the namespace awake.

| | Neighbours' p99 | Herd's longest wait |
|---|---|---|
| As it was | 645, 609 ms | 3.5, 3.3 s |
| The generator's streams on threads of their own | 258, 368 | 3.4, 3.5 |
| Turns at the intake, and jobs of 128, not 512 | 210 | 3.8 |
| Gateways check a herd only as its window drains | 165 | 3.9 |
| Stricter windows, and 1,365 of the herd's writes in flight | 147, 109 | 4.5, 4.2 |
| 2,500 in flight (under `perf`) | 127 | 3.7 |
| Write IDs in small tables | 60, 104, 74 | 3.0, 2.8, 3.0 |
| **As committed, with the namespace asleep** | **58, 58, 103** | **3.7, 3.2, 3.1** |

Over the whole 10 s those last runs gave 46, 48 and 59 ms, so **T6's 50 ms was met in two runs of three, and never in the burst's own second.** The largest node held 490 MiB, down from 800.
In that second the host is full: the generator takes 7 to 8 cores and the 50 gateways 9, mostly to move 500,000 small messages. In the next three the p99 is 26 to 40 ms.

- **Turns.** By connection alone, a herd's 10,000 connections would each get a turn. By namespace alone, so would a bulk creation's. So senders take turns, and then each
  sender's namespaces. Jobs still come back in order, which keeps a connection's writes in order with no more bookkeeping. Up to a job's worth skip the turns, so the auction pays nothing.
- **Late checks.** Gateways spent 6.7 cores checking writes that would then wait for seconds, and now spend 1.2 in that second.
- **Windows overshot.** A window that opens during a herd takes a loaded answer for its fastest, and twice that let 33,000 writes reach the leader. A window with a backlog now
  allows the fastest and 10 ms. A spike keeps the old rule, since its writes would otherwise wait a round trip at the gateway.
- **Fair queues were not enough**, because the herd then queued in 16 batches in flight, which nobody can pass. See below.
- **Table growth.** The whole herd falls in four buckets of IDs. Each doubling of a bucket's table stopped a member for 20 to 50 ms, nearly all of it in page faults.
- **The namespace was never cold.** One with 500,000 keys stays awake for five minutes. The workload now restarts the members first.
  One neighbour in a thousand or fewer then waits 200 to 300 ms. I suspect that its load shares a job with the large one, but did not check.

Tried and dropped, one run each, beside 74 and 104 ms without: socket threads that sleep 1 or 3 ms before they park during a herd, so as to read more at once (96, 73);
windows and jobs of 64 (77); 600 KB in flight (88, and the herd took 14% longer).

The auction did not suffer: 200 nodes gave a reader p99 of 8.0 ms before and 6.7 after, in one run each, with other changes between them.
At 250,000 writes/s, jobs of 128 gave a p99 of 28 ms and jobs of 512 gave 37.

## Large messages beside small ones
`large` has 10,000 bids/s beside 40 messages a second of 64 KiB to 1 MiB, and then 300 of those at once. A window counted writes, so 128 MiB could go to one link, and
a leader put up to 16 batches of them in flight. One run each:

| | Bids' p99 in the burst's second | The burst's longest wait |
|---|---|---|
| As it was | 173 ms | 0.54 s |
| Each gateway has 2 MiB of them out to a committee | 59 | 0.55 |
| **And the leader has 1 MiB in flight** | **15, 14** | **0.98, 0.86** |
| 256 KiB in flight | 11 | 1.41 |

The price is that large messages alone move at about 200 MB/s a committee. The room grows with the quickest flight, so distance does not lower that. A herd of small writes is held to the
same room, but only while other namespaces are writing, so a lone namespace's peak is untouched.

Outside the burst the bids' p99 is 6 to 8 ms, before and after: a bid still waits for the one large batch that is ahead of it. Curing that would take payloads out of the log.

## Forgers
One bad signature makes its whole group be checked singly, at about five times the cost. Bisecting costs more still when forgeries are dense. So the sender
is moved to a line of its own, with one worker and a budget. In the simulator, 500 forgeries in half a second get fewer than 100 checks, and only the first is among honest requests.
Somebody who opens a connection for each forgery is not stopped. Trusting a connection only after a good signature would not help, since good ones are free.

## Revoked and unknown keys
A gateway holds no policy: that would cost memory for every namespace that it serves, and would still be stale. It remembers the leader's last word on a key, and lets a
trickle through. It must not answer "refused" itself, because the write may be the retry of one that was saved. A bit for each pair of leading key bytes keeps the look-up off other keys' path.

The trickle is for each gateway, so it does little against a thin flood through many. In `flooders` at a tenth of its size, 839 of 3,036 writes after a revocation ended
`unknown`, and the rest were refused. The leader's own budget for refusals is what bounds the sum. Duplicates have a separate one, or a flood of refusals
would hold up the retries that follow a failover.

## Shares by app
With turns by namespace, an app that creates 50,000 namespaces has 50,000 turns to a neighbour's one. So apps take turns first. The leader knows the app only of a namespace
that is in memory, and uses the signer's key for the rest. That is right for bulk creation, and wrong for an app that wakes many namespaces with as many keys.

## Windows starved a steady auction across sites
The first runs on separate machines found what loopback could not. Over three sites, Tidewell's median wait stayed near 200 ms while its p99 climbed by 0.7 s every second, to 23 s.
A window of 128 carries 640 writes/s when a round takes 200 ms, and each gateway had 800. It never grew, since it compared every round with the luckiest that it had seen,
and so took the network's jitter and the other gateways' load for a queue of its own. My wrong guess was that "a delay that lasts becomes the norm" covered this: one lucky round undoes it.

Allowing twice the fastest again would have brought back the herd's overshoot. Instead delay now has less say, in three ways:

- A window's floor is a rate, 2,000 writes/s, and not a count.
- It shrinks for delay only while it has a backlog. Otherwise shrinking only moves the queue to the gateway.
- After holding writes back for 2 s it grows until the leader says "busy".

The simulator's script for it builds an endless backlog without these. [The runs across sites](across-sites.md) have the figures before and after.

## Backlogs that would not drain
Three things looked unrelated. The herd went from 4.1 to 5.4 s. After an outage of 5 s, bids waited for 13 to 17 s. And on [small machines](separate-machines.md) a backlog outlasted the load,
among 447,000 "busy" answers. I blamed the windows for the first and the leader's shedding for the last, and **both guesses were wrong**.

The tell was a profile of a draining backlog, in which the leader's core was waiting for work. Without its neighbours the same backlog went at 92,000 writes/s, and with them at 52,000.
A queue's share of a batch was the room divided by the number of queues, though most of them held one write. So the auction got a fifth of each batch. The longer the gap between batches, the more neighbours
in each, so the rate fell with the square of the gap: that is what wider pacing and slow machines had in common. Queues now fill a batch like water, the short ones first.

Single runs, on a host about half as fast as that of the tables above. The outage is 3 s without a majority, at 40,000 bids/s beside 1,000 writes/s to neighbours.

| | Outage: longest wait | Herd: longest wait, neighbours' p99 |
|---|---|---|
| Equal shares | 13.4 s, and the backlog outlasted the load | 7.6 s, 62 ms |
| **Unused shares passed on** | 6.5 s | 4.4 s, 93 ms |
| And windows sized by the leader's word alone | 6.5 s | 4.2 s, 91 ms |

The neighbours pay for this, since the herd now really has its 1 MiB in flight.

The first run had also shown the slowest hundredth of every second's bids landing together, when the load ended. A key's share of a long queue was never given back, so a hot bidder was turned away for as long as the queue stayed long.

**The leader's word.** A gateway cannot tell whose delay it sees, and its least rate times fifty gateways is more than a small leader takes. The only signal was "busy", which costs a write two more signature checks and its place in line.
A leader now warns each gateway when its queue is slow, and keeps the write. The warning is a "busy" with no wait, since a node of 0.1.0 drops the link on a message that it does not know.
With twelve nodes on two cores and a backlog of 80,000, that took the writes turned away from 3,500 to 202 and the longest wait from 26.5 to 24.8 s, in one run each.

With that signal, windows could do without the guesswork about delay ("Try sizing windows by the leader's word alone"). It is a third of the code and was as fast above, but its longest wait on two cores was 31 s,
and a leader cannot see a queue on the link. Both signals stay.
