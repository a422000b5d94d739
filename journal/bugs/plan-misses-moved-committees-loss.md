# A plan finds nothing to recover, though a kept committee has lost all its members

Scripts: none
State: fixed

Restore seed 710011457 ended with "find no leader". The committee's moves, which were first suspected, play no part.

1. The stewards sign a decree of era 1 for `00/1`. A run of `apply` stops early, and no node stores the decree.
2. A later plan sees a living leader in that range, which proves that era 1 never began. Its decree, of era 2, replaces `00/1` and keeps one namespace's own committee.
3. That committee loses its disks, and with them the proof. The next plan asks about era 1, and the stewards answer `--after`, as the manual says for a run that stopped.
4. The plan's directory now holds both decrees. The first ends the kept committee, and the second leaves its range out. So no living committee has that range, and none looks harmed.

`--give-up` could not have helped, since it names only living committees. Nothing was lost.

A decree in force that keeps a committee is now a third proof against each earlier decree that would have ended it. It applies only to decrees that no node, backup or roster holds, so nothing of that era is left to lose.

The test is `a_remembered_decree_does_not_hide_the_loss_of_a_committee_that_a_later_one_has_kept`.
