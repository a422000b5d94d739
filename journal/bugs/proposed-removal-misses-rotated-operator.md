# A proposed removal misses an operator that has changed its key

Scripts: `proposed-removal-misses-rotated-operator`
State: fixed

A model that tested 0.6.0 found it. The stewards signed a change of an operator's key and its removal, and the change was submitted first. The removal then said `saved`, and the operator kept its nodes. Only the command that made the proposal had looked for a later key.

`submit` now refuses such a removal, and names the command that works. A change of key can also land just after that check, so `submit` and `operator remove` look again once the removal is saved.
The roster could instead have carried a removal over to the later key. That would have changed the meaning of saved entries, and removed an operator whose stewards had only ended a leaked key's grants.

The test is `a_change_of_key_needs_a_member_to_spare_and_its_signer_and_can_be_repeated`.
