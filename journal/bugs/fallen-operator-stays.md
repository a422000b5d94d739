# The roster's list of operators disagreed with its policy

Scripts: `fallen-operator-stays`, `former-steward-retires-all-founders`, `fallen-founders-lose-seats`, `operator-bars-fallen-founder`, `trimmed-roster-freezes-fold`
State: fixed

A model that tested rights found both. A leaked steward key admitted an operator, and the stewards revoked that key with its grants. The operator had no rights in the policy, yet it stayed in the list, issued tickets, and its node got a seat and private data.
And a founder that had once been the sole steward could revoke every other founder's nodes as a mere operator.

The fold kept its own list, and ignored what a revocation says about grants. It now runs the policy over the entries that bear on admissions, and each node stores those. An operator whose admission falls leaves the list, and its nodes are retired.
A fall can take honest operators with it, so a new admission gives the nodes back. Founders do not fall with the steward who signed the first entry, since that would retire the whole network. They lose the right to write until they are admitted again,
and `node add` now grants a listed node anew. Without that, as a model that tested the operator's tools found, such a node could never post a new disk.

A fold that an older release stored lacks those entries. The node goes on using it, reads the roster again from entry 1, and changes over once it has caught up.

The second bug came from the founding policy, which grants all founding nodes in the steward's name, so they count as that key's guests. A leader now turns away an operator's revocation of another's node as `not_entitled`.
The fold is unchanged there, because a revocation that is already in the log cannot be undone.

A model that tested this fix found two more faults. An operator could grant and then revoke a founder whose grant had fallen, so the leader's rule now covers operators' keys too.
And a roster that was trimmed under 0.2.0 cannot be read from entry 1, which froze the fold. A node now keeps its older fold there. It takes the admissions from the policy entries, which no trim drops, and any that have fallen fall then.

The tests are `an_operator_goes_with_its_admission_and_a_founder_stays`, `a_new_admission_brings_back_the_nodes_that_are_not_revoked_or_replaced`, and those in `crates/sim/tests/traps/admissions.rs`.
