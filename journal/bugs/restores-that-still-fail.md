# About one random restore in 2,200 stalled, misled or lost an entry

Scripts: none
State: fixed

The simulator found these, with `--restores` on `4db40129`. Of the seeds from 420000000 to 420080000, 36 failed.

| Cause | Seeds, less 420000000 |
|---|---|
| [An unfinished copy was left out](unfinished-copy-loses-its-entries.md) | 4413, 55620 |
| [A repeat founded an era twice](repeated-apply-founds-era-twice.md) | 76287 |
| [A gateway's count went below zero](gateway-refunds-too-much.md) | 76987 |
| [A reader undid entries that remained](reader-undoes-entries-that-came-back.md) | 11494, 14434, 21656, 26012, 33122, 72865 |
| [An honest certificate was false](later-voter-spoils-certificate.md) | 37116, 59994, 68020 |
| [A plan missed an uncertified move](plan-misses-uncertified-move.md) | 33247, 54912, 67016 |
| [A learner barred the plan](stale-learner-bars-plan.md) | 30447, 44556 |
| [The recovered roster lacked members](recovered-roster-lacks-members.md) | 14614, 20843, 26300, 32952, 71889, 79695 |
| [Nodes were slow to read it](outage-delays-recovered-roster.md) | 28409 |

In the rest, the simulated operators did not follow the manual, or the judge's books were wrong.

| Mistake | Now | Seeds |
|---|---|---|
| A node that joined late ran on out of reach. No source knew of it, and the stewards did not name it, so its committee went on saving | No plan can name it, since its sources hold the same bytes as if that node had never joined. So [a plan lists the nodes that it knows](../simulated-stewards.md), and operators switch off any other | 41448 |
| A node on a new disk counted as a survivor once it was a learner | It counts once no charter names its old disk | 5026, 8035, 73666 |
| `status` asked for a vouch, since the recovered roster listed disks of an earlier round, and nobody gave one | They vouch if every node that it names has had another disk, and also for a node that was put back before all its eras began | 5466, 13839, 32728, 34813 |
| An interrupted `apply` was not repeated, so the roster stayed frozen | They repeat each one that began an era | 38464, 39773, 75306 |

A change to the nodes changes a seed's story, so each fault of the product has a script, and no seed is kept as a test.
