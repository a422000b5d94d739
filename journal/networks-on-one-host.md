# Networks on one host

## The problem
Tests, benchmarks and `keelway dev` start real nodes, many networks at once, and are themselves killed.
They must not take each other's ports, signal a stranger's process, or leave nodes behind.

| Need | Choice | Left |
|---|---|---|
| Is this node running? | The node's standard input is its locked pid file. The kernel frees the lock when it dies | A bare pid file, which outlives its process |
| No orphans | One `sh` leads the nodes' process group and waits on a pipe from the owner. When that closes it ends the group and deletes the notes | A parent-death signal, which follows the thread that spawned and cannot delete notes. A pipe in each node, which a frozen node cannot read |
| Free ports | Blocks of 64 below the ephemeral range, claimed by listening on the first | Binding port 0 and closing it, after which any outgoing connection may take the port |

## What failed
Of 25 runs of the tests, three found a fresh data folder locked. The founder had closed the lock file, but
a child that another thread was starting still shared it, and on a loaded host had not reached `exec` by
the time that the node opened the folder. The lock is now released explicitly, and ports are probed without
listening, for the same reason. 20 more runs had no failure.

## Still open
Founding spreads first leaders evenly, but a slow start undoes that. While 1,200 nodes started over 26 s,
their 1,024 committees changed leader 1,720 times. With 200 nodes in 1.3 s it was 6 times.
