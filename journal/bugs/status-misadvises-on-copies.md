# `status` gave the wrong advice about copies

Scripts: none
State: fixed

Models that tested restores noted both from the code. A member with an empty replica does not know that it votes, so `status` did not count its data as a copy, and left out the advice to confirm. And where copies were a minority, it listed them among the nodes to vouch for, which can lose writes.

It now counts every member's copy, and advises no vouch for one. The tests are `a_copy_whose_replica_is_empty_is_named_for_confirmation` and `nobody_is_told_to_vouch_for_a_copy`. The node itself [refuses such a vouch](vouch-for-a-copy.md).
