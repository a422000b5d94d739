# A drained member took the lead back after each handover

Scripts: none
State: fixed

The simulator found it, in seed 118045224. A drained leader handed over, found its heir silent within a second or so, won the next election, and handed over again. Nothing was lost.

The other two members could not reach each other, so the one that did not lead always had a vote to give. A single late answer to a ping was then enough for the drained member to win.
Its waits between handovers should have grown, but it forgot them as soon as another had led, however briefly.

A member that wins the lead back in an election within a minute of such a handover now keeps its count, and counts that try twice, since it cost two changes of leader. One that is handed the lead starts afresh, as before.

`a_drained_member_that_keeps_winning_the_lead_back_hands_it_over_less_and_less_often` passes 12 terms in 5 s without the rule. The seed ran unchanged up to its third handover, which the rule put off, and then passed.

A member whose heirs have lost the lead to it twice waits 8 s from its last try, and after that up to 128 s. So it may lead that much longer, though it is drained or ill placed.
A leader that is stopping, hung or nearly full still hands over at once after each return. It can serve little, so waiting would cost more than the elections do.
