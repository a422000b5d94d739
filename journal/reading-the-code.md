# Reading the code against its promises

The simulator and the outside check drive the nodes through real clients. A real client never uses a tag for two questions, hides a page that follows a gap, and
reads what it is sent. So the code was also read through afresh, asking what a bare socket could do. Both checks had passed before these were found.

## What was wrong

Each of the first eight has a test that was seen to fail without its fix. Those with a rule are in `crates/sim/tests/traps`, and the others in `crates/devnet`.

| Fault | Fix | Rule |
|---|---|---|
| **A stranger could get a private namespace's live pages.** It asked for any head, then sent a follow under the same tag. The gateway took the first answer for the grant, until the leader's refusal came. It needed a true reader on the same node. | Follows go to the leader under the gateway's own tags | `core.follows_have_own_tags` |
| **A follow outlived its token,** for as long as the leader stayed | A private page that is stamped after the expiry makes the gateway ask again. A client with the key renews | `core.follows_end_with_tokens` |
| **A revoked reader got the next page** if the revocation's batch lost its signatures. The notice to its gateway waited for the end of the poll, and the page did not | The notice goes first | `core.expelled_before_next_page` |
| A stranger could slow any writer to 10 writes a second on one node, by replaying its write under the tag of a refused one | An answer under a reused tag counts against the connection, and bars no key | `core.reused_tags_bar_no_key` |
| A write counted as its payload and 512 bytes, however many signatures it had | A write with several signers counts whole | `core.signatures_take_room` |
| Each birth's record holds the parent's whole chain. 128 births after 80 moves made a message of over 8 MiB, which no link carries | A batch takes 1 MiB of such changes. The simulator now fails on any message between nodes that is over the limit | `core.ops_are_bounded` |
| `tokio-websockets` queues a pong for each ping, without limit. A node took all of 128 MiB of pings from a client that never read | A connection is not read while its pong is unsent | |
| **Readers could break a link between nodes.** 256 reads of 1 MiB through a follower overflowed the leader's queue, and the gateway then asked for all of them again: 8 lost links in 3 s, on loopback | Past 24 MiB, "busy" goes in place of a page | |
| After the client moved to `tokio-websockets`, an overlong accept header made it panic, and an answer with over 25 headers was refused. A mock server showed both | The client makes the HTTP exchange itself, and reads at most 64 KiB | |
| With the pool of checkers capped, each could keep taking the next job of its own turn while a batch's check waited in the queue. This was read, not seen in a run | A checker keeps a job only if none waits | |
| New keys, profiles, cursors and cards were not durable: the folder was never synced. No test can show this without a power cut | Sync the folder | |
| A folder that was itself new, such as the home's `keys`, was not synced into its parent | Each new folder's name is synced | |
| `tokio-websockets` hands pings to its caller. `network_of` took one that came before the greeting, as from a proxy, for a wrong greeting | It reads on | |

Checking that a grant's page names the follow's namespace would have been shorter, but leaves the gap open to a reader who was revoked between its two queries.
Giving every request a new tag would have closed the first and fourth at once, and costs a look-up for each write. It was not built.

## What was read and found right

| Leaned on | What was checked |
|---|---|
| `fdatasync`, `fallocate` | A segment is synced, renamed and then its folder synced. Recovery writes the last flush again. A removal is not synced, and a segment that returns is removed again |
| `fjall` 3.1 | An empty batch returns before it syncs, but every step writes its state row. A journal is synced before it is rotated, so one synced batch covers all before it |
| rustls | The verifiers take any key, but check the handshake's signature with it. The caller compares that key with the one dialled or the roster. Resumption is off |
| `tokio-websockets` 0.13 | The size limit holds for each frame, before its payload is read, and for the sum of a message's fragments. A ping between fragments leaves the message whole. `poll_close` waits for the peer without end, so the node bounds it. Nothing is sent until a flush, and both ends flush |
| Event streams | Each `data` line is JSON, which holds no raw line break |
| WebCrypto | It is stricter than ZIP-215, so only its rejections go to the library |

## Two tests that had been changed

- **One app's share.** Its backlog is now built with one batch in flight. The bid overtakes 79 of 100 writes, against the 50 demanded, and none without its rule.
- **A namespace that crowds its neighbours.** With a delay of 0, nearly every batch is late, so the test on real processes shows the carve-out and the move but no longer the threshold.
  A script now holds that: 30 ms of delay carves nothing, and 70 ms does.

## What is left

These come from reading, and none was run.

- Crowding is measured where batches are certified. A namespace with a committee of its own is not moved if its neighbours are all led from other nodes.
