# Replacing a node's key can stop a committee, or never end

Scripts: `power-cut-in-rotate-key-stops-network`, `two-rotations-leave-no-spare`, `repeated-rotation-waits-for-ever`, `drained-node-loses-seat-to-new-key`, `rotation-ends-reinstalled-node`
State: open for lack of time

A model that tested the operators' tools of 0.6.0 found these. A power cut during `rotate-key` stops the network until somebody vouches, and two rotations at once leave no spare member. The command can wait for ever, or end a reinstalled node.

Cold starts, seats, names and plans take a node's old and new keys for two nodes. The simulator hides that, since it vouches for everybody while a key is changing. No fix has been tried. Each script's first lines name the code.
