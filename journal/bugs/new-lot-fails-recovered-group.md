# A lot that is made before a recovered group's first seek fails the group

Scripts: `new-lot-fails-recovered-group`
State: open

This is the cost of [an earlier fix](lot-made-again-rewinds-group.md), whose author noted it. The group reports a lot that is really new, and gives none of its entries until a seek names it. Nothing is lost.

A recovery can take a lot, its listing and the group's place, so nothing on the network tells a new lot from one that is made again. Passing both was the earlier rule, and gave other bids under numbers that the sink already had.

Lines now carry their `era`, so going on with a notice was considered again, and dropped. This script and `lot-made-again-rewinds-group` leave the network with the same logs, so any rule treats both alike.

| Rule | The new lot | The lot that is made again |
|---|---|---|
| Fail until a seek | One needless seek | The sink is put right first |
| Go on, with a warning or a new kind of notice | Right | Workers run before the sink is put right. One that drops repeats by `ns` and `seq` drops the new bids, and the undoing then removes the old ones. No existing sink knows the notice |
| Fail only at the first data | The script passes, since it writes no bid, and nobody is helped | As now |

The second trades a loud and harmless stop for a silent loss.
