# One budget for all that a node holds for clients

## The problem

600 event streams that each read 100 kB a second took 2.4 to 3 GiB of a node, and needed no key. Each HTTP read ran a client that fetched 4 MiB ahead, kept it twice, and counted only once its socket had been still for 10 s.
That waiver was itself the cure for [dropping steady readers](bugs/steady-http-readers-dropped.md). The root of both was that the node could only count memory after it had taken it, and could only get it back by closing a connection.

Reading the code showed four more holders that nothing counted: live pages that wait in outboxes, each socket's own copy of a large live page, messages and bodies that have come in part, and the kernel's send buffers.

## Options

| Option | Why not |
|---|---|
| Reserve a page before each range is asked for | A page can be 2 MiB, so only about 200 ranges could be open on a node. Small reads across a slow link, or of a dead committee, would use that up |
| One queue for room, first come first served | An honest reader waits behind every slow one. With 600 ahead at 10 s each, that is longer than its time-out. Estimated, not built |
| Shrink each HTTP client's read-ahead by the number of readers | It does nothing for sockets, whose clients choose their own ranges, nor for entries of 1 MB |
| **Decide when the page comes, and shorten ranges while room is short** | Chosen |

## The design

- A page that finds no room is dropped and answered "busy". The session learns the size of its entries from it, and the next range is cut to what fits. Clients already take short pages. So a reader of small entries always goes on.
- Levels keep the uses apart: reading ahead, one page, a small share, work on pages. Whoever waits for room to make JSON holds only pages, which stop at a lower level, so the waiters cannot block each other.
- A JSON answer is gathered from several pages, which is holding while waiting. It therefore ends at the first shortage, and the caller follows `next`.
- JSON can be six times its page, so ten times the page is reserved for the moment of encoding, and the true size is charged after it.
- A live page is charged once, and its encoding is shared. Each reader's account notes that it keeps the page alive, so that the right ones are dropped.
- `TCP_NOTSENT_LOWAT` keeps the kernel to 64 KiB of unsent bytes. It also makes a socket's progress visible in small steps, so a stall is known after 5 s.

## Figures

Growth of the node's anonymous memory in MiB, from `catching-up-readers-fill-memory` with 600 readers. One run each, of a debug build on a host with a load of about 25.

| Readers | Growth | Dropped | An honest read of 20 MB |
|---|--:|--:|--:|
| Event streams | 534 | 0 | 1.6 s |
| The same, of 1 MB entries of zeros | 469 | 0 | 3.9 s |
| The same, of 1 MB entries, reading nothing | 363 | 268 | 3.5 s |
| 5,000 event streams at 20 kB/s, which counts as stalled | 731 | 511 | 4.1 s |
| JSON; JSON of zeros through a gateway | 533; 494 | 0 | 1.4 s; 12.3 s |
| Sockets; with 1 MB entries through a gateway | 302; 316 | 0 | 1.7 s; 4.6 s |
| Live streams of 1 MB entries; of zeros | 555; 679 | 0; 296 | 2.4 s; 11.1 s |
| Live sockets of 1 MB entries | 54 | 0 | 0.5 s |
| Sockets that send half of an 8 MB message | 456 | 567 | 2.4 s |
| Through the proxy; with 1 MB entries | 105; 150 | 0 | 0.5 s; 1.6 s |

An honest write took at most 0.2 s in each.

## Wrong guesses

- **That resident memory would follow the budget.** With 260 MiB charged, the node grew by 674 to 731. Up to 50 threads were encoding pages, and the allocator keeps freed memory for each. With four at a time it is 534. The rest is still the allocator's, so the documents state 768 MiB.
- **That a dropped client's bytes can be written off at once.** Shared pages are freed only when the connection's task runs, and each charge until then would drop another crowd. The budget now knows what is leaving.
- **That a dropped socket deserves its farewell.** The second that it waits kept the buffers of half-sent messages: 873 MiB against 456.

## What is left

- A crowd that reads entries of over 256 KiB just fast enough not to stall makes others [at its address](bugs/buffers-pass-budget.md) who read such entries wait.
- The proxy is a client, in which every read may hold a page. 600 callers of 1 MB entries took 1,293 MiB there, and of small ones 261. Each needs the proxy's token.
