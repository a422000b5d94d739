# A full link was taken for distance

Scripts: `lead-circles-under-load`
State: fixed

A model that tested under field conditions found it. Five equal nodes passed the lead round every few seconds under a load that filled the leader's link, each time for "a shorter path".

Round trips were kept for one term. A leader that took over under load measured its own through its full queue, and the followers measured theirs through empty ones.

Each member now remembers for ten minutes the round trips that it measured while neither end led, and reports no more than those for a pair that includes the leader.
Remembering the shortest of all measurements was tried first. It kept a leader in place after its distances had really grown.

`traps/restless.rs` has the script. A leader that has never followed a busy committee has nothing to recall, so the lead may still move once or twice before it rests.
