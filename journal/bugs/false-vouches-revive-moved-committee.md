# False vouches for old copies of moved folders revive a committee that has moved

Scripts: none
State: open

It is the cost of [letting moved folders take a vouch](moved-folders-wait-for-dead-node.md), which 0.5.0 refused. Most former members start from old copies with `--arrive`, cannot reach the roster, and are vouched for. They then serve beside the present members.

Those nodes hold the same bytes as folders that have truly moved, so refusing the vouch would bring the stall back. The promises have always assumed that nobody vouches for a copy.

`false_vouches_do_not_clear_two_old_archives` is ignored, and fails.
