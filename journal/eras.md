# Eras in the formats and the clients

## The problem

After a restore, another history went on under the same generations and numbers. Nothing signed told it from a replay or from former members, so clients guessed by counting the nodes that agreed.
That left two bugs that no count could cure: [a client that knew a lost move](bugs/client-keeps-lost-move.md) had to be restarted, and [one with a dead second URL](bugs/dead-second-url-hides-restore.md) was never told.

Now the stewards sign a decree, which begins an era. These are the choices that remained.

## Where the era goes

| Option | Cost | Verdict |
|---|---|---|
| A new field in `Statement` | Every old receipt, export and handover needs a second decoder and digest | No |
| The top half of `generation` | A birth is no longer generation 0, and a loop over `0..generation` never ends | Chosen. No published vector changed |

The second cost was real. The first recovery on real nodes hung all five in such a loop, in the search for former members. Eras stop at 2^20, so that JavaScript holds every generation exactly.

## Replaced committees are kept

The plain design drops them. But a kept child's birth was signed by its replaced parent, so a client that meets the decree first could never learn the child. Old receipts and seeds need them too.
So `learn` takes their handovers, `verify` refuses their certificates, and `verify_past` serves files.

A client also compares the era with the *namespace's*, not only the committee's. Otherwise a living parent could still speak for a range that a decree gave to a child.
That check stands outside the cache of verified certificates, because a certificate can be cached before its decree arrives.

## Former stewards

The first rule was that a later decree may not have fewer rotations. Former stewards can pad their own chain with rotations among keys of their own, so counting stops nothing.
A later decree's sets of stewards must instead begin with the earlier one's. A client that [has not heard of the rotation](bugs/former-steward-misleads-client.md) can still be misled, so former keys must be destroyed.

## What a reader is told

| Option | Trouble |
|---|---|
| End every read at a new era | Most readers lose nothing, and all would need code for it |
| Judge by the number of the first later `Resume` | Every reader fetches the policy, which can be megabytes. It is also wrong after a second recovery from an older copy: era 1 resumes at 6, era 2 comes from 9 entries of era 0 and resumes at 10, and a cursor of era 1 at 7 passes |
| Judge by the root alone | It says that the logs differ, not where. Event streams have no root |

The root decides where there is one, which costs nothing more. The policy is fetched only to say where to go on, or for a cursor with no root. If the log has no `Resume` for the cursor's own era, the cursor's [lineage](bugs/second-recovery-undoes-trimmed-entries.md) says what is shared.
A node's word for that number was rejected, since a lie would skip entries.

In Rust, a running read goes back to its state before the first head, with a cursor at its last entry. So running and resumed reads share one check. A range whose promised end is gone also diverges, or it would end as if it were whole.

## Frozen

A frozen namespace gives no `Expired` or `SeqPassed`, since the write may be among the lost ones. It still answers duplicates.
`create` resumes with `expect_seq` 2. Without that, a program that repeats `create` at each start would thaw a namespace with lost revocations, or open one that its owner had shut.

## What went wrong

- The creation's callback called the generic method that had made it. `cargo check` and clippy accept that, and `cargo build` does not.
- The conformance rig first took backups from nodes that had just been stopped, and they held no entry. All three clients rightly said that the namespace was lost whole. The rig now waits for a whole backup.
- An answer of a replaced committee was first called a lie, though an honest node sends one that was already on its way. The client now only leaves that node.

## An answer whose charter nobody shows

If such an answer also named a charter that the client lacked, the client asked where the namespace was. The new committee had no handover yet, so the reply named no era, the client met no decree, and it called the node a liar.
The cause was that a client could ask for a decree only by a number that it had already seen.

| Option | Trouble |
|---|---|
| Call every unproved charter a stall | It excuses forged generations too |
| Nodes show replaced committees' chains | The move may be among what was lost, so no node has it |
| Ask for a fresh head, whose certificate names the era | It waits for the new committee to start, and costs a batch |
| Put the era in `Located` | Clients of 0.4.0 could not decode it |
| Ask for the decree of era 0, which no decree has, to mean the present one | Chosen. It costs one round trip, and only just before a node would be blamed |

A generation that never was is still a lie, in any era.

## Limits

- Anybody who holds a lost write's bytes can submit them after the `Resume`, until their deadline, unless they [name a number](bugs/old-trim-drops-new-era.md). A named write's deadline has no bound.
