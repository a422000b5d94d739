# A member that missed a move kept the payloads for ever

Scripts: `absent-member-keeps-data`
State: fixed

A model that tested storage stopped a member while a namespace got its own committee and moved. The member returned to the parent by catch-up, and kept all 299 MiB of that namespace, even after its owner had deleted it.

A node forgot namespaces only when it gave up a replica. Catch-up jumps past the carve-out, so this node never had one.

At each start, after a catch-up and after a handover is recorded, a node now looks for namespaces under the recorded children in which it has no seat and whose charters do not name it. It forgets them as if it had left.
So data that 0.3.0 left behind goes too. The cost is one look into the index for each such child.

`a_member_that_misses_a_carve_out_and_a_move_forgets_the_namespace` fails without it.
