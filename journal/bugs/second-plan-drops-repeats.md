# A second plan dropped what an interrupted one was to repeat

Scripts: none
State: fixed

Restore 920018932 found it, as a lost raise of the version. The same cause lost the roster's revocations, changes of keys and withdrawals of tickets, and the revocations and deletions that owners repeat when they resume. So a revoked key could write again.

A plan replaced the roster's committee and another. `apply` crashed after it had seeded the first, and before it had written anything to the roster. The stewards planned again, and did not repeat it. The second plan found a living roster, so it resumed that and recorded both decrees, but left out the first plan's other writes. By then the nodes had read the new roster in place of their own copies.

| Option | Verdict |
|---|---|
| Put those writes in the seed | The decree names the seed's hash, so the stewards would sign twice |
| Nodes keep the lasting records of a lost history | It saves nothing that came from backups, such as an owner's revocation |
| Always demand that the first `apply` ends | That needs its seed, which no home keeps, and it cannot end if the roster is lost again |
| **Carry the writes over from the earlier plan's file** | Chosen. Each steward who signed it has one |

A plan now repeats those writes for each decree in force that the roster does not hold. If the living roster lacks its own decree and that file is not at hand, the plan stops and asks for it.

The tests are `a_second_plan_repeats_the_raise_that_an_interrupted_one_was_to`, `a_second_plan_records_the_deletion_that_an_interrupted_one_was_to_repeat` and `a_second_plan_asks_for_the_file_of_an_interrupted_one`.
