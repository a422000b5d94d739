# A committee with a member that the roster does not list replaces nobody

Scripts: none
State: fixed

A model that read the planner found it. A recovered roster can lack a node that sits on a committee which was kept. The planner needed a listing for every member, and otherwise made no plan. So while that node ran, no other member that died was replaced.

Now the planner takes it for an operator of its own, as the approvers do, and replaces any member that must go. Other moves still wait, since the leader's copy of the roster may merely be old.

The test is `a_member_that_the_recovered_roster_lacks_bars_no_repair`.
