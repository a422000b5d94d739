# A committee shrank onto its dead members

Scripts: `shrink-onto-dead`
State: fixed

A model that tested the consensus found it. Two of five members were down, and the owner asked for three members. The leader kept both dead ones. A joint charter is in force once appended and cannot be withdrawn, so the namespace stopped, and for good if those disks were lost.

The plan dropped the most loaded members, and a dead node looks idle. Raft checked only that newcomers had caught up.

Now the leader calls on the new set before each joint charter, and goes on only once a majority of it has answered that call, ungated and caught up. That covers repairs and operators' moves alike.
An earlier answer would not do, because an idle committee hears nothing from the living or the dead. A committee that shrinks also lets absent members go first.

The model's search "shrink" leaves nobody electable in 8 steps without the call. `traps/shrinking.rs` has a script for the call, and one for each pair of dead members. A change of members takes one round trip longer.
Members that die just after they have answered still stop the committee until they return, as the loss of any majority does.
