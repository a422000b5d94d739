# Members whose machines keep pausing

> A leader's handover for its own pauses was [deleted in 0.7.0](mechanisms-on-trial.md).

## The problem

Other tenants take up to half of a virtual machine's cores, in pauses of 30 to 300 ms. A majority hides such a follower from the committee, and not from its own gateways.
On 15 machines with one gateway each, before the spike, seven machines whose gateway used a sound member had a p99 of 59 to 101 ms. The other eight had 295 to 556, and two of them had lost no core themselves.

The rule for a member that lags did not fire. It asks whether a majority has signed what this member has not checked for 100 ms, and a member that was paused learns of the signatures only as it catches up.

## Options

| Option | Verdict |
|---|---|
| Two members answer each gateway | It needs no detector. It doubles the receipts and the pages, and the writes would still pass the member that pauses. Not built |
| Each gateway tries the other members with a few writes | It would see the links too. But every gateway would dial every member, and a gateway that only reads has nothing to try with. Not built |
| A follower counts its own pauses | Built for the heirs below. It sees a pause only if a timer falls in it, and misses a forwarder or a link that pauses |
| **The leader times each follower's signatures** | It has them anyway, for every batch, and can compare the followers |

## What is built

A follower's **jitter** is the root of the mean square, over about a second, of how much longer than its quickest of the last 100 to 200 ms it took to sign. One whose jitter passes 15 ms and twice the steadiest follower's is told so five times a second.
It then sends one gateway away every 50 ms, and offers to serve only reluctantly, for twice as long at each relapse.

A leader hands over if its own pauses give 15 ms for about a second, to a follower that is not uneven and whose own pauses are under half of that. It is then benched like [a sick one](sick-leaders.md).

A leader under which a committee turns busy also looks for a better [placed](leader-placement.md) member ten times in the first two seconds. With three looks and then one every 5 s, a marginal case moved the lead in the 17th second of a run, which cost 330 ms.

## What it gains

These ran in turn on one set of 15 machines with IFMA, with 1,200 nodes, a million namespaces, [steered clients](where-the-time-goes.md) and an operator lost in the spike. The threshold was then 12 ms, and the quickest signature counted for 10 s. Waits are p99s in ms.

| | Writers | Readers | Cores lost to tenants |
|---|---|---|---|
| Without | 389, 145 | 1,718, 894 | 16, 20 |
| With | 187, 114 | 382, 267 | 12, 16 |

That is two runs each, and the members fell on other machines in each. In the simulator, where a member stands still for 70 ms of every 250, the longest wait falls from 70 ms to under 35. No run on the machines showed a leader handing over for its pauses.

**The price.** A site whose only follower is left goes through another site. Its median rose from about 50 ms to 75, and stayed there for eight seconds after a follower had been uneven for two. That is why the threshold went from 12 ms to 15, which was not measured apart.
A committee whose every write passes the follower that pauses makes no batch meanwhile, so its leader sees nothing.

## Wrong guesses

- **"A follower's gateways are the ones that use it."** It also remembers the hundreds whose clients have gone to hubs, and spent ten seconds sending those away before it drew a hub.
- **"Followers that sign on time do not pause."** When all members pause together, as on one host, the leader makes no batch in the pause. So it saw steady followers, and handed over in vain. An heir now keeps a timer running while it is asked.
- **"The quickest signature is the follower's usual time."** A path that had become 23 ms longer for good then counted as a pause for ten seconds. Six older scripts caught it.
- **"An heir's signatures must be steadier than the leader."** A starved machine's links stall too, by 20 to 45 ms at the median in one run, so every follower looked worse than the leader and none was an heir. That leader stayed for 7 s. In the simulator such a leader now gives way within 2 s.
- **"Slow disks make all followers alike."** They flush at different moments, so one always looked better. A follower now counts as steady only while it owes no late signature.

`crates/sim/tests/traps/unsteady.rs` has the scripts.
