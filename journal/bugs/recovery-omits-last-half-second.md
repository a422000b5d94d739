# A recovery leaves out a survivor's last writes

Scripts: none
State: fixed

The docs admitted it, and a model that listed the known faults ranked it as lost data. After a power cut, a recovery lacked the writes of the survivor's last half second, or 5 s on a slow disk, though its journal held them.

A quiet node noted its commits only with the next update of the index. A commit that finds no flush to ride on now gets its own, after 5 ms and twice the time of the last flush, unless the next checkpoint comes sooner. So a lone write costs each member a second flush, and a busy member pays nothing. The test is `so_does_one_that_crashes_a_moment_after_the_last_write`.

**No seed can tell what is left.** A member can stop just after it has stored a batch. In one history the others then commit that batch. In another they elect a new leader and save other writes under those numbers. Once they are lost, the survivor's bytes are the same in both. A seed that took the batch would, in the second history, give readers different entries under saved numbers before any owner had consented, and `diverged` would name the wrong entries as kept. The network model shows that without `CommittedOnly`. So the writes in flight are counted by the plan and archived by the node. A model that then recovered from killed nodes under load, 12 times, saw only the last 28 ms of saved writes left out.

## The second attempt

It gave the seed the survivor's whole tail. `a_recovery_keeps_a_write_that_was_saved_as_the_power_failed`, then passed. But `a_reader_is_told_to_undo_a_saved_write_whose_number_a_deposed_survivor_gave_to_another` failed: the reader kept a lost write under a number that now held another, and was never told. So it was taken back.

| Other ways | Why not |
|---|---|
| Take a batch that most members' backups hold | A gated member stores a deposed leader's batches too, and its journal does not show that it never signed them |
| Save the tail again after the `Resume` | The numbers change, and the writes land past their deadlines and closing times |
| Hold the tail back until the `Resume`, which then names its first number | It is sound, and was built at the third attempt |

A revocation is safe to repeat under another number. So backups now note those in the tail, and the owners' resumption repeats them. The test is `a_revocation_that_the_survivor_does_not_know_to_be_saved_is_left_for_the_owners_to_repeat`, which fails without the rule.

## The third attempt

A model that tested 0.6.0 showed the loss on real processes, with 2,000 writes a second and a power cut. The seed now [withholds the tail](../withheld-entries.md) until the `Resume`. Both tests above pass, and `decrees/withheld.rs` has the rest.
