# Trying to break the later fixes and the speed work of 0.6.0

These tries were made on real processes, apart from the work that they test. The host was shared, at a load average of 130 to 320 on 32 cores, so no wait here is a measurement.

## What was found

| Find | How |
|---|---|
| [A sync passed over lots that it could not change](bugs/sync-hides-what-it-cannot-give.md) | By asking what a sweep leaves out in silence |
| [An earlier rotation answered for a repeat](bugs/earlier-rotation-hides-missed-lot.md) | By giving an app to the same buyer twice |
| [Reads of a dead committee filled a connection](bugs/dead-lots-readers-fill-client.md) | The earlier fix covered only data |
| [A bounded read of an archive gave lost entries](bugs/bounded-archive-read-gives-lost-entries.md) | Only the step to the live log told of a recovery |
| [An ordered writer skipped a line](bugs/forgotten-predecessor-lets-writer-skip.md) | A comment said what a writer must know, and a writer that is cut off does not |

A lone reader of 70,000 namespaces got each of 3,000 new entries once, across three crashes of its nodes.
The erasure of a recovery's archives, the console, the example auction, lost rotations of stewards and the rolling back of cut data were only read, beside their own tests. That found nothing.

The three [retired scripts of apps](app-scripts.md#retired) need a seller's listing or an overseen lot, which are gone. So do most of the deleted tests, by their names. The others went with the guessing of eras and plans.
Eleven traps of credit and overload, and five of pins and placement, keep their outcomes but no longer show that a rule is needed.

## The outside check

No run found a violation. Its Python client was that of `d455215a` throughout.

| Build | Flags beside `--rounds 1` | Faults | Entries | Result |
|---|---|---|---|---|
| `900dc539`, with the fix for reads | `--power-cuts --seed 21` | 20 | 423,459 | Passed |
| The same | `--upgrade-from` `09b51ef6`, with its command line and TypeScript client, `--rate 1500 --seed 11` | 13 | 200,618 | Failed for lack of evidence: no follower sent receipts in a busy second |
| `33b0821f`, with that fix | `--hubs --nodes 12 --seed 31` | 10 | 236,329 | Passed, and hubs carried 17,673 parcels |
| `3bc05d46`, with that fix | `--hubs --nodes 9 --members 5 --seed 41` | 12 | 255,212 | Failed for the same lack: no second was busy |
| The same | `--disasters 3 --nodes 6 --seed 4` | 14 | 52,415 | Passed |
| `5dcb3adc` | `--power-cuts --seed 51` | 20 | 527,248 | Passed |
| `8d9a6a01` | `--disasters 3 --nodes 6 --members 5 --seed 5`, with two changes of a node's key | 16 | 61,632 | Passed |
| The same | `--upgrade-from` as above, `--rate 1500 --seed 12`, without `surges` and so with no demand for a busy second | 10 | 168,445 | Passed |

Of 76 scripts on readers, trims and revocations, 72 passed on `3bc05d46`. Two need older builds, and one needed an aim that leaders no longer hold back.
`trims-run-out` twice failed to write its 2.2 million trims within 150 s. Beside the second try, `9805840e` ran the whole script in 138 s. So a flood of trims may have become slower, which has not been traced.
