# Groups of workers

## The problem

A model that tried 0.4.0 as an auction company would needed leases and four tables of its own to settle 2,000 lots. It had to follow the catalog, open a read for each lot, divide them, and notice dead workers.

## Where a group lives

| Option | Cost | Verdict |
|---|---|---|
| In the nodes, as Kafka's coordinator does | New state and messages on members, and trust in their word | No |
| In the user's database alone | Every sink needs its own, and a command or a webhook has none | No |
| In an ordinary namespace | One write for each batch, and three for each lease | Chosen. The log orders claims, its numbers are fences, and its time judges leases |

No worker's clock decides anything. A lease ends by the time of a later entry, so a clock that jumps costs only new claims.

## Claims

| Option | Trouble |
|---|---|
| Claim each namespace | 5,000 lots are 5,000 claims at each failover |
| Log only who is alive, and derive the shares | A newcomer starts while the old holder is in mid-batch, so every start repeats entries |
| Claim with `expect_seq` | Claims lose every race with the busy workers' commits |
| Claim any of 64 fixed shares, and get those that are free | Chosen. A worker gives up shares only between batches. More than 64 workers gain nothing |

A claim ends as a whole. A batch spans many shares, so that 5,000 quiet lots are not 5,000 transactions, and a database that turns it down for one share has dropped the others too.
The worker then loads all its places again, and keeps the follows that are already there.

A recovery gives numbers again, so a fence has the era above its number. Otherwise a database would refuse every worker until the log had regrown.

## Places

A commit lists only the places that moved. The log would grow for ever, even when idle, so one worker writes a snapshot and trims. A snapshot names the entry that it is of, so nobody stops for it, and one that is cut short is never trimmed to.
The cursor file of an app is appended to in the same way.

## PostgreSQL

`COPY` inside a transaction is the fast way in. But a worker that freezes there keeps its locks, and its successor waits for ever: no time-out ends a session in the middle of a message.
So the fence, the rows and the places go in one statement, with arrays. The server has all of it or none.

## Bad entries

One bid that was not JSON ended all three workers of a webhook, each as it took the shares over, and none of 100 good bids arrived.

| Who finds the bad entry | Cost | Verdict |
|---|---|---|
| The sink names it | A new answer format for commands and webhooks, and a crash names nothing | No |
| Every entry is given alone after a failure | 15,000 runs of a command for one full batch | No |
| The batch is given again in halves, by namespaces first | About twice the logarithm: at most 2 × 14 runs for that batch | Chosen. The halves are cut in memory, and each cut has a cursor with its root |

| While it is tried again | Trouble | Verdict |
|---|---|---|
| The worker waits | Every other namespace waits too, for ever if there are no dead letters | No |
| Its namespace's entries are kept in memory | A bidder who writes 1 MiB of junk to 5,000 lots takes 5 GB | No |
| Its namespace's read is ended, and opened again after a pause | A round trip and perhaps a page for each try | Chosen. The letter is written by that namespace's own task too, so a dead-letter namespace that is down stops no other |

A letter's write is named for the group, the entry and its era, so the log itself drops a second one. The count of tries is in the worker's memory, since a record for each try would cost the group a write. An entry that kills the worker's own process [is counted in another way](bugs/entry-kills-every-worker.md).

A sink that is broken for every entry cannot be told from one that gets only bad entries. Three rules were thought through and dropped. Ending the worker after many rejections in a row lets a bidder stop it, by writing junk to that many lots. Counting a try only if the sink has taken something since never gets past a lone bad entry in a quiet app. Probing with an empty batch sends webhooks what they have never had.
So a sink says which it is, by exit 75 or status 503, and one that cannot say so fills the dead-letter log, where nothing is lost. [A later rule](whose-fault.md) uses two of those for the errors that used to end a worker. Status 500 is the hard case, since most frameworks give it for both. It counts as a rejection unless that would end a worker which used to wait out its time-out.

## Closes

No entry marks a close by time. A watch for each lot would double the follows and their bytes, so a worker reads the policy once, again after an entry that sets the closing time, and when that time comes. Data can only put the close off, so the bids themselves need no look.
That a close has been told is a note among the places, in the lot's own share. It is committed with the batch, so it is exactly once wherever the places are, and the group's log needed no new record.

## Backlogs

With 40 backlogs of 5,000 entries, a bid in a quiet lot waited behind all of them, in three queues: for the client's budget, for its page, and for a place in a batch. A namespace that is at most 256 entries behind now has a line of its own in each. It gets every other turn to ask and the first half of each batch, so neither kind starves.
The first guess was to favour the lots that had been level before. But a worker that has just started has seen none level, and the quiet lot's first entry waited with the backlogs. How far behind it is needs no history.
The second guess was to sort a namespace by its last piece. Each backlog's first page then still went with the level ones, and 111,387 entries came before the bid. A namespace now looks at its next page without taking it from the budget, and 11,249 came first, which is one batch.

## Speed

`examples/settle/bench.py 200000 1000` books a backlog of uneven lots with three workers, from their start, and checks every row. The target is 100,000 a second, and **it was not reached**.
The host had a load of about 78 on 32 cores, and the command line was a `dev` build. A run with 400,000 bids in 5,000 lots gave no figure within its 75 s, set-up included.

| Workers | Bids a second, in two runs | Processor µs a bid: workers | PostgreSQL's sessions | Nodes |
|---|---|---|---|---|
| The Python example | 25,763 and 28,952 | 31.7 | 6.5 | 12.1 |
| `keelway pipe` | 28,896 and 36,951 | 12.2 | 11.6 | 9.4 |

Three sessions at 11.6 µs allow 260,000 a second, so the database is not the bound. Three Python workers at 31.7 µs, start-up included, would be near the target if each had a core. It needs a run on a calm host.

## An app of 70,000 namespaces

The targets are a pass with nothing new in under 2 s, and a following worker in under 400 MB. **Neither is reached.** `workloads/idle-app.py` measures both. These are single runs of the same commands, with three nodes and release builds without LTO, on a host with a load of 75 to 150 on 32 cores.

| Step | A pass: seconds | The worker's processor, s | Its peak, MB | A follow, MB |
|---|---|---|---|---|
| Before | 16.6 | 9.9 | 1,607 | About 1,400 |
| Heads with no token, 4,096 openings at once, places without room for a lineage, and boxed events | 15.2, and 154 namespaces failed as busy | 7.9 | 295 | 615 |
| Such a head no longer counts as a quarter of a page, 2,048 are asked at once, and an idle read lets go of its proof, its empty map and Tokio's channel | 8.7 and 7.9 | 4.0 | 274 | 539 |

The first guess was that the worker was the bound, since a third of its time went to signing tokens. But the leader now spends 7.2 s of processor on a pass, which is 100 µs for each head, and the followers 2 to 3 s each. Its profile is flat: it looks each sleeping namespace up in the index, states its head in a batch, and reads its policy in a job.
A question for a head alone asks for no entries, so it now gets no such job. On a host with IFMA and a load of 30 to 50, passes took 5.4 and 5.9 s before that, and 2.7 to 4.0 s in six passes on a new network after it.
The client also looked through its 2,048 open questions at every turn, which was up to 28% of its time while the node was slow. It now counts them as they change. With the faster node that saves 0.05 of 2.3 s, which is within the noise.

What is left is about a second in which the worker reads the catalog and the group's log, and then one load of each namespace on each member. No small change gets that to 2 s. It needs a question that asks a committee which of its namespaces have grown since a batch.

A following worker holds 510 to 540 MB, and a heap profile shows 505 of them to be live. No part is large: the client's reader takes 130 MB, the protocol's 75, the parts of the app's reader 60, two copies of the places 47, and open calls 36. Six copies of a lineage are 80 MB of those.

## What went wrong

- A webhook's bodies were cut at any line, so it could apply 75 entries of an atomic batch whose rest it rejected. They are now cut only between writes.
- A worker that was done renewed its lease for ever, because it looked for the end only in turns in which it had not renewed. Three tests hung.
- A worker with a long lease took 20 s to notice a dead one's lease of 2 s, since only an entry shows that time has passed. Each now also writes when another's lease is due to end.

## Limits

- A worker that hangs in a batch and still renews keeps its shares. A limit on a batch's time would instead repeat every slow batch for ever.
- One client follows at most 65,536 namespaces, and a group's first worker takes all the shares until a second comes.
- The simulator does not run groups. They are tested on real processes, and their ledger by seeded properties.
