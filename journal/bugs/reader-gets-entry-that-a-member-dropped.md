# After a recovery, readers get an entry that a member has dropped

Scripts: none
State: open

The simulator found it, in restore 440018880, with the judge's new check of floors in every era. It says that "entry 1 of 0a06c529 in era 2 is given to readers, but a member has dropped it". It is not traced, so the fault may be the judge's. The ignored test is `no_member_drops_what_readers_get_after_a_recovery`.
