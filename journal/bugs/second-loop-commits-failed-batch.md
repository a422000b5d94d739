# A second loop over a Python worker commits the batch that failed

Scripts: `second-loop-commits-failed-batch`
State: open

A model that listed the known faults found it. A program caught an exception from its `for` loop, and looped over the same worker again. None of the failed batch's five bids was given again, to that worker or to the next.

Asking for the next batch commits the last one, even if a new loop asks. Closing the worker and joining again, as the documents say to, gives all five.

No fix has been tried. A new loop could begin with the batch that the last one left. TypeScript's worker was not tested.
