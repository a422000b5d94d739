# A rejected notice of a dead letter was given again at once, for ever

Scripts: `rejected-notice-spins-worker`
State: fixed

A model that tested 0.6.0 found it. A program that turned down a batch with no entries got the notice of a dead letter again without a pause, and no other lot's order came.

The sieve found nothing to blame in such a batch, and put it back in front.

That notice now waits in its own namespace, and gets the group's tries as an entry does. The group then goes on without it, since its entry has a letter. If the caller keeps the places, the group's copy does not move, so a later worker finds the entry given up, and hands it to no sink.

The test is `test_a_worker_gets_past_a_letters_notice_that_it_keeps_rejecting` in `conformance/test_letters.py`, for all three clients.
