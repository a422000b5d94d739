# A member whose seed was ready only after a move kept its seat

State: fixed

A sweep of 21,000 random restores found it. In nine seeds, such as 420009648, a committee never became whole, and the six that still failed on the next build pass with this fix. No write was lost.

A decree's first member loaded its seed while the other two began the era and moved the committee. It heard of the new charter first, and took its seat afterwards. A seat was ended only when a charter *arrived*, so this one stayed for ever, and the node could never be admitted to that committee again.

Births of children had the same order of events, and their own cure. Now a node compares a replica's seat with the latest charter whenever it drives that replica, which also covers a crash between the two steps. The cost is one lookup in the directory.

The test is `a_member_whose_seed_is_ready_only_after_a_move_keeps_no_seat`.
