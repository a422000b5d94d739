# The simulated stewards took a move for over before its end was certified

Scripts: none
State: fixed

The simulator found it, in restore 480021214, where a joint committee found no leader and no plan replaced it. The fault was the simulator's.

The entry that ends the move was lost with three of the five outgoing members' disks. One came back as an unmarked image, which a plan takes for sound, so the stewards had to give the committee up. They did not, since the simulator had seen that entry and counted only the incoming members.

It now counts the outgoing members until the end of the move is certified, which costs the product nothing. The seed failed before that.
