# The judge of restores refused the floor of a lost retention

Scripts: none
State: fixed

The simulator reported a floor that no trim explained, in restore 450036919. The fault was the judge's.

A retention at entry 39 had dropped the entries below 36. A member had copied as far as that floor when the others were lost, so the seed had the floor, and the retention only as its leave. The judge allowed that for a lost trim, and not for a lost retention.

It now also takes a source's floor if some disk had reached it in an era in which the owner had set a retention.
