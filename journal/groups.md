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

## Speed

`examples/settle/bench.py 200000 1000` books a backlog of uneven lots with three workers, from their start, and checks every row. The target is 100,000 a second, and **it was not reached**.
The host had a load of about 78 on 32 cores, and the command line was a `dev` build. A run with 400,000 bids in 5,000 lots gave no figure within its 75 s, set-up included.

| Workers | Bids a second, in two runs | Processor µs a bid: workers | PostgreSQL's sessions | Nodes |
|---|---|---|---|---|
| The Python example | 25,763 and 28,952 | 31.7 | 6.5 | 12.1 |
| `keelway pipe` | 28,896 and 36,951 | 12.2 | 11.6 | 9.4 |

Three sessions at 11.6 µs allow 260,000 a second, so the database is not the bound. Three Python workers at 31.7 µs, start-up included, would be near the target if each had a core. It needs a run on a calm host.

## What went wrong

- A worker that was done renewed its lease for ever, because it looked for the end only in turns in which it had not renewed. Three tests hung.
- A worker with a long lease took 20 s to notice a dead one's lease of 2 s, since only an entry shows that time has passed. Each now also writes when another's lease is due to end.

## Limits

- A worker that hangs in a batch and still renews keeps its shares. A limit on a batch's time would instead repeat every slow batch for ever.
- One client follows at most 65,536 namespaces, and a group's first worker takes all the shares until a second comes.
- The simulator does not run groups. They are tested on real processes, and their ledger by seeded properties.
