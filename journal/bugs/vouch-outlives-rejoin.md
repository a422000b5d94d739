# A true vouch turned the restart gate off for good

Scripts: `vouch-outlives-rejoin`
State: fixed

A model that followed leads in the core found it. A rebooted member was rightly vouched for, and rejoined. Much later its machine hung, a snapshot of its disk ran elsewhere and helped to save a write, and the first machine thawed.
It made a majority with a member that lacked the write, which was lost.

A vouched member said so for the life of its process, and was believed without the check that no other start had rejoined since.

A vouch now ends in each committee when the rejoin commits there, and does nothing where the gate is open already. That alone leaves a hole if the machine hangs before it has rejoined.
So start IDs are now ordered: each holds a number that is higher than its predecessor's, and no lower than the clock's seconds. A vouch counts only while the counter's log names no later start of that member.
Comparing with the last start that the vouched member's own log names was rejected. It may never have received its previous rejoin, and a true vouch would then be refused for ever.

The model's search "vouch and pause" loses an entry in 12 steps without the rule. `traps/revivals.rs` pauses the machine before and after the rejoin, and both scripts lose a bid without it. The fix costs nothing.
