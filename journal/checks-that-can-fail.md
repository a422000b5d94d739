# Making the benchmark's checks able to fail

**Problem.** A run over 15 machines counted 2,777 deliveries as endless and exited with 0, although the totals showed that
they had arrived. Reading the checker for the cause found five more ways for a broken network to pass.

| Gap | Cause | Now |
|---|---|---|
| Endless deliveries | A reader dropped any entry that came before it was due, which a slower clock causes. Endless waits were not a miss | Both fail the run, each under its own name |
| A head that goes backward | The client rejected it and asked another node, so the benchmark saw nothing | `Options::lies` reports every false answer |
| Replicas | Only the members that served clients were ever read | Every member's disk is compared with the final logs |
| Order in real time | No times were kept | 24 bytes for each receipt, and for each page of 64 readers in a group |
| "Never sent", with several processes | Each took the others' writes on trust | The first counts what it did not send, and the others what they did |
| The proxy's files | A failed `accept` or `connect` was retried in silence | The first failure fails the run |

Siblings: a node that crashed went unnoticed while its committees kept a majority, a failed question about a log's end let readers
stop at once, and every part but the first exited with 0. `crates/keelway/tests/planted.rs` plants the faults that need a network.

**Replicas.** No request names a member, so there were three ways to see one. An admin call would report the member's memory and not
its disk. Handing leadership to each member in turn would take an election for every seat. Reading the stopped nodes' disks needs
nothing from the node, and sees the payloads. Its weakness is that the index lags by 250 ms, so "holds everything" would depend on
timing. The rule is therefore that a member may lack only a suffix of its committee's entries, and none from before the load.
The first form of that rule, without its last clause, passed a member that held nothing at all. The first planted fault, a spoilt
journal, was no good either: the node found it by itself and stopped.

**Strangers.** Sending every part's digests to the first would cost 32 bytes a write through the network under test. Putting the part's
number in the nonce fails when that part does not read the namespace. Two totals are enough if the first part reads every written log,
and reads before the others do. The price is that the violation does not name its entry.

**Links.** Each proxied connection takes two files, so 200 nodes can need 40,000 where a process may have 20,000. The proxy is now several
processes, each in front of some nodes. A node's limit on packets covers what it sends too, which passes through all of them, so the
limits live in a mapped file of atomics. That is the crate's one use of `unsafe`. Traffic control in the kernel, which `capped.sh`
used for bytes, needed root and stopped at 250 nodes.

With 4,096 files a process, 200 nodes in three sites that all wrote to 5,000 namespaces got 23 proxies, which held 48,539 files
at the peak. Every write was saved and checked. The waits were 10 s on a 32-core host whose load average reached 260 with other
work, so that run shows only that the files suffice.
