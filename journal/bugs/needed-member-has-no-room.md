# A full member that the others needed never caught up

Scripts: none
State: fixed in part

Storm 810058444 on `99757c61` found it. All disks were nearly full. One member of three found rot and got a new disk, and another had been left behind for lack of room. No majority was left to take a trim, or to seat the new disk. Nothing was lost.

A member below half its reserve took data only if that was still uncommitted. Once it had missed a committed batch it gave no vote, however little it had missed.

If it is asked for its vote after 5 s with no leader, it now catches up from its reserve. It takes at most a sixteenth of that for one committee, which is 32 MiB, and stops with a quarter left.
The first attempt checked the bound before each batch and not with it, and a test with a reserve of 1 MiB filled the disk.

The test is `a_full_member_that_the_others_cannot_do_without_catches_up_from_its_reserve`, through the log and through a copy. The seed itself was not run again.

A member that has missed more still waits for its operator to make room, and has then spent that part of its reserve in vain. `a_full_member_elects_no_leader_that_it_cannot_follow` shows that.
