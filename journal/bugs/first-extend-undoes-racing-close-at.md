# A first extension overwrote another admin's closing time

Scripts: `first-extend-undoes-racing-close-at`
State: fixed

A model that tested 0.6.0 found it. The client read the policy, and then signed a `close_at` of its own with no condition. One that an admin had saved in between was lost, and the lot closed early.

The second try now names its reading, and the leader declines it after a later setting of the close, by [the order of sweeps](../ordering-sweeps.md). The client then asks afresh. A leader of 0.6.0 does not apply that rule.

It is tested by `a_first_extension_overwrites_no_closing_time_that_came_meanwhile`, its twin in TypeScript, and `only_a_change_of_the_same_kind_outdates_a_reading`. It costs nothing unless the race happens.
