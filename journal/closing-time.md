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

## What nearly went wrong

The leader tells writes apart by when they came. A thread that reads two bundles in one turn gives both the same moment, so the first one's reading would have cleared the second. A bundle now takes back what was cleared for its own moment.
A counter in place of the nonce would start again with its process, and an old reading would then clear a new bundle.
