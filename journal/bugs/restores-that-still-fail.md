# About one random restore in 2,000 stalls or misleads

Scripts: none
State: open

The simulator found these, with `--restores` on `4db40129`. Of the seeds from 420000000 to 420040000, 19 failed. In none did the judge report a lost write or a number given twice. They have not been traced.

| What the judge said | Seeds, less 420000000 |
|---|---|
| A reader was told to undo entry 2, which remains | 4413, 11494, 14434, 21656, 33122 |
| A plan replaced a committee whose majority answered unharmed | 8035 |
| A client called an honest node's certificate false | 37116 |
| A committee found no leader | 5026, 5466, 13839, 32728, 33247 |
| A committee did not become whole | 14614, 20843, 32952 |
| `apply` was refused, since the committee had a leader | 26300, 30447 |
| A namespace stayed frozen, or a node could not be added | 38464, 39773 |

The first check is new. A cursor with no lineage can still be told to keep nothing, which may be its cause.

The ignored test is `restores_that_have_failed_pass`. A change to the nodes can change a seed's story, so trace them on that commit.
