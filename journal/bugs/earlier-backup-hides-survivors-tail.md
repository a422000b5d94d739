# An earlier backup passed for a survivor's own, and its last write was dropped

Scripts: none
State: fixed

A model that tested this release's [late flush](../lone-write-on-disk.md#why-the-second-flush-is-back) found it. A power cut took a survivor's note of its last commit. A backup from just before that write then gave the same holdings, so the plan asked for no other, and the saved write was only archived. So was all that an earlier recovery still withheld from a frozen namespace.

Holdings covered only committed entries. A first fix guessed from the survey's count whether some backup had the tail. It asked without end where a backup could not note one, and after two patches it closed no gap.

A node's digest now ends with just what a backup that was begun at that moment would note: its unsettled entries, and what it withholds. One function gives that to the node and to the plan, and it gives the same after a decree has stopped the replicas, so `apply` checks it too. A node below version 13 notes nothing and adds nothing, so no message changed.

That function also fixed a second loss. A stopping replica left no tail where the node already had a bar to a former recovery key, so a second plan lacked it.

The tests are `an_earlier_backup_that_lacks_only_the_survivors_tail_will_not_do` and the next. The random restores now owe the tail of every node that a plan hears, and no longer only those of its backups.
