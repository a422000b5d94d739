# A term was led twice when the restored members held nothing of the committee

Scripts: none
State: fixed

The simulator's random restores found it, in seeds 112000723, 118200317 and 120000863. Most members were restored from before they had their seats, and were confirmed beside one that had kept its disk but was behind.
That member was elected in a term which the lost history had used. No saved write was seen to be lost, but nothing could have told a later backup of the lost history from the present one.

## The cause

A confirmed copy asks for [a leap of the term](lost-charter-erases-restored-committee.md) only if it has a log. These members had been admitted again, with empty replicas.

## The fix

An empty replica on a confirmed copy asks for the leap too. A node stays confirmed for as long as it runs, so one that has merely missed a child's birth would ask as well.
The candidate passes over such a voter, which it can tell since its log names that very start.

## The tests and the cost

`a_child_whose_other_members_are_restored_to_before_its_birth_leaps` fails without the first rule, and `a_member_that_was_confirmed_long_ago_and_has_only_missed_a_birth_asks_for_no_leap` without the second. The models have no election that leaps.
After such a restore, a member that was away copies the whole committee, as after any other leap.
