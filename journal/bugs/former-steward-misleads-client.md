# A former steward can make a reader undo saved entries

Scripts: `former-steward-misleads-client`
State: open

A model that listed the known faults found it. A steward whose key had been rotated out recovered one node that was cut off, from a backup made before the rotation. A reader that resumed through that node exited 6, and was told to undo five of its twelve entries. The other two members still had all twelve.

A decree proves only the rotations that it shows, so [a client that knows no later decree](../eras.md#former-stewards) believes it. Former keys must therefore be destroyed.

No fix has been tried. A client could remember the stewards that it has seen in the roster.
