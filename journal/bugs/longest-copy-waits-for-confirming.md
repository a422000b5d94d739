# One backup with the longest log stopped a committee until it was confirmed

Scripts: none
State: open for lack of time

The simulator found it, in seed 123001115. One member of three had missed a child's birth, and so had an empty replica. Another was put back from a backup that held one entry more than the third member had. The child then elected nobody, though only a minority had been restored. Nothing was lost.

Only one member is ungated, so every vote is needed. The copy gives none to a shorter log. It gets all three itself, but [counts the empty replica as a second copy](empty-votes-revive-a-lost-move.md), and most members may not be copies. The seed passes without that rule.

`node confirm-restore` on the restored node ends the wait, as a script beside the ignored `one_backup_with_the_longest_log_needs_no_confirming_beside_an_empty_replica` shows.

No fix was tried. The copy could count an empty replica as merely gated if that node was never restored and a member that has rejoined grants its vote too. That gives back quorums which the rule took away to keep saved writes, so it needs the random restores and the model behind it.
