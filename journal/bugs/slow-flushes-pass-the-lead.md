# With flushes of 3 s or more on every member, the lead does not rest

Scripts: `slow-flushes-pass-the-lead`
State: fixed

A model that tested [the fix for slow flushes](slow-flushes-save-nothing.md) found it, and it is older than that fix. With flushes of 3.5 s, 12 to 14 terms passed in 150 s, and about half of the bids got no number in 30 s. At 2.2 s none of that happens. Nothing is lost.

Several waits were fixed, or counted a flush as 2 s at most and faded while the next was still out. The last two rows showed in the simulator, when I timed the replacement of a leader whose disk really hangs.

| Cause | Fix |
|---|---|
| A job counted as hung after 5 s, and one job on the index flushes several times. Each member was hung only during its own checkpoint, so it handed over to one just as slow | A job on the index gets 8 times the last flush that ended, if that is longer. A flush gets a quarter more than the quicker of the last two |
| A candidate's slack faded before its voters had flushed | The quicker of the last two flushes counts in full, for as long as the slack that it gives |
| A leader's flush counted as hung when it was only out of step with the others' | It gets at least twice as long as the last batch took |
| A hung leader gave its heir 400 ms to flush the log | The heir also gets four times as long as the last batch took |
| A hung member kept asking for pre-votes, and each held the others back | It only says that it has no leader |

Only flushes and batches that have ended count, each as 10 s at most, so a hang does not lengthen its own limit. These are the simulator's seconds until another member led, over six seeds.

| Every flush takes | Leader killed: before | After | Leader's disk hangs: before | After |
|---|---|---|---|---|
| 1 ms | 0.005 | The same | 0.5 | The same |
| 400 ms | 0.8 to 0.9 | The same | 2.8 | The same |
| 1 s | 2.0 to 2.7 | The same | 16 to 45 | 6 to 7 |
| 2.2 s | 5 to 11 | 5 to 6 | Over 100 | 9 to 11 |
| 3.5 s | 34 to 48 | 7 to 11 | Over 100 | 14 to 18 |

These scripts fail without their rules: `a_leader_stays_when_every_index_job_takes_several_slow_flushes`, `a_leader_stays_when_every_flush_takes_longer_than_a_job_may`, `disks_whose_flushes_take_seconds_elect_in_one_round` and `a_leader_whose_disk_hangs_is_replaced_though_the_others_are_slow`.

It has a cost. If the index alone hangs while the journal's flushes take over 625 ms, that is noticed after eight flushes and not after 5 s. Disks that go from quick to over 5 s at once can still move the lead during their first two slow flushes.
