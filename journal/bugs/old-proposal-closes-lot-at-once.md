# An old proposal closed a lot at once

Scripts: `old-proposal-closes-lot-at-once`
State: fixed

A model that tested rights found it. Owners proposed `--close-at 1h`, and signed and submitted it three days later. The lot closed for ever, although `ns set` refuses the same time.

The check ran only when a proposal was made. `sign` and `submit` now make it too, also on the settings inside a proposed creation, and `submit` checks every step before it sends the first.

A plain refusal in `submit` would have been a new wrong answer, since a proposal that was saved in its time must still get its number. So `submit` looks for it in the policy first. With a key that may not read the policy, it sends nothing and exits 5.

The test is `a_proposal_whose_closing_time_is_long_past_closes_nothing` in `crates/keelway/tests/cli/repeats.rs`. Only such an old proposal costs a read of the policy.
