# Writes at the limits got the wrong reasons

Scripts: none
State: fixed

A model that tested the clients saw these.

| How it showed | Cause | Fix |
|---|---|---|
| A write of 300 MiB was `unknown: busy` | It was turned away for room before its size was judged | It counts as the largest write, and so gets `too_large` |
| A lifetime of 300 s could get `deadline_too_far` | That is the limit, and a committee's time trails the signer's | With an automatic ID, one of 295 to 300 s counts as 295 |

The tests are `a_write_that_is_larger_than_all_the_room_is_told_that_it_is_too_large` and `the_longest_lifetime_leaves_room_for_a_committee_whose_time_trails`, and TypeScript has both too.
