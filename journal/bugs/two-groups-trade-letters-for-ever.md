# Two groups quoted each other's dead letters without end

Scripts: `two-groups-trade-letters-for-ever`
State: fixed

A model that tested 0.6.0 found it. Two groups kept their letters inside the app that they read. Each rejected the other's letters and quoted them, so one bad order filled the logs.

A group guarded only against its own letters.

A letter that quotes a letter now has the field `quotes_letter`, with the name of its own write. Such an entry gets no letter in turn, and the group goes on with the usual notice. The script's order now makes four letters.

| Other option | Trouble |
|---|---|
| Refuse a dead-letter namespace that the app lists | It stops working set-ups, and misses a circle through two apps |
| Quote no letter at all | A group that replays letters would have no record of those that fail again |
| Hold the namespace at such an entry | A bidder could stop a lot by imitating one |
| Mark it with a plain `true` | A bidder's copy of a letter would get none. With the name, only a write that is a letter in every respect gets none |

Workers of 0.6.0 still quote such letters, so a circle ends once every group in it has upgraded.

The test is `test_groups_that_read_each_others_letters_quote_them_once` in `conformance/test_letters.py`, for all three clients.
