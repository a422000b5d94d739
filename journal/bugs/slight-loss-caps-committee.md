# One lost packet in a thousand capped a committee at 2 MB/s

Scripts: `slight-loss-caps-committee`, `heavy-loss-caps-committee`
State: fixed in part

A model that tested 0.6.0 on separate machines, with packets of 1,500 bytes and cubic, saw 70 to 86% of an auction's bids go unacknowledged. Earlier runs had lost no packets, and their hosts used BBR.

All that one node sent another went on one connection. Under a loss-based congestion control that carries 1.9 MB/s at this loss and a round trip of 30 ms, and the auction needs about 8.

A link is now a [braid](../braids.md), which adds connections while losses keep its windows full. The node asks for no congestion control, so it needs no privilege. The script now also fails if the link has left reno.
`only_a_long_path_that_is_full_from_losses_gets_more_strands` and the other tests of `node/src/peers/braid/` cover the rules. The braid's page has the costs. From about 0.3% loss the auction still fails under reno, which `heavy-loss-caps-committee` shows.
