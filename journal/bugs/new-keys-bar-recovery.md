# Backups from before every change of key recovered nothing

Scripts: none
State: fixed

A model that tested recoveries replaced every node's key after the last backups, and then lost all disks. `plan` found no node to seat, since it seated only those that the recovered roster lists, and the old keys were deleted. Losing every host with its key ended the same way.

| Option | Verdict |
|---|---|
| `rotate-key` keeps its signed writes beside the key, and the seed takes them | It does nothing for a lost host, and fails if the operator's key is later than the backups too |
| Seat whoever answers at a listed URL | The seed holds private payloads, and nothing proves who that is |
| Seat one unlisted node alone, and let operators add the rest | The recovered data has one copy meanwhile |
| **The stewards list the nodes' cards in the plan** | Chosen |

`plan --card` adds two writes for each card that the backups lack: a grant, and a `Card` record. The record lists the node as its operator would, and retires that operator's node of the same name in its favour. So a leaked key stays shut out. The stewards gain no power, since they can already replace an operator's key.

Those writes need the new committee, whose members must first find each other. So the roster's seed carries its members' cards, which a node keeps as it keeps any listing that a roster has lost (`core.seeds_give_cards`).

`backups_from_before_every_change_of_key_recover_the_loss_of_all_disks` fails without that rule, and ends with a cold start. Its twin in `operators/plans.rs` runs `rotate-key` on five real nodes.

A card needs its operator, or a node of its name, in the backups. Any other node is added after the recovery.
