# Whether an earlier plan was applied

A steward's home keeps every plan that it has signed. Usually a node, a backup or the roster holds the decree of one that was applied. If none does, the next plan must decide whether that decree is in force, and both mistakes do harm.

| The plan | The truth | What follows |
|---|---|---|
| takes it up | It was dropped | A committee that has all its disks is replaced. It freezes, and loses the writes that no member knew to be committed |
| drops it | Its era began | The replaced committee goes on, and gives numbers again without its owners' consent |

## How the guess failed

The plan used to guess from two things: whether this home had sent the decree to any node, and whether the decree's first members had kept their disks. It was patched twice, and each patch left a case.

- With those members' disks gone, it took the decree up. That was filed as a needless freeze. Then `dropped-plan-loses-saved-writes` cut the power during a stream of writes, and a saved write was gone although all three members had kept their disks.
- A sole steward who applied a plan from another home, beside one unmarked image, had it dropped.

In both cases the home and the nodes hold the same bytes as in a history that needs the opposite answer. So no rule over those bytes can be right.

## Options

| Option | Verdict |
|---|---|
| A better guess | There is none, as above |
| Always take the decree up | It loses saved writes of a sound committee |
| Always ask | It is safe, but asks after every "plan again", where the answer changes nothing. Stewards would learn to answer without thinking |
| Keep the home's note that it has sent the decree | A sent request may have reached nobody, so that note was a guess too |
| **Go by proof, and ask only where the answer matters** | Chosen |

A decree is dropped if a committee that it replaces has a leader, or if a living, older roster lacks it. It is in force if a node or a backup holds it, or if this home has seen `apply` begin its era. It needs no answer if the new plan replaces the very same committees anyway, and none of them is pinned. It then counts as in force, which only makes the plan hear its members too. My first version also let it swallow children that were born later. Two restores of 1,500 showed that `--give-up` then refused the child, and its pin would have been lost too. In every other case `recover plan` exits 5, and prints both flags: `--never-applied ERA` and `--after FILE`.

## A question that a steward can answer

"Never applied" must follow from what `apply` has printed. It said "the plan is out of date" both before any change, and after it had seeded one committee and found the next one's disks gone. The second now has its own message, which says that the era has begun. So the rule is: nobody ran `apply`, or every run said that the plan is out of date. After an interrupted run the answer is `--after`, which reuses no number.

`--never-applied` needs no file, so it also tells a planner of an era that only another steward has signed. It is refused if the decree is known to be in force, and for an era more than 100 beyond the last, since a slip would use up the eras.

Homes of earlier releases open as before. Their `.fate` files are not read.

## Tests

The network's model already dropped a decree only if it was untried or ruled out, so it had assumed true answers all along. The simulator's stewards and those of `bugs/record` now answer from what `apply` has told them. `a_dropped_plan_whose_members_have_lost_their_disks_freezes_nothing` fails without the question.

`abandoned-plan-replaces-whole-committee` and `refused-apply-replaces-whole-committee` demanded the guess. They now pass `--never-applied 1`, and demand all else as before. The trap and the unit test of the guess itself are gone with it.
