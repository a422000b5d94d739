# A former member still erases the last copy at its start, if it has left the parent committee too

Scripts: `leaving-parent-erases-last-copy`
State: fixed

A model that tested the fixes to recovery found it. docs/storage.md promises that a member that was away keeps its copy until the present members have served it each namespace's head. A recovery keeps what some survivor knows to be committed.

A node sits on the first committee and on a lot's own, and is killed. Both go on without it, and the lot's new members then lose their disks. The manual's first step starts the node, and it erases the lot. 15,000 of 15,005 saved writes were in no log and no archive, in 3 of 3 runs. None were lost in 2 of 2 runs in which it kept its seat on the first committee. 0.5.0 loses them too, so the fix of `first-step-erases-last-copy` is incomplete.

## Cause

This comes from reading. Forgetting a committee takes every namespace under its prefix, but for the children that `Committees::kept_under` lists. Those are the replicas and the unborn. A child that awaits its proof in `Successors::left` is not among them. There are three ways to that point:

- `round` in crates/core/src/restore/successors.rs asks for no proof of a namespace whose replica is still here. The child's replica is still replaying when the parent's namespaces are listed, and has gone when the parent is forgotten. The script's 1,500 lots make that window about half a second.
- The node leaves the parent in an ordinary move after its start, so `retire` forgets the parent at once. That takes no race. `--drain` shows it, and it showed in 2 of 2 runs.
- The node left the parent long ago. Each start forgets the parent again, which races with the news of the child's move. It showed in 1 of 2 runs of another script, with one lot and a clean stop.

## Where else to look

A learner that is dismissed from the parent forgets it at once too, and so does a seat that `balance` moves. The namespaces of a child in which the node never had a seat wait in the same list. None of these was tried.

**The fix.** Forgetting a parent spares the children that await their proof, and the parent awaits one itself if the node has yet to look for a child's namespaces. The test is `leaving_the_parent_too_takes_nothing_of_the_childs_last_copy`.
