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
| **The client asks its gateway when it wants one** | Built. It costs 9 bytes and a packet. The gateway has no timer, and a watcher that is not asking costs a page nothing |

To its member such a follow is an ordinary one, so grants, revocations and tokens need no new rule. The gateway cuts each page's last data entry at most once, and only if somebody asks.
It knows only the pages since the grant, and a link may skip some. So after a grant, or word of a gap, the client searches for the entry itself.

A node can still give an older entry than it has. The client's audit finds one that it keeps back altogether, as for any follow.
The skipped entries are not hashed, so unlike a full follow this one would not notice a whole committee that signs two histories.

## The bytes

`workloads/watch.py` counts both directions of each watcher's socket. The committee has five members, the log has 72,000 entries, and a price has 17 bytes and comes from an ordered writer.

| | Bytes an update | MB an hour | With TCP and IP headers |
|---|---|---|---|
| Every entry | 894 | 64.4 | 71.7 |
| The latest as a plain page (worked out from the row above) | 894 | 6.4 | |
| The latest, shortened | 656 | 4.73 | 5.86 |
| The latest as server-sent events, with no proof | 189 | 1.36 | 2.11 |

Shortening leaves out the namespace's ID twice and both roots (128 bytes), an unchanged policy hash (31), and the tree's hashes that the last answer had.
Four signatures, the writer's key and about three hashes are 384 bytes that nothing can remove, and three packets' headers are 156. So counting the headers, or TLS's 44 bytes, a proved update misses the target.
Short integers and the committee's fields sent once would save about 90 more, which is not enough for that, and was not built.

## Finding a start

The client searches with ordinary reads: backward in growing strides for the last data, and by halves for a time. Every probe is proved, so no node can mislead it, and members need no index by time.
The price is a round trip for each halving, which is 23 for 9 million entries. A node's hint would make it two, if that ever matters.

A follow from a later time does not start until then. Starting at once and dropping early entries would have given out a cursor that resumes too early.

## One stream of many namespaces

A browser tells only the last event's ID, so each ID lists every place. That is why a stream has at most 100 namespaces. An ID on only the last event of a page would be shorter, but a connection that broke in mid-page would repeat entries.

## What the storms found

Four of the first 500 seeds stalled a follow that had waited for its time: it was asked for again under a new tag, which its reader was not told.
