# In two recorded runs with recoveries, a group missed entries

Scripts: none
State: fixed

The checker in `bugs/record` found both, and both were its own faults. `run.py --seed 16 --recoveries 4 --seconds 4 --nodes 5 --power-cuts --whole-losses 0.9` broke `group-at-least-once` in one run of six: a group never got entries 1 to 12 of one namespace. `run.py --seed 2121 --recoveries 2` broke `group-gap-free` once. Neither record was kept, so the causes below are those of later runs that broke the same checks.

## A recovery undid a trim that the worker had sought past

A load that holds the worker back for 7 s, and trims nothing after the disaster, broke `group-at-least-once` in 3 runs of 12. In the one that was traced, the worker had entries 1 to 5, was told of the floor 10, and sought there as the documents say. The recovery then went back to a backup from before the trim. Entries 6 to 9 were in the log again, behind the group's place, and the judge demanded them.

The judge now excuses the entries between the last one that the worker holds and a floor that it sought to, if a recovery followed. A reader that kept its place may likewise go on from there once the trim is lost, and its earlier entries are still held against it.

A first patch excused everything below such a floor. To compare the two, each delivered entry was taken out of the three records in turn, in the logs that had a seek. The patch caught 7,931 of those 8,100 faults, and the present judge catches 7,977. The planted fault for this check used to remove all of a worker's entries, and now removes one.

## A reader began after the first trim

With `--recoveries 2 --seconds 20 --power-cuts`, TypeScript's readers of an app got entry 5 first, in two runs of three on a crowded host. That has another cause. Node.js took up to 4 s to start, so the first read began after a trim, and rightly started at the earliest entry that was left. In all five records that were traced, the trim came before that reader's first entry of any namespace.

The judge is unchanged here. The load now changes no policy until each reader of the app has had an entry. Without that wait 4 of 7 runs of the load above broke a `gap-free` check, and with it none of 12.

## Both excuses were too wide

The judge [now demands](../strict-checks.md) that the recovery lost the very trim that had set the floor. The load no longer waits for its readers, and the judge demands that each starts at entry 1, or at the floor of a trim that was sent before it began.
