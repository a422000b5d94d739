# Readers that caught up together took gigabytes

Scripts: `catching-up-readers-fill-memory`

State: fixed

A model that tested overload found it. 600 event streams with no key took 3 GiB of a node. [The budget of memory](../readers-memory.md) has the cause, the design and what is left.

`a_crowd_that_catches_up_stays_within_the_budget_and_others_go_on` shows it: without the fix its node grows by 4.3 GiB.
