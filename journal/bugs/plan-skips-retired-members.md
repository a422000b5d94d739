# A recovery passed over a silent retired member that held the only copy

Scripts: `plan-skips-retired-members`
State: fixed

A model that tested recovery found it. Two members lost their disks, and the operator retired the third while it was switched off. The plan named nobody lost and was applied, and 5 of 25 saved writes remained.

The plan did not wait for retired nodes. But a retired node keeps its seat and its data until a move ends, and a committee without a majority ends no move. The network model never had this exemption, so its searches could not find the fault.

The exemption is gone: a retired node must answer or be named lost, and `apply` asks it again like any lost member. The cost is that stewards must also name nodes that were retired long ago, which `--lost-silent` does.

The test is `a_retired_member_is_heard_or_named_lost_like_any_other`.
