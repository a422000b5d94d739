# A move hung on a dismissed learner

Scripts: `dismissed-learner-hangs-move`
State: fixed

A model that followed leads in the core found it. A leader called a move off, dismissed the learner, and failed before that change had committed. Its successor still listed the learner, which had left a tombstone for that member number, so a new move to the same node never ended.

The dismissal now waits until the removal has committed. `traps/unfinished.rs` has the script. The fix costs nothing.
