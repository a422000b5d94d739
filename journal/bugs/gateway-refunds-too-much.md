# A gateway refunded a session more than it had charged

Scripts: none
State: fixed

The simulator found it in 2 of 100,000 storms, and CI then met it in its own sample. A session's count of bytes went below zero in `Sessions::refund`. It came with the charging of abandoned requests, and was never released.

An abandoned request outlives its session, and was refunded to a later session of the same number. A session is now refunded only for requests that it made itself, which costs 16 bytes a session. The test is `a_session_is_not_refunded_for_what_a_closed_one_of_its_number_had_asked`.
