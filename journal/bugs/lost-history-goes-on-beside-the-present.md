# Confirmed backups of an undone history went on beside the present one

Scripts: `crash-backup-passes-over-objection`, `lost-backup-brings-lost-child`
State: fixed

The simulator's random restores found it in seeds 118200506 and 120000633, and a model that tested restores found it on real processes. A restore had undone a carve-out or a move. A backup from before that restore was later put back and confirmed, while the present members ran and reached it.

- **With a lost child,** the child came to life beside the parent that had kept its namespaces, and both gave the same numbers. In the first seed the parent had moved off the child's only member.
- **With an undone move,** one copy was enough. It had the move's other members admitted, and was elected by their empty replicas. The present members then gave way to its leader, and dropped what they had saved.
- **With earlier backups put back to mend that,** those learned the undone move from an empty replica, and adopted it beside the member that had kept its disk.

`status` led the operator there. It took the copy's later generation for the committee's, and said that it had no quorum.

## The cause

A restored node learns of later data from charters. The present history has no charter that follows from an undone one, and none that says that a child was never born. Its members had no cause to write to the copy either.
Where one did, the copy counted as [one old member](undone-move-outvotes-survivor.md), which empty replicas outnumbered, and only for 30 s after the last message.

## The fix

A copy that has no leader tells other nodes the last term of its log. A voter **objects** if it orders the same IDs, in that committee or in one above it, as of a [leap](lost-charter-erases-restored-committee.md) past that term.
The copy then does not stand, adopts no charter, admits nobody, and votes for no log from before that leap, whatever was confirmed or vouched for. Nothing is dropped.

- If the objector sits with the copy, it is elected as usual. Otherwise the log names it, and says what to do.
- The objection stands until the operator confirms again and nobody repeats it. So it outlasts an objector that is down for a while, and an operator can still give up the later history, by stopping its nodes.
- The first confirmation makes the copies ask again and wait for a second, in case the objector has only just started. A vouch in that time puts off their standing by a second. It used to end the wait, and the simulator's copies then outran a slow objection.

`status` lets no copy speak for a committee that has a leader.

The first form passed over objections from members that the copy knew, and had it count as old. That left the third case open, since knowing a member does not make its vote necessary.
An answer that withdraws an objection was weighed. A parent that moves would have withdrawn it before its next members had been asked.
A parent also [stopped objecting too soon](parent-stops-objecting-too-soon.md), and copies that [lost a present leader](copies-elect-each-other-after-a-leader.md) did not ask in time.

## What is left

A copy cannot be objected to by a node that is off or cut off, which is why the manual forbids confirming then. If it does go on, the present members still give way to its leader, as they must to end a fork.
To have them stay was weighed. Two committees would then give the same numbers until somebody noticed. The ignored `present_members_keep_their_writes_when_a_backup_was_confirmed_while_they_were_cut_off` shows the loss.

A copy asks the members of its committee's birth, the latest members that it knows of each committee above, and in each round 1,024 other nodes divided by its waiting seats, but at least 8. In a network that is much larger than that, it can miss all the present members.

The committee of such backups waits for the operator, even where a member that kept its disk has all its writes. [Two ignored tests](restores-that-still-fail.md) show that.

## The tests and the cost

The scripts from `backups_of_a_lost_child_do_not_go_on_beside_a_parent_that_has_left_them` on, in `traps/lost_twice.rs`, show each rule, and `a_copy_that_holds_an_undone_move_does_not_speak_for_a_committee_that_has_a_leader` shows `status`. The models do not have the rule, which only takes quorums away.
Three scripts of earlier rules now take objections away first, since either rule alone passes them.

There are two new messages between nodes, and a confirmed restore goes on a second later. A node of the roster that lies can hold up a restore until it is stopped.
