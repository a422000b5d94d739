# Staying level past the peak

## The problem

Offered more than its peak, 0.4.0 saved less than its peak, got three or four requests for each write, and left half the host idle.
One run was profiled: 250,000 writes a second for 4 s, from 16 connections to the leader, on a host that others were loading. It saved 46,000 a second, at 3.5 requests a write.

| Where the time went | Why |
|---|---|
| The leader's ordering thread ran for 18 of 22 s, mostly in copies, hash tables and sorted maps | Each unchecked write sat in a sorted map and a hash table. Past 32 MiB the rest were checked at once and filed in two more, up to 256 MiB, and then refused |
| The clients ran for 39 s, a third of it in sorted maps | Each refused write had its own timer and came back at a random time, so nothing was in the cache. A scan for the oldest request took 3 s more |

Every refusal and retry passes the one thread that also numbers the writes, so the backlog ate the capacity that should have drained it.

## The design

A backlog should wait where it costs least, and be touched twice.

| Stage | Holds | How |
|---|---|---|
| The gateway's checked stock | The credit, and at most 4 MiB | As before, but it also counts writes that have no member to go to. An outage used to check the whole backlog |
| The edge | Up to the limits on open requests | Unchecked, in a plain queue for each namespace and connection. The gateway names the namespaces that run low, so there is no scan and no limit of 64 |
| The client | The rest | A refusal puts a brake on the namespace. Each answer then lets out one write and an eighth, and that surplus doubles in each round trip without a refusal |

Connections take turns within a namespace, so a bid passes another connection's flood. Intake, the edge and the Rust client share one fair queue, `flow::Rota`. The leader's queues, the gateway's credit and the uplink still have their own.

| Not built | Why not |
|---|---|
| Stop reading a full connection | Its pings, revocations and other namespaces would wait too |
| A client's window that follows its waits | A client cannot tell its own queue from distance or slow disks, which is why [0.2.0's windows](credit.md) failed |
| Credit for clients in the protocol | A refusal already says the same, and clients of 0.4.0 understand it |
| One brake for a whole connection | A committee that is down would slow the others |

## Measured

Three alternating runs on 32 quiet cores without IFMA, before and after this one change. The load generator uses the client, so it changed too.
The floods last 2 s of a 4 s run, and come through two gateways from 200 connections. The rates count the calm first second.

| Workload | | Before | After |
|---|---|---|---|
| 600,000/s to one namespace | Saved a second | 122,000, 139,000, 136,000 | 148,000, 153,000, 153,000 |
| | Requests a write | 2.8, 2.9, 2.8 | 1.01, 1.00, 1.02 |
| | Longest wait in s | 8.7, 7.5, 7.6 | 5.3, 5.0, 5.1 |
| | Neighbours' p99 in ms | 74, 60, 58 | 68, 63, 119 |
| 350,000/s over 10,000 namespaces | Saved a second | 73,000, 74,000, 73,000 | 77,000, 82,000, 84,000 |
| | Requests a write | 3.5, 3.4, 3.4 | 1.6, 1.5, 1.5 |
| | Neighbours' p99 in ms | 38, 43, 45 | 53, 57, 44 |
| 500,000 keys write once, on 10,000 new connections, and again after each second | Longest wait in s | 10.6, 8.7, 9.4 | 9.6, 9.0, 8.9 |

Neighbours gained nothing, and may have lost a little, since the leader is now kept fuller.
The impatient herd gained nothing either. Its callers give up and write again themselves, which no brake sees, and what holds it to about 55,000 a second has not been traced.

I guessed that it was proofs. A client dropped a whole proof if one write in it had been given up, and sent the others again. Clients now remember the hashes of 1,024 such writes.
In later runs the herd's longest wait went from 10.3, 7.8 and 7.4 s to 8.3, 7.4 and 7.0. Each pair is better, but the gain is within the noise, so that was not the main cause.
The same herd on open connections, with no retries, takes 4.9, 4.6 and 4.3 s at one request a write.

## Two faults that tests had let through

**A doomed write no longer went last.** The change above served a hasty connection's line from its end, but left it its turns. So a write that was about to be given up passed a patient connection's later writes,
and the test's expected order had been changed to fit. A line of doomed writes now waits for all others, and the test expects its first order again.
Unlike in 0.4.0, a write that outlives twice its connection's patience gets its turns back. Otherwise one hasty caller could starve the others on its connection for as long as a flood lasts.

**A new herd was checked seven times as fast as it was saved.** The trap `a_gateway_checks_a_herd_only_as_fast_as_the_leader_takes_it` failed on seeds 4 and 8.
Until a leader has seen a standing queue, each saved write adds two to the credit, and the stock was twice the credit. In seed 4 the eighth receipt took the gateway past the trap's limit.
The stock is now one credit, since no more can leave at once. The trap is unchanged.

## After an outage

All 15 nodes were killed for 10 s at 40,000 bids a second from 2,000 connections, and the load went on for 5 s after they were started. Every bid was saved, and the nodes got 1.01 requests for each.
The bids of the last second still had a p99 of 1.6, 1.8 and 1.9 s, so waits are not normal within 5 s. A longer load was not run.
The longest wait was 14.3 s in all three runs, and also in one run of the older build at half the rate. That pointed to a timer, and there was none.

## Failover

A leader was killed at 40,000 bids a second, with three sites by proxy, five members, six gateways and three readers.
I guessed that the wait was mostly the gateways' credit, which starts again from 96 KiB. The commit "Let a gateway keep its credit through a failover" kept it, in the same runs as above.

| In ms | Credit starts again | Credit is kept |
|---|---|---|
| Writers' p99 | 228, 216, 202 | 182, 191, 206 |
| Writers' longest wait | 268, 258, 238 | 237, 232, 254 |
| Readers' longest wait | 300, 301, 292 | 389, 368, 483 |

Writers gained about 20 ms and readers lost more, so it was reverted. The likely cause is that the whole backlog lands before the follows are granted again, and readers must then fetch it as ranges.
The second column also has the new backlog, so the two were not told apart.

In one site, on a later build, a killed leader cost writers at most 60, 78 and 60 ms, and readers 94, 111 and 90.

Members still drop their unanswered writes at a change of leader. Keeping them would save one round trip between a gateway and its nearest member, which is a millisecond or two within a site. That is an estimate, and it was not built.
