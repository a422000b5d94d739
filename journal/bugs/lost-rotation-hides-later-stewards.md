# A client that knew a lost change of stewards never learned of the next one

Scripts: none
State: fixed

A model that listed the known faults found it. A client knew that the founder had handed over to itself and a partner. A recovery lost that rotation, and the founder's decree counted, since the founder was still a steward. The founder then handed over to an heir. The client took only accounts that extend the one which it had, so it never took this one, and went on trusting two stewards who were out of office.

A client that accepts a decree of a later era now goes by that decree's rotations, if they lack some that it knew. Three things were needed beside that:

| Case | Rule |
|---|---|
| The decree is older than the rotations, as any decree before a hand-over is | The account that the client has lists it, and nothing changes |
| A node gives its account as the client connects, before the decree is fetched | The client keeps each URL's last account, where it kept only its list of decrees, and goes through them again |
| A node that was cut off, or the home folder, still has the lost rotation | An account counts only if it lists the last decree, or that decree shows all its rotations |

If the decree shows more rotations than the client knew, it waits for a node's account of them. Taking them at once would lose the list of older decrees, which it may still have to fetch, and later decrees must follow this one in any case.

The home folder named each account by its number of rotations, so it never kept one that took the place of a lost one. The name now has the number of decrees too.

The tests are `a_client_learns_of_a_rotation_that_follows_a_lost_one`, `a_steward_of_a_lost_rotation_decrees_nothing_once_the_next_one_is_known` and `sdk/typescript/test/stewards.test.ts`.
