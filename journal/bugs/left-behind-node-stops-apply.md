# A node that a raise had left behind stopped `recover apply` halfway

Scripts: none
State: fixed

A model that read the simulator's judge found it. A node of the release before had never heard of the raise, so it answered the plan, took a seat, and could not read the seed. By then other nodes had forgotten the range. The random restores upgraded it and tried again, and so hid that.

From version 13 on, `plan` asks each node which version it speaks, and names those that are too old. `apply` asks again before any change. A node of 0.6.0 takes the question for one about a decree that it lacks.

The test is `a_plan_refuses_before_any_change_while_a_node_runs_a_release_that_a_raise_has_left_behind`, and the random restores allow no second `apply`.
