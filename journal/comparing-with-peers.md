# Giving the peers their best

The first figures for NATS JetStream came from one acknowledged publish for each message. With a flush it kept up with 40,000 a second only when the client
sent in 5 ms bursts, which suggested that we were measuring our client and not the server. JetStream has two batch protocols
(ADR-50 in `nats-io/nats-architecture-and-design`), so `peers/` now speaks both.

One run each at 40,000 a second of 256 bytes for 2 s, on 16 cores of a host that was busy with builds. That is enough to see which modes matter, and not to quote.

| NATS 2.15.1 | p50 ms | p99 ms |
|---|---|---|
| No flush, one acknowledgement each | 1.4 | 12 |
| No flush, atomic batches | 2.3 | 6.7 |
| No flush, fast ingest | 1.3 | 20 |
| Flush, 5 ms bursts | 9.6 | 43 |
| Flush, atomic batches | 5.2 | 29 |
| Flush, fast ingest | 414 | 439 |

The wrong guess was that fast ingest, the newest and the one meant for throughput, would win. With a flush it fell behind, and atomic batches did best.
No mode wins on both figures, so the comparison runs them all and plots the best at each rate.

An atomic batch here is whatever came due while two were in flight, so no timer adds to the wait. Fast ingest acknowledges by count, and the count is set so
that waiting for it costs 0.5 ms. Its window is 4,096 messages, far more than the ADR advises, since with counts this small two outstanding acknowledgements would cap the rate.

The first scripts pinned each server to a quarter of the cores. Keelway's benchmark lets its nodes share all of them, and a leader needs more than a follower,
so pinning only the peers could handicap them. All now share the same cores, and `--pin` keeps the old way for comparison.
