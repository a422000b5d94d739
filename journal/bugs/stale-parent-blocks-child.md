# A child stalled because its parent had no quorum

Scripts: `stale-parent-blocks-child`
State: fixed

A model that tested the consensus found it. A member was away while a namespace got its own committee and grew to five. The parent's other two members died, and the member returned. It never took its seat in the child, which needed it.

Its copy of the parent had not reached the carve-out, so it expected to make the child from that, and refused an empty replica. The parent had no leader to bring it that far.

That refusal protects a child whose only majority may include this node. A birth is certified only once a majority has started, so a member whose parent has had no leader for 5 s now accepts an admission under a verified charter, and catches up with the child directly.

`traps/births.rs` has the script. Such a child waits 5 s for that member.
