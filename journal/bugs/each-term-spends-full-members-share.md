# Each new term lets more data onto a full member

Scripts: `each-term-spends-full-members-share`
State: fixed

A model that tested [the fix for full disks](absent-member-counts-as-room.md) found it. One member of three was down, another was just below half its reserve, and an app kept sending large entries. After 11 to 14 restarts of the third, reads, revocations and trims stalled until the absent member returned. Nothing was lost. Before that fix, the full member exited after five restarts.

Each new leader took data for up to a second before it held the absent member to be away. The full follower stores at most 32 MiB of such data. It then refuses the next batch that has any, and all later batches wait behind that one.

| Cause | Fix |
|---|---|
| Each term began with a second of grace | Beside a nearly full member, a leader takes no data until a majority with room has answered in its term |
| A leader that had just started made batches before it heard that a member was full | A nearly full member says so before it votes |
| A broken link made a leader forget that a member was full | It takes no data that needs that member until it has asked |

Meanwhile data is told `busy`, so clients send it again. It gets `disk_full` after a second, as before. A committee with no nearly full member takes none of these paths. Beside one, a failover or its restart can cost a write one more try, 50 ms later.

The script showed the bug in only 1 run of 5 on a calm host. `nor_does_a_new_leader` and `nor_a_leader_whose_link_to_that_member_has_broken` always do without their rules, and demand that no data at all gets in.
`a_failover_beside_a_nearly_full_member_turns_no_data_away` and `a_member_that_returns_with_room_is_not_taken_for_full` bound the cost.
