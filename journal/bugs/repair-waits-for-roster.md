# A repair does not end while the roster's committee is down

Scripts: `repair-waits-for-roster`
State: open

A model that listed the known faults found it. With the roster's committee down, a member of another committee died, and a spare was seated. A second member died 15 s later. A write then ended `unknown` after 30 s, though the third member and the spare were up.

A move ends only once the roster has recorded it, which [cold starts](cold-start-waits-for-roster.md) rely on. Until then the old members need a majority too.

`status` now says so. The rule stays, because each other one that was tried can lose a write.

## What was tried

The first three are switches of the network's model, and `every_rule_is_needed` prints their counterexamples. ABC is the old committee, and ABD the repaired one.

| Rule | What goes wrong | Switch |
|---|---|---|
| Half of the outsiders record the move | The roster returns without them, and clears images of the old members | `OutsidersAreNoRecord` |
| Every node on neither committee records it, and a cold start hears one of them as well as the roster | That witness is put back too. Dead witnesses would also stall cold starts while the roster is up | `WitnessesAreNoRecord` |
| The members that stay record it, if they are most of the new ones | See below | `StayersAreNoRecord` |
| The move stays joint, and commits without the old half | Clients demand a majority of both halves in a certificate | None |

## The members that stay

This rule was built whole, in commit `3212ce87`, and then taken back. A cold start needs every member, so A's or B's disk bars the old committee. The script passed with it, and so did 1,000 random restores.
The model found two ways to lose a write.

1. A and B are put back from images, C returns, and the roster comes back before the move is posted. Today's rule loses writes under the same faults, as a test in that commit shows, so this alone was no reason to refuse it.
2. The repair ends, and B and D stay cut off. A is put back. The stewards know only ABC, wrongly name B lost, and recover. B and D go on saving beside the new era. Under today's rule they are stalled, since they lack a majority of the old half.

The second decided it. It seems to hold for any cure: a repaired majority that works while the roster is down also works while it is cut off, and a recovery cannot know of it.
