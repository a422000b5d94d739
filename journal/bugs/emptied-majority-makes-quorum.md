# Members that had lost their logs made a quorum with an old one

Scripts: none
State: fixed

The random restores found it, in seed 1110005427, where a client took an honest node for a liar. A recovered committee moved away from its three first members. One of them was put back from an unmarked image of that era, and the other two from images older than their seats. Every disk that knew of the move was then lost too.

The first member offered the other two their seats, and they took empty ones. All three then answered, which is a cold quorum, and no outsider could object. So the old log served again, in the same era. The first guess, that it had elected in era 0, was wrong. The same can happen to present members, and then loses what only the two had saved.

Unmarked images of a majority are a limit where nothing shows them. Here something did: the counter's log had an entry that these very voters had committed, so a majority of them had once held a log. "Every member" is now no quorum if most of them are empty and the counter knows of such an entry. The committee stalls, and `recover plan` already takes empty seats for lost. No message or record changed.

Empty members are counted apart from copies. A first member that the courier never reached is rightly empty, and may sit beside one known copy. A joint charter is left out, since its new half may not have committed anything.

The tests are `nor_are_two_images_from_before_their_seats_and_such_a_member`, with and without the rule, and the seed. The committee's model has the rule too, and can still elect in each of its searches. Two older scripts stage two emptied members for other ends, and now switch this rule off.
