# A lot that is down when a group begins hides a later trim

Scripts: `lot-down-at-start-hides-later-trim`
State: fixed

A model that tested the fixes to groups found it. The lot came back, got ten bids and lost six to a trim, all while the worker was busy. It gave four and said nothing.

A lot whose size was unknown could pass any trim until its first batch. It now starts at entry 1. The cost is that a lot which was both down at the start and trimmed before it is reported as trimmed, and needs a seek.

The test is `a_lot_that_is_down_when_a_group_begins_hides_no_later_trim` in `crates/keelway/tests/cli/groups.rs`.
