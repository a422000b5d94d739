# One command for a trial across machines

**Problem.** The figure that matters most is measured on separate machines, where 0.2.0's p99 was seconds while one
host showed 5 ms. Measuring it took a series of manual steps with `workloads/machines.py`, and NATS had another load
generator. Runs must alternate, because other tenants' load changes by the minute, so a trial has to be cheap to repeat.

**Choices.**

- Every machine runs the same command, and they meet at an HTTP port on the first. That needs no remote shell or shared
  disk. The only operation is "post a value, get everybody's", which serves as barrier, file exchange and failure notice.
- The load starts when a barrier opens, and not at a time of day. The start is then skewed by at most a round trip, and no
  clock needs to be right. A reader times only its own machine's writes for the same reason.
- Each machine grants its own share of the bidders, so that none derives all 200,000 keys. With 15 pretend machines and
  75 nodes on one busy 32-core host, set-up took 1.4 s for Keelway, 3.2 s with 50,000 quiet namespaces, and 6.5 s for NATS.
- Clients do not discover other machines' nodes. A client that failed over to a distant member would put its packets on
  the links that are being measured.
- `duel` is a member of the workspace, so a change to the client cannot leave it behind, and CI builds it from crates that
  it already has. NATS's client would add 12 crates to every build, so it is behind the `nats` feature.

**What the first generator missed.** It checked for gaps and doubles with assertions inside readers' tasks, so a broken
promise ended one task and showed only as endless waits, with exit code 0. It never compared readers with each other.
Violations are now collected, readers on all machines compare a digest of each 256 entries, and such a run prints no figures.
