# Starting at the right place, and watching a price

## The problem

A phone that showed a price had to follow every entry, or the app had to keep a second, slower namespace for it. `--from last` could be a grant, and nothing could start at a time.
The target was a price that changes 20 times a second, watched twice a second, in under 5 MB an hour. That is 694 bytes for an update, with its proof.

## Who picks the newest entry

| Option | Verdict |
|---|---|
| The client follows, and drops the rest | Saves no byte |
| The client reads `last` twice a second | Each read takes a place in a batch. 200,000 phones would be ten times the auction's own load, and an idle namespace would flush for ever |
| The gateway pushes on a timer | A timer for each watcher. The client needs one too, since it trusts no node, and the two drift until an entry is a whole period old. A slow consumer gets a queue of stale prices |
| **The client asks its gateway when it wants one** | Built. It costs 17 bytes and a packet. The gateway has no timer, and a watcher that is not asking costs a page nothing |

To its member such a follow is an ordinary one, so grants, revocations and tokens need no new rule. The client names the last entry that it has passed, and the gateway sends the stream's last entry once that is later. If that is no data, the client searches back from it.

| Where the gateway gets that entry | Trouble | Verdict |
|---|---|---|
| It keeps each namespace's last page with data | The first build. That page was charged to nobody and kept for any time, so a later question got an entry that had been trimmed or had aged out | Dropped |
| It cuts it from the recent pages, which fills share | They are gone after 10 to 20 s. A slower watcher's follow is then declined as busy, and granted again | Built. Those pages are already charged, expire, and belong to one era |

The first build also gave its entries outside the reader, with a cursor that had no root or lineage, so a recovery could not tell a watcher that its price was lost. Now a search only moves the reader's position, and the entry leaves by the same path as any other.

A node can still give an older entry than it has. The client's audit finds one that it keeps back altogether, as for any follow.
The skipped entries are not hashed, so unlike a full follow this one would not notice a whole committee that signs two histories.

## The bytes

`workloads/watch.py` counts both directions of each watcher's socket. The committee has five members, the log has 72,000 entries, and a price has 17 bytes and comes from an ordered writer.

| | Bytes an update | MB an hour | With TCP and IP headers |
|---|---|---|---|
| Every entry | 907 | 65.5 | 73.0 |
| The latest, as a plain page | 1,009 | 7.5 | 8.7 |
| The latest as server-sent events, with no proof | 189 | 1.4 | 2.2 |
| The latest, shortened, in the first build | 656 | 4.7 | 5.9 |

**So a proved update misses the target.** The shortened form left out the namespace's ID twice and both roots (128 bytes), an unchanged policy hash (31), and the tree's hashes that the last answer had. It needed a second kind of page in every client, with state on both sides, and counting the headers it missed the target too: four signatures, the writer's key and about three hashes are 384 bytes that nothing can remove.
It was left out, and is in commit `786e8e4e`. A plain page already takes nine tenths off.

## Finding a start

The client searches with ordinary reads: backward in growing strides for the last data, and by halves for a time. Every probe is proved, so no node can mislead it, and members need no index by time.
The price is a round trip for each halving, which is 23 for 9 million entries. A node's hint would make it two, if that ever matters.

A time is a filter as well as a start: a follow from a later time begins at once, and passes over what is stamped earlier. The first build waited for the time before it began, and could start a minute late. A cursor from before that time resumes too early, unless the read names the time again, as a repeated command line or URL does.

## One stream of many namespaces

A browser tells only the last event's ID, so each ID lists every place. That is why a stream has at most 100 namespaces. An ID on only the last event of a page would be shorter, but a connection that broke in mid-page would repeat entries.
Only an outage is tried again, since the first build tried `diverged` for ever. The stream ends once none of its namespaces runs, so that a browser on a retired node can turn to another.

## Limits

The simulator's random users do not watch or search. Four scripts do, and the conformance suite does on real processes.
