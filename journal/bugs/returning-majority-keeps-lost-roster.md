# A lost majority that returns can keep its era's roster

Scripts: none
State: open after a failed attempt

The simulator found it, in restore 460017228 on `f82f8d99`. The seed tells another story on later builds, and no test shows the fault there.

Two of the roster's three members ran on out of reach, and were named lost. They returned, stored the decree and left their seats. But they kept their roster of 8 entries, where the recovered one has 7, and did not read it again in the next minute. Two other nodes, told of a longer roster, read it about once a second, so the idle network kept flushing.

In the trace, the decree came 6 ms after they began a read from their own committee. `finish_roster` clears the doubt that a decree casts even if the read began before that decree, and a neighbour's shorter copy casts doubt only once for each size.

Commit `191dd4bf` has such a read cast the doubt again as it ends. Its trap passed without that rule too, so nothing showed that it is a cure, and it was undone.
