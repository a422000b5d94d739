# A network is not restored whole if a seat moved between two nodes' backups

Scripts: `staggered-backups-never-restore`
State: open for lack of time

A model that tested the operator's tools found it. Three nodes were backed up, the fourth's seat moved to one of them, and the fourth was then backed up. After all were restored and confirmed, the committee never served. `status` blamed a node that ran, and advised a vouch that did nothing.

The fourth node has given up its seat, and shows the others the later charter. A member whose log ends before a certified charter stands for no election, which is what keeps restored former members from reviving a committee.

`status` now says so, and the manual has a way out that loses no more than the restore itself: restore again without the later backup, and vouch. `status_explains_backups_of_different_ages_and_the_manuals_way_out_works` runs both. The script asks that `confirm-restore` alone be enough, and still fails.

Two cures were weighed, and neither was built.

- A confirmed member could ignore the charter. But then one mistaken confirmation would fork a committee that is alive elsewhere, against certified proof. The old members would also lack the one that has left, and would certify other charters under the same generations.
- The longest restored log could adopt the later charter, once every node of both charters has confirmed and none has reached it. That is a forced change of members. It needs seats for members that have no replica, and a jump past the charter's index, and belongs in the model first.
