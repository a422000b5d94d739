# After an upgrade from 0.2.0 the floor went backward

Scripts: none
State: fixed

The outside check's upgrade run found it. Three members named floors of 87, 126 and 170 for one namespace, and entries that had been reported as trimmed were served again.

Each member of 0.2.0 enforced a retention by itself, and nothing made the log agree on the floors that they had reached.

Each node now looks for its floors once, and reports them. The leader proposes the highest as an ordinary floor, and answers ranges of those namespaces with `busy` until then. [The design](../agreed-floor.md#floors-left-by-020) has the reasons.
`the_floors_that_members_of_0_2_0_reached_alone_become_one` runs three nodes on disks that 0.2.0 wrote, and fails without this.

The first start on older data reads every namespace's policy, since data of 0.3.0 may hold such floors too. If a voter is away, ranges of namespaces that have had a retention wait 10 s.
A member that returns later than that with a higher floor raises it then.

An upgrade run could still fail on what 0.2.0 itself answered before its nodes stopped. The outside check records when each node was upgraded, and prints those answers of 0.2.0 apart.

It used to excuse one answer of the new build too: a first floor that was higher than any that 0.2.0 had named after a retention was lifted. No disk shows which members' floors were named, so the product cannot do better than the highest.
The check now has each member of 0.2.0 lead and name its floor before the upgrade, and the new build must name exactly the highest. From 0.3.0 nothing is set apart.
