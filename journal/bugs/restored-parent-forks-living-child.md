# A restored committee gave numbers in a namespace whose own committee lived elsewhere

Scripts: `restored-parent-forks-living-child`, `leaderless-child-is-forked`
State: fixed

A model that tested restores found it, and so did a simulator script for [backups of different ages](staggered-backups-never-restore.md). A namespace got a committee of its own on other nodes. The parent's members were then restored from earlier backups, and confirmed.
The parent ordered the namespace again beside the child. Numbers were given twice, and writes that were saved after the restore vanished once the gateways heard of the child.

## The cause

The carve-out was in the lost part of the parent's log, and a leader went by its log alone. The child's leader did tell its former members, but a node fetched a chain only for a committee in which it had a replica.

## The fix

- A node fetches the chain of any child that it hears of and that its parent's log lacks. It hears from the child's leader, from members of the child that have none, or from a message for its own seat in the child.
  At first only leaders and gated members spoke. A model that tested the fix left the child one sound member, which was neither, and the parent forked it again.
- A leader orders no namespace of a child whose birth it knows, and sends the gateway on.
- It then writes the carve-out into the log again, with the record of the birth in the same batch, so that no member starts the child from the parent's older state. A child that still has the parent's members was lost with the log, and is born again.

## What is left

A parent that is confirmed while no node that knows of the child reaches it cannot tell that from a history with no child. It [gives way](lost-charter-erases-restored-committee.md) once the child's leader reaches it. The manual says not to confirm while a node with later data is off or cut off.

The tests are the last six in `traps/adoptions.rs`. A new leader of a shared committee looks through its directory once.

`leaderless-child-is-forked` used to fail in up to half its runs, with nothing lost. It demanded that a plan without n4's backup be refused. But the restored members may have copied the namespace from n4 by then, and their backups then hold all that n4 does. The script now applies such a plan, and demands every saved write of it.
