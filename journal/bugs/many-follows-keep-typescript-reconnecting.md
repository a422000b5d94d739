# Sound nodes closed a TypeScript reader of many follows again and again

Scripts: `many-follows-keep-typescript-reconnecting`
State: fixed

A model that tested the clients found it. After its node was killed, a reader of 60,000 namespaces got none of 20 bids in 91 s.

Follows are asked for 2,048 at a time, but each named its cursor at once. Those answers passed the 32 MiB that a node queues for a connection, so it closed, and the next node got the same burst.

A cursor only saves a round trip, and only if it comes just after its follow. So now only the follows that are asked for at once name theirs. The others ask for any gap after their grants, which costs them that round trip.

The test is "after a lost node, only the follows that are asked for at once name their cursors".
