# Many reads of large entries through one client overflowed its node

Scripts: `proxy-reads-overflow-node`
State: fixed

A model that tested the connectors found it. Of 100 callers who read four entries of 1 MB through one proxy, half got 504, and the node dropped the proxy as slow again and again.

A member's disk is faster than a client's link. The gateway admitted 128 ranges at once, and the node gave a connection up once 32 MiB of replies waited.

A range is now answered with "busy" while 24 MiB wait for its connection, as on a link between nodes. With only that, 13 of the 100 reads still timed out between their tries.
So the client no longer counts that time while its link is bringing other pages, as it already did for a page that was on its way.
Up to 43 still failed, because the client left a node that had turned one query away for 6 s, and gave up its overdue reads. It now excuses such a node while pages come, as it does for writes.
Now and then one still failed. A read could time out between its page's arrival and the end of that page's check, and now cannot.

Admitting fewer ranges would not have been enough, since a range stops counting at the gateway once its answer is queued.

`a_client_whose_ranges_come_faster_than_it_takes_them_keeps_its_connection` and `a_page_that_is_turned_away_while_others_fill_the_link_does_not_time_out` show the first two parts, and `a_page_that_has_come_does_not_time_out_while_it_is_checked` the last. A range that was admitted before the queue filled is read from disk in vain.
