# The shape of `core`

## The problem

In 0.4.0, 56 of the crate's files formed one cycle of imports, and every part reached the others through the 37 fields of `Host`. Working structs were also the formats of messages and records.
So no part could be given a thread of its own, or be rebuilt alone.

## The options

| Option | Outcome |
|---|---|
| A crate for each part, so that the compiler keeps them apart | It needs the cycle gone first, which is a rewrite of the member |
| Move the files, take out the parts that can stand alone, and test the imports | Chosen. Other work could go on beside it, since git follows the renames |

`messages/`, `intake/` and `edge/` now stand alone, and `tests/shape.rs` fails on an import that would join them again. `messages/pinned.rs` holds each stored kind to the bytes that 0.4.0 wrote.
The rest of the member still shares `Host`, whose fields are grouped by part.

The edge and the member each have an intake, where they shared one. Each may fill all the workers and has its own room, so a node that is both can hold twice as many unchecked requests.

## What the release costs so far

This is `keelway bench workloads/auction.toml --seconds 10` on 32 cores without IFMA, in three runs that alternate with 0.4.0. No run broke a promise.

| | Reader's median, ms | Reader's p99, ms | Processor time of the whole run, s |
|---|---|---|---|
| 0.4.0 | 24.0, 22.3, 22.5 | 52.7, 52.4, 51.3 | 1,053, 987, 968 |
| With this shape, stored heads, decrees and the budget for clients | 28.8, 22.6, 24.1 | 84.0, 63.1, 60.6 | 1,039, 1,011, 1,025 |

The p99 is a fifth worse in the middle run, and no change has been measured by itself. The suspects are the second intake, whose jobs are smaller, the stored heads, the record of the commit index beside each batch, and the budget's accounts.
