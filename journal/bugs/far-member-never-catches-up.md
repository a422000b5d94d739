# A distant member never caught up with namespaces under a retention

Scripts: `far-member-never-catches-up`
State: fixed

A model that tested storage put a returning member 100 ms away, with 150 namespaces under a short retention. Each round of catch-up took 46 s, by when the leader's log had moved on. With 400 and that member needed, nothing was saved for 87 s.

A source ended its answer at the first trimmed namespace, and sent the remains of only that one. The member then gave up every step that was out. So each gap took two round trips in a row.

An answer now holds the whole remains of as many namespaces as fit, and the entries that follow them. The member files the remains, and then checks the entries as one batch. Remains that take several parts still go alone.
Reading them for one answer takes no more work than one part did.

The member is now back after 5 s, and the outage is 5 s. `a_distant_member_takes_no_round_trip_for_each_gap` fails without it. The messages of catch-up have changed, and no stored data has.
