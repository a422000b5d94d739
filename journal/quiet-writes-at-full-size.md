# Quiet writes at full size

## The questions

One host has neither the links nor the processors for these, so they go to 15 machines of 8 cores:

1. On what does a quiet write spend its 8.5 ms among 1,200 nodes, and what does each change save there?
2. Which of the doubtful mechanisms win, when each is turned off in turn with it on? [That trial](mechanisms-on-trial.md) has its own file.
3. Do the auction beside quiet writes, a site's return, overload and lossy links reach their targets, in turn with `65b60282`? [The final table](where-the-time-goes.md) answers that.

All runs here had IFMA, on five sets of machines, of whose 120 cores other tenants took 10 to 37. Some had 200,000 to a million quiet namespaces, to save set-up. The same build took 44 to 47 cores from one set to the next, so only figures on one line compare.

## Where 9 ms went

At 5,000 writes a second, a write had 32 messages, 7.8 flushes, 3.1 updates of an index, 2.9 loads and 44 turns, and 0.44 new links. A profile of one machine was flat, and two thirds of it was in the program.

| Part | Share of the nodes' time |
|---|--:|
| The socket thread, the clerks, the journal's thread | 62%, 21%, 16% |
| Signatures | 9% |
| The allocator | 8% |
| TLS handshakes | 3% |
| The largest other function | 2% |

A turn that takes some 10 µs on a warm thread took 127. **Each wake-up cost about 250 µs whatever it did,** since 80 nodes share 8 processors and find every cache cold. So the roofline here is a count of wake-ups, not of cycles.
The fewest that five members allow are about 25: two at the gateway, seven at the leader and four at each follower, with two for each flush. At that price they are 6 ms, or 31 cores. The target of 18 cores therefore also needs wake-ups that serve several writes.

## What each change gained

| Change | Its own gain |
|---|---|
| [Three messages for each follower](lone-write-messages.md), and [the way from the gateway](way-of-a-lone-write.md) | 32 messages became 18, and 0.44 new links 0.28 |
| [Shared updates, and one flush for each member](lone-write-on-disk.md) | 3.1 updates became 0.16, and 7.8 flushes 4.7. The second flush has since come back, so the figures in this file are a little better than the release's |
| A load whose bytes are cached runs on the socket thread (`disk/cached.rs`) | No clerk wakes for it. The clerks' share fell from 21% to 14%. Its processor time alone was not measured |
| All of those, in turn with `65b60282` | 42.8 cores became 37.0; on a worse set 46.5 became 38.6 |
| Dozing, in turn with those | 37.0 became 32.0, and a quiet write's median and p99 went from 78 and 1,047 ms to 92 and 678 |

The load asks the kernel not to wait (`RWF_NOWAIT`), may read 128 KiB, and is only tried for a policy of a few entries. Anything else goes to a clerk as before, so a slow disk holds up no socket.

## Dozing

A node with no part in a busy committee, in a network of over 32 nodes, leaves its sockets unread for a while after each wake-up. The doze is 80 times its thread's mean wait for a processor, from 20 to 60 ms. Below that it does not doze, so a host with processors to spare loses nothing.

The machines vary too much for runs in turn to show a tenth. So the nodes of every machine were dealt into groups with different settings, within one run. These are the cores that 1,200 nodes of each group would take, in a build without link-time optimisation.

| Doze | None | 20 ms | 50 ms | By the wait, 10 to 50 ms |
|---|--:|--:|--:|--:|
| Cores | 48.6 | 41.7 | 35.5 | 41.6 |
| Turns a second | 119 | 83 | 61 | 95 |

A message that shares its wake-up still costs about two thirds of a lone one, since its link and its committee are as cold. A doze of 10 ms gains nothing on paper at 75 messages a second, since half of them end with nothing to read.
Longer dozes, of 200 waits and up to 120 ms, took turns with these beside the auction. Its p99 was 447, 513 and 912 ms against 4,535, 778 and 484, on 2.4 fewer cores, and a quiet write took 131 ms in place of 88. Those ranges overlap, and beside 20,000 a second nothing changed, so the shorter stay.

**The price** is up to one doze at each of a quiet write's four hops, while the host is full. The kernel's count does not know who fills the host, so a node also dozes beside other programs.

## The opening

Beside 5,000 quiet writes a second, the auction's p99 of 20 to 30 s arose in its first second. Sampling the members twice a second showed a state that kept itself up:

1. 1,200 cold gateways took the first bids, and each dialled all five members. Every member had 1,190 links within 1.5 s.
2. The kernel shares processors by thread, so a member's threads waited three to four times as long as they ran.
3. Gateways steered their clients to hubs only with a receipt, and none came. One machine's hub had 14 of its 80 clients after 9 s.
4. A member's "busy" freed the gateway's credit, so whole backlogs went round at the links' speed: 134,000 refusals a second, and 4.9 million requests for one million bids.

| With | The opening beside 5,000 |
|---|---|
| The cheaper writes alone | p99 of 29 s |
| And a hint for any client whose writes have had no receipt for 300 ms | All 80 clients were at the hub within a second, and the p99 was still 12 to 32 s |
| And [one further dial at a time](slowness-makes-work.md), and [no credit for a refusal](fair-overload.md) | 0.6 and 3.3 s, with no refusal. The leader had 740 links |

The last two were not tried apart on the machines.

## Not kept, and wrong guesses

The first three rows are groups within one run, in µs of processor time for each message. The control had 297.

| Tried | Result |
|---|---|
| Huge pages for the heap | 289, for a third more memory |
| An allocator that never gives memory back; and with huge pages | 290; 280, for nearly twice the memory |
| Each node pinned to one processor | 287 |
| A lower priority for quiet nodes | Not built. An ordinary user cannot raise it again, and it does nothing between services that each have their own control group |
| [Quiet committees that rest between batches](slowness-makes-work.md) | A fifth fewer batches, for a median of 430 ms. A committee sees only four writes a second |

- **"BBR makes the spike's tail."** Under cubic its first second still had a p99 of 280 ms. With 48 batches in flight in place of 16 it had 107.
- **"A quick build will do for counting cores."** Without link-time optimisation the same code took about a fifth more, which hid the first gains.
- **"One run shows whether a mechanism wins."** Within ten minutes, one build's p99 on one set of machines was 198 ms and 2.9 s.
