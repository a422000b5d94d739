# A gateway waited a whole review to find the roster's new leader

Scripts: none
State: fixed

One more flush reshuffled the simulator's dice, and `a_gateway_that_missed_a_join_finds_the_newcomer_that_leads_the_roster` then failed on 7 seeds of 16. It had passed by luck.

A node asks after unlisted members only at a review, and a new charter of the roster's committee brought none forward. Its random choice of four nodes to ask also counted itself, and the members that it had picked already. Both are mended.
