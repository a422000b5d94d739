# A leader's unfinished copy reaches only one of two restored members

Scripts: none
State: fixed

The model that fixed [its sibling](broken-catch-up-keeps-lost-entries.md) found it with a simulator script. B was catching up when A and C were lost. A's backup is older than B's log, C's ends just where B's log does, and B wins the election.
A copies from B, and so gets the entries that B holds beyond its log. C has nothing to copy by its log, and rejects each later batch of those namespaces. By the code, it would give their numbers again if it led first.

The leader now drops its log from memory, which mends every case in which C's log ends before what B has applied. For this one it would have to tell C to copy, through the log, since another may lead by the time that C hears.

The ignored `a_copy_that_one_restored_member_takes_reaches_the_other_whose_log_is_as_long` shows the bug.

The mechanism that this describes is gone. [Decrees](../decrees.md) replaced it, and `what_a_catch_up_had_copied_at_any_step_is_on_every_member_or_on_none` guards the same promise.
