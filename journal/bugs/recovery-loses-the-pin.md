# A recovery forgets the members that `ns move` chose

Scripts: `recovery-loses-the-pin`
State: open

A model that tested recovery found it. Two of three chosen members got new disks. The plan seated a node that was never chosen, which then held the private payloads.

`seat` in crates/recover/src/plan/decree.rs places every committee with default wishes. Seating the same nodes would not do, since balancing would then move them. A survey must carry the pin, and a decree or its seed must set it again.
