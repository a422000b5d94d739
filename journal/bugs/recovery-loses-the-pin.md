# A recovery forgets the members that `ns move` chose

Scripts: `recovery-loses-the-pin`
State: fixed

A model that tested recovery found it. Two of three chosen members got new disks. The plan seated a node that was never chosen, which then held the private payloads.

The plan placed every committee with default wishes, and merged a namespace's own committee into its harmed parent. Seating the same nodes would not do, since balancing would then move them.

Now a survey says whether a seat is pinned. The plan keeps that committee apart, with those members of its last charter that answer, and fills only the other seats. The seed's last piece pins them again, so decrees keep their format. A member that lies can only keep the members that the charter had.

The test is `chosen_members_stay_chosen`.

The pin was still lost if no member answered with its disk. Backups now note it. If they are all older than the namespace's last move, its members are taken to be chosen. So a namespace that balancing had moved can end up pinned, which is better than handing private data to further nodes. The tests are in `decrees/heirs.rs`, and fail without their rules. A chosen node that is named lost is replaced, as in a repair.
