# A plan that was only signed freezes a whole committee, once its new members lose their disks

Scripts: none
State: open

The record kit found it, as `needless-freeze`. It showed in 1 of 6 runs of `bugs/record/run.py --seed 16 --recoveries 4 --seconds 4 --nodes 5 --power-cuts --whole-losses 0.9`.

The stewards signed a plan without two nodes, which then returned. Later the other three lost their disks, the roster was lost with them, and the power failed everywhere. The next plan took up the dropped decree, and so replaced two committees that had kept their majority. Their owners had to resume. The kit found no lost write.

A plan [drops such a decree](abandoned-plan-replaces-whole-committee.md) on the word of a leader, of the roster, or of a disk that the decree seated. Here none is left. Had somebody applied a copy of the plan, keeping the committees would give its numbers again without the owners' consent. So the freeze is the safe side, and was left.

`a_dropped_plan_whose_members_have_lost_their_disks_freezes_nothing` is ignored, and fails.

Another of the six runs broke `group-at-least-once`: a group never got the 12 entries of one namespace. That has not been looked into.
