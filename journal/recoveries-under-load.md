# Checking recoveries from outside

[The outside check](outside-check.md) knows one history, so it stopped where a recovery begins. `outside/run --disasters N` goes on from there. It was first written at `786e8e4e`, where it found four bugs in readers.

Each consumer keeps a copy, and undoes what it is told to undo. The copy must end as the final log. A model of each era's history would need the decrees' formats, and would not show whether the advice that users get works.

There are three disasters: all disks are lost, a majority is cut off and then lost, and all nodes return from copies. In each recovery the first `apply` is killed, and a node with it. Twelve faults are planted in a record to test the judge.

The clients check the proofs here, so this part is less independent than the rest. Its judge takes a namespace for spared if `ns show` names the same era before and after.

| Build | Flags | Seconds | Entries | Saved writes that a recovery lost, as it may | Times that a reader was told to undo | Violations |
|---|---|---|---|---|---|---|
| `9805840e` | `--disasters 3 --rounds 1 --hold 1.5 --nodes 6 --seed 2` | 146 | 37,056 | 2,870 | 243 | 0 |
| `fe4a512a`, with the archivers | `--disasters 3 --rounds 1 --hold 1.5 --nodes 6 --members 5 --seed 3` | 171 | 55,261 | 3,979 | 205 | 0 |
