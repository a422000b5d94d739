# A leader that gave way for its thin link went on serving gateways

Scripts: none
State: fixed

`a_full_link_keeps_a_short_queue` offers 600 bids a second to a leader whose link carries 100 kB/s, and gives a neighbour's write 500 ms in the ninth second. It passed on its one seed, and failed on four of the first ten. A change that only moved a flush turned that seed too.

By then the leader has mostly handed over. A gateway that chose it again as its member still sent through the thin link, and the new leader's echoes showed a majority that was well. The committee then saved about 95 bids a second, and the neighbour waited 4 to 5 s.
A benched node now offers to serve only for want of another. All 600 are then saved, and the neighbour waits 4 to 6 ms. Of twelve seeds, ten pass where four did. `a_leader_that_has_given_way_for_its_link_gets_no_gateways_back` fails without the rule.

The price is that a site whose only member is benched uses another site's for those five minutes.

**What is left.** In the other two seeds the handover itself falls in the ninth second, and holds the write for 0.9 and 1.6 s. A leader that is kept cuts its queue to about 100 ms, takes that for distance, and lets it grow again to between 500 and 1,600.

**A wrong guess.** I took that second fault for the cause, and tried three ways of remembering that a link is thin. Counting the next queue from 50 ms had each such queue taken for distance in turn. Counting all of it kept the queue under 160 ms in five seeds of twelve, and halved their rate. None is kept.
