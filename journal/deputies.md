# A second member stands in for one that stalls

> Deputies were [deleted in 0.7.0](mechanisms-on-trial.md). [The patch](deputies.patch) has their code, rules and scripts.

## The problem

On 15 machines in three sites, a calm second's p99 was 64 to 80 ms and whole runs had 191 to 346. In [the traced run](where-the-time-goes.md), the last five machines were those of one site, whose only follower had lost its processors for a moment.
A majority of the other members was well all the while. [Leaving that follower](unsteady-members.md) takes hundreds of ms, which is longer than most stalls, and a spike of 3 s can bear 200 ms in all.

[Steering](steering.md) had made a second path affordable, since a few dozen gateways now carry nearly all the bids.

## The limit

A stall cannot be seen before an answer is overdue. A bid of the far site is usually answered in 48 ms, is late 15 ms after that, and then needs about 62 through another site. So the unluckiest bid waits **125 ms**, however long the stall.
A page is late 20 ms after the last one, and the deputy has it already. So the unluckiest entry waits its usual time, those 20 ms and one round trip, which is about 95. Only sending everything twice would do better.

## Options

| Option | Verdict |
|---|---|
| Two members always answer | It hides the whole stall. But it doubles the signatures that every member checks, and the pages, on machines that are short of both. Not built |
| Leave a member sooner | A move ends every grant, and the way back is another move. Stalls come several times a second. Not built |
| The deputy reports each batch, and the gateway compares | It would tell a follower's stall from the leader's with no timing. It costs a message for each batch and gateway, and misses a follower that only fails to forward. Not built |
| **Copy what is overdue, and ask for cover** | Built. It costs a calm gateway about ten messages a second |
| The deputy judges a token itself, when it is asked for cover | It would need the leader's rules for time a second time. The gateway stands by with an ordinary follow instead |
| The deputy knows all of a gateway's readers | Covers could then pass a change of policy, but every follow would be granted twice. A cover stops there instead, and the readers wait for the member as they did before |
| Readers keep their grants while they move to the deputy | It would save a move one write's wait, about 60 ms. The new member's pages must then be kept from readers that it has not judged yet. Not built, since a move now costs no more than the stall |

## What it gains

In the simulator five members stand in three sites, whose round trips are 20, 28 and 35 ms, under a closing time. The longest wait of a calm run is 48 ms. These are the longest waits of a writer and a reader, in ms, for one seed.

| The follower | Without a deputy | With one |
|---|---|---|
| A site's only one stands still for 70 ms | 104, 109 | 102, 82 |
| The same for 500 ms, or 1,200 | 457, 442 | 125, 127 |
| One of a site's two, for 200 ms | 227, 235 | 69, 62 |
| The one beside the leader, for 200 ms | 248, 281 | 128, 95 |
| A site's only one is killed | 133, 118 | 105, 90 |

`workloads/stalling-followers.toml` stops each follower in turn for 100, 250 and 500 ms, at 40,000 bids a second. One build ran with deputies on and off, on a crowded host with IFMA. These are p99s in ms.

| | Writers | Readers |
|---|---|---|
| Off | 374 | 424 |
| The first version | 114, 206, 122 | 152, 215, 122 |

Only the first of those three ran in turn with the run that had none. The later changes were measured in the simulator alone: their one run on processes met a host so full that its median was 172.

On 15 machines the first version had 438, 319 and 10,213 for readers, beside 247 to 4,273 without it. Other tenants took 21 to 29 of the 120 cores, so that shows no gain. The run of ten seconds had [another cause](bugs/heavy-readers-stay-behind.md).

## Copies filled a busy leader

With three members, six gateways and 280,000 writes a second on one host with IFMA, the leader's thread is nine tenths full. Its own delays then look like stalls, and a tenth more writes to check tips it over. These are p99s in ms of runs of 3 s, and each group ran in turn.

| | p99 |
|---|---|
| Before deputies | 619, 46, 42 |
| With them | 103, 203, 383 |
| With them, and the [socket thread's earlier limits](wake-ups.md), which were the first suspect | 218, 180, 178 |
| With them turned off | 45, 43, 40 |
| **Each stall in which no copy wins halves the budget** | **48, 61, 165** |
| Turned off, in turn with that | 58, 46, 64 |

So a full leader still pays something. The price of the cure is that after five stalls in vain, a follower's first real one finds little saved up, and only some of the writes that it holds are copied.

## Wrong guesses

- **"A write that is sent twice is already safe."** It is, but its second verdict shares a proof with other writes' first ones, and a client that has forgotten the write cannot check that proof. It sent all of those again, and a stall of 70 ms cost 160, which is worse than no deputy. The gateway now cuts the proof down, so released clients gain too.
- **"A deputy with a slow link should refuse."** That sign compares round trips with the quickest gateway's, so any gateway in another site set it off, and covers ended after 200 ms. A deputy now refuses only if its own readers wait.
- **"A better deputy is always better."** One that offered in the middle of a stall took the post, and the stall was forgotten. Some stalls then cost 330 to 440 ms.
- **"A member that answers again is well."** One that ran for a few ms between stalls won its gateways back, and stalled before it had granted their follows, which nothing covers. Readers had a p99 of 305 ms where writers had 92.
- **"A quarter of the writes is a small budget."** On the starved machines, 15 to 20% of all writes were copied, since a lagging member's trickle of receipts ended each stall and began the next. A stall now lasts until the member has caught up, and the budget is a tenth.
- **"The usual wait should follow the member."** A lag that grew slowly became the usual one, and ended the cover while the deputy was still ahead. This is from reading the code.

## What stays

Nothing was deleted, and arrears, fills and pulses stay too: released clients ask for fills, and only busy streams with few gateways have cover. A deputy serves only busy gateways and proves nothing against a member, so witnesses, probes and canaries still find one that lies, and a quiet gateway still needs its search. The leader's watch on unsteady followers still moves gateways off one whose stalls would use up the budget.

- A gateway that runs on a member's node has no deputy, and one whose member is the leader sends no copies.
- A member with over 16 gateways for a stream gives them no cover.
- A stall that begins while a follow is being granted, or that spans a change of a private policy, holds readers as before.
