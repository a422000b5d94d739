# The closing time's round trip

## The problem

A paused host's clocks stand still, so a leader numbers a timed write only once [a majority has read its clocks after the write existed](agreed-time.md). It asked when the write reached it. Over three sites that is a round trip of 20 ms for every bid of a real auction, and no benchmark showed it, since none had a closing time.

## Options

| Option | Verdict |
|---|---|
| Skip the question while the close is far off | A pause can be of any length |
| Followers read their clocks as they acknowledge the batch | A later term can commit a batch that no majority found timely |
| The leader keeps no batch until one follower has found it timely | It bears one paused host, and five members must bear two |
| **The follower that forwards a bundle asks for the readings** | Chosen. The rule is the same, and only the asker changes |

The follower puts a nonce and its own reading in the bundle. With five members it asks one other to tell the leader its time, by choice in the leader's site, so the reading travels no further than the bundle. With three it asks nobody.
These readings only let writes go. They never set the stamp, and the leader still asks as before, so a lost or late reading costs only the old round trip.

The model in `timely.rs` has 146,423 states with two of five hosts paused, and no late bid. If a reading does not name its bundle, a late bid lands in seven steps.

## Each change's gain

The simulator has five members in sites that are 10 ms apart, and bids in two sites. This is a bid's wait for its receipt in the site that does not lead (`closing.rs`).

| | Wait |
|---|--:|
| No closing time | 28 ms |
| The leader asks | 48 ms |
| Readings on the way, and one queue for the namespace | 48 ms |
| **Those, and timed writes wait in a line for each member** | **28 ms** |

The readings alone gain nothing. A bid from the leader's own site still needs a clock from another, and it held up every bid behind it.
Those bids still pay the round trip. They have the shortest path otherwise, so they do not set the tail by much.

## Asking sooner, and less often

The leader asked once a write's signature was checked. It now asks as the write's bundle comes, so the check, which took 1 to 2 ms between sites, is no longer on the slowest site's path.

It also asked every voter in each millisecond, which could be 4,000 questions a second beside 1,000 sends of batches. It now asks at a tenth of a quorum's round trip. A voter that is much nearer or farther than that is asked as seldom as every 8 ms, since nobody waits for it.
With the sites below that is about 1,400 questions a second, for 0.5 ms more on average. Those figures are arithmetic, and neither change was timed alone.

## What nearly went wrong

The leader tells writes apart by when they came. A thread that reads two bundles in one turn gives both the same moment, so the first one's reading would have cleared the second. A bundle now takes back what was cleared for its own moment.
A counter in place of the nonce would start again with its process, and an old reading would then clear a new bundle.

## Why the leader's own site still pays

Bids from the leader's site wait about 20 ms for a distant clock, and then 20 for a distant signature. One design would overlap the two: the leader sends the batch at once, and it and its neighbour neither keep nor sign it until a distant follower has found it timely.
That is not built, because on paper it only moves the wait. With round trips of 20 ms from a to b, 28 from a to c and 35 from b to c, and members seated two, two and one, these are the floors in ms:

| A bid from | Today | Overlapped |
|---|--:|--:|
| Site a, which leads | 40 | 20 |
| Site b | 20 | 40 |
| Site c | 28 | 41.5 |

Today the leader's signature travels with the batch, and the other sites' certificates rest on it. Overlapped, it leaves a round trip later, and every batch has a bid from site a. The slowest site sets the p99, and it is no faster.
The leader cannot sign early either. A new leader whose quorum meets the old one only in a paused host could not tell a committed batch from one that no majority found timely.
