# A follower's gaps cost no batch, and private pages are relayed

## The problem

In 0.4.0 a reader that missed a page asked for a range. Each range went to the leader, took a place in a batch, hurried the index, was read from a disk and crossed a link, once for each reader. So 50,000 readers that reconnect cost the committee most just when it has least room.
In `restless-crowd.toml`, 1,000 late readers of 10,000 entries ask the members for 2.2 GB, where one copy for each of 50 gateways is 110 MB. And a member sent a private namespace to each of its gateways itself.

## Filling a gap

| Option | Verdict |
|---|---|
| A cursor for each reader on the node, fed by credit | Not built. The client must keep its own logic for gaps anyway, since it trusts no node ([why](readers.md)) |
| Ranges share a fresh head, as a crowd's follows do | Not built. Clients of 0.4.0 would gain too, but it still takes batches, and each kept page must be tied to each new head |
| Answer any `Read` from memory if the connection also follows | Wrong. A new read on that connection would get an old head |
| **A query of its own, `Fill`, which the follow's grant stands for** | Built |

A granted follow may have any entry up to its grant, and any that has since come in order with the news of revocations. The gateway holds no policy, so the member states the floor and the retention's age with each grant and page. Whatever is within 10 s of an expiry goes to the leader as before, which alone knows the agreed time.
So a fill knows of a trim only as soon as a live page would. A retention's floor comes with no page, and the pages' lifetime of at most 20 s bounds that delay.

A page proves itself under any head, so the gateway joins pages with no hashing. To cut one it hashes it once and keeps all the nodes, or each request for one entry would cost a page's worth of hashes on the core's thread.

## Relaying private pages

[The old tree](relays.md) let any node join any relay, which a private namespace cannot allow. Giving relays lists of permitted children would have added messages to a protocol that already had three.
Now the member sends the list with each page, so a relay keeps nothing, and joining and leaving are gone. That costs 40 bytes for each leaf and page. Two levels are enough: 1,200 gateways on five members make 16 relays of 14 leaves each.

A relayed page can overtake the news that a reader is revoked. So that gateway's next page goes straight to it, and relayed pages must name it. The news can also overtake relayed pages, and the gateway then reads them as arrears.

Two first attempts failed in the simulator:

- **A relay that was blamed changed places with a leaf.** A node that no gateway can reach then blames one good relay after another, and becomes a relay again. Now the member serves both itself, up to 16 of them.
- **A gateway relayed for any member,** so that its leaves would not miss a page as its last reader left. Then any member could make any node send copies. It now relays only for its own source.

## Measured

200 late readers behind four gateways each read 5,000 private entries of 64 bytes, and then follow. Three pairs of runs took turns on a host at a load of 70. The new build had the `dev` profile and the old one `quick`, so only the bytes are exact.

| | Before | After |
|---|---|---|
| MiB between nodes | 138, 137, 137 | 4, 4, 4 |
| A reader's entries a second | 1,200, 2,300, 1,400 | 5,800, 5,100, 3,800 |
| A writer's p99 in ms | 663, 270, 780 | 178, 134, 350 |

The floor is one copy for each gateway, which is 3 to 4 MiB. The gain from encoding a live page once was not measured apart, and relays were measured only by their copies in the simulator.

A fifth of `restless-crowd.toml` left readers 12 to 23 s behind on that host, with either build. On a calmer host the old build had a p99 of 110 ms, and its profile was flat: the readers took 51% of the processor time and the nodes' socket threads 42%.
At [about 33 µs for both ends of a delivery](relays.md#50000-readers-on-one-host), one price for 50,000 readers takes 50 ms of 32 cores, and fills do not change that.

## Not built

Recent pages have a limit of their own, beside [the budget for clients](readers-memory.md). New connections are not paced.

A live page is encoded once for all of a node's clients, but is still [packed](packing-writes.md) for each link. Packing it once would lose the table of keys that each link keeps, and make a bid of 64 bytes 171 on the wire in place of 141. Bytes are what links between machines run out of first, so that needs a measurement there.
