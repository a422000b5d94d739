# About one random restore in 2,200 stalls, misleads or loses an entry

Scripts: none
State: open

The simulator found these, with `--restores` on `4db40129`. Of the seeds from 420000000 to 420080000, 36 failed. They have not been traced.

| What the judge said | Seeds, less 420000000 |
|---|---|
| An entry that was saved in an era is gone from it | 55620 |
| An era gave one number to two writes | 76287 |
| [A gateway's count went below zero](gateway-refunds-too-much.md) | 76987 |
| A committee that had been replaced gave a number | 41448 |
| A reader was told to undo entry 2, which remains | 4413, 11494, 14434, 21656, 26012, 33122, 72865 |
| A plan replaced a committee whose majority answered unharmed | 8035, 73666 |
| A client called an honest node's certificate false | 37116, 59994, 68020 |
| A committee found no leader | 5026, 5466, 13839, 32728, 33247, 34813, 54912, 67016 |
| A committee did not become whole | 14614, 20843, 32952 |
| `apply` was refused, since the committee had a leader | 26300, 30447, 44556, 71889, 79695 |
| A namespace stayed frozen or unserved, or a node could not be added | 28409, 38464, 39773, 75306 |

In storm 420095735 a client also calls an honest certificate false. The check on undoing is new. A cursor with no lineage can still be told to keep nothing, which may be its cause.

The ignored test is `restores_that_have_failed_pass`. A change to the nodes can change a seed's story, so trace them on that commit.
