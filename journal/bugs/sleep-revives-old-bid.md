# A bid was signed afresh after a sleep

Scripts: `sleep-revives-old-bid`
State: fixed

A model that tested the clients found it. A Python bid that was open during 45 s of sleep was saved after waking, 15 s past its lifetime.

The write's age went by the monotonic clock, which stands still in a sleep. So its expiry looked like the fault of a wrong clock, and it got a new deadline.

The age now goes by whichever clock has run further, as in TypeScript. The test is `a_sleep_counts_against_a_lifetime_whether_or_not_the_write_was_signed`.
A local clock that is set forward while a write is open can now cost that write its second signature, so that it is refused as expired.
