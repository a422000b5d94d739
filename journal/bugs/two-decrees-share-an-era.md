# Two decrees could share an era

Scripts: none
State: fixed

A steward refuses to sign an era twice. But with a threshold of one in two, the other steward could sign the same era after all disks were lost again. The owner's first `Resume` then opened both histories, and two receipts for one number verified.

| Option | Verdict |
|---|---|
| Eras from the clock, or at random | Eras have 20 bits, so that generations fit JavaScript's numbers. It would also be only likely |
| Eras go to the stewards in turn | Built first, since a low threshold is chosen so that keys can be lost. But eras then no longer rose with time, and [that lost writes](lost-node-brings-higher-era.md) |
| **A decree needs a majority, whatever the threshold** | Chosen. Stewards who have lost most of their keys and the roster at once can only export their data |

The test is `a_decree_needs_most_stewards_whatever_their_threshold`.
