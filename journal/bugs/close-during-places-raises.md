# Closing a Python worker raised an error if it was loading its places

Scripts: none
State: fixed

The tests of the settling example found it. `close` from another thread should end the loop. If the `places` function was running, the loop raised `Closed` or `ValueError` instead, because the answer had no worker to go to.

A closed worker now drops that answer. The test is `test_a_worker_that_is_closed_while_it_loads_its_places_just_ends`.
