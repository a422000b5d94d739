# A distant member does not catch up while a namespace that has been busy is trimmed steadily

Scripts: `steady-trims-stall-catch-up`
State: fixed

A model that tested the core found it. It breaks the promise that a member which is far behind catches up, and so counts toward a majority again.

A member was off while a ledger took 1,900,000 writes. The owner kept the last 20,000, and trimmed one more about five times a second. The member returned, 150 ms from the others.
After 60 s it had begun 15 copies and was still behind, in 2 of 2 runs. Seven runs that wrote through Python ended the same way, four of them with named IDs.
When every trim named the same floor, the member caught up in 4 s, in 2 of 2 runs. Nothing was lost, but the committee ran on two members.
With 1,200,000 writes it took 25 s. With 1,500,000 and no distance, a new disk began 16 copies, and had its seat after 3 s.

## Cause

This comes from reading. The IDs of trimmed entries and the entries after them come in one answer only if those IDs fit one part (`entries` in crates/core/src/member/reads.rs). Otherwise the member asks for the entries later, by when the floor has passed them.
The new gap holds only a few entries. But to find their IDs the source reads all the named IDs that the namespace has ever had, and the automatic ones of at least five minutes (`read_part` in crates/store/src/remains.rs). A part ends after about 590,000 that are passed over, so that gap takes several parts and round trips too, and the floor moves again.
A trim between the reading of a part and of its end also withdraws the offer, and the copy begins anew. Short of luck, the chase ends only when the floor passes the listed size.

## Fix

A quicker search for the IDs would not have been enough. Passing any gap takes several round trips, and a floor that moves by more than one step in that time always wins.
So the source now holds its cleaner back (`core/src/member/upkeep/copied.rs`). Once a member has fetched from a namespace, the cleaner carries out one more trim of it, and the later ones wait.
The hold ends after 20 s, or after 5 s with no fetch, and a disk that is nearly full holds nothing. The trims are still recorded at once, so readers and restarts see no difference. Moves, repairs and retentions take the same path.

The script's member now catches up in 5 s. `a_distant_member_catches_up_with_a_namespace_that_is_trimmed_steadily` fails without the hold.

The cost is that the source frees and erases those entries up to 20 s later. With the 31 s that a pass of erasure waits, that is still within the promised minute. A gap that takes over 20 s to pass even when it is small would still be chased.
