# A webhook was called again sooner than it had asked

Scripts: `long-retry-after-is-cut-short`
State: fixed

A model that tested 0.6.0 found it. A webhook that answered 429 with `Retry-After: 75` was called again after 60 s.

The pause was cut to a minute, and for a worker that does not follow also to its time-out.

A following worker now waits as long as it is asked to. Any other ends at once if the pause would outlast its time-out. A mistaken date thus holds a worker until it is restarted, and its message says for how long.

The tests are `a_webhook_is_told_who_calls_and_may_name_the_date_of_the_next_try`, which used to demand the minute, and `pauses_stay_short_and_none_is_shorter_than_was_asked`.
