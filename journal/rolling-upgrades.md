# Upgrading one node at a time

## The problem

Every release up to 0.6.0 needed all operators to stop at once, and none could be taken back. That does not work for 70 companies.
A link had one exact protocol, and logs had a version that each node could hold back in its settings. That served one kind of entry, the pin, and a leader asked its members before each pin.
The asking bred three bugs ([one](bugs/held-version-is-missed.md), [two](bugs/new-leader-moves-unpinned.md), [three](bugs/repeated-move-never-begins.md)).

The next release can be written to suit this one, but this one cannot be changed once it is out. So the question was what the older of two releases must already do.

## The design

One number, the version, covers the messages between nodes, the entries of committees' logs, the roster's records and a node's own records. It continues the numbers of the protocol between nodes, and 0.6.0 speaks version 10 and, with [atomic batches](batches.md) and [withdrawals](withdrawals.md), 11 and 12.

| What has a version | It rises | A release that is too old for it |
|---|---|---|
| A link | At each handshake, to the highest that both ends speak. Each version is one ALPN name, so it costs no round trip | Fails the handshake, and logs why |
| The roster | By the stewards' entry | Stops before it stores its copy of the roster, and says why |
| A data folder | When the node reads that entry, or before it stores a later kind of record or row | Refuses to open it, and says that the data is sound |

Each kind of log entry, roster record, journal record and row names its version in a `since` with no wildcard, so a new kind does not compile without one.
A leader drops an entry that is past the network's version, and the roster's fold skips such a record. The store marks its folder by itself. If a feature fails to wait, the simulator sees a node that cannot go back although the stewards have sent nothing.

## Options

An earlier attempt, `786e8e4e`, gave each committee a version too. The roster had two numbers, `allowed` and `required`, and a leader put a raise in its log once all its members had reported their folders raised.

| Question | Option | Verdict |
|---|---|---|
| What rises? | Each committee, as in that attempt | A slow operator holds back only its own committees. But any node is any namespace's gateway, so every feature that a client sees needed `required` all the same, and no code checked it. It took eight safety rules, a version in every ledger and birth, and a question to every newcomer. A decreed committee fell back to the first version |
| | **Only the network** | Two rules. A committee has no version to lose |
| What if an operator never upgrades? | Everybody waits | One dead node would hold back all |
| | **`--leave-behind`** | The command checks that every committee keeps its quorum. The nodes stop, and are replaced like any dead member |
| What does a follower go by? | Its own copy of the roster | The roster's committee would deadlock: a read of the roster needs a batch, which would wait behind the one that the follower cannot yet judge |
| | **What its release speaks** | A faulty leader can then make a follower's folder rise early. That costs the way back, and no data |
| Where does a new network's version stand? | In a second entry of the roster | Features would be off until the stewards had signed it, and tools that open a network would each need the step |
| | In a new field of the founding | Released clients could not decode it |
| | **In the roster's name, `roster v10`** | The network's ID covers it. Founders must use one release to get the same ID |
| How do messages change? | Tagged fields | A rewrite of every message, and an old node would silently skip fields that may matter. It is still open to a later version, whose links can use any encoding |
| | **Borsh, converted at the link by the newer release** | The older release needs nothing but the handshake |
| What stands in for the other release in tests? | A cargo feature that adds a made-up version, as in that attempt | It put wrong algorithms in five files of the product, and a build of the whole workspace turned it on |
| | **The same code, held to another number** | In the simulator it is version 9 or 10, so the features of the next are the real thing that must wait. On real nodes it is version 12, in the test's own executable |

The roster's version needs no row. Entries that raise it are kept with those that bear on admissions, and are replayed at a start.

Releases before 0.6.0 do neither. One that is started with `join` after the raise reads the roster as a client, skips what it does not know, and stores that copy. So a node at the first version that hears of a later one reads the roster again from entry 1, once.
A trial also showed such a release calling a raised folder damaged, and advising `--new-disk`. The store's own format is therefore 6, which it refuses in plain words.

Deleting the pin's questions removed seven rules and two fields from the leader. Three traps that held a member at version 1 went with them, and four others now run with no rule to leave out.

## Recoveries

A recovered roster may lack the raise. Features would then go off while their data stands, and an older release could join again. A raise is therefore a **lasting** record, which every node keeps and a plan repeats.

| Where a plan could look | Verdict |
|---|---|
| The other copies of the roster, as for revocations | Not enough. If all the roster's members are lost, every copy is old, while a thousand other nodes know |
| Each node's data version | One node's word could raise the network |
| **The signed entry, from those copies, from any backup's notes and from every node that answers** | It costs one more round of calls |

A plan is refused if the roster is past the version of the release that makes it, since that could not tell which records must last.

## Clients

A client of 0.4.0 that met a later kind of entry [took the node for a liar](bugs/old-client-is-not-told-to-upgrade.md), since a node could not tell it from a newer one. Clients now name their version, and know the answer `Outdated`, which ends one request and keeps the connection.

The earlier attempt put the version in the socket's URL, and took a client that named none for 0.4.0. That would have cut off every client of 0.5.0 at its first setting or era.
The version is now a `Cancel` of a reserved tag, which earlier nodes pass over. A client that names none gets all that 0.5.0 can read, and older words for the five later reasons.

A node says `Outdated` in place of a page that holds a later kind of write (`node/legible.rs`). A client that names no version cannot read that answer, and gets `NotReader`.

The first roll between two real builds showed the other direction. With every node back on the older build, the newer command line sent its new kind of write. No node could decode it, so each closed the connection, and the write ended `unknown` after its whole time-out.
A node now answers a later client's undecodable write with `NetworkOutdated`, which is true of any network in which that node still runs. It then closes, since requests have no lengths and the rest of the message cannot be read. The client sends its other requests again.
Holding the same code to a lower number could never have shown this, since that code decodes everything.

## Tests

`crates/keelway/tests/upgrade.rs` rolls five real nodes under load to the next version, back, and on again. It raises the network with one node left behind, tries the old binary on raised data, and checks the record.
`crates/sim/tests/traps/upgrades.rs` shows that each rule is needed. A quarter of the storms start at the older version, with installations, attempts to go back and raises among their other faults. So do a third of the restores.

Version 13 is the first whose links differ from the one before: they are [braids](braids.md), some messages get no receipt, and two kinds are new. A second test in that file rolls real nodes from 12 to 13 under load, takes one back, and raises the network. `joined_messages_wait_for_the_raise` shows that the new kinds wait.
Both hold this code to the older number. The real 0.6.0 has been rolled [on demand](mechanisms-on-trial.md#beside-nodes-of-060). No message has changed its encoding, so none is converted.

`workloads/roll.py` takes any two builds through the same steps under the auction's load. `traps/rolls.rs` bounds the waits of a roll between three sites, which one host cannot show.

## What a roll costs

The older build is `c1e42a72`, which speaks version 11 and cannot decode a [withdrawal](withdrawals.md). The newer is a later commit of 0.6.0, which speaks 12. So the pair differs in a real kind of entry, and in the clients' version.
**Their messages between nodes have the same form, so no message has yet been converted between two releases.**

```sh
feature='keelway ns create lot; keelway key new x; keelway grant lot x; keelway withdraw lot x'
workloads/roll.py --scene roll --feature "$feature" OLD NEW -- --seconds 36 --readers 5
workloads/roll.py --scene roll --feature "$feature" --nodes 34 OLD NEW -- \
    --payload 64 --seconds 135 --gateways 34 --connections 340 --readers 5
```

Both are release builds without LTO, on one otherwise idle host with 32 AMD EPYC cores and no IFMA. The older build sends 40,000 bids a second from 200,000 bidders, and checks every answer.
Every node goes up, back and up again, and the version is then raised. The withdrawal was `network_outdated` after each of the three passes, and saved after the raise.

| | Bids, all saved | Longest wait for a receipt | Longest to a reader | p99 to a reader |
|---|--:|--:|--:|--:|
| 7 nodes: 21 restarts in 22 to 24 s, three runs | 1,440,000 | 100, 80, 97 ms | 111, 97, 94 ms | 31, 26, 27 ms |
| The same from `c1e42a72` to `8457dba1` | 1,440,000 | 121, 87, 105 ms | 119, 111, 101 ms | 31, 28, 27 ms |
| 34 nodes, which is enough for hubs: 102 restarts in 109 s, one run | 5,400,000 | 115 ms | 110 ms | 23 ms |

I had expected that a stopping member, relay or hub would have to hand over as a leader does. None need: its sockets close, and its gateways and clients turn elsewhere at once.

In the simulator, with 12 nodes in three sites, hubs and 100 bids a second, 170 seeds of one pass and the raise had longest waits of 170 to 360 ms.

Rehearsals on a host whose load was 90 to 240 missed the 500 ms. With 7 and 5 nodes at the full rate they waited up to 2,589 and 1,016 ms, the second also with no restart near. With 34 nodes at 5,000 a second, one run had all bids stall for 1.5 s with no election, and one with its data in memory had no wait over 600 ms, so I blame the shared disk.
In a third, some receipt took 2,331 ms although no reader waited over 615 ms. That is about a client's patience, so a receipt may have been lost until the write was sent again. **It has not recurred, and its cause is not known.** The script now names the steps near a writer's worst seconds.

The following figures are of `786e8e4e` and its made-up version, with `workloads/roll.py --nodes 5 OLD NEW -- --payload 64 --seconds S`, on one host with 32 AMD EPYC cores and no IFMA.
The auction sends 40,000 bids a second from 200,000 bidders. Every bid was saved, and no promise broke.

| Three runs of each | Longest wait for a receipt | Longest to a reader | p99 to a reader |
|---|--:|--:|--:|
| On, back, on again and raised: 15 restarts in 19 s | 63, 72, 76 ms | 66, 76, 83 ms | 14, 16, 16 ms |
| The leader is killed, once | 43, 44, 60 ms | 51, 48, 63 ms | 15, 15, 17 ms |
| The leader freezes, once | 481, 465, 469 ms | 511, 505, 506 ms | 414, 385, 388 ms |

## Adding a version

1. Add its number in `crates/roster/src/version.rs`, and make it `LATEST`.
2. Keep the old form of each message that changes, and convert it in `node/peers/connection.rs` by the link's ALPN name. Send no new kind of message on an old link. The greeting and a stranger's introduction go by the link's version too.
3. Give each new `Op`, `Record`, `Row` and roster record its version in `since`, and use it only once `Host::version` has reached that. The same holds for a new kind of write or certificate.
4. A follower must not judge by its own copy of the roster. So a changed rule of acceptance needs a new `Op` that marks where it begins.
5. Change the form of an old row, the store's own format or a file beside the data only once `Storage::version` has that version.
6. Only add fields to `/v1/seats`, since the older release's `ok-to-stop` reads it.
7. Run `tests/upgrade.rs` with `KEELWAY_RELEASED` naming the released binary. Nothing else shows that a message has changed by mistake.

## Limits

- Releases cannot be skipped, and a raise cannot be undone.
- The check that every node is ready is the command's, at the time when it runs. A node that goes back in the moment before it reads the entry stops until it is upgraded.
