# A gateway refunds a session more than it has charged

Scripts: none
State: open

The simulator found it, in storms 420067197 and 420074971 on `4db40129`. A session's count of bytes goes below zero in `Sessions::refund`, which panics where overflow is checked. It came with the charging of abandoned requests, and has not been seen on real processes.

From reading, an abandoned request outlives its session, and is then refunded to a new session of the same number. In a release build the count would wrap, and that session would be answered `busy`. A cure would refund a session only for requests that it made. None has been tried.
