# A number's era is what the caller passes

## The problem

A recovery gives numbers again. So a trim, a deletion, a fall of grants and an expected number are signed for an era, and the leader holds one back if it would reach another era's entries. That check is exact. The client chose the era, and a dozen bugs lay in its choice. The last two dropped unread writes: a new client took [a stored number at the log's end](bugs/stored-number-trims-new-era.md) for the present era's, and so did one that had first read from that number.

## What was tried before

| The client's rule | What it let through |
|---|---|
| The era in which it last saw the namespace | A [retry](bugs/retried-trim-drops-new-era.md), once the refusal had taught it the new era |
| The same, and a repeat keeps its era | A [new home or proxy](bugs/restarted-proxy-trims-new-era.md) |
| The era in which it gave that very number, in up to 256 runs | Its [own writes](bugs/own-writes-renew-old-trim.md), or an [open follow](bugs/open-follow-renews-old-trim.md), gave the number again |
| The same, with six ways of having seen a number | The two cases above |

No such rule can work. A new client that is handed 12 makes the same call whether 12 was stored last week or was printed a second ago. Only the caller knows.

## The decision

A number's era is what the caller passes, and otherwise 0. Era 0 is safe, since it reaches no entry that a later era wrote, and it is right in every namespace that was never recovered. Writes that name no number need no era.

So that the caller need not keep two values, every such call takes a `Point`: a number, `11@1`, a cursor, a receipt or a head. The command line prints `11@1`, and JSON has `era` beside `seq`.

| Question | Choice | Why |
|---|---|---|
| Does a trim to a receipt drop that entry? | No. A trim to a cursor or a head drops its last entry | A receipt is an entry, such as a snapshot that must stay. The other two are the place after an entry |
| Does `--below 12 --expect-seq 15@1` put 12 in era 1? | No, it is an error | That would be a guess again, and 12 may be the stored number |
| Is an entry printed with the era that wrote it, or that in which it was read? | That which wrote it, where the reader knows that | Either names the same entry. The other was built first, and then an entry that outlasted a recovery no longer printed as before, which the test of 0.4.0's restored data caught |
| What about a takeover? | With no number it is still signed for the present era | It names no entry, and its signers may have no right to read |
| What about a read from a plain number? | It still reads the present log | It drops nothing. `--from 11@1` checks the history before it |

## What it costs

In a recovered namespace, a program that passes plain numbers of the new era is told `other_era` until it passes the era too. That holds for a namespace that was created after the recovery as well, whose entry 1 cannot be told from a lost one's. A deletion there always needs an era.

It removed the record of shown numbers in Rust and TypeScript, the memory of each call's era, and the home's folder `networks/ID.eras`, with its write for each page that was read. A new client no longer asks for an era or a head before its first number.

## What a tester found in the first version

- In Rust, `Draft::trim(.., 11)?.expect(&head)?` gave the plain 11 the head's era. It is now an error, as it was in the other clients.
- A mistyped era, as in `--from 2@2`, waited out its time and left each node as one that a decree had replaced. That is right for a saved cursor. A typed number or a seek is now first held against the namespace's era (`mistyped-era-stalls-reads`).
- `ns policy` printed plain numbers, and `may-write --at` and `app list --from` took no era.

## Scripts and tests that changed

Each demanded that a plain number of era 1 be taken, which is the behaviour that was removed. Each now passes the era that it was given, and keeps its checks of losses and bans.

| Script or test | Change |
|---|---|
| `app-ban-fails-in-later-era`, `old-trim-drops-new-era`, `pipe-that-trims-sticks-after-recovery`, `seek-fails-after-any-recovery` | The number of the new era is given as `N@ERA` |
| `app-cursor-skips-trim-after-recovery`, `lost-mark-hides-trimmed-listing`, `lost-tail-bars-join-of-copies`, `recovered-catalog-hides-later-trim`, `recovered-lot-shuts-out-old-clients`, `repeated-apply-leaves-half-a-seed`, `resume-stops-at-lost-fall`, `trim-hides-lost-entries` | One step of the set-up passes its era |
| `given-number-is-other-era` | It passes the printed era, or the reader's cursor |
| Five tests of what a client had seen, in `crates/protocol/tests/client/eras.rs` | `nothing_that_a_client_has_seen_gives_a_number_its_era` takes their place. It holds back all four kinds of write after eight kinds of sight, the read from the floor among them |
| `conformance/test_eras.py`, `test_proxy.py` | Three plain numbers that were taken are now held back, and are taken with their era. Two steps of a set-up pass theirs |
| `conformance/test_starts.py` | Its trims pass their era. A seek to a plain number that the recovery lost is now refused, and is taken with its era |
| The simulator's owners, and two traps in `freezing.rs` | They pass the era of the log that they took their number from |
