# Upgrading one node at a time

## The problem

0.3.0, 0.4.0 and 0.5.0 each needed every operator to stop at once, and none could be taken back. That does not work for 70 companies.
Three numbers stood in the way: a link had one exact protocol, the store had one format, and logs had a version that each node could hold back in its settings.
The last was used for one kind of entry, the pin. A leader asked its members before each pin, which bred three bugs ([one](bugs/held-version-is-missed.md), [two](bugs/new-leader-moves-unpinned.md), [three](bugs/repeated-move-never-begins.md)).

The next release can be written to suit 0.5.0, but 0.5.0 cannot be changed once it is out. So the question was what the older of two releases must already do.

## The design

One number, the version, covers the messages between nodes, the entries of committees' logs and a node's own records. 0.5.0 is version 5. Clients keep their own number.

| What has a version | It rises | A release that is too old for it |
|---|---|---|
| A link | At each handshake, to the highest that both ends speak. Each version is one ALPN name, so it costs no round trip | Fails the handshake, and logs why |
| The roster: `allowed` | By the stewards' entry | Goes on as before |
| A data folder | When the node reads `allowed`, as far as the node speaks | Refuses to open it, and says that the data is sound |
| A committee | By `Op::Raise`, once every member has reported its data folder at that version | Gets no seat. If it has one, it rejects the entry or the offer, and is replaced |
| The roster: `required` | By the stewards' entry, once every node speaks it | Stops, and says why |

`keelway network upgrade` sets both numbers of the roster. With `--partly` it sets only `allowed`, so a slow operator holds back only its own committees.
Any node may be the gateway of any namespace, so whatever gateways or clients read must wait for `required`.

## Options

| Question | Option | Verdict |
|---|---|---|
| What does a leader go by? | The highest version that each member speaks | A member can go back between its report and the entry. That was the root of the pin's bugs |
| | A round of promises for each committee | Sound, but needs new messages and state for each of many committees |
| | **The version of each member's data folder, once flushed** | It never falls, so an old report is still true. It travels in the reports that reviews ask for anyway |
| When do committees rise? | As soon as their members run the release | Some would rise in the middle of the first roll, and nobody could go back |
| | Once all nodes run it | One operator holds back all |
| | **When the stewards allow it** | It needs two numbers in the roster |
| What does an old member do at a raise? | It stops | Any leader could then stop other operators' whole nodes with one entry |
| | **It rejects that batch** | Its other committees go on, and this one replaces it |
| Who may get a seat? | A node whose data folder is raised | After a recovery that loses the stewards' entry, no new disk could get one |
| | **A node that speaks the version** | It raises its folder when it takes the offer. If it has gone back, it never gets past being a learner |
| How do messages change? | Tagged fields | A rewrite of every message, and an old node would silently skip fields that may matter |
| | **Borsh, converted at the link by the newer release** | The older release needs nothing but the handshake |
| What is the test build? | A second `cargo build` with a feature | It would compile `core` and all above it twice |
| | An environment variable | The shipped binary could speak it |
| | **The test's own executable, which also runs as a node** | One more link. The feature `test-version` is on only for tests and the simulator, and even then `keelway` does not speak it |

The test version puts another byte before each message, and demands a new kind of entry at the end of each batch. So a link or a batch of the wrong version fails at once, in either direction.

## Tests

`crates/keelway/tests/upgrade.rs` rolls five real nodes under load to the test version, back, and on again, with one node left behind at first. It raises the network, tries the old binary on raised data, and checks the record.
`crates/sim/tests/traps/upgrades.rs` shows that each of eight rules is needed. A quarter of the storms have both releases, with installations, attempts to go back and raises among their other faults.

In the storms of seeds 0 to 3,999, 407 raised a committee, and none failed. The test on real nodes takes about 37 s on a busy host.

A wrong guess: the first script for a member on an old disk image passed without the rule that it was meant to need. The leader had dropped the raise from its log, so the member got an offer in its place. Those are two ways in, and the script now takes each.

## What a roll costs

`workloads/roll.py --nodes 5 OLD NEW -- --payload 64 --seconds S`, on one host with 32 AMD EPYC cores and no IFMA. OLD is a release build, and holds none of the test version's code.
The auction sends 40,000 bids a second from 200,000 bidders, through all five nodes. The load lasts 40 s for a roll and 7 s for a fault. Every bid was saved, and no promise broke.

| Three runs of each | Longest wait for a receipt | Longest to a reader | p99 to a reader |
|---|--:|--:|--:|
| On, back, on again and raised: 15 restarts in 19 s | 63, 72, 76 ms | 66, 76, 83 ms | 14, 16, 16 ms |
| The leader is killed, once | 43, 44, 60 ms | 51, 48, 63 ms | 15, 15, 17 ms |
| The leader freezes, once | 481, 465, 469 ms | 511, 505, 506 ms | 414, 385, 388 ms |

The aim was that no bid waits longer than in a failover. That holds against a frozen leader, and is missed by 16 to 28 ms against a killed one.
The roll's figure is the worst of 15 stops and 15 catch-ups, and the kill's is of one stop with no return. Which of those steps gives the longest wait was not measured, and nor was a roll across sites.

## Adding a version

1. Raise the end of `VERSIONS`, and let it start at the version before.
2. Keep the old form of each message that changes, and convert it in `messages/frames.rs`. Send no new kind of message on an old link. The greeting and a stranger's introduction go by the link's version too.
3. Give each new `Op` its version in `Op::since`, and judge any changed rule by `Replica::version_at`.
4. Write a new kind of row or record only once the data folder has that version. The same holds for the store's own format, and for the files beside the data.
5. Use a new kind of write, certificate or roster record only once `required` has reached it. An older release skips a record that it does not know, and never reads it again.
6. Only add fields to `/v1/seats`, since the older release's `ok-to-stop` reads it.
7. Run the test with `KEELWAY_RELEASED` naming the released binary. Nothing else shows that a message has changed by mistake.

## Limits

- Releases cannot be skipped, and a raise cannot be undone.
- A committee rises only while all its members answer and it is not moving.
- A committee that a decree begins starts at version 5, and rises again by itself.
- The check that every node is ready is the command's, at the time when it runs. A node that goes back in the moment before it reads the entry stops until it is upgraded.
