# After a recovery, a member dropped entries under the lost era's floor

Scripts: none
State: fixed

The simulator found it, in restore 440018880. A member returned with a retention's floor of 31 from a lost era, forgot the range, and copied the new era, which had no retention. It then dropped the first 30 entries of that copy.

A node checks its floors again at each start. That check ended just before the range was forgotten, so its trim still waited for the next update of the index. It arrived when the namespace was gone, and the cleaner had not swept it away by the time the new copy came. A node that leaves a committee and rejoins it forgets by the same code.

Forgetting a namespace now takes back its waiting trims and its unchecked floors. It costs nothing. The test is `no_floor_waits_for_a_namespace_that_is_forgotten`, which fails without `core.trims_go_with_their_namespace`. Two scripts that tried to aim at the race by slowing the node's reads never hit it.
