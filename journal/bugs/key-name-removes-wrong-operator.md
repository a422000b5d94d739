# `operator remove NAME` removes another operator for ever if a local key has that name

Scripts: `key-name-removes-wrong-operator`
State: open

A model that tested the operator's tools found it. docs/operators.md promises that `operator remove` takes an operator's name, and that a removal is for ever.

A steward is an operator too, with a local key `op-n1` and the listed name "Acme". Another operator calls itself `op-n1`. The steward removes it by the name that `operator list` shows. The command prints only "saved at 6", and has barred Acme. The other operator stays. It showed in 2 of 2 runs, and not when the names differed.

`Operator::run` in crates/keelway/src/commands/operate/mod.rs lets a key go before a name, and a local key's name counts as a key. It does not stop when the two lead to different operators. Operators choose their own names, so one that expects its removal can bring this about.

From reading, a name can also pass to another operator between the listing and the command, or between two runs of it.
