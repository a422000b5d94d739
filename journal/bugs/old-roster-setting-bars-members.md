# A setting that 0.2.0 accepted barred every new member of the roster's committee

Scripts: `old-roster-setting-bars-members`
State: fixed

A model that tested the operator's tools found it. The stewards had set a retention on the roster under 0.2.0 and lifted it. After the upgrade a node with a new disk began hundreds of catch-ups, and rejected the same batch in each.

0.3.0 refuses changes that would harm the roster, and put that rule in the accept function. Catch-up runs that function over entries that were committed long ago.

Followers and catch-up now call `Log::judge_numbered`, which leaves the rule out. Only a leader applies it. So a faulty leader could get such a change past its followers, if the stewards had signed one.

The accept function and the checks of a write's form are the same in 0.1.0 and 0.2.0. Comparing them with 0.3.0 showed one other change, [the version in an invitation](old-long-invitation.md).
Catch-up gained one check, that a copy of trimmed entries has every ID, and the older releases kept those IDs too.

The tests are `new_members_copy_a_roster_that_once_had_a_retention` in the simulator and `a_harmful_change_to_the_roster_is_refused_but_passes_once_it_has_a_number`.
