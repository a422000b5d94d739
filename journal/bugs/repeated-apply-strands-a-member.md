# A member whose seed was ready only after a move kept its seat

Scripts: `repeated-apply-strands-a-member`
State: fixed

Random restores found it, and so did a model that tested recovery. A decree's first member was slow or down while the other two began the era and moved the committee. It heard of the new charter, and then took its first seat. No later move to that node ever ended. No write was lost.

A seat was ended only when a charter arrived. Now a node compares a replica's seat with the latest charter whenever it drives that replica, which costs one lookup.

The test is `a_member_whose_seed_is_ready_only_after_a_move_keeps_no_seat`.
