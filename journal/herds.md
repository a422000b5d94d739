# Gateways that move as a herd

## The problem

On 15 machines in three sites, with 1,200 gateways and five members, the gateways were spread far from evenly. One member of a site served nearly none, and the leader the most.
In another run a member's count of gateways sent away rose by 404 within one second, and by 404 again five seconds later. Each time its pages fell from 1,600 a second to none, and the members that took them over became late in turn.

| Cause | Cure |
|---|---|
| A member that was 100 ms late sent all its gateways away at once | It sends away a sixteenth every 50 ms, drawn at random, for as long as it lags. One that has checked nothing for 100 ms sends a quarter, and at least eight |
| They had all left together, so they all asked again 2 s later | Each gateway has a period of its own, from 1 to 3 s |
| A gateway never moved between two members that were equally near, so one that had lagged once stayed empty | A busy committee's gateways return to the member that their hash picks, once it offers to serve without reluctance |
| A member is reluctant for up to 64 s, and the leader never lags. So once each follower had lagged, the leader beat them all | The leader ranks as a reluctant member while its site has a follower that is not lost, and a member that lags now ranks below both |
| A member watched one late batch at a time. One that was seconds behind seemed on time for 100 ms after each, and offered to serve | It watches one for each 50 ms, and lags while any is overdue |

Each cure has a script in `crates/sim/tests/traps/members.rs` or a test in `lag.rs`, apart from the periods. Their gains on real machines have not been measured apart.

**The price.** A follower that lags sends its gateways to another site and not to the leader beside it, which adds a round trip for them. A member that has stopped checking loses the last of 400 gateways 150 ms later than before.

## Clients

Sixty clients with one list of three URLs all went to the same next node when theirs was restarted. A client now draws the order of its list anew after a node that has worked.
Shuffling once at the start was not enough: after two restarts in a ring of three, every client is on the node that is left. The first URL is still tried first, and the URLs that nodes name keep their order.
