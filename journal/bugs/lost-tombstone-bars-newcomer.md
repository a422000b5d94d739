# A newcomer that a lost history had dismissed could not take the same seat again

Scripts: none
State: fixed

A model that tested restores saw it in the code, and a simulator script showed it. A move to D was called off, and the members were then restored from before it. The next move to D never ended. Nothing was lost.

D keeps a tombstone for its member number, and the restored committee gave that number again. A tombstone cannot be overruled, since a removed member that comes back empty can complete a stale quorum.

A node that gets an append for a seat which it has left, in a term after a restore, now says so. If that seat is a learner's, the leader aims again with the next number for it, and keeps the pin.
The numbers could have leapt as the terms do. But a move that is repeated after a restore would then give other charters than the lost ones, and nodes that know those would not find the committee.

The test is `a_newcomer_that_a_lost_history_dismissed_can_be_asked_again`. Each number that is passed over costs two entries in the committee's log.
