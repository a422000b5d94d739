# A node's new key is a new member with the old data

## The problem
A leaked operator's key took 21 commands and a rebuild of all its nodes, and a node's key could be replaced only by a new node. A member of a busy committee gains 1.4 TB a day, so copying is no cure.

## A node's key
A charter names each member by its key, which also signs certificates and proves links.

| Option | Why not |
|---|---|
| A lasting ID, and a signing key that the charter names apart | It changes charters, and so every client and every stored proof |
| The old key signs a delegation to the new one | Whoever has stolen it can do the same |
| One replica holds both seats through a joint charter | It never lacks a member, but Raft, the restart gate and the links would each need two identities in one process |
| Drop the replicas at the restart, and keep the namespaces | If another member is lost meanwhile, the committee has lost its majority for good |
| **Leave the old replicas dormant, and let the usual repair admit the new key** | Chosen |

One record in the roster retires the old key and lists the new one. The node restarts, and each replica whose seat names another key only ends its replay. A leader that has heard from the new key aims at it in place of the old, pinned or not. The admission replaces the dormant replica by an empty learner.
Catch-up compares the leader's list with the index, which holds only committed entries, and fetches what was written during the restart.

To consensus this is a member that has crashed and a newcomer whose earlier catch-up broke off. So there is no new kind of entry or message, and the model needed no new action: its search `NEW_KEY` adds only the case.
The leader aims only after the restart, so that entry commits without the old seat. All that the old seat acknowledged is then on a majority of the others, before its tail is dropped.

The price is that each committee lacks a member from the restart until its move ends. A committee of three that loses another in that second stops until it returns, since its joint charter needs both of the node's keys. A trial showed that in five runs of five. The command therefore demands that each could lose one more, which takes five members.
The figures from here to the next heading are of an earlier attempt, `786e8e4e`. Storms replace keys, and 3 of the first 2,400 found what was not foreseen. A key that is listed and has not started counts as a silent outsider, so the roster's cold start waited for it. Of two keys one is always absent, so in 0.6.0 a power cut during the change needed a vouch either way. [That is cured](#old-and-new-keys-are-one-node).
With keys replaced far more often, one storm found a node that never stopped cleaning its journal. A dormant replica was never checkpointed, so its unapplied entries kept a segment that had to be erased. The first guess blamed the simulator, which had also started a key that the roster had passed over.

One run, with a debug build on a host with a load of 75: a node with 59 seats in committees of three and 105 MB led a namespace that took 500 writes a second. The command took 7.3 s, and the node copied 0.5 MB. Every write was saved, and the longest gap between stamps was 171 ms.

A URL that ends with the old key would strand its clients. The Rust client, and so Python and `join`, takes the key that the roster proves to be its heir. TypeScript reads no roster.

## Old and new keys are one node

In 0.6.0 a power cut during the change stopped the network until somebody vouched. A cold quorum is every member, and a dormant seat answers nothing. Before the restart, the listed key was a silent outsider.
The simulator hid both, since it vouched for everybody while a key was changing. Without that, 22 of 2,500 storms had stalled.

| Option | Why not |
|---|---|
| Delete dormant seats, and move the node's seats away and back | It copies all the data twice, and needs a node to move to. Five members on five nodes have none |
| Rename the seat in place, with no learner | It alone would let a committee of three change a key. But a seat would sign and link under two keys, and a charter would change without a joint one, which no released client accepts. It was not built |
| Start under the former key after a reboot | Some committees have by then dropped the former seat, and their joint charters need both keys |
| Excuse the dormant seat from "every member" | The model loses a write in 7 steps: the seat and a member that returns from an image were its only holders |
| Excuse it unless its log is ahead | A leader's last entry is often on its own disk alone. The model stalls in 6 steps |
| **Ask its node what it has left, and take over what is lacking** | Chosen |

A voter whose key the log's roster has replaced, and that says nothing, counts as a copy which holds whatever the others hold. So the others must still be a majority, and it is one of the minority that may be copies.
Like any gated answer it needs a [clearance](cold-starts.md), for which the counter asks each later key of that node. An answer counts only from the seat's disk.

| Rule | Without it, in the model | Script in `traps/new_keys.rs` |
|---|---|---|
| A dormant seat stands in | Nobody is elected, in 6 steps | `a_network_starts_after_a_power_cut_at_any_step_of_the_change` |
| The counter's log reaches the seat's | A write is lost, in 7 | `a_cold_start_loses_no_write_that_only_the_dormant_seat_has_kept` |
| The counter passes the seat's term | A term is led twice, in 6 | `a_cold_start_leads_no_term_that_the_dormant_seat_has_voted_in` |
| It takes the entries that it lacks, as if their leader's append had come late | Nobody is elected, in 6 | `a_cold_start_takes_over_the_entries_that_only_the_dormant_seat_has` |
| A leader aims at a new key only once it has heard from it | A write is lost, in 9 | `a_dormant_seat_keeps_its_log_until_the_others_hold_it` |

The last was only a habit of the repair, which `ns move` did not share. It is why a seat that has given way may answer with nothing: the aim committed without it.
The first attempt had the leader check its members' progress before it admitted the new key. A deposed leader would pass that check on old answers.
With all five, the searches "power cut in a new key" (3,668 states) and "new key and restore" (60,747) find nothing. The model leaves the move itself to the search "new key".

Outsiders are counted by node. A member's next key is none, and an outsider answers under any key that is still a peer.
A former key with no seat is soon shut out, so a change that was cut short would leave a silent outsider, and the command cannot be repeated while the roster is down.
Letting that key back in for a roll call would give a leaked key a say for ever. So such a node takes its waiting key by itself, once it is refused.

The two messages wait for version 13. Until then a power cut beside a dormant seat needs a vouch, as it did. An ordinary write costs nothing more.
Of 4,000 storms, 199 had a dormant seat, 49 cleared one, and one took over a tail. None vouched for a change of key at version 13, and none failed.

A committee of three still cannot change a key in place. Its operator drains the node, which takes a fourth. Growing to five and shrinking again would take two more, and copy twice as much.

## An operator's key
The stewards sign, since a thief has the old key. It takes three entries: a grant, a record that hands over the name, nodes and tickets, and a revocation whose grants stand. A record cannot change a policy, and a new kind of change would make the roster unreadable to older clients. Each prefix of the three is a sound state.

A ticket is signed offline, so a node cannot tell a customer's from one that a thief has backdated. Both count until the new key withdraws all of the old one's, which it does once its customers have new ones.

## Recoveries

The earlier attempt knew nothing of what a recovery now promises, and would have broken it in four ways.

| Fault | Cure |
|---|---|
| A plan repeated only the roster's revocations. Of an operator's three entries it would have repeated the third, and so retired all its nodes. A lost change of a node's key relisted a leaked key, and a lost withdrawal revived tickets | All three are [lasting records](rolling-upgrades.md#recoveries). The stewards write each again as `Repeated`, with its first author and time, so a ticket that was issued after a withdrawal still counts |
| A dormant replica was never driven, and an admission dropped its tail. That could be the last copy of entries which the node knew to be committed | It checks and applies those first, and gives way only then |
| A name that had stood for two keys was refused, so `node retire NAME` and `--lost NAME` failed after each rotation | A name stands for the heir. In a plan, keys that share a succession or a disk are one node |
| A plan waited for every key that a committee had ever seated, and a former key never answers | The key that answers, or is named lost, speaks for the node's others |

Storms and restores both replace nodes' keys. Operators' keys are replaced only in scripts and on real nodes.
Restore 1115 left two moves unfinished. The first guess blamed a change of key beside a member that had lost its disk. In fact the simulated operator had listed an heir again without the grant that `node add` gives, so the heir could not post its new disk, and each move then aimed at the old one.

A lost record reaches the plan on its signature alone, and its time on a node's word. So whoever holds an operator's leaked key, and a node to show it from, can slip in a record that was never saved. The plan prints each repeat for the stewards to check.
An heir that the roster's seed does not list gets no seat unless its own copy of the roster does, since it could find no fellow member. The first guess asked only whether it still had its disk. Restore 835 then seated three heirs that ran on copies from before their changes of key, and the roster never came up. If no node remembers a change at all, `node add` makes it again.
