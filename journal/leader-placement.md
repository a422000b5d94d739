# Moving a busy committee's lead to the shortest path

## The problem

A write travels from its member to the leader, and is certified about one round trip to a majority later. With round trips of 20, 28 and 35 ms, that path is 34 ms under the best leader and up to 52 under the worst.
Elections pick a leader without regard to it, so the same build's median moved by 10 ms and more between runs.

## Options

| Option | Verdict |
|---|---|
| Lead from the site with the most writers, as 0.2.0's repair does | An auction's writers are everywhere, and it ignores where the majority is |
| Operators state distances | One more thing to get wrong, and it goes stale |
| Every committee measures its members' round trips | Quiet committees would send messages for ever |
| **Only a busy leader does** | Taken. It asks three times in its first 0.6 s, and then every 5 s |

The first round trip on a link includes its dial, which is why the first surveys come quickly and only the shortest trip counts.

A path is half the round trip to the farthest member with writers, and the round trip to a majority. Only [writers in a member's own site](bugs/lead-chases-writers.md) count. A member that is alone in its site counts 15% longer, because it would send its site's pages on the link that carries its batches.
That figure is a guess, and was not tuned. A handover holds writes up for about 135 ms, so the path had to shrink by a tenth and by 3 ms.

## What it gained

Medians were 39 to 52 ms in seven runs before, and 37 to 42 in three after, with [packing](packing-writes.md) added at the same time. Later runs ranged from 40 to 53, by where the network had happened to seat the five members.
Placement chooses among the members that there are. It does not move a seat to a better site.

The first version moved the lead twice a second among equal members when delays jittered. [A script](scripts-for-members.md) found that.

## A tenth was too little

On 15 machines in three sites, the lead changed in mid-auction in two of five runs without a fault. In one of them it went from the second-best site to the best, whose true paths are 37.5 and 34 ms.
That is less than a tenth, but queues had lengthened the leader's own shortest round trips. The change cost writers 289 ms and readers 413, and the p99 of a second was 72 ms both before and after it.
The path must now shrink by a fifth and by 5 ms. A leader that is alone in the farthest site still hands over, since that gains a third.

## The closing time's round trip counts

Under a closing time, a bid from the leader's own site [waits for two round trips to a majority](closing-time.md#why-the-leaders-own-site-still-pays), and the path left that out.
Three runs on 15 machines were led from the farthest site, which held two members. Its path was taken for 45.5 ms against the best one's 37.5, so the lead stayed. In the one run without a fault, that site's bids waited 71 ms at the median, and the other sites' 42 and 51.
The true paths were 56 and 40 ms. A leader now counts that round trip if most of its writes are timed.

## A late handover

The opening's ten surveys ended after 2 s, and the next came 5 s later. In one run on 15 machines a starved leader in the farthest site handed over at just that survey, and its committee's backlog was 4 s by then. Why the first ten found nothing was not traced.
The gap now doubles from 200 ms, so there are also surveys after 2.4, 3.2 and 4.8 s. In the simulator, with round trips that are spoilt for 2.5 s, the lead then moves within 3 s more. Its gain on the machines was not measured apart.

Late handovers remain. With these sites the gain is 56 ms against 40, and another member's second best trips add 4 to 6 under load, so the rule of a fifth is only just met. In one of nine short runs the lead moved in the spike, and cost a p99 of 295 ms where the other seconds had 64 to 150.

| Tried | Why it is not kept |
|---|---|
| Halving the pace only after every ten surveys | One lucky spell then spans two surveys, and moves the lead |
| An eighth is enough in the first ten surveys | It also moves a lead for 45.5 ms against 37.5, which a script forbids, and its own script did not pass. It is still the likeliest cure |
| No path leads to a follower whose signatures are uneven | A distant follower's jitter hid the pauses, so no script showed a gain |
