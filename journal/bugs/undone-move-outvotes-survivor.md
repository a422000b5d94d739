# Copies that held an undone move passed over the member that had kept its disk

Scripts: none
State: fixed

The simulator's random restores found it. A committee moved from A, B and C to B, C and D, was restored to before that, and saved new writes. B and C were later put back from backups that held the move, and were confirmed while A ran and reached them.
They had D admitted, went on as "every member" of the lost charter, and gave A's numbers again.

A was a stranger to those logs, and no charter could introduce it, since theirs was the later generation. Its longer log therefore counted for nothing.

A copy that has not rejoined, and that hears a stranger lead or stand with a log from [after a leap](lost-charter-erases-restored-committee.md) that it has missed now counts as old data for 30 s, whatever was confirmed, takes no vouch, and logs why. The committee waits until those members get a backup without the move.
This needs no proof, since it only withholds an operator's word, and ends once the stranger is known or silent. Stopping on a conflicting charter was rejected: the true history need not have one, and a gateway that kept one would stop a rightful restore for good.

The same runs showed a child that missed the leap. Its carve-out was replayed after a restore, and its first election, which has no pre-vote, never heard that the other members were copies. Such a child now holds a pre-vote.
Nor was there a leap if the restored members [all came back with empty replicas](empty-copies-make-no-leap.md).

`copies_that_hold_an_undone_move_do_not_pass_over_the_member_that_kept_its_disk` and `a_child_whose_carve_out_is_replayed_after_a_restore_leaps_too` fail without their rules. The models have neither.
The cost is that a peer which lies so can hold up a restore, until it is stopped. The log names it.
