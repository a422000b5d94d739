# A lot that is made before a recovered group's first seek fails the group

Scripts: `new-lot-fails-recovered-group`
State: open

This is the cost of [an earlier fix](lot-made-again-rewinds-group.md), whose author noted it. The group reports a lot that is really new, and gives none of its entries until a seek names it. Nothing is lost.

A recovery can take a lot, its listing and the group's place, so nothing on the network tells a new lot from one that is made again. Passing both was the earlier rule, and gave other bids under numbers that the sink already had.
