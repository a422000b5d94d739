# A committee that has rebooted does not serve while the roster's is down

Scripts: `cold-start-waits-for-roster`
State: open

A model that listed the known faults found it. With the roster's committee down, a namespace's own committee still saved writes. Its three members then returned from a power cut with their disks, and a write ended `unknown` after 40 s.

A [cold start](../cold-starts.md) waits for a fresh read of the roster, since old images of a committee that has moved look the same. The documented way out is `node vouch` on a majority.

Moved folders [now take that vouch too](moved-folders-wait-for-dead-node.md).

## What was tried

Each rule is a switch of the network's model, and `every_rule_is_needed` prints its counterexample.

| Rule | What goes wrong | Switch |
|---|---|---|
| A surviving member of the roster's committee gives the word | The other two recorded the move without it, so it clears an image, and a write is lost | `ReadsNeedAQuorum` |
| Most outsiders give it | The move told none of them, with the same result | `OnlyRostersCallTheRoll` |
| Every move tells half of the outsiders, so that they could | Dead nodes with no seat stall every committee's moves while the roster is up | `OnlyRootsTell` |

Whoever clears a start must include a node that every move has told. In the script, the only node left outside the committee is one of the roster's three members.
So it can pass safely only if every move waits for all three, and then one dead member would stop all repairs.
