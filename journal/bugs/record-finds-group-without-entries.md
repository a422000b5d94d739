# In two recorded runs with recoveries, a group missed entries

Scripts: none
State: open

The checker in `bugs/record` found both. `run.py --seed 16 --recoveries 4 --seconds 4 --nodes 5 --power-cuts --whole-losses 0.9` broke `group-at-least-once` in one run of six: a group never got entries 1 to 12 of one namespace. `run.py --seed 2121 --recoveries 2` broke `group-gap-free` once.

Neither has been traced, so the fault may be the product's or the checker's. No test shows them reliably.
