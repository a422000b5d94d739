# A plan that was only signed freezes a whole committee, once its new members lose their disks

Scripts: `dropped-plan-loses-saved-writes`
State: fixed

The record kit found it, as `needless-freeze`. It showed in 1 of 6 runs of `bugs/record/run.py --seed 16 --recoveries 4 --seconds 4 --nodes 5 --power-cuts --whole-losses 0.9`.

The stewards signed a plan without two nodes, which then returned. Later the other three lost their disks, the roster was lost with them, and the power failed everywhere. The next plan took up the dropped decree, and so replaced two committees that had kept their majority. Their owners had to resume. The kit found no lost write.

A plan [dropped such a decree](abandoned-plan-replaces-whole-committee.md) on the word of a leader, of the roster, or of a disk that the decree seated. Here none is left. The freeze was taken for the safe side, which was wrong: with a power cut during writes, the replaced committee also loses saved ones. The script shows that.

The plan now [stops and asks](../earlier-plans.md). The test is `a_dropped_plan_whose_members_have_lost_their_disks_freezes_nothing`.

Another of the six runs broke `group-at-least-once`: a group never got the 12 entries of one namespace. That has not been looked into.
