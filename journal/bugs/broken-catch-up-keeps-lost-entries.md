# A voter that was catching up when the others were lost keeps entries that no restored log has

Scripts: none
State: open for lack of time

The model that fixed [its sibling](lost-backup-replaces-saved-writes.md) saw it in the code, and a simulator script shows it. B is copying entries when A and C lose their disks. Those two are restored from before the entries, and confirmed.
B then counts as caught up, but holds the lost entries at the numbers of newly saved ones. The namespace stops when C does. By the code, B would also pass them on to a newcomer if it led.

A catch-up puts entries in the index before the log moves. B's log is therefore a true beginning of the restored one, and nothing contradicts it.
Discarding every replica whose catch-up broke off is not safe as it stands, since its log may be the longest that is left. It would have to wait until a quorum has committed past the leap, and the unfinished catch-up would have to be on record.

Starting such a node with `--new-disk`, once its committee is healthy, drops the entries. The ignored `a_voter_that_was_catching_up_when_the_others_were_lost_keeps_no_lost_entries` shows the bug.
