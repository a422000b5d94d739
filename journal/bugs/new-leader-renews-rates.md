# Each new leader gave every key its whole amount again

Scripts: none
State: fixed

A model that read the docs against the promises found it. Only the leader counted, so a limit of two writes an hour allowed six across three leaders.

Followers now count each write as they check its batch. They date it by the batch's stamp, so that a replay charges old writes to their own time. A follower whose clock is fast counts too little, and so locks nobody out.

It costs each follower the leader's look-up for each limited write, and the same bounded table. The test is `a_key_gets_no_further_amount_from_a_new_leader_or_a_clock`.

[A later fix](restart-renews-rates.md) covers restarts and catch-up. Reading the accounts from the log would hold up a namespace for a day's entries, which a trim may have dropped.
