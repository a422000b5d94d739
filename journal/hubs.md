# A thousand gateways with nothing to bundle

## The problem

With 1,200 nodes, each gateway has 33 of the auction's bids a second. Every bid then wakes a cold process twice, and costs its member a packet each way.
On 15 machines those gateways took 19 of the nodes' 26.5 cores, or 410 µs a bid. A gateway with 800 bids a second [takes 90](gathering.md), and one receive and one send would take 10 to 15.

## Two cures

Both use the same **hubs**: in each site, two nodes of each member's operator.

- **Steering.** The gateway names a hub to its writers, and they move there.
- **Gathering.** The gateway passes each write to a hub, which carries it as its own. This is the commit "Try gateways that gather their neighbours' writes". It was built only far enough to measure.

`many-gateways.toml` sends 10,000 bids a second through 300 gateways, on 2,500 connections. These are three turns each of 5 s after a warm-up of 3, with release builds on a quiet host of 32 cores without IFMA. All three builds [write replies without waking tasks](restless-crowds.md). No run broke a promise.

| | A reader's median, ms | p99 | All nodes' cores | The busiest node's |
|---|---|---|---|---|
| Clients stay (`--stay`) | 13.5, 13.1, 12.8 | 21.3, 20.5, 20.1 | 8.2, 8.2, 7.8 | 1.1 |
| **Steering** | 9.1, 10.3, 10.1 | **13.8, 15.7, 15.5** | **6.5, 7.4, 7.1** | 1.5 to 1.7 |
| Gathering | 9.8, 9.7, 9.2 | 15.5, 14.7, 15.3 | 10.6, 10.3, 9.8 | 1.6 |

Steering is kept. Gathering needs nothing of clients, but the cold gateway stays on the path, and the hub's work comes on top.

**A wrong guess.** I expected steering to halve the cores. But the leader's beat counts 150 µs for each gateway, so ten hubs shorten it, and the members then make more batches. That probably explains both the shorter waits and the busiest node's extra half core.
Gathering gained the same 5 ms despite its two extra hops, which points the same way. The gateways' own share was not measured apart, and the moves themselves fell in the warm-up.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| Which nodes are hubs | The members' operators' own. They see every payload and can delay it already, so no new party gains either | Any few in the site would show private bids to a stranger, who could grind a key to be picked. The gateway's own operator's would leave up to 210 hubs |
| How a client moves | It dials beside its connection, and moves when it has no request open | Leaving first, as `dial_leader` does, would let a hub behind a firewall hold a bid for 1.5 s |
| A full hub | It takes visitors for half of its places | Otherwise steering could shut out the clients that were given only that node |
| Readers | A connection that follows stays | A crowd on ten hubs would lose the other gateways' processors |

So bidders who follow the price on the same connection are not steered, and nor is a client with one URL, one of 0.4.0, or one that is never idle. For those, the first row holds.
