# A stopped proxy left a batch half saved, and reported none of it

Scripts: `stopped-proxy-abandons-batch`
State: fixed

A model that tested the clients found it. After one SIGTERM, a proxy on a slow link went on sending an ordered batch of 5,000 bids, and then closed the connection. About 2,300 were in the log, under IDs that nobody had been told.

The proxy gave its calls one time-out, but each write's time-out starts only when it gets room.

A stopped proxy now sends no more of an ordered batch, and reports the rest with no ID. It also waits for every call that writes, however many steps that has, and cuts off only callers that have stalled. A stop can so take longer than one time-out.

The test is `a_stopped_proxy_sends_no_more_of_a_batch_and_answers_for_all_of_it`.
