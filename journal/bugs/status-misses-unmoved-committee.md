# `status` missed a dead committee, and `drain --wait` took another node's word

Scripts: `status-loses-committee-that-died-moving`
State: fixed

A model that read the operator's tools found both, and tests on real processes then showed them.

`status` learned of committees from their members and from the roster, which lists no namespace's own committee until that moves. If such a committee's parent had moved away and all its members were down, nobody named it, and `status` exited 0.
It now asks a member of each shared committee for the children in which that node has no seat. That costs one more call for each shared committee, and one for each 2,048 of its children.

A model that tested the operator's tools then lost such a committee again, when it died during its first move. The parent's leader was one of its newcomers, so it left the child out, and a learner's own seat does not count either. A node now leaves out only the children in which it votes.

`drain --wait` and `retire --wait` asked whatever answered at the node's URL for its seats. Another node there, with no seat, ended the wait at once. They now check the key in the answer.

The tests are `neither_status_nor_the_console_misses_a_committee_of_which_only_its_parent_knows`, `a_parents_member_names_a_child_that_it_is_only_joining` and `a_wait_for_a_drain_takes_no_other_nodes_word`.
