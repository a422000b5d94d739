# A full member that misses a deletion is left behind

Scripts: `full-member-misses-deletion`
State: open for lack of time

A model that tested full disks found it. All three disks are full. A follower is stopped, misses the deletion of a namespace, or a trim past a change of policy that it also missed, and returns when the leader no longer has that log. It lacks no data, yet shows `too_full` and applies nothing more. Once another member stops, nothing can be read, revoked or trimmed. Nothing is lost.

From reading the code, `take_batches` in `crates/core/src/replica/import.rs` stops a full member at any remains, even those that hold only changes of policy. A deletion puts the floor past its own entry, so it comes as remains. [A killed member that missed a trim](killed-full-member-stays-behind.md) meets the same rule.

No fix was tried. One would let a full member store such remains, which needs a bound on the room that they take, and a sweep of the simulator. Giving the member room lifts the rule.
