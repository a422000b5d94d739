# Credit that cannot collapse

## The problem

On 15 machines with 1,200 gateways, the writers' p99 rose to seconds when the rate doubled, while the machines were half idle. The trace had gateways holding bids for 1 to 4 s at the p99, a batch's flight at 66 ms in the median, and the leader's checkers at 0.15 cores each.

The [pool of credit](credit.md) took any wait over 10 ms at the leader for a queue. A late thread or a slow step makes that wait too, and less credit does not shorten it. Each cut went down to what had just been served, which lowered the rate, which lowered the next cut. Nothing stopped that above one write for each gateway.
Four more parts turned a delay into a lower rate:

| Part | How |
|---|---|
| The pool's memory | It halved every 250 ms, so a committee whose answers took longer forgot its traffic before it was answered. `slow-member-starves-credit` saved 623 of 2,000 writes a second |
| A failover | Gateways and the new leader each started again from 96 KiB, and the new leader called the committee quiet |
| "Busy" | It counted batched writes, and a leader's word held for 16 ms. So any stall ended the gathering, just when a backlog was about to arrive |
| Jobs of checks | Four jobs of 512 that each come back after 50 ms carry 40,000 writes a second, however idle the workers are |

## The design

Credit is cut only for work that had no room, at every batch of a whole round.

| No room in | How the leader knows |
|---|---|
| The workers | More than a whole job is left waiting. By Little's law, the share of requests that are left so is the share of a request's time that is queue |
| The batch | A namespace still has writes ready when the batch is made |
| The links | Echoes to a majority, which pass no disk, are 200 ms later than the quickest batch, and until they are within 50 |

All other waiting counts as part of the round trip, and so raises the credit. A cut that goes too deep empties the queue, which ends the cuts. No gateway gets less than 24 KiB, which is 42 bids: 0.6 s of a gateway's share of the spike, and 29 MB for 1,200 gateways, which the leader's intake holds.
The pool remembers traffic for two answers' time, and a new leader goes on from the last one's credit and pace. A committee is busy by the writes that reach its leader, and for a second after. Jobs grow to 2,048 while that many wait.

## What failed

- **Workers and batches alone.** A leader on a full link has neither full, so its credit grew with its own queue. The test of shares on full links found that: a namespace with a closing time fell to 0.34 of the writes, from 0.51.
- **Any echo that is 50 ms late.** When every path grew by 60 ms each way, the leader took that for a queue for ever, and the longest write in that test went from 450 ms to 10 s. This was the first fault over again. A delay that outlasts five round trips of cuts is now taken for distance.
- **That, with the limit still at 50 ms and gentler cuts.** The longer path still cost 1.1 s, and a real queue outlasted the cuts and became distance, 50 ms at a time. A real queue keeps growing, so waiting for 200 ms loses little.
- **A flag for "the workers are full", with the whole wait as the queue.** With jobs of 80 ms, the check itself was most of that wait, and goodput fell to 282 and 333 of 400 a second. With the share it was 400 in every second.

The pool's own model was run with about 100 settings. Each cell has the share of capacity that is used at ten times the load, and the longest wait in ms.

| Each cut | Answers after 50 ms | Steps of 30 ms | Senders 100 ms away, unknown to the leader |
|---|---|---|---|
| Guesses what is outstanding, as before | 100%, 27 | 90%, 298 | 76%, 388 |
| Takes only half of the queue away | 99%, 180 | 96%, 390 | 89%, 372 |
| **Guesses once, and then takes half of the queue** | 100%, 35 | 93%, 348 | 77%, 386 |

I had expected a floor under the length of a round to cure the last column, and it did nothing.

## Measured

`workloads/level 3 45000 100000 500000` offers each rate for 3 s to six nodes that share three cores, on a quiet 32-core EPYC without IFMA. Each cell has three runs, in turn with `9805840e`.
The later build also has every other change since then, such as the four-lane checks, so **the higher rate is not this design's gain.** What it shows is that the rate does not fall with the load.

| Offered a second | Thousands saved a second, before | After | Neighbours' p99 in ms, before | After |
|---|---|---|---|---|
| 45,000 | 31, 30, 31 | 43, 42, 43 | 367, 431, 382 | 321, 422, 323 |
| 100,000 | 33, 32, 33 | 54, 50, 54 | 736, 1,022, 2,424 | 443, 488, 477 |
| 500,000 | Stopped unfinished, 65 s after the first rate began | 59, 54, 59 | | 1,656, 2,887, 1,412 |

Every write was saved in the runs that ended. Neighbours wait far too long in the largest flood, and where they wait was not traced. A flood over many namespaces was not measured.
At 50 writes a second on three nodes, the median was 1.8, 2.3 and 2.4 ms before, and 2.0, 2.3 and 2.2 after. The p99 was 3.1, 3.3 and 3.8, and then 3.5, 3.8 and 3.8.

## Staying with a full node

A client left a node that had given it no receipt for 2 s, and sent everything again to another, which had to hold it too. It now asks after 1 s which committees' writes the node holds back.
A question needs no timer and no state at the node, and a client that cannot decode the answer never asks. The answer is unproved, so it excuses a write for 16 s at most, and for half of its time-out. A node that lies costs that much.

## A client's own backlog

On a link of 20 Mbit/s, a client's bids waited behind the pages of its own read. Receipts now pass waiting ranges at the node, and a range asks for fewer pages while they queue. Bids then took 232 ms in the median and 449 at most, and one page takes 400.
In the other direction, a small write passes other namespaces' backlogs in the Rust client: 86 ms in the median beside an upload.
A fair queue of all namespaces was not built there. Pings mark the end of a backlog, and the oldest write must be answered first, or the node is taken to have stalled.

The TypeScript client probed a full node 40 times a second, even while answers were on their way. With receipts 2 s late, 60 writes took 210 requests, and now take 104. Its test of the brakes had been given an allowance for those probes, which is gone again. That test's time-outs on a crowded host were not reproduced. Its stand-in for a full node had kept the place of each write that the real node declined, which would explain them.

## What is left

- A leader does not know its gateways' distance. If they are all far from a committee that sits in one site, and it is full, the model uses 77% of its capacity.
- A full link has a queue of up to 200 ms and more, where the first pool kept it shorter. A path that grows by more than 200 ms costs five round trips of cuts.
- The leader, the gateway's credit and the intake still keep their own turns. Only the intake, the edge and the client's brakes share `flow::Rota`.
- The TypeScript client's bids still wait behind its own uploads, since it hands all writes to the WebSocket at once.
