# `status` missed a dead committee, and `drain --wait` took another node's word

Scripts: none
State: fixed

A model that read the operator's tools found both, and tests on real processes then showed them.

`status` learned of committees from their members and from the roster, which lists no namespace's own committee until that moves. If such a committee's parent had moved away and all its members were down, nobody named it, and `status` exited 0.
It now asks a member of each shared committee for the children in which that node has no seat. That costs one more call for each shared committee, and one for each 2,048 of its children.

`drain --wait` and `retire --wait` asked whatever answered at the node's URL for its seats. Another node there, with no seat, ended the wait at once. They now check the key in the answer.

The tests are `neither_status_nor_the_console_misses_a_committee_of_which_only_its_parent_knows` and `a_wait_for_a_drain_takes_no_other_nodes_word`.
