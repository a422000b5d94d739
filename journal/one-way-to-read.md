# Followers share one copy of their gaps, and private pages are relayed

## The problem

In 0.4.0 a reader that missed a page asked for a range. Each range went to the leader, took a place in a batch, hurried the index, was read from a disk and crossed a link, once for each reader. So 50,000 readers that reconnect cost the committee most just when it has least room.
In `restless-crowd.toml`, 1,000 late readers of 10,000 entries ask the members for 2.2 GB, where one copy for each of 50 gateways is 110 MB. And a member sent a private namespace to each of its gateways itself.

## Filling a gap

| Option | Verdict |
|---|---|
| A cursor for each reader on the node, fed by credit | Not built. The client must keep its own logic for gaps anyway, since it trusts no node ([why](readers.md)) |
| Ranges share a fresh head, as a crowd's follows do | Not built. Clients of 0.4.0 would gain too, but it still takes batches, and each kept page must be tied to each new head |
| Answer any `Read` from memory if the connection also follows | Wrong. A new read on that connection would get an old head |
| A query of its own, `Fill`, which the follow's grant stands for | Built, and wrong: [it outlasted revocations and trims](bugs/fills-outlast-rights.md) |
| **`Fill`, which a member judges after hearing from a majority, with its entries from the gateway's memory** | Built |

Fills wait in lines, and each line has one query out. Those that want the same missing entries share one fetch. Those whose entries are in memory share a read of one entry, if they have the same token or none.
So a public crowd costs one query for each gateway and round trip. A private reader costs one for each fill, and a single entry on the link.

A page proves itself under any head, so the gateway joins pages with no hashing. To cut one it hashes it once and keeps all the nodes, or each request for one entry would cost a page's worth of hashes on the core's thread.

## Relaying private pages

[The old tree](relays.md) let any node join any relay, which a private namespace cannot allow. Giving relays lists of permitted children would have added messages to a protocol that already had three.
Now the member sends the list with each page, so a relay keeps nothing, and joining and leaving are gone. That costs 40 bytes for each leaf and page. Two levels are enough: 1,200 gateways on five members make 16 relays of 14 leaves each.

A relayed page can overtake the news that a reader is revoked. So that gateway's next page goes straight to it, with a new key, and the member seals each relayed page with that key. The news can also overtake relayed pages, and the gateway then reads them as arrears.

Two first attempts failed in the simulator:

- **A relay that was blamed changed places with a leaf.** A node that no gateway can reach then blames one good relay after another, and becomes a relay again. Now the member serves both itself, up to 16 of them.
- **A gateway relayed for any member,** so that its leaves would not miss a page as its last reader left. Then any member could make any node send copies. It now relays only for its own source.

## Measured

These figures are from before a member judged each fill. 200 late readers behind four gateways each read 5,000 private entries of 64 bytes, and then follow. Three pairs of runs took turns on a host at a load of 70. The new build had the `dev` profile and the old one `quick`, so only the bytes are exact.

| | Before | After |
|---|---|---|
| MiB between nodes | 138, 137, 137 | 4, 4, 4 |
| A reader's entries a second | 1,200, 2,300, 1,400 | 5,800, 5,100, 3,800 |
| A writer's p99 in ms | 663, 270, 780 | 178, 134, 350 |

The floor is one copy for each gateway, which is 3 to 4 MiB. The gain from encoding a live page once was not measured apart, and relays were measured only by their copies in the simulator.

A fifth of `restless-crowd.toml` left readers 12 to 23 s behind on that host, with either build. On a calmer host the old build had a p99 of 110 ms, and its profile was flat: the readers took 51% of the processor time and the nodes' socket threads 42%.
At [about 33 µs for both ends of a delivery](relays.md#50000-readers-on-one-host), one price for 50,000 readers takes 50 ms of 32 cores, and fills do not change that.

## Not built

A live page is encoded once for all of a node's clients, but is still [packed](packing-writes.md) for each link. Packing it once would lose the table of keys that each link keeps, and make a bid of 64 bytes 171 on the wire in place of 141. Bytes are what links between machines run out of first, so that needs a measurement there.
