# One backup with the longest log stopped a committee until it was confirmed

Scripts: none
State: fixed

The simulator found it, in seeds 123001115, 125110618 and 127000115. One member of three had missed a child's birth, and so had an empty replica. Another was put back from a backup that held one entry more than the third member had. The child then elected nobody, though only a minority had been restored. Nothing was lost.

Only one member is ungated, so every vote is needed. The copy gives none to a shorter log. It gets all three itself, but [counts the empty replica as a second copy](empty-votes-revive-a-lost-move.md), and most members may not be copies. The seeds pass without that rule.

`node confirm-restore` on the restored node ends the wait, as a script beside the ignored `one_backup_with_the_longest_log_needs_no_confirming_beside_an_empty_replica` shows.

## The attempt

A copy counted an empty replica as merely gated if its start showed that the node was never restored, at least one voter was ungated, and such voters together were a majority.
That passed the ignored test and the first two seeds, every other script of the time, and 6,000 storm seeds from 133100000. The model, which does not mix images with backups, found no loss with it, and no stall.
The random restores 133000000..133002000 ran the same with and without it, event for event, so they never reached the new quorum. In 127000115 all seven members had lost power, so none was ungated, and it still failed.

## Why it was dropped

It gave a number twice where the present rule does not. A child on A, B and C moves to D, E and F while B is cut off. A is put back from a backup, and C from an unmarked image of before the birth. The three reach nobody else.
A gets the very votes that it gets in the stall: its own, an ungated member's with a shorter log, and an empty replica's whose node shows no restore. It was elected, and gave the number that D had given.
The script is `a_backup_and_an_image_of_before_the_birth_revive_no_child_that_has_left_them`, in `traps/late_seats.rs`.

An image leaves no trace, so no rule that goes by the votes can tell the two cases apart. The price is narrow, since it takes an image that was not marked as the manual asks, and such images can revive a committee in other ways. But it is a wrong answer, and the stall loses nothing and ends with one command.

Three more scripts there show what each looser form would give back: one with an empty replica of a restored node, one with empty replicas alone, and one with a gated voter in place of the ungated one.

A fix would need word from outside the votes that the committee has not moved, which is what the confirmation gives.

## The fix

A [clearance](../cold-starts.md) is that word. The rule about empty replicas is gone, and both scripts in `traps/late_seats.rs` pass.
