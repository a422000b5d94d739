# A deaf member that kept telling the time held up every timed write

Scripts: none
State: fixed

Storm 5355 found it. Two of six members had failed, three others had clocks whose jumps were not believed yet, and a write that a time could bar stayed `busy` for a minute.

## Cause

While a wall clock has jumped, such a write waits until every member that is present has answered a question about the time. A member counted as present if it had told the time within a second. One of the failed members heard nothing but still sent, and the time [rides on its routine questions](../lone-write-messages.md) once a second. So it was present for ever, and never answered.

## Fix

A member that is being asked counts as absent after a second without an answer, whatever else it says. It costs nothing. The test is `a_bid_lands_beside_a_clock_that_has_jumped_and_a_deaf_member_that_keeps_telling_the_time`.
