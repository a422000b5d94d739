# A move hung on a dismissed learner

Scripts: `dismissed-learner-hangs-move`
State: fixed

A model that followed leads in the core found it. A leader called a move off, dismissed the learner, and failed before that change had committed. Its successor still listed the learner, which had left a tombstone for that member number, so a new move to the same node never ended.

The dismissal now waits until the removal has committed. `traps/unfinished.rs` has the script. The fix costs nothing.

Since a leader may [hold an aim back](new-leader-moves-unpinned.md) for 2.5 s, the script times its cut from the entry in the log, and no longer from the command. It shows the bug on 0.3.0 in 7 of 16 runs, where its first form did in 10 of 14.
