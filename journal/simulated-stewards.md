# What the simulated stewards may know

The random restores passed partly because their stewards and their judge knew more than real ones do. That was found by reading.

| What it was | What it hid | Now |
|---|---|---|
| The stewards named as lost any absent node that no source of the plan knew of | A real steward is never told to. In seed 420041448 on `4db40129` such a node and a lost one went on saving in the old era | The plan tells them, and they act only on that |
| They vouched for a restored disk once it had caught up, or held only a later era | The guarantees forbid any vouch for a disk that came from a copy | They vouch only for disks that were never put back. A committee that then stays stalled is given up, as `status` says |
| A floor passed if any earlier recovery's copy had one as high | Entries that are gone with no trim to show for it | The log's own trims and limits must explain the floor. A resumption repeats a lost trim, so nothing is inherited |

## A node that no source knows

If the roster is lost, so is the record of nodes that joined after its backups, and of moves to them. No answering node need have heard of either. The only ones who know are the operators who added them.

| Option | Verdict |
|---|---|
| Refuse to plan until somebody confirms the list | Every recovery of the roster would need one more flag, which proves nothing |
| Let no committee move to a node until a backup lists it | Repairs would wait for the night |
| **The plan lists every node that it knows, and says what to do about any other** | Chosen |

It does so whenever the roster is replaced, or has been recovered before. An operator who has another node gives its URL with `--at`, so that the plan hears it. If it is out of reach, the operator switches it off, and it is named with `--lost`. Naming alone would stop nothing, while a majority that has been off makes a cold start, and waits for the roster.

Seed 420041448 no longer has such a majority, with the rule or without it. So two traps tell its story, and each fails without the list: `a_plan_that_may_lack_nodes_says_whom_it_knows_so_that_operators_find_the_rest` and `unknown_members_that_their_operators_switch_off_save_nothing_more_in_the_old_era`.

## Dropped plans

The stewards tried to apply nearly every plan, so 1,500 seeds never reached [the question about an earlier one](earlier-plans.md). One round in five now begins with a majority that is off for long enough that a plan is signed, and then returns.
