# With one member down, writes filled another's disk until it exited

Scripts: `absent-member-counts-as-room`, `slow-member-fills-neighbours-disk`
State: fixed

A model that tested the operator's tools found it. One member of three was down, and another was below its reserve. Data was never told `disk_full`, and took that member's last byte in 90 s. Reads, revocations and trims then failed.
The same happened with all three running, if one with room was 500 ms away.

The leader counted every member that had not said that it was nearly full, and so a dead one too. The full member took each batch that could not commit without it, with no lower bound.

While any member is nearly full, a leader now takes data only if a majority that has room has stored what was committed a second ago. That covers a member that is dead, cut off or catching up.
A member that is only slow still lets data through. So below half its reserve, a follower takes only 32 MiB more for each committee, which covers what is in flight.

The tests are `nor_into_the_reserve_of_a_member_that_stands_in_for_a_dead_one` and `a_full_member_keeps_its_last_bytes_whatever_its_leader_takes`.

It costs availability: with one member of three below its reserve, data now gets `disk_full` while another is away for over a second, as in a restart.
