# An HTTP reader of large entries got nothing through a slow gateway

Scripts: `http-large-entries-starve`

State: fixed

A model that tested slow links found it. Through a gateway that received 5 Mbit/s, a reader of twelve 1 MB entries got ten 503s and no entry, while 62 MB crossed the link.

Three parts each took a page that was still crossing the link for a lost one, and asked again behind it. The request's own client did so after 5 s. The gateway left its member after 1.5 s with no whole answer, and gave up after 3 s. And a range that timed out threw away the entries that it had.

The link's reader now tells the core while bulk is arriving, and the gateway does not count silence against ranges that it has asked of that member. The request's client waits a minute for a read, and a range that runs out of time answers with what it has.
Curing only the client and the range was not enough: the reader then got 4 entries of 14.

`a_range_that_is_crossing_a_slow_link_is_not_asked_for_again` shows the gateway's part, and the script the whole. A member that keeps one range back while it sends other bulk is now found out only by the client.
