# Readers left a third of a thin link idle

Scripts: none
State: fixed

The simulator's script `ranges_give_way_to_batches_and_still_fill_the_rest_of_the_link` found it, when other changes had moved its story. It then failed on 4 or 5 seeds of 12.

After a page that has held up a thin link, readers rest for half as long as it took. But a rest ended only at the next review of the uplink, which comes every 100 ms. So pages that took 62 ms left once in 100, and reads that needed the link for 6 s took about 10.

A rest now has a deadline of its own, and the script passed on 24 seeds of 24. The cost is that writers get only the rest that was meant for them.
