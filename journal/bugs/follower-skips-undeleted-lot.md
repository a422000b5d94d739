# A running follow of an app never reads a lot whose deletion a recovery lost

Scripts: `follower-skips-undeleted-lot`
State: fixed

A model that tested the core found it. A reader of an app gives each entry after its place, and reports a namespace that it cannot read.

A lot was deleted while `pipe --app --follow` ran. A recovery lost the deletion, `ns resume --app` resumed the lot, and it saved 5 bids. The follow gave none of them in 15 s, said nothing, and went on giving another lot's bids. It showed in 3 of 3 runs, and in one run with a group whose own committee survived. Without the deletion all bids came.

A follow took a deletion for final, which it is only within an era.

It now asks after each deleted namespace every 5 s, and after at most 50 a second in all. So with 3,000 of them it takes a minute to notice. Waiting for a decree would cost nothing, but a client hears of none unless it reads something that was recovered.

The test is `test_a_follow_takes_up_a_lot_whose_deletion_is_lost` in `conformance/test_notes.py`, for all three clients.
