# A majority that restarted with fast clocks took log time ahead for good

Scripts: `clock-jump`
State: fixed

An earlier check restarted two of three nodes with clocks 8 hours fast, for one write. Every later entry was stamped 8 hours ahead, new lots closed at once, and `status` and `doctor` exited 0.

A node believed whatever clock it started with. It had nothing to hold that against.

Now it has two things. A note in the host's memory holds the time of the boot, so a jump between two starts must last 10 minutes like any other. And if the hosts rebooted, a member that stayed up tells the leader that
their clocks used to agree, and its time counts for 10 minutes. Retention goes by the same time. The uptime also shows a sleep, which used to count 10 minutes late. `status` and `doctor` fail while log time is ahead.

The tests are `hosts_that_stay_up_keep_their_nodes_from_starting_into_tomorrow`, `a_member_that_stays_up_keeps_the_others_from_starting_into_tomorrow` and `the_time_that_hosts_have_slept_counts_at_once`.

A restart no longer makes a node believe a clock that has been put forward. Until it does, and if that is most members, what ends between the two times gets `busy`. To have it believed at once, stop the node and delete its `.clock` note.
If every member that is heard boots with a fast clock, nothing shows it: the disks, clocks and messages are those of a long outage. [The design](../agreed-time.md#what-is-left) lists what remains.
