# A second plan forgets the members that `ns move` chose

Scripts: `second-plan-loses-the-pin`
State: fixed

A model that tested recovery found it. The changelog promises that they stay chosen if one of them has its disk.

Two of three chosen members lose their disks, and once more during `apply`, which then says to plan again. The third still has its disk and all its data. The second plan puts it out, and gives the private payloads to a node that nobody chose.

## Cause

`pins` in crates/recover/src/plan/decree.rs learned of [a pin](recovery-loses-the-pin.md) only from the seats in a survey. A node stops its replica when it stores the first decree, and then reports no seat. From reading, any second plan after that point loses the pin.

## Fix

The word of the latest backup, or else the namespace's last move, now counts across eras. It costs nothing. The test is `a_second_plan_keeps_the_members_though_the_first_has_stopped_them`, which fails without those rules.
