# `ns move` did not pin its members

Scripts: `move-is-undone`, `move-in-place-not-kept`
State: fixed

Models that tested the operator's tools and the consensus found it. `ns move` exited 0, and within half a minute the balancer had copied the namespace to other operators' nodes.

The leader added the pin only if it held a report from every member, to be sure that their versions knew that kind of entry. One broken link voided a report, and the pin was left out in silence.
And when the members were already the ones named, the command never sent the move at all.

The leader now remembers each node's last version. It asks a member whose version it has never heard, and holds the move until that one has answered or is overdue, so the pin is in the log before any member changes.
Only a member that is known to be held at version 1 prevents it. The command sends the move even to the present members, and then waits until one shows the pin.
A move to another number of members than the namespace asks for is refused, since the next review would have undone it.

`traps/shrinking.rs` moves a committee whose leader has never heard from a dead member, and `operators/restores.rs` moves a namespace to where it is. A move beside a member that was never heard begins up to 2.5 s later.
