# After one cancelled wait, a Python watch's loop ended as if the lot had closed

Scripts: `cancelled-watch-ends-while-open`
State: fixed

A model that tested the close found it. The iterators were generators, and an exception inside a generator finishes it.

They are now plain objects. Each wait also names the state that it last gave, so one that is cancelled just as it ends loses no change. The test is `test_a_cancelled_wait_does_not_end_a_watch`.
