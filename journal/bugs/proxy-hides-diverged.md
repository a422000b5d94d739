# The proxy's stream breaks off without saying that its cursor has diverged

State: fixed

The proxy sent status 200 once a read had its head. But a cursor is held against the log only with the first page, and so is a start below the floor. The stream then broke off with no byte, at every try.

It now reads the first entry before it answers. That costs a stream from a number or a cursor one more round trip.

The test is `test_a_stream_says_why_it_cannot_start` in `conformance/`.
