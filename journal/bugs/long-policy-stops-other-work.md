# A long history of policy stopped other work

Scripts: `readers-of-ageing-lot-stop-cleaning`, `restart-after-moves-stops-cleaning`, `trims-make-waking-unbounded`, `trimmed-queue-bars-backup`, `ten-million-trims`
State: fixed

A model that tested 0.6.0 at its limits found these. Twenty reads a second of a lot with 200,000 guests and a retention stopped all erasing and cleaning, and so did a restart after many moves.
One write to a queue with five million trims ended nodes that were capped at 2 GiB, and such a queue made a node's whole backup fail.

## Cause

Requests and chores read a namespace's whole policy again, most of them into one list. The chores had a strict order, so any backlog ahead of the cleaner stopped it.

## Fix

| What read it all | What it does now |
|---|---|
| A load, a backup's claim, the check of a floor, a leave, and the refund of a move | Each starts from a [stored sum](../stored-sums.md), and adds the later entries a page at a time |
| A load or a check that has no sum to start from | It goes in steps of 8 MiB, so it holds up no other and does not pass for a hung disk. The followers begin to load when the leader does |
| Each of the floors that piled up for one namespace | Only the highest is checked |
| Each try of a backup that a trim had overtaken | It goes on from the last try's sum, and the node holds that namespace's trims as it does for a member's copy |
| A client that wanted the close, the eras, the rights or the settings | It [keeps no spent trims](long-policy-fills-clients.md) |
| A plan | It keeps no trim of any copy |

The kinds of chore now take turns. A look under a former seat that finds nothing costs no pause and no checkpoint.

Two more had only been read. The sweep of old IDs took one namespace for each step of the cleaner, so it fell behind for good past about 21,000 trimmed namespaces, and every step read all the rows that were not yet due. It now fills a step's budget, and goes through those rows again only when a committee enters another period.
The tally of a copy's IDs set one bit at a time on the core's thread, up to 18 million for one part, and now sets a word at a time.

## Tests

`traps/long_policies.rs`, the store's `folds.rs`, and `one_step_sweeps_the_ids_of_many_namespaces…`. The log's random histories pass their sum through its encoding at every entry, and the simulator's judge holds each member's stored sum against all its entries.

## What is left

Sums are stored from network version 13 on, and a release reads only its own. So the first load after each upgrade reads every entry once. A limit on size still reads the policy entries among those that it keeps, at each look that finds it reached.
