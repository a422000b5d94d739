# A node with a new key stopped at a faulty leader's last batch

Scripts: none
State: fixed

Storm 1272 found it. A node restarted with a new key, and its former seat replayed what had been committed. Its check went on past the commit, to a bad batch of a faulty leader, and told Raft to cut that.
A dormant seat performs none of Raft's effects, so it rejected the batch again at each turn. The next checkpoint that moved the tail then panicked, since Raft no longer held it.

A dormant seat now checks only what is committed.

Storm 950019215 then reached the same panic with a committed batch, on a node that was made to judge by a stale policy. So a dormant seat now rejects nothing.

In 0.6.0 it then waited at that batch for ever, in silence, and never gave way to the new key. A model found that by reading. It now applies what comes before, logs the rejection once, and gives way.

The tests are `a_dormant_seat_does_not_judge_a_faulty_leaders_last_batch` and `a_dormant_seat_that_finds_a_committed_batch_invalid_gives_way`. The fix costs nothing.
