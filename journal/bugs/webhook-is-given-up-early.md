# `pipe` gives up on a webhook when much of its `--timeout` is left

Scripts: `webhook-is-given-up-early`
State: fixed

A model that read the webhook's code found it. With a time-out of 22 s, `pipe` gave up after 13.

It stopped if the next whole pause would pass the limit. The last pause is now cut short, so that the last try begins as the time-out ends. That counts from the first failure, so a request that gets no answer is repeated too. A `Retry-After` in seconds is heeded up to a minute.

The test is `pauses_stay_short_and_the_last_is_cut_to_the_time_out` in `crates/client/src/group/tries.rs`.
