# One lost packet in a thousand capped a committee at 2 MB/s

Scripts: `slight-loss-caps-committee`, `heavy-loss-caps-committee`
State: fixed

A model that tested 0.6.0 on separate machines, with packets of 1,500 bytes and cubic, saw 70 to 86% of an auction's bids go unacknowledged. Earlier runs had lost no packets, and their hosts used BBR.

All that one node sent another went on one connection. Under a loss-based congestion control that carries 1.9 MB/s at this loss and a round trip of 30 ms, and the auction needs about 8.

A link is now a [braid](../braids.md), which adds connections while its windows are full and the path would carry more. That needs no privilege. On separate machines under cubic, every bid was saved, with a reader's p99 of 187 ms at 0.1% loss and 447 at 1%.
The scripts lock their routes to cubic, so the kernel refuses the nodes BBR. They also fail if a leader is lost or another namespace stalls. `a_path_that_only_loses_packets_is_filled_within_a_second_and_stays_full` and the other tests of `node/src/peers/braid/` cover the rules.
The braid's page has the costs, and the harder paths on which an auction still fails.
