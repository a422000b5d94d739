# Keeping slowness from making more work

## The problem

Beside 5,000 quiet writes a second at full size, a bid's p99 was 4 to 32 s. Gateways left their members thousands of times, and sent 272,000 requests again.
The hosts were nearly full, so an auction's member got a thread's share of a processor, which was 0.1 to 0.2 cores. Within 1.5 s of the opening each of the five had links to 1,195 gateways, and it never caught up.

A hundred nodes on four cores show the same, with 3,000 bids and 1,000 quiet writes a second. A patched build counted every message and mark there. Over a third of all messages were pings, questions and reports that only slowness had caused.

## The loops, and what is kept

All but the last apply only in a network of 50 nodes or more. A route is in a **crowd** there if its committee is busy, or if it is new or seldom used and has four requests waiting.

| Delay led to | Now | Its own count, without and with |
|---|---|---|
| A crowd's route that had stalled for 250 ms, or missed a ping, asked and so dialled every member | It asks the linked members and dials one more. Further dials are 0.75 to 4.5 s apart, and so are probes. A route that turns busy keeps a linked member for 1 to 3 s | Links that 30 gateways use in the first 2 s of a starved opening: 150, **59**. Questions in 6 s: 2,795, 371 |
| Each missed ping had all open requests sent again, to another member that was as slow or to the same | A silent member keeps them until another offers. After one such move, the next waits 0.75 to 4.5 s | Of 2,400 bids, those sent again: 1,160, **179** |
| A quiet route pinged after 75 ms and asked after 250, however long all answers took | The wait grows by half with each answer that outlasts it, up to 1 s, and fades within half a minute. Past 375 ms, the pings wait for it too | Questions and pings for a write of 500 ms: 4, **0** |
| After 3 s with no answer a gateway declined its whole backlog, which all came again. On four cores that was 3,300 requests a second | A crowd's route waits longer as far as its answers have lately been slow, up to 9 s. A committee that fails with no warning still gets 3 s | An answer of 3.5 s after two slow ones: given up, **kept** |
| A member that was 2 s behind with its checks dropped all its gateways' requests | It does so only if it has checked nothing for 2 s | Six bids behind checks of 500 ms: sent again, **none** |

`traps/slowness.rs` holds the counts in bold. They are from the simulator, where each member of the starved committee runs for 50 ms in 700.

**Failover is as quick.** These are the ms until all of a settled crowd's first bids after a fault are saved, in steps of 50.

| Fault | Before | Now |
|---|--:|--:|
| The leader, a follower or two followers are killed | 50 | 50 |
| The leader or a follower freezes | 350 | 350 |
| A follower is cut from the other members | 300 | 300 |
| A follower keeps its receipts back | 1,900 | 1,900 |
| Both members of one site freeze | 350 | Under 500. With one dial it was 2,150, so a calm route also dials a member in another site |

**On 15 machines,** with the first three rows and the other changes of this release, a bid's p99 beside 5,000 quiet writes a second was 567 and 3,303 ms in two runs. Builds shortly before had 21 to 32 s.
No request was answered "busy", and the leader ended with 740 links. Changes to credit and to steering came between those builds too, so that is not these rules' gain alone.

## The prices

- A second member that freezes within seconds of the first holds a crowd's requests for up to 4.5 s. So does one that freezes just after a gateway has dialled it, if that gateway has no link to another, for up to 2.3 s.
- For half a minute after its answers were slow, a gateway notices a quiet committee's frozen leader up to a second later, and may take 9 s to tell a busy committee's clients to go elsewhere.

## Not kept: quiet committees that rest

Processors are shared by thread, so a busy committee gets more only if the quiet ones do less. [The patch](resting-committees.patch) has a leader whose timers come late gather scattered writes for up to 750 ms after its last batch, which is 256 times their lateness beyond 2 ms.

| Median and p99 in ms, one run each | Bids | Quiet writes | Batches a second |
|---|---|---|--:|
| Four cores, 8 writes a second for each committee: no rest | 3,738, 10,863 | 828, 2,839 | 713 |
| Rests of up to 1 s | 225, 734 | 460, 1,250 | 323 |
| Rests of up to 750 ms, and no pings for them | **120, 500** | 343, 893 | 376 |
| 15 machines, 5 writes a second for each committee and no auction: no rest | | 94, 930 | 4,859 |
| With rests, while other tenants took 37 cores and not 22 | | **430, 3,052** | 3,820 |

At full size it saved no cores, and the auction beside it still collapsed as it opened. Timers there come late whenever another tenant takes the processor, and then nobody gains by the wait.
It may still pay at 20,000 quiet writes a second. In the one such run that had it, a batch held 3.6 writes, but that run lacked the rules for crowds.

## Wrong guesses

- **I took the quiet writes' share of the processors for the cause,** since resting cured my small network. That one's gateways had links to most nodes from the start, so it had no storm of dials.
- **Asking all members at once when a linked one goes silent** kept a lone write's failover quick, and let a whole crowd do the same. Only a route with few requests does so now.
- **Keeping a lagging member after a recent move,** unless another has not lagged, gave 56 moves for 64 while followers lagged by turns. Such a move sends no write again, so it is not kept.
- The first rests let any gateway with a write in the last batch end the wait. With 90 gateways that was every other batch.

## What is left

Members that are all starved still send a few hundred gateways away in a run, and each follow that moves takes a grant. A quiet leader whose batches are late still asks its followers how they are twice a second, which was 13% of the messages on four full cores.
