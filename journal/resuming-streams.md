# A stream goes on from its cursor

> The gateway now [keeps the order itself](one-stream.md), and nothing waits behind a backlog at the member.

## The problem

A change of leader drops every subscription, and a gateway that changes member starts a new one at the present head. Each reader then found a gap and asked for a [fill](one-way-to-read.md), which needs a round to a majority and a read from disk. Nothing after the gap could be delivered meanwhile, so every failover cost readers that much more than writers.

## Options

| Option | Verdict |
|---|---|
| Subscriptions outlast a change of leader | Not built. The feed advances on batches that are checked and may yet be cut, so it would have to undo grants and revocations. The new leader must also be told who follows what. And it does nothing for the gateways of the member that failed |
| The gateway reads the gap itself | Not built. It is the fill again, one hop nearer |
| The member sends the gap from Raft's log, in memory | Not built. A page needs the tree before it, and one that ends before the head needs hashes of the rest. The store has both |
| **The gateway names its cursor, and the member sends the gap from its store under the new grant** | Built |

The follow that is asked again travels with the writes that are sent again, so its grant costs no round trip of its own. That grant is also the fresh judgement, so no rule on rights is new. A backlog obeys the floor and the greatest age, and reaches back a minute at most, as arrears do.

## Two things that had to wait

- **All else in the stream waits behind the backlog,** at the member. That keeps a revocation behind the entries that its reader is owed. It waits 750 ms at most, which is less than a witness allows a silent source.
- **The new grant's head waits at the gateway.** A client that saw it would ask for the entries that are already coming. If the stream stands still for a second it gets the head anyway, so a member cannot hide entries by ignoring a cursor.

A backlog is a burst, and a client's connection dropped live pages as soon as 4 MiB waited. It may now be 16 MiB behind for a second. That has a unit test, and its gain was not measured apart.

## Measured

The simulator's auction has five members in three sites that are 20 ms apart, and six readers of 2 MB/s. These are the longest waits in ms, for one seed.

| Fault | Writers | Readers, with fills | Readers, resumed |
|---|--:|--:|--:|
| The leader is killed | 114 to 116 | 178 | 131 |
| The leader freezes | 424 | 499 | 432 |
| A follower with readers is killed | 84 to 85 | 147 | 108 |
| It freezes | 423 | 490 | 428 |

## What is left

This is half of one stream for all readers. A client still cannot name its cursor, so late readers use fills, and a reader that is revoked during a failover still gets arrears.
Gateways that lack the same entries share the reads, but each gets its own copy from the member.
