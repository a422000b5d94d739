# A client called an honest node a liar just after a recovery

Scripts: none
State: fixed

The simulator found it, in restore 440082379. A client left its node with "the decree of era 1 is not known yet", though it had never asked for that decree.

Answers whose signers are unknown waited together for each committee, and only the first of them asked a question. That one was from the replaced committee, and asked three times for its charter. The new era's answers used up their three waits behind it.

They now wait apart for each era, as TypeScript's always did. It costs at most one more question. The test is `a_new_eras_answer_that_waits_behind_an_old_one_is_no_lie`, which failed without the fix.
