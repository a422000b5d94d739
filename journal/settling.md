# Settling orders with nobody stepping in

## The question

Tried as a backend engineer would, an order service on 0.6.0 could not run unattended: [a payload](bugs/one-order-ends-every-postgres-worker.md) or [a restart](bugs/worker-sticks-to-standby.md) stopped it. Each fix has its own test, but only a long run shows whether they hold together.

## The program

`bugs/record/settling.py` keeps eight lots open, each of which closes by its time while orders still come. About one order in 80 is bad, in one of five ways that each give PostgreSQL another error.
Two groups settle them: three of `keelway pipe`, and two programs that keep their own places behind the proxy. The nodes' and workers' faults run beside the database's. The standby is asynchronous and is stopped before each failover, so each one undoes bookings.

The judge knows which orders are bad. So it demands more than a row or a letter: a good order with a letter fails too. It reads tables without keys, which a doubled row could enter, and it must find eight planted faults in each run.

## The runs

| Build | Seconds | Faults | Good and bad orders | Lots | Violations |
|---|---|---|---|---|---|
| With the fixes to sinks, seed 1 | 600 | 156, of which 16 were failovers | 216,961 and 2,666 | 152 | 0 |
| The same, seed 2, at 1,000 orders a second | 600 | About 150 | 513,047 and 6,281 | 150 | Not finished 300 s after the last order |
| With proofs before letters, seed 2 | 600 | 150, of which 12 were failovers | 213,080 and 2,608 | 152 | 0 |
| With trials that void a proof, seed 3 | 600 | 151, of which 13 were failovers | 214,326 and 2,507 | 167 | 0 |

The host was crowded, and everything ran on three cores, beside other tests. The workers of the three sound runs finished 39, 206 and 23 s after the last order. The first two runs also had orders that ran out of time, which [no longer make letters](whose-fault.md). CI runs one round of the faults.

## What bad orders cost

The second run's workers were still writing letters at its end. A backlog of 34,000 orders in ten lots, with 484 bad ones, shows why. With no faults, one worker took 45 s for it, and each bad order cost 34 ms of its processor, 25 ms of the nodes' and 19 ms of PostgreSQL's.
Each try opens its lot's read again, and the pauses of three tries let a lot pass about one bad order a second. Lowering the size of statements after each rejection was tried, and also took 45 s. This limit is open.

While the workers drain, the program opens a few lots of one good order every 20 s. An unusual bad order at the very end of a lot [may wait for such an order](whose-fault.md#limits).
