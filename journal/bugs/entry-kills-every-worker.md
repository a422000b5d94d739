# An entry that killed its worker was never counted

Scripts: `entry-kills-every-worker`
State: fixed

The model that wrote groups noted it as a limit. An entry that made a worker's process die, as by using up its memory, did so to each worker that took the share over, despite dead letters.

Tries were counted in the worker's memory.

For a minute after a lease has run out, a worker of a group with dead letters now writes to the group's log what it is about to try, if that is older than the lapse. If its lease runs out too, its successor gives those entries in batches of at most 256 writes, the next of 16, and then one by one. A write that has ended three workers by itself gets its letter, if the sink has taken other data between two of its deaths. That takes up to seven deaths. Once a write has ended a worker by itself, the other namespaces go first.

| Other option | Trouble |
|---|---|
| Announce every batch | One more write before each batch, for every group |
| Halve at each death | 14 deaths for a full batch, each of a lease and a restart |
| Go one by one after the second death | Two ordinary kills in a backlog would cost 15,000 runs and twice as many writes |
| Keep the counts among the places | Each failover would add a note for each busy lot to every later snapshot |
| Count a proxy's caller that does not come back | It was built, and [undone](set-up-makes-dead-letters.md): a caller that waits for a lock is alive, and books the order later |
| Count a worker that leaves with its batch | A program that exits while its database is down would make letters of good orders |

A good entry must not be blamed for kills that have another cause. So a death does not count if the worker turns out to be alive, has rejected its batch, or waits for its sink. `pipe` says so at exit 75, and for every batch of a webhook or PostgreSQL, which no entry can kill. A program that is killed again and again while it blocks on one good entry, and takes others, still makes that a letter. A killer that is the only data in its app is never given up.

The new entries are no records, so workers of 0.6.0 pass over them, and a trim of the log only costs more deaths. A wary batch costs one more write, or two if it is spared. A group without dead letters has nowhere to put the entry, and is as before.

The tests are `test_an_entry_that_kills_each_worker_becomes_a_letter` in `conformance/test_letters.py`, `test_workers_that_are_killed_while_their_sink_takes_nothing_make_no_letter` beside it, and `workers_that_are_killed_as_they_wait_for_their_sink_make_no_dead_letter`.
