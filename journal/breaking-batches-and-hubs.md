# Trying to break batches, steered clients and forgotten IDs

These tries were made on real processes, apart from the work that they test. The host was shared, at a load average of 30 to 480 on 32 cores, so no wait here is a measurement.

## What was found

| Find | How |
|---|---|
| [Every member stopped half a second after its first batch](batches.md#wrong-guesses) | By leaving the nodes running. It never reached `main` |
| [`fate` called a gathered line saved that was not in the log](gathering-writes.md#a-wrong-guess-one-id-for-all) | By asking what each line's printed ID means once a batch is turned away. It never reached `main` |
| An export that ended inside a batch named a range that it did not hold | By cutting every command inside a batch. It never reached `main` |
| [A webhook got part of a batch](bugs/webhook-gets-part-of-a-batch.md) | By following a batch past the worker, to where lines are cut again |
| [Readers of 0.5.0 dialled for ever, and are now told "private"](bugs/old-reader-of-batches-is-told-private.md) | By running the released clients |
| [A signer that randomizes gets `conflict` for a repeated batch](batches.md#limits) | By reading alone. No such signer was tried |

Two faults of key rotation that storms found were fixed beside this: [a dormant seat's panic](bugs/dormant-seat-rejects-for-ever.md) and [a lead that went back and forth](bugs/new-key-and-full-member-pass-the-lead.md).
The stall after fast clocks is [fixed in part](bugs/log-time-ahead-forgets-new-writes.md).

## What held

- No resent write landed twice or was wrongly refused once its ID had been forgotten. `typescript-writer-outlasts-forgetting` now holds TypeScript to that.
- Batches stayed whole through trims inside them, erasure, backups, recoveries, archives, exports, groups and receipts.
- Of 9,145 lines that workers took through faults and 14 trims, each was delivered or on record, with 90 dead letters. The script is `workers-skip-nothing-unrecorded`.
- Lapsed and withdrawn tickets now have conformance cases, which every client passes.
- The Python and TypeScript clients of 0.5.0 passed 177 cases of their own suite against these nodes. Of the 28 that failed, 14 needed a Rust adapter that was not built, and the rest met changes that the changelog lists.

## The outside check

It now writes atomic batches, and its `whole-batches` judge must catch 15 planted faults. It also has `--relays`, `--rush`, and a fault that strikes the hubs of steered clients.
No run found a lost write or a wrong answer.

| Build | Flags beside `--rounds 1` | Result |
|---|---|---|
| `9f03475f` | `--upgrade-from` 0.5.0, with its Python and TypeScript, `--seed 61` | Passed |
| The same | `--relays --nodes 12 --seed 3`, with that TypeScript | Passed, with 3,437 relayed pages |
| With batches | `--seed 5` | Passed, with 3,100 batches and 26 trims inside one |
| The same | `--disasters 2 --nodes 6 --seed 7` | Passed, with 46,566 entries of batches |
| The same | `--hubs --nodes 9 --seed 6` | **Failed `progress`.** A reader that asked for one range at a time never caught up. Ranges had shrunk from 220 entries to 83 with the readers' new stream, whose smallest page was then raised |
| `381a0843` | `--power-cuts --seed 9` | Passed, through 10 faults |
| The same | `--hubs --nodes 18 --rush 3700 --seed 8` | Passed, with hubs killed, frozen and cut off |
| The same | `--relays --nodes 12 --seed 3` | **Failed `progress`.** Eight readers stayed behind, while the one Python process that carries the links was starved |
| `3a9b6dac` | The rush below | **Failed `progress`**, by the check's fault. Its writers gave an answer 2 s, so they sent 48,000 saved writes again for ever. They now wait 20 s |
| The same | The same, with that wait | Passed, with 26,806 writes in the busiest second |
| `da1e2ac7` | The same, on a calmer host | Passed, with 286,774 entries and 45,284 writes in the busiest second |
| The same | `--power-cuts --seed 10`, with two rounds of five kinds of fault | Passed, with 288,057 entries |
| The same | `--relays --nodes 12 --seed 3` | **Failed `progress`**, which is [still open](bugs/heavy-readers-stay-behind.md) |

The rush is `outside/run --rush 40000 --rate 300 --rounds 1 --sideshows batches --faults kill,freeze,reboot --seed 40`. Its writers keep at most 48,000 writes open, so it reaches that rate in its best seconds and does not hold it.

## Second readings

- `e90670e8`, and the changes to tests from `053f243b` to `9f03475f`, are as strict as before.
- The simulator's `is_changing_a_key` only adds vouches that are true, so it hides no loss. It cannot go: without it 22 of 2,500 storms stall, since a power cut during a change of key needs a vouch. The guarantees now say so.
- `760f96fa` had left `arrive-serves-old-copies` weaker, since a new rule stopped it before the one that it guards. It now reaches both.
