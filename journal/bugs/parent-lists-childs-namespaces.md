# A member of a parent could list the namespaces of a child that had moved away from it

Scripts: none
State: fixed

A review of who may send each message found it. A node that sat on both a parent and its child gave any member of the parent the IDs, sizes and floors of the child's namespaces. It kept back only their entries.

Catch-up lists a range of IDs from the index, which knows nothing of committees. The asker left out what it did not need.

The source now leaves out what the asker may not copy, and names only the children concerned. An asker whose offer still needs one of those starts again, as it did when it was refused their entries.
`a_member_of_the_parent_is_not_told_the_namespaces_of_a_child_that_it_has_left` fails without that. The asker can still tell whether anything under such a child has changed since a given time.
