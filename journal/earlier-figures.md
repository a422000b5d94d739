# Figures of earlier releases

This was the manual's page on performance up to `09b51ef6`, which it calls "this release". Most of it was measured on 0.2.0 and 0.3.0, and was not measured again.
[Performance](../docs/performance.md) has the current figures.

## This release

`keelway bench workloads/auction.toml --seconds 8` sends 40,000 bids a second from 200,000 keys, over 10,000 connections to 50 gateways. There are 200 nodes, five members and 20 full readers, and the quiet namespaces were cut to 50,000. The builds are `63593a3c` and `3bafb2da`.

| Send to reader | p50 in ms | p99 in ms | Cores of all nodes |
|---|---|---|---|
| This release | 24, 22, 21 | 73, 52, 58 | 17.0, 16.1, 16.0 |
| 0.5.0 | 22, 21, 21 | 37, 32, 32 | 16.3, 15.7, 15.4 |

The p99 is worse than in 0.5.0, and the cause has not been traced.

With 1,200 nodes on one host, bids still take seconds. `tidewell.toml --seconds 20`, which has 4 million namespaces, last had a median of 7 to 11 s and a p99 of 21 to 26 s, on 0.4.0.

## Method

- **Host:** one 32-core AMD EPYC virtual machine **without** AVX-512 IFMA, running nothing else. Every node is a process on it, and so is the load. Its speed drifts, so compare only what ran in turn.
- **Builds:** release builds, taking turns. Each runs its own `keelway bench`, and so its own client.
- **Settings:** the defaults: real flushes, TLS between nodes, every member checking every signature, and clients checking receipts.
  Clients connect over loopback without TLS, and those of one process share a cache of checked certificates.
- **Load:** open loop, so a wait runs from the intended send time. Payloads are 256 bytes unless a row says otherwise, and the seed is new each time.
  The warm-up is not counted. Every answer was checked against the final log, and no run broke a promise.
- A range is of three runs. A single figure is one run. Workloads are files in [`workloads/`](../docs/benchmarks.md).

A write under a closing time, an invitation or a greatest age takes one more round trip among the members, unless it comes to a busy committee from another site.

**The rest of this page was last measured on earlier releases**, which each part names. The host of 0.2.0 (`013b9dd`) had IFMA, and † marks a slower hour. Its separate machines were virtual, with a round trip of 1 to 2 ms and about 450 MB/s each.

## Between three sites

[`peers/trial.py`](../peers/README.md) ran the auction of 0.3.0 (`c7b2ab3`) on 15 virtual machines of 8 cores with IFMA, in three sites with round trips of 20, 28 and 35 ms.
There are 75 nodes, which are all gateways, five members, 20 full readers and 200,000 bidders. The load is 40,000 bids of 64 bytes a second for 20 s, with 3 s of 80,000 in the middle.
Other tenants took 3 to 6 of the 120 cores, which moves the tail by a factor of three between runs.

| Send to reader, in ms | 0.3.0 | A model of the messages alone | NATS JetStream without flush |
|---|---|---|---|
| Median | 49, 51, 49 | 42, 42, 42 | 2,095 |
| p99 | 105, 101, 262 | 92, 59, 166 | 8,716 |
| The worst second's p99 | 346, 198, 413 | 202, 97, 224 | 8,716 |
| p99 with bids of 256 bytes | 1,556, 664, 307 | | |
| p99 with 1,200 nodes and 4 million quiet namespaces, and 77 nodes killed in the spike | 3,369 | 405, with none killed | |
| The longest wait when the leader is killed, at a steady 40,000 a second | 719, 494, 949 | | |
| The same when it is frozen | 1,526, 1,068, 1,227 | | |

The model, which is not in this repository, only sends and flushes what 0.3.0 does. NATS 2.15 ran once, untuned, with one server on each machine and five replicas.

## Against the targets

| | Work | Target | Release | Measured | |
|---|---|---|---|---|---|
| T1 | `bench auction --nodes 3 --gateways 0 --readers 0` | Half of the p99 of NATS without flush | 0.3.0 | 7.4 to 8.0 ms. NATS was not run again | not measured |
| T2 | `auction` | Half of 0.2.0's p99 of 22 to 32 ms; 8 cores, and 2 for the leader | This one | As above | missed |
| T3 | Three sites | Reader p99 60 ms and worst second 100 ms, or within 1.2 times the model; p99 100 ms with 1,200 nodes | 0.3.0 | As above | missed |
| T4 | One namespace for 30 s with p99 under 50 ms | 250,000/s, and twice NATS's without flush; 400,000/s at 64 bytes | 0.5.0 | 200,000/s at 64 bytes for 5 s, with 3 members and 4 gateways: p99 89 to 113 ms | missed |
| T5 | The leader fails, between sites | Longest wait 250 ms killed, and 600 ms frozen | 0.3.0 | As above | missed |
| T6 | `impatient-herd` | All saved, within 1.2 times what the highest rate allows; neighbours' p99 25 ms | 0.3.0 | All saved in 9.3 to 10.4 s, against 5.4 to 5.9 for `herd`; 167 to 184 ms | missed |
| T7 | `flooders` | A revocation within twice an ordinary write; honest p99 within 1.5 times normal | 0.3.0 | p99 89 ms; 184 ms, against 60 to 140 | the second is not shown |
| T8 | An idle namespace | No CPU or traffic; 100 bytes a replica | 0.2.0 | At rest, nodes only [ask after each other](scale.md#what-an-idle-namespace-costs); 10 bytes | met |
| T9 | Creating namespaces; `cold` | 50,000/s; a cold write within 1.5 times a warm one | 0.2.0 | 85,000 to 99,000/s, and 46,000 to 56,000/s on 1,200 nodes; at most 1.2 times | met, but for that 46,000 |
| T10 | `idle`: 1,200 nodes with 4 million namespaces | One core in all; 30 MiB each | 0.2.0 | 0.72 cores; 24 MiB of its own, and 41 with shared pages | met, but for shared pages |
| T11 | `catch-up` †; `crowd` | 1 million entries/s; 50,000 connections at p99 100 ms, and 200,000 over several hosts | 0.2.0 | 1.6 million/s; 124 ms to 1.8 s; 212 ms to 1.0 s on 15 machines | crowds missed |
| | `restless-crowd` | p99 50 ms, and 500 ms in a burst | 0.3.0 | 126 to 174 ms, and 9.5 s in the worst second | missed |
| T12 | `recovery` † | Serves within 2 s with 10 GB; rebuilt at 100 MB/s with p99 within twice normal | 0.2.0 | 0.19 s; 10 GB in 68 s, with the median second's p99 up from 3.6 to 6.5 ms and the worst at 73 | met, but for single seconds |
| T13 | `spread` with 250 namespaces a machine, from 5 machines to 40 | 80% of linear | 0.2.0 | With p99 under 50 ms, 5,000 and 32,000/s: 80%. At most, 21,600 and 126,200/s: 73% | missed narrowly |
| T15 | `overload`, with its flood cut to 4 s | Level goodput; 1.5 requests a write; neighbours within 3 times normal | 0.3.0 | All saved, with p99 5.1 to 5.9 s; 1.03; 135 to 194 ms, against 5 to 12 | missed for neighbours |
| T16 | `wake-up` | All within 1 s; bids within twice normal | 0.3.0 | 11.3 s; 12.5 s at most, and 7 silent leaders were deposed | missed |
| T17 | `lose-all` | Every write saved; waits normal within 5 s | 0.3.0 | All saved, but the backlog lasted as long as the load | the second is missed |

The whole `overload-spread` sent more than 0.3.0 could save in the 35 s that its clients wait: 1.5 million writes got no answer. [The journal](overload-on-credit.md) says what was tried for each.

## Beside NATS JetStream and etcd

[`peers/compare.py`](../peers/README.md) ran 0.2.0 with `--seconds 5`: three replicas, clients on the leader, and the systems taking turns on the same cores.
NATS 2.15.1 and etcd 3.5.30 check no signatures and use no TLS.

![p99 against rate](../docs/images/p99.svg)

| p99 in ms, at | 1,000/s | 10,000/s | 40,000/s | 100,000/s | 200,000/s | 250,000/s |
|---|---|---|---|---|---|---|
| Keelway | 1.7 to 2.2 | 1.8 to 1.9 | 2.0 to 2.4 | 3.6 to 5.2 | 21 to 34 | 133 to 369 |
| NATS with flush, atomic batches | 1.8 to 2.2 | 9.4 to 11 | 18 to 25 | 31 to 58 | not held | |
| etcd | 1.3 to 1.5 | 2.9 to 3.3 | 22 to 30 | not held | | |
| NATS **without** flush, the better of single messages and atomic batches | 0.7 to 0.8 | 0.8 to 1.0 | 2.8 to 3.4 | 4.3 to 7.8 | 11 to 313 | 997 to 1,830 |

Up to 100,000/s, NATS without a flush has the lower median: 0.4 ms against 1.5 at 40,000/s.

When the leader was killed, at 1,000/s, etcd stopped for 1.0 to 1.9 s and NATS for 4.6 to 6.1 s. When it was frozen they stopped for 0.9 to 1.7 s and 5.0 to 5.4 s.

## Size and time

In 0.2.0's [`workloads/growth.py`](../docs/benchmarks.md#ten-times-the-data), ten times the namespaces or entries raised waits, memory and the time to start by 40% or less. With 4 million namespaces, a node held 147 MiB and was ready in 50 ms.

## One client

T14 ran on 0.2.0, against `keelway dev`, which has three nodes †. Writes are pipelined and in order.

| Client | Writes/s | Target | Entries read/s (target 200,000) | Command |
|---|---|---|---|---|
| Rust | 162,000 | 100,000 | 1,500,000 | `cargo run --release -p keelway-client --example speed -- URL` |
| Command line | 193,000 | 100,000 | 770,000 | `write --lines` and `read`, 500,000 lines of 100 bytes |
| Python, from a debug wheel | 85,000 | 50,000 | 450,000 | `sdk/python/examples/speed.py URL NETWORK` |
| Python with asyncio | 77,000 | 50,000 | 193,000 | the same |
| TypeScript in Node 20, 100 bytes | 19,700 | 15,000 | 225,000 to 236,000 | `node dist/examples/speed.js` in `sdk/typescript` |

One `keelway write` takes 10 ms, against a target of 20. [The journal](http-api.md) has HTTP's times.

## Signatures

`cargo run --release -p keelway-format --example signature_speed`, in µs for each signature, on 0.2.0.

| Batch of | 1 | 8 | 32 | 512 | Signing |
|---|---|---|---|---|---|
| With IFMA | 15 | 8.4 | 5.5 | 3.9 | 15 |
| With AVX2, on another host | 46 | 26 | 25 | 20 | 21 |
