# A seek gave a worker part of an atomic batch

Scripts: `seek-gives-part-of-a-batch`
State: fixed

A model that tested 0.6.0 found it. A worker was held at a batch of a debit, a credit and a fee. The operator passed over the entry that it named, and the worker applied the credit without the debit.

A seek took any place that the log had. It now refuses one inside an atomic batch, and names the places before and after. A worker whose own places were edited to such a one is held there. Only the place at a trim's floor passes, since nobody can get the rest.

The test is `test_no_place_divides_a_batch`. A place inside a batch costs one more read.
