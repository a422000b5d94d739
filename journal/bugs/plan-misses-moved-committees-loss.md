# A plan finds nothing to recover, though a moved committee has lost all its members

Scripts: none
State: open

Restore seed 710011457 ends with "find no leader". A decree keeps a namespace's own committee, which then moves to three nodes. All three are restored from copies that are older than its moves.
One of them holds the committee's first generation, gated, and the other two hold nothing of it. `recover plan` says that every committee has a majority that answers with its data, so the simulated stewards stop, and the namespace stays down.

The judge stops at the stall, and had found no loss or wrong answer before it. Why the plan counts a majority has not been traced, and `--give-up` has not been tried there.

The ignored test is `a_plan_replaces_a_moved_committee_whose_members_all_return_from_before_the_move`.
