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

The workers finished 39 s after the last order. The host was crowded, and everything ran on three cores. CI runs one round of the faults.
