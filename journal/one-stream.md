# A gateway has one ordered stream

> Since 0.7.0 a member [keeps no tail](mechanisms-on-trial.md) of the batches that it has not published.

## The problem

On 15 machines, with a spike to 80,000 bids a second and 77 nodes killed in it, readers trailed writers by 2.6 to 3.4 times and took up to ten seconds to catch up. Pages waited little at their members.

Every hitch on a page's way ended at the reader, as a gap: a pulse that passed a slow relay, a change in the tree, a backlog that took over 750 ms, or a backlog's first page, whose head named entries that were still to come.
The reader then asked for a fill, which needs a round to a majority, the index and the disk. Meanwhile it keeps 6 MiB of later pages, which is under half a second of the spike, and then drops them. So any gap that outlasted that made the next one. This is from reading the code. On the machines, late readers gained at only 1.6 times the live rate.

## Options

| Option | Verdict |
|---|---|
| Fills with no round to a majority | Wrong. The promises cover [whatever is asked for after a revocation or a trim](bugs/fills-outlast-rights.md). So the cure is to have readers not ask |
| A cursor for each gateway at its member, which sends only in order | Not built. Relays break the order anyway, so the gateway must restore it, and then the member needs no state |
| Keep the old member until the new one's first page | Not built. Each follow would stand granted at two members. From memory, a move should cost about one write's wait |
| A new query that follows from a cursor | Not built. A client does not know whether its node can decode one |
| **The gateway keeps the cursor, and asks its member for gaps under its standing subscription** | Built |

## The design

- **Order replaces the changing keys.** The page after a grant or a revocation comes straight from the member, behind that news. A gateway hands pages on only in order, so no relayed page can pass it. Keys, pages that came early, grants that relays overtook, and the member's queue behind a backlog are gone.
- **A seal covers the page's bytes.** A leaf hashes a page once, where it opened every entry and checked three signatures on the core's thread. It no longer waits for charters. That gain was not timed.
- **A member sends gaps from memory:** the pages that it has published, and a busy committee's last two seconds of batches, whoever follows. The second are needed just after a move or an election, when nothing was published there. They have no certificates, so one page of up to 4 MiB runs to the grant's head.
- **A returning reader names its cursor** in a fill of no entries, beside its follow. An older node answers that with a head, and the reader goes on as before.
- **A live page tells a client only of its own entries,** so that a page from disk under a late head starts no fill.

## Measured

On 15 machines at full size, the ordered stream ran together with steering and other changes, so these are not its own gain. They are p99s in ms, before readers named their cursors and members kept batches.

| | Writers | Readers |
|---|---|---|
| `053f243b`, on other machines | 578, 1,090, 2,553 | 1,526, 3,720, 6,873 |
| Steering alone | 147, 763 | 228, 1,134 |
| With the stream, and later speed work | 145, 99, 99 | 211, 183, 247 |

What was left was a reader whose own gateway died, at 450 to 590 ms, and each move between members, at 300. Both read the disk, which led to the cursor and the kept batches.
With those and other changes, readers had 107, 147 and 332 where writers had 97, 112 and 247. A killed gateway cost its reader 190. The longest waits of writers and readers were 267 and 301 when the leader was killed, and 719 and 794 when it froze.

In the simulator, 15 readers of 6 MB/s had every node paused at random for 30 to 300 ms at a time. No reader had to fill a gap. These are p99s in ms, for four seeds.

| Paused for | Writers | Readers |
|---|---|---|
| 2% of the time | 203, 304, 217, 209 | 224, 306, 229, 238 |
| 10% | 289, 321, 348, 380 | 304, 368, 350, 381 |
| 25% | 400, 427, 477, 435 | 408, 446, 516, 462 |

With 2%, relayed pages had a p99 of 190 to 205 and direct ones 103 to 162. So heavy pages now go straight to five gateways, where seven in one site had two relays. That change was not measured alone. It has a price: in the simulator, where a member's link carries six of its twelve readers, the longest wait is 11 ms with three copies and 357 with five. Why five do not fit was not traced.

## Wrong guesses

- **The latest head is not the latest page.** A full link keeps a namespace's largest page. That went by heads, so a resent page from disk displaced the real last one, and a reader waited for its audit. One restore in 1,000 showed it. Pages now count for their own entries.
- **A pulse cannot vouch for a skip** if it passes the waiting pages, since the news of a revocation may be among them. Pulses now wait in line.
- **A member's batches do not show that its link is wide.** Starting the readers' window at 300 ms of them, to spare a new member its slow start, failed seven scripts in which a link turns thin.

## What is left

- Arrears stay, for a reader that is revoked while its gateway has no subscription. So do fills, for a reader that is slow itself, starts far back, or runs an older client.
- A log whose entries age out gives a returning reader nothing with its grant.
- A move between members cost readers 200 to 300 ms on those machines, where writers saw 130. A busy gateway now moves to [a deputy](deputies.md) whose link is open, which in the simulator costs one write's wait.
- A frozen relay still holds its leaves for up to 300 ms, unless a deputy covers them.
- A member that does not answer for a gap holds its gateway's readers for 2 s, where it was 1, and for up to 6 s if its pages are late too.
- Stolen processor time can still pass for a thin link, on a member that sends [under 24 MB/s](pacing-readers.md#wide-links-that-stall).
