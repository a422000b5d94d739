# A recovery forgets the members that `ns move` chose

Scripts: `recovery-loses-the-pin`
State: fixed

A model that tested recovery found it. Two of three chosen members got new disks. The plan seated a node that was never chosen, which then held the private payloads.

The plan placed every committee with default wishes, and merged a namespace's own committee into its harmed parent. Seating the same nodes would not do, since balancing would then move them.

Now a survey says whether a seat is pinned. The plan keeps that committee apart, with those members of its last charter that answer, and fills only the other seats. The seed's last piece pins them again, so decrees keep their format. A member that lies can only keep the members that the charter had.

The test is `chosen_members_stay_chosen`. Backups hold no pin, so it is lost if no member answers with its disk.
