# A restored parent trimmed the namespace of a child that lived elsewhere

Scripts: none
State: fixed

A model that read the restore code suspected it, and a simulator script showed it. A namespace lifted its retention and got a committee of its own. Its parent was restored from before both, and had [heard of the child](restored-parent-forks-living-child.md) but not yet carved it out again.
It ordered no write for the namespace, but committed a floor by the old retention. A node that sat in both committees kept that floor, and as the child's leader told readers that saved entries were trimmed.

A parent repeats its lost carve-outs one at a time, so the wait is long only if there are many. The script holds it open by removing that rule for a while.

A leader now proposes a floor only for a namespace that it may order. Followers judge batches as before. The test is `a_restored_parent_trims_nothing_of_a_child_that_lives_elsewhere`.
A parent that has not heard of the child at all still orders and trims the namespace, which is why the manual has the later nodes run before a confirmation.
