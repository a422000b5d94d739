# After the manual's swap of key files, `rotate-key` deletes the new key

Scripts: `repeated-rotation-deletes-new-key`
State: fixed

A model that tested keys found it, in three runs of three. Another member fails during the change, and the operator swaps `node.key` with `node.key.old`. Once that member is back, the repeated command exits 0, prints the first key as the new one, and deletes the real new key. The node runs on a key that the roster has retired.

From reading, the command tells old from new by the files' names, and not by the roster.

The command now asks the roster which key is the later, and goes on with that. The manual no longer advises the swap, since a committee keeps a member to spare. The script has five nodes for that reason.
