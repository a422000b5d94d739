# The settling example did not notice a restore while no bid came

Scripts: none
State: fixed

A model that read the example found it. `examples/settle/settle.py` compared its places with the database only when it booked a batch. After a restore, the bids that were undone stayed missing until the next bid.

A thread now makes that comparison once in each lease, as `pipe` does. It costs one small query. `test_what_a_restore_undoes_is_booked_again` now demands of the example what it did of `pipe`.
