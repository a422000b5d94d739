# When every member takes the same way out

## The problem

In 0.2.0 a leader that was nearly full handed over if it had not heard that the others were. A new leader had heard nothing yet, so three equal disks passed the lead round 1,350 times a second, and no trim could commit.
Two hung members, or members that were all stopping, did the same. A member with half its reserve left dropped every append without a word, so it never learned of the deletion that would have freed its disk.

## Handing over

| Option | Why not |
|---|---|
| Wait some seconds after being handed the lead, as 0.2.0 did for hung jobs | The loop only turns more slowly, and a leader that should leave stays |
| Never hand over for a full disk | One operator's disk would stop writes that a majority has room for |
| Go by the reports of the last review | They can be 10 s old, and equal disks fill within milliseconds of each other |
| **Hand over only to a member that has since said that it is better off** | Chosen. Troubles are ranked (stopping, hung, nearly full), and each handover goes down that order, so it ends |

It costs a round trip before a handover. A member that is dead or far behind is no longer chosen.
That order was not enough: in 1 seed of 8,000 the heir could not win its election, and the old leader won again at once. So tries that leave the lead where it was come ever more slowly.

## Following with a full disk

- A member below half its reserve takes every batch without data. It takes data too if that is still uncommitted after 250 ms, since the committee then needs it, and the leader soon stops taking more. [That has a bound](bugs/absent-member-counts-as-room.md).
- A member that is left behind asks what the others have dropped, and drops what two of them have. Fetching the trims as entries would mean storing all the data before them.
- A member that can acknowledge nothing more gives no pre-vote. A leader that needs its vote needs its acknowledgement too, and would step down and be elected again for ever.
- A leader used to forget after 5 s that a member was nearly full, and then let more data into the reserve. It now remembers until the link breaks or that member reports otherwise, which it does as soon as it has room.
  Waiting for the next review kept data out for over 10 s after space was freed, in 1 seed of 4,000.

With three real nodes on file systems of 700 MiB, data was turned away at 504 MiB free, the leader did not change, and writes worked 6.2 s after a trim. A single full member was level again within 45 s of a deletion. The host was busy.

## What is left

A member whose build judges batches differently votes for a leader, and then rejects its batches. If the majority needs that member, elections go on.
It cannot abstain, since the next candidate may be the one with a sound log. It [withholds its pre-vote for up to 15 s](bugs/rejecting-member-elects-in-turn.md) instead, and the simulator counts those terms like any others.
