# The shape of `core`

## The problem

In 0.4.0, 56 of the crate's files formed one cycle of imports, and every part reached the others through the 37 fields of `Host`. Working structs were also the formats of messages and records.
So no part could be given a thread of its own, or be rebuilt alone.

## The options

| Option | Outcome |
|---|---|
| A crate for each part, so that the compiler keeps them apart | It needs the cycle gone first, which is a rewrite of the member |
| Move the files, take out the parts that can stand alone, and test the imports | Chosen. Other work could go on beside it, since git follows the renames |

In 0.5.0 `messages/`, `intake/` and `edge/` stood alone, and a test failed on an import that would join them again. `messages/pinned.rs` holds each stored kind to the bytes that 0.4.0 wrote.
The rest of the member still shared `Host`, whose fields were grouped by part. That did not last, so [the member became a crate](#the-member-becomes-a-crate).

The edge and the member each have an intake, where they shared one. Each may fill all the workers and has its own room, so a node that is both can hold twice as many unchecked requests.

## What 0.5.0 cost

This is `keelway bench workloads/auction.toml --seconds 10` on 32 cores without IFMA, in three runs that alternate with 0.4.0. No run broke a promise.

| | Reader's median, ms | Reader's p99, ms | Processor time of the whole run, s |
|---|---|---|---|
| 0.4.0 | 24.0, 22.3, 22.5 | 52.7, 52.4, 51.3 | 1,053, 987, 968 |
| With this shape, stored heads, decrees and the budget for clients | 28.8, 22.6, 24.1 | 84.0, 63.1, 60.6 | 1,039, 1,011, 1,025 |

The p99 is a fifth worse in the middle run, and no change has been measured by itself. The suspects are the second intake, whose jobs are smaller, the stored heads, the record of the commit index beside each batch, and the budget's accounts.

## The member becomes a crate

By the end of 0.5.0 the cycle had grown again, and `Host` was named in 345 signatures. The test of imports guarded four small parts, and nothing guarded the rest.
So `member/`, with `link/`, `messages/` and the outbox below it, is now `keelway-member`. It cannot name `control`, `restore`, `edge` or `intake`.

| | Before | After |
|---|--:|--:|
| Files in the largest cycle | 90 | 58 in `member`, and 20 in `core` |
| Signatures that name a `Host` | 345 | 249 in `member`, and 103 in `core` |
| Signatures through which `control` or `restore` can be reached | 345 | 103 |
| Fields of `Host` | 24 | 24 in `member`, and 4 in `core` |
| Lines | 28,936 | 21,539 and 7,913 |

Both columns come from one script. It follows each `use` and each path from a crate's root, through re-exports, to the file that defines the item. The 56 above was counted in another way.
The member is still one large cycle around its `Host`. What has changed is that repair and recovery can no longer join it.

### A wrong guess

`member/` named `control` or `restore` on only 54 lines, so the cut looked shallow. But it also called methods that those parts had added to `Host`, and its leaders held structs that were filed under `control/repair/`.
The ties were of four kinds.

| Tie | Examples | What became of it |
|---|---|---|
| State that is the member's own, and was misfiled | Other nodes' reports, the load meter, handovers, owners' mandates and wishes, leaps | It moved into the crate, mostly as `steering/`. The reviews that act on it stayed |
| Reads | The roster, whether the node may sign, a vouch, what a decree has left | `View`, and the trait `Leftovers` |
| News | A replica has left, the roster has grown, a range is cleared | Five kinds of `Effect`, which the node carries out before any other part acts |
| Decisions in the middle of a call | A cold quorum's clearance, leaving a joint charter, a seat in a decreed range | The call ends there. A drive is now `advance`, `steer` and `serve`, and `receive` returns an `Admission` |

### The options for the last kind

Only the third was built. The others were dropped on paper.

| Option | Outcome |
|---|---|
| Call back through a trait, with `Host` generic over it | The member would still run the recovery's code in the middle of its own, and the boundary would be in name only |
| Ask by an effect, and read the answer from the view in a later drive | It is the cleanest, but it reorders messages, so no trace could show that the move had changed nothing |
| End the call, and let the node make the next | Chosen. The order of all work stays as it was |

Each of the member, the intake and recoveries has its own type of job. Their outputs share one queue, because their order is behaviour, so a job that is not the member's holds a place there.

The `Host` of `core` dereferences to the member's. That spared several hundred lines from changing, but about 100 must name `member` to borrow two fields at once.
The view shares the roster through an `Arc`, so a read that brings new entries copies the roster once. That is on no write's path, and has not been timed.

### How it was checked

Storm seeds 1 to 200 and restore seeds 1 to 200 ran on the builds before and after, with `--trace messages`, which prints every message and job. All 400 pairs of traces were the same.
Marks and rules keep their `core.` names, so that the traps and the tallies still apply.
