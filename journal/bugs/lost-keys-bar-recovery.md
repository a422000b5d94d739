# A recovery needed the key of a node that the roster listed

Scripts: `lost-keys-bar-recovery`
State: fixed

The README admitted it, and a model that listed the known faults ranked it as a hang. If every listed node had lost its key, was drained, or had joined after the roster's backup, no plan could seat anybody. With no node alive, the command could not even learn the network's first policy.

| Option | Verdict |
|---|---|
| The decree lists new nodes | Clients of 0.5.0 could not read it |
| The seed lists them | Only an operator can sign that, and the stewards sign after the seed is made |
| **One unlisted node takes every seat** | Chosen. It needs no peer, and `node add` then grows the committees as usual |

So a plan seats drained nodes if no other answers, and then the node that `--seat` names. It is never chosen unasked, since it gets all the data. A member of the roster's committee now reads the roster even if it is not listed, and `recover plan` takes the first policy from a backup. Each refusal of a plan names a way on.

The cost is one copy of the data, beside the seed, until more nodes are added. The tests are in `decrees/heirs.rs`, and fail without their rules.
