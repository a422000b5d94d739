# A restore stalls if the survivor was half way through copying a trimmed namespace

Scripts: none
State: fixed

A model that tested restores found it on real processes. B was catching up, and had passed over entries that the others had trimmed. A and C were lost before B had copied the `Trim` entry, and came back from earlier backups.
B leads, but nothing in its policy explains the gap, so A and C refuse to copy it. The committee saves nothing, and their logs say that the leader lacks entries which no trim or retention allows it to drop.

To them it looks just like a leader with a false floor, and the rule that refuses it keeps one faulty member from erasing the others' entries. A fix needs B to copy the policy entry that allows a gap before it passes over that gap. That was not built.

The way out is in the manual, and loses what only B held. `it_goes_on_from_the_backups_once_that_member_has_a_new_disk` shows that it works, and the ignored `a_restore_goes_on_from_a_member_that_has_passed_a_gap_and_lacks_the_trim` shows the bug.

The mechanism that this describes is gone. [Decrees](../decrees.md) replaced it, and `what_a_catch_up_had_copied_at_any_step_is_on_every_member_or_on_none` guards the same promise.
