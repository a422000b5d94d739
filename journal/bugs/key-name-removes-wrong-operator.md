# `operator remove NAME` removes another operator for ever if a local key has that name

Scripts: `key-name-removes-wrong-operator`
State: fixed

A model that tested the operator's tools found it. docs/operators.md promises that `operator remove` takes an operator's name, and that a removal is for ever.

A steward is an operator too, with a local key `op-n1` and the listed name "Acme". Another operator calls itself `op-n1`. The steward removes it by the name that `operator list` shows. The command prints only "saved at 6", and has barred Acme. The other operator stays. It showed in 2 of 2 runs, and not when the names differed.

The command let a key go before a name, and a local key's name counted as a key. Operators choose their own names, so one that expected its removal could bring this about. A name could also pass to another operator between the listing and the command, or between two runs of it.

`find_operator` now folds the roster from its start, and collects the local key of that name and every operator that has ever had the name. With more than one, it prints their keys and removes nobody. A key's text is never taken for a name, so no operator can block its own removal. A check of the present names alone would have missed a name that has passed on.

The cost is that a name which has changed hands needs the key for ever. The test is `a_name_that_may_mean_two_operators_removes_neither`.
