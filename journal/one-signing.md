# A predecessor names one signing

## The problem

An ordered write named the ID before it, and the committee asked only whether that ID was saved. A name can be saved by an earlier run, or by another process with the same key, and then it proves nothing about the writes before it.
TypeScript's writer, the only one that takes names, had each name certified as unused before it sent the next write. [Another client could still save the name a moment later](bugs/two-writers-cross-names.md), and [a copy of the bytes](bugs/copied-write-passes-earlier.md) escaped the client's care altogether.
Those files have the cures that were tried in the client alone.

## Options

| Option | Why, or why not |
|---|---|
| Name the predecessor's digest | It needs no new field in the predecessor. But the digest covers the predecessor's own link. After a repeated name, each later write would be signed again in turn, at one round trip each |
| Let a duplicate count as "passed" if its own predecessor is saved | The bytes would then always suffice. But a duplicate leaves no entry, so a restart would forget it, and no audit could check it |
| List every open write | 4,096 open writes would put 64 KiB in each |
| Keep the nonce beside the ID's number and content in the index | It changes every row, and needs a migration of all stored IDs |
| A third kind of `WriteId` | It would not cover a printed automatic ID that is given to a writer again |
| **A nonce in the write, which the next one names, filed as a second row** | Chosen |

The field `after: WriteId?` became `Order`, whose variants 0 and 1 have the same bytes, so old entries and their digests are unchanged. Only a write that has a given ID, or follows one, uses variant 2.
An ordinary write costs one more branch when it is appended, and nothing in the index. It is no larger in memory either, since the new variant is boxed.

## Spares

If a name turns out to be a repeat, that signing never lands, and so the bytes behind it never can. The writer then waits until all earlier writes are saved, and sends a spare: the same write and nonce with no predecessor.
It has the same ID, so at most one lands, and the same nonce, so the writes behind it keep their bytes. A spare is signed only when it is needed, and is in an outcome only once it is safe anywhere.

A later run may lack the key, so the outbox holds spares too. That run cannot tell a write that was saved and dropped from one that was never stored. So a spare is added only after all earlier writes are stored, which takes a second write to the store.
The first design missed two other holes: a damaged value, and a tab that reads the outbox while another still fills it. In both cases the spares are now ignored.

## What it costs

- The question for each name is gone, with its signature and its round trip. The table has the rates.
- A named write of a writer has two rows in the index, and its ticket is charged for one.
- A copy of the bytes behind a repeated name can never land. The program writes it again under its name.
- A source that had lost only the second row of a trimmed entry would not be noticed by the tally of a catch-up.

Writes a second from one writer in Node, against three debug nodes on a host with a load of about 60. Each range is of three or four runs, so only large differences mean anything.

| Writes | Client of 0.4.0 | Now |
|---|--:|--:|
| 8,000 with automatic IDs | 1,968 to 3,020 | 2,384 to 2,884 |
| 4,000 new names | 1,131 to 1,325 | 2,487 to 3,173 |
| 4,000 names, the first half saved before | 1,434 to 1,576 | 2,238 to 3,469 |
| 400 names, every other one saved before | 111 to 124 | 103 to 131 |
| 1,000 new names, with `folderStore` | 227 to 296 | 267 to 285 |

With a folder, the last spares were still being stored 300 ms after the outcomes in about half the runs. A program that exits then is told of those writes again in its next run.
