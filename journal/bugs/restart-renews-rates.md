# A leader that had restarted gave a key another amount

Scripts: none
State: fixed

This is what [counting on followers](new-leader-renews-rates.md) left. The accounts were in memory, so a member lacked what came before its last checkpoint, or was trimmed before its catch-up.

An account that takes over 2 s to become whole now has a row in the checkpoint, and travels with the tickets in a catch-up. It names its last entry, so a replayed batch is not counted twice. It is dated by the wall clock, so a node that starts with a fast clock counts too little, and locks nobody out.

It costs a row for each such key that has written since the last checkpoint, and at times one more step in a catch-up. Taking that step always made a copy over a very thin link too slow, so an offer says whether there are accounts.

The tests are `a_restart_gives_a_key_no_further_amount` and `a_key_gets_no_further_amount_from_members_that_have_joined_or_restarted`.
